#include <gmock/gmock.h>
#include <gtest/gtest-spi.h>

#include "block/client/block_client.h"
#include "cluster/block_server_role.h"
#include "cluster/cluster_admin.h"
#include "cluster/view_codec.h"
#include "cluster_scenario.h"
#include "simulator/assertions.h"
#include "simulator/disabled_guard.h"
#include "space/format_1_usage.h"

namespace gyrefs::cluster {
namespace {

using Change = proto::ChangeDiskRequest;
using testing::HasSubstr;

class DiskTableTest : public ClusterScenario {
 protected:
  static DiskEntry make_added_entry() { return {"added", {"added", 7000}, "added", 64 * kMiB, true}; }

  DiskEntry make_moved_entry(DiskId disk) {
    DiskEntry entry = make_disk_entry(simulator_.get_config().block_servers[disk]);
    entry.address.host = "new-host";
    return entry;
  }

  // Returns the message of a refusal, or an empty string.
  std::string request_change(Change::Action action, const DiskEntry& entry, Epoch empty_epoch = 0) {
    Change request;
    request.set_action(action);
    *request.mutable_disk() = encode_disk_entry(entry);
    request.set_empty_epoch(empty_epoch);
    const Status status = simulator_.run(change_disk(simulator_.get_environment(), rpc_, request, 60s));
    return std::string(status.message());
  }

  ClusterView fetch_view() {
    return simulator_.run(fetch_cluster_view(simulator_.get_environment(), rpc_, 60s)).value();
  }

  // Starts a block server with `entry` as its settings on an empty disk. Sets exit_status_ when it ends.
  void start_server(const DiskEntry& entry, size_t config_index) {
    server_config_ = simulator_.get_config();
    server_config_.block_servers.resize(std::max<size_t>(kDiskCount, config_index + 1));
    server_config_.block_servers[config_index] = {entry.name, entry.address, entry.failure_group,
                                                  "",         entry.size,    entry.is_data_only};
    exit_status_.reset();
    SimulatedDisk& disk = simulator_.add_disk(entry.size);
    server_ = &simulator_.add_process(entry.address.host);
    server_->start([this, &disk, config_index](Environment base) -> Task<> {
      const Environment environment{base.runtime, base.tasks,  server_config_,
                                    base.metrics, base.logger, base.disk_directory};
      const auto server =
          rpc::RpcServer::create(environment, server_config_.block_servers[config_index].address).value();
      exit_status_ =
          co_await run_block_server(environment, *server, disk, config_index, space::read_format_1_usage);
    });
    checker_.run_for(3s);
  }

  // Reads a sector through the first node, from the address in `config`.
  Status read_with_config(const Config& config, DiskId disk) {
    MemberProcess& node = cluster_.get_node(0);
    DiskDirectory empty_directory;
    const Environment base = node.get_context().environment;
    block::BlockClient client({base.runtime, base.tasks, config, base.metrics, base.logger, empty_directory},
                              node.get_membership().get_rpc_client());
    return node.get_process().run(client.read_rows(disk, {}, {0, 1})).status();
  }

  // Changes the address of disk 2, whose server runs but reaches only the first node.
  void replace_isolated_server() {
    for (const auto& process : simulator_.get_processes()) {
      if (process->get_host() == "node-0" || process->get_host() == "block-server-2") continue;
      get_network().partition(process->get_host(), "block-server-2");
    }
    checker_.run_until([&] { return !checker_.get_view().disks[2].is_up(); }, 10s);
    ASSERT_EQ(request_change(Change::REPLACE, make_moved_entry(2)), "");
  }

  std::string get_exit_message() const {
    return exit_status_ ? std::string(exit_status_->message()) : "running";
  }

  void TearDown() override {
    if (server_ != nullptr) server_->crash();
    ClusterScenario::TearDown();
  }

