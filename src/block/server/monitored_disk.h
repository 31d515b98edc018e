#pragma once

#include "base/timeouts.h"
#include "runtime/disk.h"
#include "runtime/environment.h"

namespace gyrefs::block {

// Wraps a disk to detect that it hangs, and to make the failure of a write or sync permanent: after a failed
// sync, a later one may succeed without having made the data durable.
class MonitoredDisk final : public Disk {
 public:
  MonitoredDisk(const Environment& environment, Disk& disk) : environment_(environment), disk_(disk) {}

  uint64_t get_size() const override { return disk_.get_size(); }
  Task<Result<Buffer>> read(uint64_t offset, size_t size) override;
  Task<Status> write(uint64_t offset, Buffer data) override;
  Task<Status> write_durably(uint64_t offset, Buffer data) override;
  Task<Status> sync() override;

  // True while an operation has been outstanding for kHangTimeout.
  bool is_hung() const;
  // Fails every later write and sync with `cause`, unless the disk has failed already.
  void set_failure(const Status& cause);
  const Status& get_failure() const { return failure_; }
  Task<Status> wait_for_failure();

 private:
  struct Operation : ListHook {
    TimePoint start_time;
  };

  template <typename T>
  Task<T> track_operation(Task<T> task);
  Task<Status> run_mutation(Task<Status> task);

  Environment environment_;
  Disk& disk_;
  IntrusiveList<Operation> operations_;
  Status failure_;
  Event failed_;
};

}  // namespace gyrefs::block
