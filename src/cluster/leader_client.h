#pragma once

#include <optional>

#include "base/timeouts.h"
#include "rpc/rpc_client.h"
#include "runtime/backoff.h"

namespace gyrefs::cluster {

template <typename Reply>
struct LeaderReply {
  Reply message;
  // When the answered request was sent. A lease counts from this time.
  TimePoint send_time;
};

// Finds and calls the cluster manager.
class LeaderClient {
 public:
  LeaderClient(const Environment& environment, rpc::RpcClient& rpc) : environment_(environment), rpc_(rpc) {}

  // Sends make_request() to the manager that answered last. If that fails, or takes much longer than
  // `expected_wait_time`, sends it to all managers, again and again, until one succeeds.
  template <typename Reply, typename MakeRequest>
  Task<LeaderReply<Reply>> call(MakeRequest make_request, Duration expected_wait_time = {}) {
    Runtime& runtime = environment_.runtime;
    const TimePoint start_time = runtime.get_time();
    Search<Reply> search;
    TaskGroup group(runtime);
    const std::optional<size_t> previous_index = leader_index_;
    if (previous_index) {
      group.spawn(call_manager(*previous_index, make_request, search));
      co_await search.attempt_finished.wait_until(start_time + expected_wait_time +
                                                  LeaseTiming(environment_.config).base_period / 10);
    }
    for (size_t index = 0; !search.reply && index < environment_.config.managers.size(); ++index) {
      if (index != previous_index) group.spawn(call_manager(index, make_request, search));
    }
    const Duration warning_delay = 2 * LeaseTiming(environment_.config).base_period;
    TimePoint warning_time = start_time + warning_delay;
    while (!search.reply) {
      if (co_await search.attempt_finished.wait_until(warning_time)) continue;
      environment_.logger.warn("no answer from a cluster manager for {} ms: {}", warning_delay / 1ms,
                               search.last_failure);
      warning_time = TimePoint::max();
    }
    co_return std::move(search.reply).value();
  }

 private:
  template <typename Reply>
  struct Search {
    std::optional<LeaderReply<Reply>> reply;
    Condition attempt_finished;
    std::string last_failure = "every request is still pending";
  };

  template <typename Reply, typename MakeRequest>
  Task<> call_manager(size_t index, MakeRequest& make_request, Search<Reply>& search) {
    Runtime& runtime = environment_.runtime;
    const Duration interval = LeaseTiming(environment_.config).base_period / 100;
    Backoff backoff(runtime, {interval, 10 * interval});
    while (true) {
      const TimePoint send_time = runtime.get_time();
      const auto request = make_request();
      Result<Reply> reply =
          co_await rpc_.call<Reply>(rpc::Peer{environment_.config.managers[index].address}, request);
      search.attempt_finished.notify_all();
      if (reply.ok()) {
        if (!search.reply) search.reply = {*std::move(reply), send_time};
        leader_index_ = index;
        co_return;
      }
      search.last_failure = std::string(reply.status().message());
      if (has_error(reply, ClusterError::kNotLeader) || has_error(reply, ClusterError::kUnreachable)) {
        co_await runtime.sleep_until(send_time + backoff.take_delay());
      } else {
        environment_.logger.error("the cluster manager refused a request: {}", search.last_failure);
        co_await runtime.sleep_until(send_time + environment_.config.lease_duration);
      }
    }
  }

  Environment environment_;
  rpc::RpcClient& rpc_;
  std::optional<size_t> leader_index_;
};

}  // namespace gyrefs::cluster