  rpc::RpcClient rpc_{simulator_.get_environment(), kNoIncarnation};
  Config server_config_;
  SimulatedProcess* server_ = nullptr;
  std::optional<Status> exit_status_;
};

INSTANTIATE_TEST_SUITE_P(Seeds, DiskTableTest, testing::Range<uint64_t>(1, 4));

TEST_P(DiskTableTest, AddedDiskServesUntilItsRemoval) {
  const DiskEntry entry = make_added_entry();
  ASSERT_EQ(request_change(Change::ADD, entry), "");
  start_server(entry, kDiskCount);
  EXPECT_TRUE(checker_.get_view().disks.at(kDiskCount).is_up());
  EXPECT_EQ(request_change(Change::DRAIN, entry), "");
  EXPECT_EQ(request_change(Change::REMOVE, entry, fetch_view().epoch), "");
  checker_.run_for(3s);
  EXPECT_THAT(get_exit_message(), HasSubstr("has been removed"));
  EXPECT_EQ(request_change(Change::ADD, entry), "");
  EXPECT_EQ(fetch_view().disk_table.find_disk(entry.name), kDiskCount + 1);
}

TEST_P(DiskTableTest, RemovedDiskDoesNotDelayTheFencingOfALeader) {
  const DiskEntry entry = make_added_entry();
  ASSERT_EQ(request_change(Change::ADD, entry), "");
  start_server(entry, kDiskCount);
  ASSERT_EQ(request_change(Change::DRAIN, entry), "");
  ASSERT_EQ(request_change(Change::REMOVE, entry, fetch_view().epoch), "");
  checker_.run_for(30s);
  const Incarnation leader = get_leader().get_incarnation();
  get_leader().get_process().crash();
  EXPECT_LT(measure_time_to_fence(leader), LeaseTiming(simulator_.get_config()).disk.duration);
}

// An open bug: a term assumes a lease of a removed disk until the record shows a long outage.
TEST_P(DiskTableTest, RecentlyRemovedDiskDoesNotDelayTheFencingOfALeader) {
  const DiskEntry entry = make_added_entry();
  ASSERT_EQ(request_change(Change::ADD, entry), "");
  start_server(entry, kDiskCount);
  ASSERT_EQ(request_change(Change::DRAIN, entry), "");
  ASSERT_EQ(request_change(Change::REMOVE, entry, fetch_view().epoch), "");
  const Duration lease_duration = LeaseTiming(simulator_.get_config()).disk.duration;
  checker_.run_for(2 * lease_duration);
  const Incarnation leader = get_leader().get_incarnation();
  get_leader().get_process().crash();
  const Duration fence_duration = measure_time_to_fence(leader);
  EXPECT_NONFATAL_FAILURE(EXPECT_LT(fence_duration, lease_duration), "fence_duration");
}

TEST_P(DiskTableTest, RemovalIgnoresAnObservationFromAnEarlierDrain) {
  const DiskEntry entry = make_added_entry();
  ASSERT_EQ(request_change(Change::ADD, entry), "");
  ASSERT_EQ(request_change(Change::DRAIN, entry), "");
  const Epoch empty_epoch = fetch_view().epoch;
  ASSERT_EQ(request_change(Change::ADD, entry), "");
  ASSERT_EQ(request_change(Change::DRAIN, entry), "");
  ASSERT_EQ(request_change(Change::REMOVE, entry, empty_epoch), "");
  EXPECT_EQ(fetch_view().disk_table.entries.back().phase, DiskPhase::kDraining);
}

TEST_P(DiskTableTest, DelayedDuplicateOfAnAdditionDoesNotUndoADrain) {
  const DiskEntry entry = make_added_entry();
  Change addition;
  addition.set_action(Change::ADD);
  *addition.mutable_disk() = encode_disk_entry(entry);
  addition.set_view_epoch(fetch_view().epoch);
  const auto send_addition = [&] {
    return simulator_.run(change_disk(simulator_.get_environment(), rpc_, addition, 60s));
  };
  ASSERT_OK(send_addition());
  ASSERT_EQ(request_change(Change::DRAIN, entry), "");
  EXPECT_ERROR(EAGAIN, send_addition());
  EXPECT_EQ(fetch_view().disk_table.entries.back().phase, DiskPhase::kDraining);
}

TEST_P(DiskTableTest, DrainIsRefusedIfTooFewFailureGroupsWouldRemain) {
  const std::vector<DiskEntry> entries = fetch_view().disk_table.entries;
  const size_t replica_count = fetch_view().disk_table.groups.front().slots.size();
  for (size_t disk = replica_count; disk < entries.size(); ++disk)
    ASSERT_EQ(request_change(Change::DRAIN, entries[disk]), "");
  EXPECT_THAT(request_change(Change::DRAIN, entries[0]), HasSubstr("holds metadata"));
}

TEST_P(DiskTableTest, InvalidChangesAreRefused) {
  const DiskTable table = fetch_view().disk_table;
  DiskEntry entry = make_added_entry();
  EXPECT_THAT(request_change(Change::REPLACE, entry), HasSubstr("has no disk added"));
  entry.address = table.entries[1].address;
  EXPECT_THAT(request_change(Change::ADD, entry), HasSubstr("is the address of block-server-1"));
  entry.is_data_only = false;
  EXPECT_THAT(request_change(Change::ADD, entry), HasSubstr("needs added = true"));
  entry = make_moved_entry(0);
  EXPECT_THAT(request_change(Change::REPLACE, entry), HasSubstr("is still up"));
  entry.size *= 2;
  EXPECT_THAT(request_change(Change::REPLACE, entry), HasSubstr("disk_size"));
  EXPECT_EQ(fetch_view().disk_table, table);
}

TEST_P(DiskTableTest, ServerWithAnUnlistedAddressExits) {
  cluster_.get_block_server(0).crash();
  start_server(make_moved_entry(0), 0);
  EXPECT_THAT(get_exit_message(), HasSubstr("only `gyrefs disk replace` changes an address"));
}

TEST_P(DiskTableTest, ReplacementStartsAfterTheLeaseOfAnIsolatedServer) {
  replace_isolated_server();
  EXPECT_THAT(read_with_config(simulator_.get_config(), 2).message(), HasSubstr("has no lease"));

  start_server(make_moved_entry(2), 2);
  get_network().heal_all();
  checker_.run_for(20s);
  EXPECT_EQ(get_exit_message(), "running");
  EXPECT_TRUE(checker_.get_view().disks[2].is_up());
  EXPECT_EQ(get_error_code(read_with_config(simulator_.get_config(), 2)), ClusterError::kUnreachable);

  // The record and the votes now depend on the replacement.
  cluster_.get_block_server(1).crash();
  const Incarnation leader = get_leader().get_incarnation();
  get_leader().get_process().crash();
  EXPECT_LT(measure_time_to_fence(leader), 30s);
}

TEST_P(DiskTableTest, ReplacedServerStillServesWithoutTheWait) {
  const DisabledGuard guard("disk_replacement_wait");
  replace_isolated_server();
  EXPECT_OK(read_with_config(simulator_.get_config(), 2));
}

TEST_P(DiskTableTest, RequestForAnotherDiskIsRefused) {
  Config config = simulator_.get_config();
  std::swap(config.block_servers[0].address, config.block_servers[1].address);
  EXPECT_OK(read_with_config(config, 2));
  EXPECT_EQ(get_error_code(read_with_config(config, 0)), ClusterError::kUnreachable);
}

}  // namespace
}  // namespace gyrefs::cluster
