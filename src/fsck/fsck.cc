#include "fsck/fsck.h"

#include "base/timeouts.h"
#include "cluster/cluster_admin.h"
#include "cluster/damage_reporting.h"
#include "fs/node.h"
#include "fsck/checker.h"
#include "fsck/repairer.h"
#include "fsck/replica_set_watcher.h"

namespace gyrefs::fsck {
namespace {

constexpr Duration kLeaderTimeout = 60s;

Task<Result<FsckReport>> run_check_only(fs::NodeInstance& node) {
  std::set<RegionId> verified_regions;
  CO_ASSIGN_OR_RETURN(Findings findings, co_await run_check(node.get_context(), verified_regions));
  co_return std::move(findings.report);
}

// Joins as a node, and starts again after an expulsion.
Task<Status> run_as_member(Environment environment, rpc::RpcServer& server, const RepairLog* repair_log,
                           FsckReport& report) {
  rpc::RpcClient rpc(environment, kNoIncarnation);
  // The election may need a merge, which begins after up to four base periods.
  const Duration timeout = std::max(kLeaderTimeout, 6 * LeaseTiming(environment.config).base_period);
  if (!(co_await cluster::fetch_cluster_view(environment, rpc, timeout)).ok()) {
    co_return make_error(ETIMEDOUT, kNoLeaderMessage);
  }
  Result<FsckReport> result;
  Event finished;
  // This member has no descriptor or lock that a lapse would have to keep.
  Config config = environment.config;
  config.expulsion_timeout = 0s;
  const Environment member_environment{environment.runtime, environment.tasks,  config,
                                       environment.metrics, environment.logger, environment.disk_directory};
  fs::Node node(member_environment, server,
                std::string(repair_log != nullptr ? cluster::kRepairMemberName : "fsck"),
                cluster::MemberRole::kNode, [&](fs::NodeInstance& instance) -> Task<> {
                  Task<Result<FsckReport>> task =
                      repair_log != nullptr ? run_repair(instance, *repair_log) : run_check_only(instance);
                  task.set_call_deadline(TimePoint::max());
                  result = co_await task;
                  finished.set();
                });
  co_await finished.wait();
  co_await node.shut_down();
  CO_ASSIGN_OR_RETURN(report, std::move(result));
  co_return Status();
}

Task<Result<FsckReport>> run_fsck(Environment environment, rpc::RpcServer& server,
                                  const RepairOptions* repair) {
  const RepairLog* repair_log = repair != nullptr ? &repair->log : nullptr;
  FsckReport report;
  CO_RETURN_IF_ERROR(co_await run_until_first(environment.runtime,
                                              run_as_member(environment, server, repair_log, report),
                                              watch_replica_sets(environment, repair)));
  co_return report;
}

}  // namespace

Task<Result<FsckReport>> check_file_system(Environment environment, rpc::RpcServer& server) {
  return run_fsck(environment, server, nullptr);
}

Task<Result<FsckReport>> repair_file_system(Environment environment, rpc::RpcServer& server, RepairLog log,
                                            std::set<std::string> absent_disks) {
  const RepairOptions options{std::move(log), std::move(absent_disks)};
  CO_RETURN_IF_ERROR(co_await wait_for_block_servers(environment, options));
  CO_ASSIGN_OR_RETURN(FsckReport report, co_await run_fsck(environment, server, &options));
  if (co_await wait_for_salvage_request(environment)) {
    CO_ASSIGN_OR_RETURN(report, co_await run_fsck(environment, server, &options));
  }
  CO_RETURN_IF_ERROR(co_await acknowledge_metadata_loss(environment, options));
  co_return report;
}

}  // namespace gyrefs::fsck
