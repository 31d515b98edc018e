#include "runtime/linux/aio_queue.h"

#include <sys/eventfd.h>
#include <sys/syscall.h>
#include <sys/uio.h>

#include <array>

namespace gyrefs::inline runtime {

struct AioQueue::Operation {
  iocb control_block{};
  Semaphore::Permit permit;
  Buffer data;
  Event completed;
  int result = 0;
};

std::shared_ptr<AioQueue> AioQueue::create(EventLoop& loop) {
  const int event = eventfd(0, EFD_CLOEXEC | EFD_NONBLOCK);
  aio_context_t context = 0;
  if (event < 0 || syscall(SYS_io_setup, kDepth, &context) != 0) {
    close(event);
    return nullptr;
  }
  std::shared_ptr<AioQueue> queue(new AioQueue(loop, context, event));
  queue->wait_for_completions();
  return queue;
}

AioQueue::AioQueue(EventLoop& loop, aio_context_t context, int event_descriptor)
    : loop_(loop), context_(context), completion_event_(loop.get_context(), event_descriptor) {}

AioQueue::~AioQueue() { syscall(SYS_io_destroy, context_); }

Task<int> AioQueue::transfer(int file, uint16_t opcode, uint64_t offset, Buffer data, int flags) {
  const auto operation = std::make_shared<Operation>();
  operation->permit = co_await free_entries_.acquire();
  operation->control_block = {.aio_data = ++operation_count_,
                              .aio_rw_flags = flags | RWF_NOWAIT,
                              .aio_lio_opcode = opcode,
                              .aio_fildes = static_cast<uint32_t>(file),
                              .aio_buf = reinterpret_cast<uintptr_t>(data.data()),
                              .aio_nbytes = data.size(),
                              .aio_offset = static_cast<int64_t>(offset),
                              .aio_flags = IOCB_FLAG_RESFD,
                              .aio_resfd = static_cast<uint32_t>(completion_event_.native_handle())};
  operation->data = std::move(data);
  operations_[operation_count_] = operation;
  unsubmitted_blocks_.push_back(&operation->control_block);
  if (unsubmitted_blocks_.size() == 1) {
    loop_.defer([weak_self = weak_from_this()] {
      if (const auto self = weak_self.lock()) self->submit_operations();
    });
  }
  co_await operation->completed.wait();
  co_return operation->result;
}

void AioQueue::submit_operations() {
  const std::vector<iocb*> blocks = std::exchange(unsubmitted_blocks_, {});
  for (size_t index = 0; index < blocks.size();) {
    const long count = syscall(SYS_io_submit, context_, blocks.size() - index, &blocks[index]);
    // An error is that of the first block.
    if (count < 0) finish_operation(blocks[index]->aio_data, -errno);
    index += count < 0 ? 1 : count;
  }
}

void AioQueue::reap_completions() {
  eventfd_t count = 0;
  eventfd_read(completion_event_.native_handle(), &count);
  std::array<io_event, kDepth> events;  // NOLINT(cppcoreguidelines-pro-type-member-init)
  const timespec timeout{};
  const long event_count = syscall(SYS_io_getevents, context_, 0, events.size(), events.data(), &timeout);
  for (const io_event& event : std::span(events).first(std::max(event_count, 0L)))
    finish_operation(event.data, static_cast<int>(event.res));
}

void AioQueue::finish_operation(uint64_t number, int result) {
  const std::shared_ptr<Operation> operation = std::move(operations_.extract(number).mapped());
  operation->result = result;
  operation->permit.reset();
  operation->completed.set();
}

void AioQueue::wait_for_completions() {
  completion_event_.async_wait(Descriptor::wait_read,
                               [weak_self = weak_from_this()](boost::system::error_code) {
                                 if (const auto self = weak_self.lock()) {
                                   self->reap_completions();
                                   self->wait_for_completions();
                                 }
                               });
}

}  // namespace gyrefs::inline runtime
