// The verdicts of a manager without a term, for given stamps.
#include "cluster/stamp_registry.h"

#include <gtest/gtest.h>

#include "cluster/stamp_issuer.h"
#include "cluster/view_codec.h"
#include "simulator/simulator.h"

namespace gyrefs::cluster {
namespace {

using Verdicts = proto::ReportStampReply;
using States = proto::ReportStampRequest;

// Five block servers in distinct failure groups, with fault_tolerance 1.
class StampRegistryTest : public testing::Test {
 protected:
  static constexpr DiskId kDiskCount = 5;

  StampRegistryTest() {
    Config& config = simulator_.get_config();
    config.fault_tolerance = 1;
    for (DiskId disk = 0; disk < kDiskCount; ++disk) {
      const std::string name = fmt::format("block-server-{}", disk);
      config.block_servers.push_back({name, {name, 7000}, name, name, 64 * kMiB});
    }
  }

  // Each of `up_disks` has acknowledged the previous epoch, and every other disk epoch 1.
  static block::DiskStamp make_stamp(Epoch epoch, const std::vector<DiskId>& up_disks = {0, 1, 2, 3, 4}) {
    block::DiskStamp stamp{{.history_id = 1, .epoch = epoch, .terms = {{1, 1}}},
                           std::vector<Epoch>(kDiskCount, 1),
                           up_disks,
                           static_cast<uint32_t>(up_disks.size())};
    for (const DiskId disk : up_disks) stamp.acknowledged_epochs[disk] = epoch - 1;
    return stamp;
  }

  void add_reports(std::initializer_list<DiskId> disks, const block::DiskStamp& stamp,
                   States::State state = States::WAITING) {
    for (const DiskId disk : disks) {
      proto::ReportStampRequest& request = requests_[disk];
      *request.mutable_server() =
          encode_disk_entry(make_disk_entry(simulator_.get_config().block_servers[disk]));
      request.set_state(state);
      request.set_disk(disk);
      *request.mutable_stamp() = block::encode_stamp(stamp);
    }
  }

  // Repeats all reports for `duration`, and returns the last verdict on `disk`.
  StampVerdict get_verdict(DiskId disk, Duration duration = 2 * kStampCollectionTimeout) {
    StampVerdict verdict = Verdicts::PENDING;
    for (const TimePoint deadline = simulator_.get_time() + duration; simulator_.get_time() < deadline;) {
      TaskGroup calls(simulator_.get_driver());
      for (const auto& [other_disk, request] : requests_) {
        if (other_disk != disk) calls.spawn(send_report(request));
      }
      verdict = simulator_.run(registry_.judge_without_leader(requests_.at(disk))).value().verdict();
      simulator_.run_for(100ms);
    }
    return verdict;
  }

  Task<> send_report(const proto::ReportStampRequest& request) {
    std::ignore = co_await registry_.judge_without_leader(request);
  }

