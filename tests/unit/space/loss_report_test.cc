#include "space_cluster.h"

namespace gyrefs::space {
namespace {

// Three sectors of the first row of `stored_` are corrupt, which is one more than its parity covers.
class LossReportTest : public testing::Test {
 protected:
  LossReportTest() {
    cluster_.release_all_regions();
    cluster_.get_simulator().run_for(1s);
    intact_disk_contents_ = cluster_.get_fixture().get_disk(get_disk(0)).take_snapshot();
    for (const size_t shard : {0, 2, 5}) cluster_.corrupt_sector(layout_, stored_.extents[0], shard);
  }

  DiskId get_disk(size_t shard) const { return layout_.shards[shard].disk; }

  void expect_lost_bytes(uint64_t expected_bytes) {
    EXPECT_EQ(cluster_.get_status().lost_bytes(), expected_bytes);
    const std::vector<Gauge> gauges =
        cluster_.get_fixture().find_leader()->get_process().get_metrics().collect_gauges();
    const auto gauge = std::ranges::find(gauges, "lost_bytes", &Gauge::name);
    ASSERT_NE(gauge, gauges.end());
    EXPECT_EQ(gauge->value, expected_bytes);
  }

  SpaceCluster cluster_;
  const StoredData stored_ = cluster_.write(0, 100 * kKiB);
  const RegionLayout layout_ = cluster_.load_table().regions.at(stored_.extents[0].region).layout;
  const uint64_t row_size_ = layout_.get_row_size();
  SimulatedDisk::Snapshot intact_disk_contents_;
};

TEST_F(LossReportTest, SurvivesLeaderChangesUntilTheBytesAreFreed) {
  EXPECT_EQ(cluster_.scrub().lost_bytes(), row_size_);
  cluster_.restart_leader();
  expect_lost_bytes(row_size_);
  cluster_.free(0, {{.extents = {{layout_.id, stored_.extents[0].offset + 100, 1000}}}});
  cluster_.restart_leader();
  expect_lost_bytes(row_size_ - 1000);
  cluster_.free(0, {stored_});
  cluster_.restart_leader();
  expect_lost_bytes(0);
  cluster_.expect_consistent({});
}

TEST_F(LossReportTest, ReaderRepeatsItsReportToTheNextLeader) {
  SimulatedNetwork& network = cluster_.get_simulator().get_network();
  EXPECT_ERROR(EIO, cluster_.get_process(1).run(cluster_.verify_data(1, stored_)));
  // The leader receives the report, but cannot verify it.
  const std::string leader_host = cluster_.get_fixture().find_leader()->get_host();
  network.partition(leader_host, cluster_.get_fixture().get_block_server(get_disk(0)).get_host());
  cluster_.get_simulator().run_for(100ms);
  network.heal_all();
  cluster_.restart_leader();
  expect_lost_bytes(row_size_);
}

TEST_F(LossReportTest, DiskThatIsDownDoesNotEndIt) {
  EXPECT_EQ(cluster_.scrub().lost_bytes(), row_size_);
  cluster_.get_fixture().get_block_server(get_disk(0)).crash();
  EXPECT_EQ(cluster_.scrub().lost_bytes(), row_size_);
  cluster_.get_simulator().run_for(30s);
  expect_lost_bytes(row_size_);
}

TEST_F(LossReportTest, EndsWhenADiskReturnsWithItsContents) {
  EXPECT_EQ(cluster_.scrub().lost_bytes(), row_size_);
  cluster_.restart_leader();
  cluster_.replace_disk(get_disk(0), intact_disk_contents_);
  cluster_.wait_for_status([](const auto& status) { return status.lost_bytes() == 0; });
  cluster_.restart_leader();
  expect_lost_bytes(0);
  cluster_.expect_consistent({stored_});
}

TEST_F(LossReportTest, NewLeaderVerifiesTheLostRowsAgain) {
  EXPECT_EQ(cluster_.scrub().lost_bytes(), row_size_);
  cluster_.get_fixture().get_disk(get_disk(0)).restore_snapshot(intact_disk_contents_);
  cluster_.restart_leader();
  expect_lost_bytes(0);
}

}  // namespace
}  // namespace gyrefs::space
