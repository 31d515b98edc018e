#include "cluster/waiting_node_reporter.h"

#include "cluster/lease_table.h"
#include "proto/cluster.pb.h"
#include "runtime/combinators.h"

namespace gyrefs::cluster {

WaitingNodeReporter::WaitingNodeReporter(const Environment& environment)
    : environment_(environment),
      timing_(environment.config),
      rpc_(environment, kNoIncarnation),
      leader_(environment, rpc_),
      tasks_(environment.tasks) {}

void WaitingNodeReporter::record_request(const SenderId& sender) {
  const TimePoint now = environment_.runtime.get_time();
  const bool is_idle = requests_.empty();
  requests_.try_emplace(sender, Requests{now, now}).first->second.last_time = now;
  if (is_idle) tasks_.spawn(send_reports());
}

proto::ReportWaitingNodesRequest WaitingNodeReporter::make_report() const {
  const TimePoint now = environment_.runtime.get_time();
  proto::ReportWaitingNodesRequest report;
  for (const auto& [sender, requests] : requests_) {
    if (requests.first_time + get_isolation_timeout(timing_) > now) continue;
    if (const auto* join_id = std::get_if<uint64_t>(&sender)) report.add_join_ids(*join_id);
    if (const auto* name = std::get_if<std::string>(&sender)) report.add_block_server_names(*name);
  }
  return report;
}

Task<> WaitingNodeReporter::send_reports() {
  Runtime& runtime = environment_.runtime;
  const Duration report_interval = timing_.base_period / 25;
  // LeaderClient repeats a request at least twice in this time.
  const Duration max_request_age = timing_.base_period / 5;
  while (true) {
    co_await runtime.sleep_for(report_interval);
    const TimePoint now = runtime.get_time();
    std::erase_if(requests_,
                  [&](const auto& entry) { return entry.second.last_time + max_request_age < now; });
    if (requests_.empty()) co_return;
    proto::ReportWaitingNodesRequest report = make_report();
    if (report.join_ids().empty() && report.block_server_names().empty()) continue;
    co_await run_with_timeout(runtime, max_request_age,
                              leader_.call<proto::ReportWaitingNodesReply>([&report] { return report; }));
  }
}

}  // namespace gyrefs::cluster
