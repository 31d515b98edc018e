#pragma once

#include <boost/asio/ip/address.hpp>
#include <future>

#include "runtime/linux/event_loop.h"
#include "runtime/runtime.h"

// The host names of a process share one cache. Each lookup has its own thread, so a slow one delays no other,
// and its result is kept even if the caller has timed out. All functions are thread-safe.
namespace gyrefs::inline runtime {

using IpAddresses = std::vector<asio::ip::address>;

// Returns the last addresses that `host` resolved to, and refreshes them in the background. The future is
// ready unless `host` has never resolved, and its value is empty if the lookup fails.
std::shared_future<IpAddresses> start_host_lookup(const std::string& host);

// Waits for the result of start_host_lookup without blocking the event loop of `runtime`.
Task<IpAddresses> resolve_host(Runtime& runtime, std::string host);

}  // namespace gyrefs::inline runtime
