#include "block/server/monitored_disk.h"

#include "base/timeouts.h"
#include "runtime/backoff.h"
#include "runtime/combinators.h"

namespace gyrefs::block {
namespace {

// A sector is unreadable after this many consecutive failures, each followed by a successful read of another
// sector. Two suffice if they take long, because the device has then made its own retries.
constexpr int kMaxSectorFailureCount = 8;
constexpr int kMaxSlowSectorFailureCount = 2;
// A pause of the process adds at most twice this to a measured latency.
constexpr Duration kLatencyClockInterval = 100ms;

}  // namespace

MonitoredDisk::MonitoredDisk(const Environment& environment, Disk& disk)
    : environment_(environment), disk_(disk), tasks_(environment.tasks) {
  tasks_.spawn(run_clock());
}

template <typename T>
Task<T> MonitoredDisk::track_operation(Task<T> task) {
  Operation operation;
  operation.start_time = environment_.runtime.get_time();
  operation.start_clock = clock_;
  operations_.push_back(operation);
  operation_started_.notify_all();
  T result = co_await task;
  peak_latency_ = std::max(peak_latency_, get_age(operation));
  co_return result;
}

Duration MonitoredDisk::get_age(const Operation& operation) const {
  return std::min(environment_.runtime.get_time() - operation.start_time,
                  clock_ - operation.start_clock + kLatencyClockInterval);
}

Task<> MonitoredDisk::run_clock() {
  while (true) {
    if (operations_.empty()) co_await operation_started_.wait();
    co_await environment_.runtime.sleep_for(kLatencyClockInterval);
    clock_ += kLatencyClockInterval;
  }
}

Duration MonitoredDisk::get_latency() const {
  return std::max({peak_latency_, previous_peak_latency_,
                   operations_.empty() ? Duration() : get_age(operations_.front())});
}

Task<Status> MonitoredDisk::run_mutation(Task<Status> task, Range written_range) {
  if (failure_.ok()) {
    const Status status = co_await track_operation(std::move(task));
    if (!status.ok()) set_failure(status);
    unreadable_ranges_.erase(written_range);
    skipped_ranges_.erase(written_range);
  }
  co_return failure_;
}

Task<Result<Buffer>> MonitoredDisk::read(uint64_t offset, size_t size) {
  CO_RETURN_IF_ERROR(check_range(offset, size));
  co_return co_await track_operation(read_range({offset, offset + size}));
}

Task<Result<Buffer>> MonitoredDisk::read_range(Range range) {
  while (!skipped_ranges_.overlaps(range)) {
    Result<Buffer> result = co_await disk_.read(range.begin, range.get_length());
    if (result.ok()) {
      unreadable_ranges_.erase(range);
      co_return result;
    }
    CO_ASSIGN_OR_RETURN(const bool was_readable, co_await wait_until_readable());
    if (was_readable) break;
  }
  std::vector<Task<Result<Buffer>>> reads;
  for (uint64_t offset = range.begin; offset < range.end; offset += kSectorSize)
    reads.push_back(read_sector(offset));
  BufferList sectors;
  for (Result<Buffer>& sector : co_await collect_all(environment_.runtime, std::move(reads))) {
    CO_ASSIGN_OR_RETURN(sectors.emplace_back(), std::move(sector));
  }
  co_return concatenate_buffers(sectors);
}

Task<Result<Buffer>> MonitoredDisk::read_sector(uint64_t offset) {
  const Range range{offset, offset + kSectorSize};
  int failure_count = 0;
  int slow_failure_count = 0;
  while (!skipped_ranges_.overlaps(range) && failure_count < kMaxSectorFailureCount) {
    const TimePoint start_time = environment_.runtime.get_time();
    Result<Buffer> result = co_await disk_.read(offset, kSectorSize);
    if (result.ok()) {
      unreadable_ranges_.erase(range);
      co_return result;
    }
    const bool is_slow = environment_.runtime.get_time() - start_time >= kSlowDiskLatency;
    // The failures before a write of the sector do not count.
    if (!unreadable_ranges_.overlaps(range)) failure_count = slow_failure_count = 0;
    unreadable_ranges_.insert(range);
    CO_ASSIGN_OR_RETURN(const bool was_readable, co_await wait_until_readable());
    const bool is_media_error = was_readable && unreadable_ranges_.overlaps(range);
    failure_count = is_media_error ? failure_count + 1 : 0;
    slow_failure_count = is_media_error && is_slow ? slow_failure_count + 1 : 0;
    if (slow_failure_count == kMaxSlowSectorFailureCount) skipped_ranges_.insert(range);
  }
  unreadable_ranges_.insert(range);
  media_errors_.add_error(fmt::format("the sector at offset {} of the disk is unreadable", offset));
  co_return Buffer::allocate_zeroed(kSectorSize);
}

Task<Result<bool>> MonitoredDisk::wait_until_readable() {
  if (!GYREFS_GUARD(device_read_failure)) co_return true;
  Runtime& runtime = environment_.runtime;
  const TimePoint deadline = runtime.get_time() + kUnreadableDiskTimeout;
  Backoff backoff(runtime, kPeerRetry);
  uint64_t offset = reference_offset_;
  for (bool is_first_attempt = true;; is_first_attempt = false) {
    const Status status = (co_await disk_.read(offset, kSectorSize)).status();
    if (status.ok()) {
      reference_offset_ = offset;
      co_return is_first_attempt;
    }
    environment_.count_event("probe_device_read_failure");
    if (runtime.get_time() >= deadline) {
      set_failure(status);
      co_return status;
    }
    offset = runtime.get_random_number() % (get_size() / kSectorSize) * kSectorSize;
    co_await backoff.wait_for_retry();
  }
}

Task<Status> MonitoredDisk::write(uint64_t offset, Buffer data) {
  const Range range{offset, offset + data.size()};
  return run_mutation(disk_.write(offset, std::move(data)), range);
}

Task<Status> MonitoredDisk::write_durably(uint64_t offset, Buffer data) {
  if (!GYREFS_GUARD(disk_sync)) return write(offset, std::move(data));
  const Range range{offset, offset + data.size()};
  return run_mutation(disk_.write_durably(offset, std::move(data)), range);
}

Task<Status> MonitoredDisk::sync() {
  if (!GYREFS_GUARD(disk_sync)) co_return failure_;
  co_return co_await run_mutation(disk_.sync(), {});
}

void MonitoredDisk::set_failure(const Status& cause) {
  failure_.Update(cause);
  failed_.set();
}

Task<Status> MonitoredDisk::wait_for_failure() {
  co_await failed_.wait();
  co_return failure_;
}

}  // namespace gyrefs::block
