// Replicas whose entries are in pages: catch-up, corruption and scrub.

#include "block/disk_layout.h"
#include "block_cluster.h"
#include "runtime/combinators.h"

namespace gyrefs::block {
namespace {

// Three servers, which form one replica set. Each of two objects has many pages.
class PagedReplicaTest : public testing::Test {
 protected:
  PagedReplicaTest() {
    simulator_.get_config().resident_metadata_size = 16 * kKiB;
    simulator_.get_config().block_server_cache_size = 0;
    cluster_.grant_page_quotas();
    restart_servers();
    std::vector<Task<>> writes;
    for (uint64_t index = 0; index < kBlockCount; ++index) {
      writes.push_back(blocks_.write(make_key(index), {1, 1}, make_value(index)));
      if (writes.size() == 200) simulator_.run(run_all(simulator_.get_driver(), std::exchange(writes, {})));
    }
    simulator_.run_for(10s);
  }

  static BlockKey make_key(uint64_t index) { return make_object_key(index % 2, index); }
  static std::string make_value(uint64_t index) { return fmt::format("<value {}>{:100}", index, ""); }
  void restart_servers() {
    cluster_.restart_all();
    simulator_.run(cluster_.wait_until_caught_up(), 10s);
  }
  std::optional<std::string> read_value(uint64_t index) {
    return simulator_.run(blocks_.read(make_key(index)), 30s).value;
  }
  void damage_page(DiskId disk_id, uint64_t index, bool is_unreadable) {
    SimulatedDisk& disk = cluster_.servers[disk_id].disk;
    const std::string marker = fmt::format("<value {}>", index);
    for (const auto& [sector, contents] : disk.take_snapshot()) {
      const size_t offset = contents.get_view().find(marker);
      if (offset == std::string_view::npos || sector * kSectorSize < DiskLayout(disk.get_size()).data_offset)
        continue;
      is_unreadable ? disk.make_unreadable(sector) : disk.write_now(sector * kSectorSize + offset, "?");
    }
  }
  // Returns the number of corrupt entries and pages.
  uint64_t scrub_server(DiskId disk) {
    const rpc::Peer peer{simulator_.get_config().block_servers[disk].address};
    simulator_.run(cluster_.clients.sectors.drain_writes(disk));
    proto::ScrubMetadataRequest request;
    uint64_t corrupt_count = 0;
    do {
      const auto reply =
          simulator_.run(cluster_.clients.rpc.call<proto::ScrubMetadataReply>(peer, request)).value();
      request.set_position(reply.position());
      request.set_end_position(reply.end_position());
      request.set_batch_position(reply.batch_position());
      *request.mutable_next_page() = reply.next_page();
      corrupt_count += reply.corrupt_entry_count();
    } while (request.batch_position() < request.end_position());
    return corrupt_count;
  }

