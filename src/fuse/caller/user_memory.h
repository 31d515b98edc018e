#pragma once

#include <map>

#include "base/result.h"
#include "runtime/combinators.h"

namespace gyrefs::fuse {

// Bounds the data of the reads and writes of each user that the daemon holds.
class UserMemory {
 public:
  // Exceeds the largest call, of 2 GiB, so that other calls can run beside it.
  static constexpr uint64_t kCapacity = 2304 * kMiB;
  // Of each of the two reserves, which only try_acquire uses.
  static constexpr uint64_t kReserveCapacity = 128 * kMiB;
  // Requests up to this size, that of the largest default pipe, have a reserve of their own.
  static constexpr uint64_t kMaxSmallRequestSize = kMiB;
  // Smaller requests are not counted. Each needs a blocked thread, which costs its user about as much.
  static constexpr uint64_t kMinCountedSize = 64 * kKiB;
  using Permit = Semaphore::Permit;

  UserMemory(Runtime& runtime, uint64_t capacity, uint64_t reserve_capacity = 0)
      : runtime_(runtime), capacity_(capacity), reserve_capacity_(reserve_capacity) {}

  // For the payload of a WRITE, which cannot wait. sendfile, splice and io_uring have no buffer from which it
  // could be copied again, so it takes a reserve if other calls hold or wait for the capacity.
  std::optional<Permit> try_acquire(uint32_t user_id, uint64_t size) {
    std::optional<Permit> permit = try_acquire_capacity(user_id, size);
    if (permit || size > reserve_capacity_) return permit;
    return get_semaphore(user_id, size <= kMaxSmallRequestSize ? Pool::kSmallReserve : Pool::kLargeReserve)
        .try_acquire(size);
  }
  // Fails with EIO at `deadline`.
  Task<Result<Permit>> acquire(uint32_t user_id, uint64_t size, TimePoint deadline) {
    std::optional<Permit> permit = try_acquire_capacity(user_id, size);
    if (!permit)
      permit =
          co_await run_with_timeout(runtime_, deadline - runtime_.get_time(), wait_for_permit(user_id, size));
    if (!permit) co_return make_error(EIO, "the other reads and writes of the user did not end in time");
    co_return *std::move(permit);
  }
  // Returns true if each counted call of `user_id` would wait in acquire.
  bool is_exhausted(uint32_t user_id) { return !try_acquire_capacity(user_id, kMinCountedSize); }

 private:
  enum class Pool : uint8_t { kMain, kSmallReserve, kLargeReserve };

  std::optional<Permit> try_acquire_capacity(uint32_t user_id, uint64_t size) {
    return size < kMinCountedSize ? std::optional(Permit()) : get_semaphore(user_id).try_acquire(size);
  }
  Task<Permit> wait_for_permit(uint32_t user_id, uint64_t size) {
    co_return co_await get_semaphore(user_id).acquire(size);
  }
  Semaphore& get_semaphore(uint32_t user_id, Pool pool = Pool::kMain) {
    const std::pair key(user_id, pool);
    if (!semaphores_.contains(key)) {
      std::erase_if(semaphores_, [](const auto& entry) { return entry.second.is_idle(); });
    }
    return semaphores_.try_emplace(key, pool == Pool::kMain ? capacity_ : reserve_capacity_).first->second;
  }

  Runtime& runtime_;
  const uint64_t capacity_;
  const uint64_t reserve_capacity_;
  std::map<std::pair<uint32_t, Pool>, Semaphore> semaphores_;
};

}  // namespace gyrefs::fuse
