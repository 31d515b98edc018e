#include "runtime/linux/io_ring.h"

#include <array>
#include <boost/asio/post.hpp>

namespace gyrefs::inline runtime {

struct IoRing::Operation {
  Semaphore::Permit permit;
  Buffer buffer;
  // The kernel's reference, from submission to completion.
  std::shared_ptr<Operation> self;
  Condition completed;
  int result = 0;
};

Result<std::shared_ptr<IoRing>> IoRing::create(EventLoop& loop) {
  io_uring ring{};
  if (const int result = io_uring_queue_init(kQueueDepth, &ring, 0); result < 0) {
    return make_error(-result);
  }
  // Bounds the kernel threads that run syncs and buffered I/O.
  std::array<unsigned, 2> max_worker_counts{6, 1};
  io_uring_register_iowq_max_workers(&ring, max_worker_counts.data());
  std::shared_ptr<IoRing> io_ring(new IoRing(loop, ring));
  io_ring->wait_for_completions();
  return io_ring;
}

IoRing::IoRing(EventLoop& loop, const io_uring& ring)
    : loop_(loop), ring_(ring), descriptor_(loop.get_context(), ring.ring_fd) {}

IoRing::~IoRing() {
  while (operation_count_ > 0) {
    io_uring_submit_and_wait(&ring_, 1);
    reap_completions();
  }
  descriptor_.release();
  io_uring_queue_exit(&ring_);
}

Task<int> IoRing::execute(io_uring_sqe request, Buffer buffer) {
  const auto operation = std::make_shared<Operation>();
  operation->permit = co_await free_entries_.acquire();
  operation->buffer = std::move(buffer);
  operation->self = operation;
  io_uring_sqe_set_data(&request, operation.get());
  *io_uring_get_sqe(&ring_) = request;
  ++operation_count_;
  schedule_submission();
  co_await operation->completed.wait();
  co_return operation->result;
}

void IoRing::schedule_submission() {
  if (std::exchange(is_submission_scheduled_, true)) return;
  loop_.defer([weak_self = weak_from_this()] {
    const auto self = weak_self.lock();
    if (self == nullptr) return;
    self->is_submission_scheduled_ = false;
    io_uring_submit(&self->ring_);
    self->reap_completions();
    if (io_uring_sq_ready(&self->ring_) == 0) return;
    // The kernel is short of memory, or has stopped at an invalid request. The next turn submits the rest.
    asio::post(self->loop_.get_context(), [weak_self] {
      if (const auto ring = weak_self.lock()) ring->schedule_submission();
    });
  });
}

void IoRing::reap_completions() {
  io_uring_cqe* completion = nullptr;
  while (io_uring_peek_cqe(&ring_, &completion) == 0) {
    const auto operation = std::move(static_cast<Operation*>(io_uring_cqe_get_data(completion))->self);
    operation->result = completion->res;
    io_uring_cqe_seen(&ring_, completion);
    operation->permit.reset();
    operation->completed.notify_all();
    --operation_count_;
  }
}

void IoRing::wait_for_completions() {
  descriptor_.async_wait(Descriptor::wait_read, [weak_self = weak_from_this()](boost::system::error_code) {
    if (const auto self = weak_self.lock()) {
      self->reap_completions();
      self->wait_for_completions();
    }
  });
}

}  // namespace gyrefs::inline runtime
