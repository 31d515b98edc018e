#include "runtime/linux/host_resolver.h"

#include <boost/asio/ip/tcp.hpp>
#include <csignal>
#include <map>
#include <mutex>

#include "runtime/linux/clocks.h"

namespace gyrefs::inline runtime {
namespace {

// A use of a name refreshes its addresses once they are this old.
constexpr Duration kHostRefreshInterval = 1s;
constexpr Duration kHostLookupPollInterval = 2ms;

struct HostEntry {
  // The last successful result. Without one, the result of the last lookup, which may be running.
  std::shared_future<IpAddresses> result;
  bool has_resolved = false;
  // TimePoint::max() while a lookup is running.
  TimePoint next_lookup_time = TimePoint::min();
};

struct HostCache {
  std::mutex mutex;
  std::map<std::string, HostEntry> entries;
};

// Never destroyed, because getaddrinfo cannot be cancelled, and the exit of the process must not wait for it.
HostCache& get_host_cache() {
  static auto* const cache = new HostCache;
  return *cache;
}

void run_host_lookup(const std::string& host, std::promise<IpAddresses> promise,
                     std::shared_future<IpAddresses> result) {
  sigset_t signals;
  sigfillset(&signals);
  pthread_sigmask(SIG_BLOCK, &signals, nullptr);
  IpAddresses addresses;
  try {
    asio::io_context context;
    for (const auto& entry : asio::ip::tcp::resolver(context).resolve(host, "0", {}))
      addresses.push_back(entry.endpoint().address());
  } catch (const boost::system::system_error&) {
    addresses.clear();
  }
  const std::lock_guard lock(get_host_cache().mutex);
  HostEntry& entry = get_host_cache().entries[host];
  if (!addresses.empty()) entry = {.result = std::move(result), .has_resolved = true};
  entry.next_lookup_time = entry.has_resolved ? get_boot_time() + kHostRefreshInterval : TimePoint::min();
  promise.set_value(std::move(addresses));
}

std::shared_future<IpAddresses> make_ready_lookup(IpAddresses addresses) {
  std::promise<IpAddresses> promise;
  promise.set_value(std::move(addresses));
  return promise.get_future();
}

}  // namespace

std::shared_future<IpAddresses> start_host_lookup(const std::string& host) {
  boost::system::error_code error;
  if (const auto address = asio::ip::make_address(host, error); !error) return make_ready_lookup({address});
  const std::lock_guard lock(get_host_cache().mutex);
  HostEntry& entry = get_host_cache().entries[host];
  if (get_boot_time() < entry.next_lookup_time) return entry.result;
  std::promise<IpAddresses> promise;
  std::shared_future<IpAddresses> result = promise.get_future();
  try {
    std::thread(run_host_lookup, host, std::move(promise), result).detach();
    entry.next_lookup_time = TimePoint::max();
  } catch (const std::system_error&) {
    result = make_ready_lookup({});
  }
  if (!entry.has_resolved) entry.result = result;
  return entry.result;
}

Task<IpAddresses> resolve_host(Runtime& runtime, std::string host) {
  const std::shared_future<IpAddresses> result = start_host_lookup(host);
  // The thread of the lookup can outlive the event loop, so it cannot post to it.
  while (result.wait_for(0s) != std::future_status::ready)
    co_await runtime.sleep_for(kHostLookupPollInterval);
  co_return result.get();
}

}  // namespace gyrefs::inline runtime
