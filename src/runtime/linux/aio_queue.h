#pragma once

#include <absl/container/flat_hash_map.h>
#include <linux/aio_abi.h>

#include "base/buffer.h"
#include "runtime/linux/event_loop.h"
#include "runtime/synchronization.h"

namespace gyrefs::inline runtime {

// Linux AIO on the event loop, for O_DIRECT transfers that can start without blocking. The transfers of one
// turn are submitted with one system call.
class AioQueue : public std::enable_shared_from_this<AioQueue> {
 public:
  static constexpr size_t kDepth = 128;

  // Returns nullptr if the kernel refuses, as it does when the machine has reached fs.aio-max-nr.
  static std::shared_ptr<AioQueue> create(EventLoop& loop);
  AioQueue(const AioQueue&) = delete;
  AioQueue& operator=(const AioQueue&) = delete;
  // Blocks until the submitted transfers have completed.
  ~AioQueue();

  // Returns a byte count or a negated errno value: -EAGAIN if the transfer would have blocked, and
  // -EOPNOTSUPP if the file cannot tell. Keeps `data` alive until the kernel has finished, even if the caller
  // is cancelled. `flags` are those of pwritev2.
  Task<int> transfer(int file, uint16_t opcode, uint64_t offset, Buffer data, int flags);

 private:
  struct Operation;

  AioQueue(EventLoop& loop, aio_context_t context, int event_descriptor);
  void submit_operations();
  void reap_completions();
  void finish_operation(uint64_t number, int result);
  void wait_for_completions();

  EventLoop& loop_;
  const aio_context_t context_;
  Descriptor completion_event_;
  Semaphore free_entries_{kDepth};
  uint64_t operation_count_ = 0;
  absl::flat_hash_map<uint64_t, std::shared_ptr<Operation>> operations_;
  std::vector<iocb*> unsubmitted_blocks_;
};

}  // namespace gyrefs::inline runtime
