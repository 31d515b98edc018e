#pragma once

#include <liburing.h>

#include <memory>

#include "base/buffer.h"
#include "runtime/linux/event_loop.h"
#include "runtime/synchronization.h"

namespace gyrefs::inline runtime {

// An io_uring on the event loop. The operations of one turn are submitted with one system call.
class IoRing : public std::enable_shared_from_this<IoRing> {
 public:
  static Result<std::shared_ptr<IoRing>> create(EventLoop& loop);
  IoRing(const IoRing&) = delete;
  IoRing& operator=(const IoRing&) = delete;
  // Blocks until the submitted operations have completed.
  ~IoRing();

  // Returns the result of `request`: a byte count or a negated errno value. Keeps `buffer` alive until the
  // kernel has finished, even if the caller is cancelled.
  Task<int> execute(io_uring_sqe request, Buffer buffer);

 private:
  static constexpr unsigned kQueueDepth = 256;
  struct Operation;

  IoRing(EventLoop& loop, const io_uring& ring);
  void schedule_submission();
  void reap_completions();
  void wait_for_completions();

  EventLoop& loop_;
  io_uring ring_;
  Descriptor descriptor_;
  Semaphore free_entries_{kQueueDepth};
  size_t operation_count_ = 0;
  bool is_submission_scheduled_ = false;
};

}  // namespace gyrefs::inline runtime
