#pragma once

#include <map>
#include <string>

#include "runtime/combinators.h"

namespace gyrefs::inline runtime {

// Bounds the number and the duration of handshakes with unauthenticated peers. At the limit, a new handshake
// evicts the oldest one of the host that has the most, so a host that opens many connections displaces only
// its own. It outlives its tasks.
class HandshakeLimiter {
 public:
  // Enough for both lanes of 2,000 nodes that reconnect at once.
  static constexpr size_t kMaxHandshakeCount = 4096;
  static constexpr Duration kTimeout = 10s;

  explicit HandshakeLimiter(Runtime& runtime) : runtime_(runtime) {}

  // Returns the result of `handshake`, or cancels it and returns nullopt after a timeout or an eviction.
  template <typename T>
  Task<std::optional<T>> run(std::string host, Task<T> handshake) {
    std::optional<T> result;
    Entry entry(*this, std::move(host));
    TaskGroup group(runtime_);
    group.spawn(internal::store_result(std::move(handshake), result, &entry.finished));
    co_await entry.finished.wait_until(runtime_.get_time() + kTimeout);
    co_return std::move(result);
  }

 private:
  struct Entry;
  // The entries of one host, by arrival number.
  using HostEntries = std::map<uint64_t, Entry*>;

  struct Entry {
    Entry(HandshakeLimiter& owner, std::string peer_host);
    Entry(const Entry&) = delete;
    Entry& operator=(const Entry&) = delete;
    ~Entry() { limiter.remove_entry(*this); }

    HandshakeLimiter& limiter;
    std::string host;
    uint64_t arrival_number;
    Condition finished;
  };

  void evict_entry();
  // Does nothing for an evicted entry.
  void remove_entry(const Entry& entry);

  Runtime& runtime_;
  std::map<std::string, HostEntries> hosts_;
  size_t entry_count_ = 0;
  uint64_t arrival_count_ = 0;
};

}  // namespace gyrefs::inline runtime
