#pragma once

#include "runtime/network.h"
#include "runtime/rate_limited_log.h"

namespace gyrefs {

// Counts and logs the connections of one client or server that were refused or carried a corrupt frame.
class ConnectionLog {
 public:
  static constexpr std::string_view kCorruptFrameCounter = "rpc_corrupt_frames";

  void add_refusal(const Environment& environment, const std::string& message) {
    refusals_.add_error(environment, message);
  }
  // Records Connection::get_receive_error, if there is one.
  void add_receive_error(const Environment& environment, std::string_view peer_name,
                         const Connection& connection);

 private:
  RateLimitedLog refusals_{"rpc_refused_connections", "refused connections"};
  RateLimitedLog corrupt_frames_{kCorruptFrameCounter, "corrupt frames"};
};

}  // namespace gyrefs