  Simulator simulator_{1};
  StampRegistry registry_{simulator_.get_environment()};
  std::map<DiskId, proto::ReportStampRequest> requests_;
};

TEST_F(StampRegistryTest, DiskThatHasMissedAnUnacknowledgedStampIsCurrentOnceAllHaveReported) {
  add_reports({0}, make_stamp(4));
  add_reports({1, 2, 3, 4}, make_stamp(5));
  EXPECT_EQ(get_verdict(0, 1s), Verdicts::CURRENT);
}

TEST_F(StampRegistryTest, OneCurrentDiskProvesThatAllOthersAreOutdated) {
  add_reports({0, 1, 2, 3}, make_stamp(3));
  add_reports({4}, make_stamp(5));
  EXPECT_EQ(get_verdict(0), Verdicts::OUTDATED);
  EXPECT_EQ(get_verdict(4), Verdicts::CURRENT);
}

TEST_F(StampRegistryTest, ColdStartNeedsAllButTheToleratedFailureGroups) {
  add_reports({0, 1, 2}, make_stamp(5));
  EXPECT_EQ(get_verdict(0), Verdicts::UNCONFIRMED);
  add_reports({3}, make_stamp(5));
  EXPECT_EQ(get_verdict(0, kStampCollectionTimeout / 2), Verdicts::PENDING);
  EXPECT_EQ(get_verdict(0), Verdicts::CURRENT);
}

TEST_F(StampRegistryTest, ColdStartContinuesAfterALongOutageOfTooManyFailureGroups) {
  const Duration duration = 2 * LeaseTiming(simulator_.get_config()).long_disk_outage;
  add_reports({0}, make_stamp(5));
  EXPECT_EQ(get_verdict(0, duration), Verdicts::UNCONFIRMED);
  add_reports({1}, make_stamp(5));
  EXPECT_EQ(get_verdict(0, duration), Verdicts::CURRENT);
}

TEST_F(StampRegistryTest, DisksThatWereAlreadyDownAreNotAwaited) {
  add_reports({0, 1}, make_stamp(5, {0, 1, 2}));
  EXPECT_EQ(get_verdict(0), Verdicts::CURRENT);
}

TEST_F(StampRegistryTest, DiskThatWasDownStartsAfterAllThatWereUp) {
  const block::DiskStamp stamp = make_stamp(5, {1, 2, 3, 4});
  add_reports({0}, make_stamp(2));
  add_reports({1, 2, 3}, stamp, States::STARTED);
  EXPECT_EQ(get_verdict(0), Verdicts::UNCONFIRMED);
  add_reports({4}, stamp);
  EXPECT_EQ(get_verdict(0), Verdicts::PENDING);
  add_reports({4}, stamp, States::STARTED);
  EXPECT_EQ(get_verdict(0), Verdicts::CURRENT);
}

TEST_F(StampRegistryTest, DiskThatHasHadALeaseConfirmsOthersAtOnce) {
  add_reports({0}, make_stamp(2));
  add_reports({1}, make_stamp(5, {1, 2, 3, 4}), States::LEASED);
  EXPECT_EQ(get_verdict(0, 1s), Verdicts::CURRENT);
}

TEST_F(StampRegistryTest, CurrentDiskDoesNotJoinTooManyOutdatedOnesThatHaveStarted) {
  add_reports({0, 1, 2, 3}, make_stamp(3), States::STARTED);
  add_reports({4}, make_stamp(5));
  EXPECT_EQ(get_verdict(4), Verdicts::UNCONFIRMED);
  EXPECT_TRUE(registry_.has_conflict());
}

TEST_F(StampRegistryTest, StampOfAnUndoneTermConflictsUntilItsReportsEnd) {
  block::DiskStamp later_stamp = make_stamp(9, {0, 1, 2, 3});
  later_stamp.terms.push_back({3, 2});
  add_reports({0, 1, 2, 3}, later_stamp);
  add_reports({4}, make_stamp(5));
  EXPECT_EQ(get_verdict(4), Verdicts::DIVERGED);
  EXPECT_EQ(get_verdict(0), Verdicts::DIVERGED);
  requests_.erase(4);
  EXPECT_EQ(get_verdict(0), Verdicts::CURRENT);
}

TEST_F(StampRegistryTest, StampOfAnotherHistoryProvesNothing) {
  block::DiskStamp foreign_stamp = make_stamp(100);
  foreign_stamp.history_id = 2;
  add_reports({0, 1, 2, 3}, make_stamp(5));
  add_reports({4}, foreign_stamp);
  EXPECT_EQ(get_verdict(0), Verdicts::CURRENT);
  EXPECT_EQ(get_verdict(4), Verdicts::UNCONFIRMED);
}

TEST(StampIssuerTest, StampsOfSevenHundredDisksAreSmallAndRare) {
  constexpr DiskId kLargeDiskCount = 700;
  Simulator simulator(1);
  ClusterView view{.epoch = 1'000'000};
  view.disk_table.entries.resize(kLargeDiskCount);
  view.disks.resize(kLargeDiskCount, {.health = DiskHealth::kHealthy});
  for (int term_count = 0; term_count < 100; ++term_count) {
    ++view.epoch;
    StampIssuer(simulator.get_environment(), view.stamp).update_view(view);
  }
  StampIssuer issuer(simulator.get_environment(), view.stamp);
  const auto count_stamps_in_a_minute = [&](bool has_unstable_disk) {
    size_t stamp_count = 0;
    for (int step = 0; step < 600; ++step, simulator.run_for(100ms)) {
      if (has_unstable_disk) view.disks[step].health = DiskHealth::kDown;
      if (!issuer.is_stamp_due(view)) continue;
      ++stamp_count;
      ++view.epoch;
      issuer.update_view(view);
      for (DiskId disk = 0; disk < kLargeDiskCount; ++disk) issuer.record_acknowledgement(disk, view.epoch);
    }
    return stamp_count;
  };
  EXPECT_EQ(count_stamps_in_a_minute(/*has_unstable_disk=*/false), 7);
  EXPECT_LT(block::encode_stamp(view.stamp).ByteSizeLong(), 4 * kKiB);
  EXPECT_LE(count_stamps_in_a_minute(/*has_unstable_disk=*/true), 43);
}

}  // namespace
}  // namespace gyrefs::cluster
