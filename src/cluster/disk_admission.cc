#include "cluster/disk_admission.h"

#include "base/guard.h"
#include "base/timeouts.h"
#include "base/version.h"
#include "cluster/damage_reporting.h"
#include "cluster/disk_changes.h"
#include "cluster/leader_client.h"
#include "cluster/view_codec.h"
#include "runtime/combinators.h"

namespace gyrefs::cluster {
namespace {

std::string explain_wait(const Config& config, proto::DiskWait::Cause cause) {
  if (cause == proto::DiskWait::DIVERGED) return std::string(kDivergenceMessage);
  if (cause == proto::DiskWait::UNCONFIRMED) return std::string(kUnconfirmedMessage);
  return fmt::format(
      "it counts as down until the cluster manager admits it. That needs at most fault_tolerance = {} "
      "failure "
      "groups that are blank, outdated or down. If it is the wrong disk, put the right one back; if more "
      "disks "
      "than that are lost, run gyrefs fsck --repair",
      config.fault_tolerance);
}

}  // namespace

WaitingDiskService::WaitingDiskService(const Environment& environment, rpc::RpcServer& server,
                                       size_t config_index)
    : environment_(environment),
      name_(environment.config.block_servers.at(config_index).name),
      wait_id_(environment.runtime.get_random_number()),
      gauges_(environment.metrics.register_gauges(
          [this](GaugeList& gauges) { gauges.add("disk_awaits_admission", cause_.has_value()); })),
      service_(environment, server) {
  service_.add_method(this, &WaitingDiskService::handle_status);
  service_.add_method(this, &WaitingDiskService::handle_admission);
  service_.add_method(this, &WaitingDiskService::handle_confirmation);
}

void WaitingDiskService::set_cause(std::optional<proto::DiskWait::Cause> cause) {
  if (std::exchange(cause_, cause) == cause || !cause) return;
  environment_.count_event(fmt::format("probe_disk_{}", describe_wait_cause(*cause)));
  environment_.count_event("probe_disk_waits_for_admission");
  environment_.logger.warn("the disk of {} is {}, and keeps its contents: {}", name_,
                           describe_wait_cause(*cause), explain_wait(environment_.config, *cause));
}

Task<Status> WaitingDiskService::wait_for_repair() {
  co_await admitted_.wait();
  environment_.count_event("probe_disk_admitted_by_repair");
  environment_.logger.warn("gyrefs fsck --repair has admitted the disk");
  co_return Status();
}

Task<Result<proto::BlockServerStatusReply>> WaitingDiskService::handle_status(
    const proto::BlockServerStatusRequest&, rpc::CallContext&) {
  proto::BlockServerStatusReply reply;
  reply.set_program_version(get_program_version());
  if (!cause_) co_return reply;
  reply.mutable_wait()->set_cause(*cause_);
  reply.mutable_wait()->set_id(wait_id_);
  co_return reply;
}

Task<Result<proto::AdmitDiskReply>> WaitingDiskService::handle_admission(
    const proto::AdmitDiskRequest& request, rpc::CallContext&) {
  if (cause_ && cause_ != proto::DiskWait::DIVERGED && std::ranges::count(request.wait_ids(), wait_id_) > 0)
    admitted_.set();
  co_return proto::AdmitDiskReply();
}

Task<Result<proto::ConfirmDiskReply>> WaitingDiskService::handle_confirmation(
    const proto::ConfirmDiskRequest& request, rpc::CallContext&) {
  if (request.wait_id() == wait_id_ && !std::exchange(is_confirmed_, true))
    environment_.logger.warn("gyrefs disk confirm states that no running disk was restored from an image");
  co_return proto::ConfirmDiskReply();
}

Task<Status> request_admission_from_leader(Environment environment, size_t config_index) {
  const DiskEntry settings = make_disk_entry(environment.config.block_servers.at(config_index));
  const LeaseTiming timing(environment.config);
  rpc::RpcClient rpc(environment, kNoIncarnation);
  LeaderClient leader(environment, rpc);
  const auto make_request = [&] {
    proto::RequestDiskAdmissionRequest request;
    *request.mutable_disk() = encode_disk_entry(settings);
    return request;
  };
  for (std::set<std::string> logged_groups;;
       co_await environment.runtime.sleep_for(timing.base_period / 20)) {
    const auto [reply, send_time] =
        co_await leader.call<proto::RequestDiskAdmissionReply>(make_request, timing.probe_timeout);
    CO_ASSIGN_OR_RETURN(const DiskTable table, decode_disk_table(reply.disk_table()));
    CO_RETURN_IF_ERROR(environment.disk_directory.adopt_instance_id(table.instance_id));
    CO_RETURN_IF_ERROR(identify_disk(table, settings));
    if (reply.is_admitted()) co_return Status();
    const std::set<std::string> groups(reply.failed_groups().begin(), reply.failed_groups().end());
    if (std::exchange(logged_groups, groups) != groups) {
      environment.logger.error("the cluster manager does not admit the disk: {}",
                               describe_admission_refusal(environment.config, groups));
    }
  }
}

Task<> DiskAdmissionControl::wait_for_rebuild(DiskId disk, uint64_t previous_boot_id) {
  while (is_rebuilt_ && !is_rebuilt_(disk, previous_boot_id))
    co_await environment_.runtime.sleep_for(LeaseTiming(environment_.config).base_period / 20);
  unrebuilt_disks_.erase(disk);
}

bool DiskAdmissionControl::has_contents(const DiskTable& table, DiskId disk) const {
  return table.count_replicas(disk) > 0 || !is_unused_ || !is_unused_(disk);
}

std::set<std::string> DiskAdmissionControl::find_blocking_groups(const ClusterView& view, DiskId applicant,
                                                                 const DiskSurvey* survey) const {
  const DiskTable& table = view.disk_table;
  // A disk whose contents have all been rebuilt elsewhere has nothing to lose.
  if (!has_contents(table, applicant)) return {};
  const bool has_replicas = table.count_replicas(applicant) > 0;
  std::set<std::string> groups{table.entries[applicant].failure_group};
  const bool counts_rebuilds = !is_repair_running(view) && GYREFS_GUARD(unrebuilt_disk);
  for (DiskId disk = 0; disk < table.entries.size(); ++disk) {
    const bool has_failed = !view.disks[disk].is_up() || (survey != nullptr && survey->has_failed(disk)) ||
                            (counts_rebuilds && unrebuilt_disks_.contains(disk));
    if (!has_failed || table.entries[disk].phase == DiskPhase::kRemoved) continue;
    // The rebuild of metadata does not depend on the disks that hold only file data.
    if (has_replicas ? table.count_replicas(disk) > 0 : has_contents(table, disk))
      groups.insert(table.entries[disk].failure_group);
  }
  return groups;
}

Task<Result<proto::RequestDiskAdmissionReply>> DiskAdmissionControl::handle_request(
    ClusterView view, proto::RequestDiskAdmissionRequest request) {
  const Config& config = environment_.config;
  proto::RequestDiskAdmissionReply reply;
  *reply.mutable_disk_table() = encode_disk_table(view.disk_table);
  CO_ASSIGN_OR_RETURN(const DiskEntry server, decode_disk_entry(request.disk()));
  const Result<DiskId> disk = identify_disk(view.disk_table, server);
  // The block server derives the same error from the table, and exits.
  if (!disk.ok()) co_return reply;

  std::set<std::string> groups = find_blocking_groups(view, *disk, nullptr);
  if (!groups.empty() && groups.size() <= config.fault_tolerance && GYREFS_GUARD(disk_admission_survey)) {
    const DiskSurvey survey =
        co_await survey_disks(environment_, rpc_, view.disk_table, LeaseTiming(config).probe_timeout);
    groups = find_blocking_groups(view, *disk, &survey);
  }
  if (groups.size() <= config.fault_tolerance || !GYREFS_GUARD(disk_admission_limit)) {
    environment_.count_event("probe_disk_admitted");
    environment_.logger.info("admitted the disk of {}, which is rebuilt from the others", server.name);
    logged_refusals_.erase(*disk);
    if (unrebuilt_disks_.insert(*disk).second)
      tasks_.spawn(wait_for_rebuild(*disk, view.disks[*disk].boot_id));
    reply.set_is_admitted(true);
    co_return reply;
  }
  environment_.count_event("probe_disk_admission_refused");
  if (std::exchange(logged_refusals_[*disk], groups) != groups) {
    environment_.logger.error("the disk of {} waits for admission: {}", server.name,
                              describe_admission_refusal(config, groups));
  }
  reply.mutable_failed_groups()->Add(groups.begin(), groups.end());
  co_return reply;
}

}  // namespace gyrefs::cluster
