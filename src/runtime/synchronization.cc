#include "runtime/synchronization.h"

#include <absl/cleanup/cleanup.h>

#include <algorithm>

namespace gyrefs::inline runtime {

Task<Semaphore::Permit> Semaphore::acquire(uint64_t count) {
  count = std::min(count, capacity_);
  Request request;
  requests_.push_back(request);
  const absl::Cleanup wake_successor = [&] {
    request.unlink();
    if (available_ > 0) release(0);
  };
  while (&requests_.front() != &request || available_ < count) co_await request.condition.wait();
  available_ -= count;
  co_return Permit(this, Releaser{count});
}

std::optional<Semaphore::Permit> Semaphore::try_acquire(uint64_t count) {
  count = std::min(count, capacity_);
  if (!requests_.empty() || available_ < count) return {};
  available_ -= count;
  return Permit(this, Releaser{count});
}

void Semaphore::release(uint64_t count) {
  available_ += count;
  if (!requests_.empty()) requests_.front().condition.notify_all();
}

}  // namespace gyrefs::inline runtime
