#pragma once

#include "base/range_set.h"
#include "runtime/disk.h"
#include "runtime/environment.h"
#include "runtime/rate_limited_log.h"

namespace gyrefs::block {

// Wraps a disk to measure its latency, to turn unreadable sectors into invalid ones, and to make the failure
// of a write or sync permanent: after a failed sync, a later one may succeed without having made the data
// durable.
class MonitoredDisk final : public Disk {
 public:
  MonitoredDisk(const Environment& environment, Disk& disk);

  uint64_t get_size() const override { return disk_.get_size(); }
  // A sector that stays unreadable while others can be read is returned as zeros, which no checksum accepts.
  // While no sector can be read, the call waits. It fails only together with the disk.
  Task<Result<Buffer>> read(uint64_t offset, size_t size) override;
  Task<Status> write(uint64_t offset, Buffer data) override;
  Task<Status> write_durably(uint64_t offset, Buffer data) override;
  Task<Status> sync() override;

  // Returns the longest duration of the outstanding operations and of those that have completed in the
  // current or the previous window. It excludes the time in which the process did not run.
  Duration get_latency() const;
  void start_latency_window() { previous_peak_latency_ = std::exchange(peak_latency_, {}); }

  // The byte ranges whose last read failed, and that have not been written since.
  const RangeSet& get_unreadable_ranges() const { return unreadable_ranges_; }
  // The next read of `range` finds its unreadable sectors again.
  void forget_unreadable_sectors(Range range) { unreadable_ranges_.erase(range); }

  // Fails every later write and sync with `cause`, unless the disk has failed already.
  void set_failure(const Status& cause);
  const Status& get_failure() const { return failure_; }
  Task<Status> wait_for_failure();

 private:
  struct Operation : ListHook {
    TimePoint start_time;
    Duration start_clock{};
  };

  template <typename T>
  Task<T> track_operation(Task<T> task);
  Duration get_age(const Operation& operation) const;
  Task<> run_clock();
  Task<Status> run_mutation(Task<Status> task, Range written_range);

  Task<Result<Buffer>> read_range(Range range);
  Task<Result<Buffer>> read_sector(uint64_t offset);
  // Waits until some sector can be read. Returns true if the first attempt succeeded.
  Task<Result<bool>> wait_until_readable();

  Environment environment_;
  Disk& disk_;
  IntrusiveList<Operation> operations_;
  Condition operation_started_;
  // Advances in steps while operations are outstanding and the process runs.
  Duration clock_{};
  Duration peak_latency_{};
  Duration previous_peak_latency_{};
  // A sector that could be read, which distinguishes a media error from a failure of the whole device.
  uint64_t reference_offset_ = 0;
  RangeSet unreadable_ranges_;
  // The unreadable sectors on which the device spends a long time. They are not read again until a write.
  RangeSet skipped_ranges_;
  RateLimitedLog media_errors_{environment_, "media_error_count", "media errors"};
  Status failure_;
  Event failed_;
  TaskGroup tasks_;
};

}  // namespace gyrefs::block
