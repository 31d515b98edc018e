#include "block/server/monitored_disk.h"

namespace gyrefs::block {

template <typename T>
Task<T> MonitoredDisk::track_operation(Task<T> task) {
  Operation operation;
  operation.start_time = environment_.runtime.get_time();
  operations_.push_back(operation);
  co_return co_await task;
}

Task<Status> MonitoredDisk::run_mutation(Task<Status> task) {
  if (failure_.ok()) {
    const Status status = co_await track_operation(std::move(task));
    if (!status.ok()) set_failure(status);
  }
  co_return failure_;
}

Task<Result<Buffer>> MonitoredDisk::read(uint64_t offset, size_t size) {
  // A read error in the metadata area costs a catch-up, so transient errors are retried.
  constexpr int kMaxAttemptCount = 4;
  for (int attempt = 1;; ++attempt) {
    Result<Buffer> result = co_await track_operation(disk_.read(offset, size));
    if (result.ok() || attempt == kMaxAttemptCount) co_return result;
  }
}

Task<Status> MonitoredDisk::write(uint64_t offset, Buffer data) {
  return run_mutation(disk_.write(offset, std::move(data)));
}

Task<Status> MonitoredDisk::write_durably(uint64_t offset, Buffer data) {
  if (!GYREFS_GUARD(disk_sync)) return write(offset, std::move(data));
  return run_mutation(disk_.write_durably(offset, std::move(data)));
}

Task<Status> MonitoredDisk::sync() {
  if (!GYREFS_GUARD(disk_sync)) co_return failure_;
  co_return co_await run_mutation(disk_.sync());
}

bool MonitoredDisk::is_hung() const {
  return !operations_.empty() &&
         environment_.runtime.get_time() - operations_.front().start_time >= kHangTimeout;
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