  static constexpr uint64_t kBlockCount = 12'000;
  BlockCluster cluster_;
  Simulator& simulator_ = cluster_.simulator;
  VersionedClient& blocks_ = cluster_.clients.blocks;
};

TEST_F(PagedReplicaTest, CatchUpReadsOnlyThePagesNearTheMissedChanges) {
  cluster_.servers[0].process.crash();
  simulator_.run(blocks_.write(make_key(5000), {1, 2}, "changed"));
  simulator_.run(blocks_.erase(KeySpace::kObject, 1, {{7001, 7002}}));
  simulator_.run_for(10s);
  const uint64_t read_bytes = cluster_.get_counter("metadata_page_read_bytes");
  const uint64_t entry_count = cluster_.get_counter("synchronized_entry_count");
  cluster_.servers[0].process.restart();
  simulator_.run(cluster_.wait_until_caught_up(), 1s);
  EXPECT_EQ(cluster_.get_counter("synchronized_entry_count"), entry_count + 2);
  EXPECT_LT(cluster_.get_counter("metadata_page_read_bytes") - read_bytes,
            kBlockCount * make_value(0).size() / 2);
}

TEST_F(PagedReplicaTest, WipedReplicasCopyAllPages) {
  for (DiskId disk = 0; disk < 3; ++disk) {
    cluster_.restart_with_snapshot(disk, {});
    simulator_.run(cluster_.wait_until_caught_up(), 30s);
  }
  EXPECT_EQ(simulator_.run(blocks_.list_keys(KeySpace::kObject)).size(), kBlockCount);
  for (uint64_t index = 0; index < kBlockCount; index += 101) EXPECT_EQ(read_value(index), make_value(index));
}

TEST_F(PagedReplicaTest, TotalLossCountsOnceAlthoughTheClocksDiffer) {
  const auto read_loss_count = [&] {
    return simulator_.run(blocks_.read(make_key(0)), 30s).total_loss_count;
  };
  cluster_.servers[2].process.set_wall_clock_offset(2s);
  uint32_t previous_count = 0;
  for (int round = 0; round < 3; ++round) {
    for (DiskId disk = 0; disk < 3; ++disk) cluster_.restart_with_snapshot(disk, {});
    simulator_.run(cluster_.salvage_until_caught_up());
    simulator_.get_network().partition("disk-2", simulator_.get_driver().get_host());
    const uint32_t loss_count = read_loss_count();
    EXPECT_GT(loss_count, std::exchange(previous_count, loss_count));
    simulator_.get_network().heal_all();
    simulator_.run_for(30s);
    EXPECT_EQ(read_loss_count(), loss_count);
  }
}

TEST_F(PagedReplicaTest, EachReplicaCanLoseAnotherPageAtOnce) {
  for (DiskId disk = 0; disk < 3; ++disk) damage_page(disk, 1000 * (disk + 1), /*is_unreadable=*/disk == 0);
  std::vector<Task<VersionedValue>> reads;
  for (uint64_t index = 1000; index <= 3000; index += 1000) reads.push_back(blocks_.read(make_key(index)));
  for (uint64_t index = 1000;
       const auto& result : simulator_.run(collect_all(simulator_.get_driver(), std::move(reads)))) {
    EXPECT_EQ(result.value, make_value(index));
    index += 1000;
  }
  simulator_.run_for(10s);
  EXPECT_EQ(cluster_.get_counter("metadata_page_loss_count"), 3);
  EXPECT_TRUE(cluster_.is_caught_up());
  EXPECT_EQ(cluster_.get_counter("probe_metadata_loss"), 0);
  for (DiskId disk = 0; disk < 3; ++disk) EXPECT_EQ(scrub_server(disk), 0);
}

TEST_F(PagedReplicaTest, ScrubFindsACorruptPageInSeveralSteps) {
  damage_page(0, 100, /*is_unreadable=*/false);
  damage_page(0, 9001, /*is_unreadable=*/false);
  cluster_.servers[0].disk.get_options() = {.minimum_latency = 10ms, .maximum_latency = 10ms};
  EXPECT_EQ(scrub_server(0), 2);
  simulator_.run(cluster_.wait_until_caught_up(), 30s);
  EXPECT_EQ(scrub_server(0), 0);
  for (const DiskId disk : {1, 2}) cluster_.restart_with_snapshot(disk, {});
  simulator_.run(cluster_.salvage_until_caught_up());
  for (const uint64_t index : {100, 9001}) EXPECT_EQ(read_value(index), make_value(index));
}

TEST_F(PagedReplicaTest, RestartsNeitherPostponeNorRepeatTheBackgroundScrub) {
  simulator_.get_config().scrub_interval = 10min;
  const auto restart_for = [&](Duration duration) {
    for (; duration > 0s; duration -= 2min) {
      restart_servers();
      simulator_.run_for(2min);
    }
  };
  for (uint64_t cycle = 0; cycle < 2; ++cycle) {
    damage_page(0, 100 + 5000 * cycle, /*is_unreadable=*/false);
    restart_for(6min);
    EXPECT_EQ(cluster_.get_counter("metadata_page_loss_count"), cycle);
    restart_for(6min);
    EXPECT_EQ(cluster_.get_counter("metadata_page_loss_count"), cycle + 1);
  }
}

TEST_F(PagedReplicaTest, TransientReadErrorsLoseNoPage) {
  for (const auto& server : cluster_.servers) server.disk.get_options().read_error_probability = 0.3;
  for (uint64_t index = 0; index < kBlockCount; index += 101) EXPECT_EQ(read_value(index), make_value(index));
  EXPECT_EQ(cluster_.get_counter("metadata_page_loss_count"), 0);
}

}  // namespace
}  // namespace gyrefs::block
