#pragma once

#include <map>

#include "base/result.h"
#include "runtime/combinators.h"

namespace gyrefs::fuse {

// Bounds the data of the reads and writes of each user that the daemon holds.
class UserMemory {
 public:
  // Exceeds the largest call, of 2 GiB, so that other calls can run beside it.
  static constexpr uint64_t kCapacity = 2560 * kMiB;
  // Smaller requests are not counted. Each needs a blocked thread, which costs its user about as much.
  static constexpr uint64_t kMinCountedSize = 64 * kKiB;
  using Permit = Semaphore::Permit;

  explicit UserMemory(Runtime& runtime, uint64_t capacity = kCapacity)
      : runtime_(runtime), capacity_(capacity) {}

  std::optional<Permit> try_acquire(uint32_t user_id, uint64_t size) {
    return size < kMinCountedSize ? std::optional(Permit()) : get_semaphore(user_id).try_acquire(size);
  }
  // Fails with EIO at `deadline`.
  Task<Result<Permit>> acquire(uint32_t user_id, uint64_t size, TimePoint deadline) {
    std::optional<Permit> permit = try_acquire(user_id, size);
    if (!permit)
      permit =
          co_await run_with_timeout(runtime_, deadline - runtime_.get_time(), wait_for_permit(user_id, size));
    if (!permit) co_return make_error(EIO, "the other reads and writes of the user did not end in time");
    co_return *std::move(permit);
  }
  // Returns true if each counted call of `user_id` would wait in acquire.
  bool is_exhausted(uint32_t user_id) { return !try_acquire(user_id, kMinCountedSize); }

 private:
  Task<Permit> wait_for_permit(uint32_t user_id, uint64_t size) {
    co_return co_await get_semaphore(user_id).acquire(size);
  }
  Semaphore& get_semaphore(uint32_t user_id) {
    if (!semaphores_.contains(user_id)) {
      std::erase_if(semaphores_, [](const auto& entry) { return entry.second.is_idle(); });
    }
    return semaphores_.try_emplace(user_id, capacity_).first->second;
  }

  Runtime& runtime_;
  const uint64_t capacity_;
  std::map<uint32_t, Semaphore> semaphores_;
};

}  // namespace gyrefs::fuse
