#include "cluster/disk_monitor.h"

#include <gtest/gtest.h>

#include "simulator/simulator.h"

namespace gyrefs::cluster {
namespace {

// Six disks in six failure groups, with fault_tolerance = 2. Each reports at every step unless it is stopped.
class DiskMonitorTest : public testing::Test {
 protected:
  static constexpr DiskId kDiskCount = 6;
  static constexpr Duration kStepDuration = 200ms;

  DiskMonitorTest() {
    DiskTable table{.epoch = 1};
    for (DiskId disk = 0; disk < kDiskCount; ++disk)
      table.entries.push_back({.name = std::to_string(disk), .failure_group = std::to_string(disk)});
    simulator_.get_environment().disk_directory.adopt_table(table);
    monitor_.emplace(simulator_.get_environment(), std::vector<DiskState>(kDiskCount));
    run_for(1min);
  }

  void run_for(Duration duration) {
    for (; duration > 0s; duration -= kStepDuration) {
      for (DiskId disk = is_first_disk_stopped_ ? 1 : 0; disk < kDiskCount; ++disk)
        monitor_->record_report(disk, reports_[disk], /*is_lease_granted=*/true);
      monitor_->advance_time(kStepDuration, member_count_);
    }
  }
  void restart_first_disk(Duration downtime) {
    is_first_disk_stopped_ = true;
    run_for(downtime);
    is_first_disk_stopped_ = false;
    ++reports_[0].boot_id;
  }
  void change_leader() {
    monitor_.emplace(simulator_.get_environment(), std::vector(monitor_->get_states()));
  }
  DiskState get_state(DiskId disk = 0) const { return monitor_->get_states()[disk]; }

  Simulator simulator_{1, {.fault_tolerance = 2}};
  std::optional<DiskMonitor> monitor_;
  std::vector<DiskReport> reports_ = std::vector<DiskReport>(kDiskCount, {.boot_id = 1, .latency = 1ms});
  bool is_first_disk_stopped_ = false;
  size_t member_count_ = 10;
};

TEST_F(DiskMonitorTest, OnlyASustainedOutlierIsSlow) {
  reports_[0].latency = 2s;
  run_for(kDiskHealthDelay - kStepDuration);
  EXPECT_EQ(get_state().health, DiskHealth::kHealthy);
  run_for(kStepDuration);
  EXPECT_EQ(get_state().health, DiskHealth::kSlow);
  for (DiskReport& report : reports_) report.latency = 2s;
  run_for(kDiskHealthDelay);
  EXPECT_EQ(get_state().health, DiskHealth::kHealthy);
  EXPECT_EQ(monitor_->count_impaired_groups(), kDiskCount);
}

TEST_F(DiskMonitorTest, HungDiskReturnsOnceItsLatencyHasHalved) {
  reports_[0].latency = kHungDiskLatency;
  run_for(kStepDuration);
  reports_[0].latency = kHungDiskLatency / 2;
  change_leader();
  run_for(10s);
  EXPECT_EQ(get_state().health, DiskHealth::kHung);
  reports_[0].latency = kSlowDiskLatency;
  run_for(kDiskHealthDelay);
  EXPECT_EQ(get_state().health, DiskHealth::kSlow);
  reports_[0].latency = 1ms;
  run_for(kDiskHealthDelay);
  EXPECT_EQ(get_state().health, DiskHealth::kHealthy);
}

TEST_F(DiskMonitorTest, BeyondTheFaultToleranceOnlyADiskWithoutProgressIsHung) {
  for (const DiskId disk : {0, 1, 2}) reports_[disk].latency = disk == 0 ? kMaxDiskLatency : kHungDiskLatency;
  run_for(10s);
  EXPECT_EQ(get_state(0).health, DiskHealth::kHung);
  EXPECT_EQ(get_state(1).health, DiskHealth::kSlow);
  reports_[2].latency = 1ms;
  run_for(10s);
  EXPECT_EQ(get_state(1).health, DiskHealth::kHung);
}

TEST_F(DiskMonitorTest, RebuildAfterOneOutageSurvivesTheLeaderAndEndsWithTheOutage) {
  is_first_disk_stopped_ = true;
  run_for(kDiskRebuildDelay);
  EXPECT_TRUE(get_state().is_long_outage);
  EXPECT_FALSE(get_state().needs_rebuild);
  run_for(5s);
  change_leader();
  run_for(kStepDuration);
  EXPECT_TRUE(get_state().needs_rebuild && get_state().is_long_outage);
  restart_first_disk(0s);
  run_for(kStepDuration);
  EXPECT_TRUE(get_state().is_up() && !get_state().needs_rebuild && !get_state().is_long_outage);
}

TEST_F(DiskMonitorTest, PlannedStopDefersTheRebuildOfThatOutageOnly) {
  monitor_->record_planned_stop(0);
  restart_first_disk(kPlannedOutageDuration);
  EXPECT_FALSE(get_state().needs_rebuild);
  run_for(1min);
  restart_first_disk(kDiskRebuildDelay + 5s);
  EXPECT_TRUE(get_state().needs_rebuild);
}

TEST_F(DiskMonitorTest, PlannedOutageSurvivesTheLeaderAndEndsInARebuild) {
  monitor_->record_planned_stop(0);
  is_first_disk_stopped_ = true;
  change_leader();
  run_for(kPlannedOutageDuration);
  EXPECT_FALSE(get_state().needs_rebuild);
  run_for(kDiskRebuildDelay);
  EXPECT_TRUE(get_state().needs_rebuild);
}

TEST_F(DiskMonitorTest, StopOfAHungDiskIsNotPlanned) {
  reports_[0].latency = kHungDiskLatency;
  run_for(kStepDuration);
  monitor_->record_planned_stop(0);
  restart_first_disk(kDiskRebuildDelay);
  EXPECT_TRUE(get_state().needs_rebuild);
}

TEST_F(DiskMonitorTest, OccasionalRestartsCauseNoRebuild) {
  for (int restart = 0; restart < 100; ++restart) {
    restart_first_disk(20s);
    ASSERT_FALSE(get_state().needs_rebuild);
    run_for(1min);
  }
  for (int restart = 0; restart < 20; ++restart) {
    restart_first_disk(1s);
    run_for(1s);
    ASSERT_FALSE(get_state().needs_rebuild);
  }
}

TEST_F(DiskMonitorTest, ContentIdChangesOnlyForABootWithALowerWriteCounter) {
  const uint64_t content_id = get_state().content_id;
  reports_[0].write_counter = 5;
  run_for(kWriteCounterInterval);
  // A delayed report of the same boot.
  monitor_->record_report(0, {.boot_id = 1, .write_counter = 4}, /*is_lease_granted=*/true);
  change_leader();
  restart_first_disk(1s);
  run_for(kWriteCounterInterval);
  EXPECT_EQ(get_state().content_id, content_id);

  restart_first_disk(1s);
  reports_[0].write_counter = 4;
  run_for(kStepDuration);
  reports_[0].write_counter = 6;
  run_for(kWriteCounterInterval);
  EXPECT_NE(get_state().content_id, content_id);
}

TEST_F(DiskMonitorTest, WriteCountersChangeTheViewLessOftenInALargeCluster) {
  member_count_ = 100'000;
  reports_[0].write_counter = 1;
  run_for(4s);
  EXPECT_EQ(get_state().write_counter, 0);
  run_for(2s);
  EXPECT_EQ(get_state().write_counter, 1);
}

}  // namespace
}  // namespace gyrefs::cluster
