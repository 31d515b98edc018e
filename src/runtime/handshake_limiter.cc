#include "runtime/handshake_limiter.h"

#include <algorithm>

namespace gyrefs::inline runtime {

HandshakeLimiter::Entry::Entry(HandshakeLimiter& owner, std::string peer_host)
    : limiter(owner), host(std::move(peer_host)), arrival_number(++owner.arrival_count_) {
  if (limiter.entry_count_ == kMaxHandshakeCount) limiter.evict_entry();
  limiter.hosts_[host][arrival_number] = this;
  ++limiter.entry_count_;
}

void HandshakeLimiter::evict_entry() {
  // Among hosts with equally many entries, the oldest entry is evicted.
  const auto host = std::ranges::max_element(hosts_, {}, [](const auto& candidate) {
    return std::pair(candidate.second.size(), ~candidate.second.begin()->first);
  });
  Entry& entry = *host->second.begin()->second;
  remove_entry(entry);
  entry.finished.notify_all();
}

void HandshakeLimiter::remove_entry(const Entry& entry) {
  const auto host = hosts_.find(entry.host);
  if (host == hosts_.end()) return;
  entry_count_ -= host->second.erase(entry.arrival_number);
  if (host->second.empty()) hosts_.erase(host);
}

}  // namespace gyrefs::inline runtime
