#include "fsck/replica_set_watcher.h"

#include <fmt/format.h>
#include <fmt/ranges.h>

#include "base/guard.h"
#include "base/timeouts.h"
#include "cluster/cluster_admin.h"
#include "cluster/disk_survey.h"
#include "fsck/node_expeller.h"

namespace gyrefs::fsck {
namespace {

using cluster::DiskSurvey;

Duration get_poll_interval(const Config& config) { return LeaseTiming(config).base_period / 10; }

// A block server that has just started answers, and ends its catch-up, within this time.
Duration get_startup_timeout(const Config& config) {
  return std::max<Duration>(LeaseTiming(config).base_period, 2 * kCatchUpTimeout);
}

// Delays an error until every poll has given one for a fixed time.
class PersistentErrorFilter {
 public:
  PersistentErrorFilter(Runtime& runtime, Duration delay) : runtime_(runtime), delay_(delay) {}

  Status filter_status(Status status) {
    deadline_ = status.ok() ? TimePoint::max() : std::min(deadline_, runtime_.get_time() + delay_);
    return runtime_.get_time() >= deadline_ ? status : Status();
  }

 private:
  Runtime& runtime_;
  Duration delay_;
  TimePoint deadline_ = TimePoint::max();
};

// Fails with ENOSPC if a placement group has a disk with deferred entries, which lists no keys, and no
// majority of other disks that answer.
Status check_groups_can_list(const DiskSurvey& survey) {
  for (const PlacementGroup& group : survey.table.groups) {
    std::vector<std::string> full_servers;
    std::vector<std::string> stopped_servers;
    for (const ReplicaSlot& slot : group.slots) {
      const std::string& name = survey.table.entries.at(slot.disk).name;
      if (!survey.has_answered(slot.disk)) {
        stopped_servers.push_back(name);
      } else if (survey.replies[slot.disk]->metadata_usage().has_deferred_entries()) {
        full_servers.push_back(name);
      }
    }
    if (full_servers.empty() || full_servers.size() + stopped_servers.size() <= group.slots.size() / 2)
      continue;
    const std::string alternative =
        stopped_servers.empty() ? "" : fmt::format("start {}, or ", fmt::join(stopped_servers, ", "));
    return make_error(ENOSPC,
                      fmt::format("fsck needs metadata that {} has missed and has no space for; {}mount a "
                                  "node and delete large files",
                                  fmt::join(full_servers, ", "), alternative));
  }
  return {};
}

// A repair makes the loss of everything on an absent disk final, so the administrator must name that disk.
Status check_absent_disks(const Config& config, const DiskSurvey& survey, const RepairOptions& repair) {
  for (const std::string& name : repair.absent_disks) {
    if (!survey.table.find_disk(name))
      return make_error(EINVAL, fmt::format("--without {}: the cluster has no such disk", name));
  }
  const std::string names = survey.join_disk_names([&](DiskId disk) {
    return !survey.has_answered(disk) && !repair.absent_disks.contains(survey.table.entries[disk].name);
  });
  if (!names.empty() && GYREFS_GUARD(repair_needs_all_disks)) {
    return make_error(EHOSTDOWN,
                      fmt::format("no answer from {}; a repair makes losses final, so start every block "
                                  "server, or name each one whose disk is lost in --without",
                                  names));
  }
  // An absent replica could return with entries that contradict the repair, so no set continues without it.
  for (const PlacementGroup& group : survey.table.groups) {
    const auto has_failed = [&](const ReplicaSlot& slot) { return survey.has_failed(slot.disk); };
    if (std::cmp_less_equal(std::ranges::count_if(group.slots, has_failed), config.fault_tolerance)) continue;
    const std::string needed_names = survey.join_disk_names(
        [&](DiskId disk) { return group.find_slot(disk) && !survey.has_answered(disk); });
    if (needed_names.empty()) continue;
    return make_error(EHOSTDOWN,
                      fmt::format("some metadata has too few intact replicas without {}; start that block "
                                  "server, on a zeroed disk if its own is lost",
                                  needed_names));
  }
  return {};
}

Task<> admit_waiting_disks(const Environment& environment, rpc::RpcClient& rpc, const DiskSurvey& survey,
                           const RepairLog& log) {
  proto::AdmitDiskRequest request;
  for (const DiskId disk : survey.list_disks(std::bind_front(&DiskSurvey::is_waiting, &survey))) {
    const proto::DiskWait& wait = survey.replies[disk]->wait();
    log(fmt::format("Admitting the {} disk of {}: what only its predecessor held is lost",
                    cluster::describe_wait_cause(wait.cause()), survey.table.entries[disk].name));
    request.add_wait_ids(wait.id());
  }
  co_await cluster::call_block_servers<proto::AdmitDiskReply>(environment.runtime, rpc, survey.table, request,
                                                              LeaseTiming(environment.config).peer_timeout);
}

Task<> salvage_replica_sets(const Environment& environment, rpc::RpcClient& rpc, const DiskSurvey& survey,
                            const RepairLog& log) {
  log("Merging the damaged replicas of some metadata: any file or directory may be outdated");
  const proto::SalvageMetadataRequest request;
  co_await cluster::call_block_servers<proto::SalvageMetadataReply>(
      environment.runtime, rpc, survey.table, request, LeaseTiming(environment.config).peer_timeout);
}

// After a suspension of this process, another repair may have finished, and nodes may have mounted.
Task<> clear_after_suspensions(Environment environment, bool& has_found_loss) {
  while (true) {
    const TimePoint wake_time = environment.runtime.get_time() + get_poll_interval(environment.config);
    co_await environment.runtime.sleep_until(wake_time);
    if (environment.runtime.get_time() > wake_time + environment.config.lease_duration / 2 &&
        GYREFS_GUARD(suspended_repair))
      has_found_loss = false;
  }
}

Status check_admission(const Config& config, const DiskSurvey& survey) {
  return survey.is_admission_blocked(config) ? make_error(EUCLEAN, survey.describe_blocked_admission(config))
                                             : Status();
}

}  // namespace

Task<Status> wait_for_block_servers(Environment environment, const RepairOptions& repair) {
  const Config& config = environment.config;
  rpc::RpcClient rpc(environment, kNoIncarnation);
  const TimePoint deadline = environment.runtime.get_time() + get_startup_timeout(config);
  for (;; co_await environment.runtime.sleep_for(get_poll_interval(config))) {
    const Status status =
        check_absent_disks(config, co_await cluster::survey_known_disks(environment, rpc), repair);
    if (status.ok() || environment.runtime.get_time() >= deadline) co_return status;
    // The leader's disk table lacks the entries of the configuration that have not been added.
    std::ignore = co_await cluster::fetch_cluster_view(environment, rpc, get_poll_interval(config));
  }
}

Task<Status> watch_replica_sets(Environment environment, const RepairOptions* repair) {
  const Config& config = environment.config;
  Runtime& runtime = environment.runtime;
  rpc::RpcClient rpc(environment, kNoIncarnation);
  PersistentErrorFilter listing_filter(runtime, 2 * LeaseTiming(config).base_period);
  PersistentErrorFilter admission_filter(runtime, get_startup_timeout(config));
  PersistentErrorFilter absence_filter(runtime, get_startup_timeout(config));
  NodeExpeller expeller(environment, rpc);
  bool has_found_loss = false;
  TaskGroup suspension_watcher(runtime);
  suspension_watcher.spawn(clear_after_suspensions(environment, has_found_loss));
  for (;; co_await runtime.sleep_for(get_poll_interval(config))) {
    const DiskSurvey survey = co_await cluster::survey_known_disks(environment, rpc);
    CO_RETURN_IF_ERROR(listing_filter.filter_status(check_groups_can_list(survey)));
    Status admission = check_admission(config, survey);
    // The leader admits the disks itself if the other failures end.
    if (!survey.has_too_many_waiting_disks(config)) admission = admission_filter.filter_status(admission);
    const bool has_loss = !admission.ok() || survey.needs_salvage();
    // Only the administrator can choose between diverged disks.
    if (repair == nullptr || survey.has_diverged_disk()) {
      if (!admission.ok()) co_return admission;
      if (has_loss) co_return make_error(EUCLEAN, kDamagedMetadataMessage);
      continue;
    }

    const Status absence = has_loss ? check_absent_disks(config, survey, *repair) : Status();
    CO_RETURN_IF_ERROR(absence_filter.filter_status(absence));
    if (!absence.ok()) continue;
    has_found_loss |= has_loss;
    if (!has_found_loss || !co_await expeller.expel_nodes(survey, repair->log)) continue;
    if (!admission.ok()) co_await admit_waiting_disks(environment, rpc, survey, repair->log);
    if (survey.needs_salvage()) co_await salvage_replica_sets(environment, rpc, survey, repair->log);
  }
}

Task<bool> wait_for_salvage_request(Environment environment) {
  Runtime& runtime = environment.runtime;
  rpc::RpcClient rpc(environment, kNoIncarnation);
  const auto is_catching_up = [](const auto& reply) {
    return reply.ok() && !reply->has_wait() && !reply->is_caught_up();
  };
  const TimePoint deadline = runtime.get_time() + 2 * kCatchUpTimeout;
  while (true) {
    const DiskSurvey survey = co_await cluster::survey_known_disks(environment, rpc);
    if (survey.needs_salvage()) co_return true;
    if (std::ranges::none_of(survey.replies, is_catching_up) || runtime.get_time() >= deadline)
      co_return false;
    co_await runtime.sleep_for(get_poll_interval(environment.config));
  }
}

Task<Status> acknowledge_metadata_loss(Environment environment, const RepairOptions& repair) {
  rpc::RpcClient rpc(environment, kNoIncarnation);
  const DiskSurvey survey = co_await cluster::survey_known_disks(environment, rpc);
  if (!survey.has_metadata_loss()) co_return Status();
  repair.log(
      "Accepting the loss of metadata: whole directories or the last changes may be missing, so compare the "
      "files with a backup");
  const proto::AcknowledgeMetadataLossRequest request;
  const auto replies = co_await cluster::call_block_servers<proto::AcknowledgeMetadataLossReply>(
      environment.runtime, rpc, survey.table, request, kMaxDiskLatency);
  const std::string names =
      survey.join_disk_names([&](DiskId disk) { return !survey.has_failed(disk) && !replies[disk].ok(); });
  if (names.empty()) co_return Status();
  co_return make_error(EIO, fmt::format("no answer from {}, which may still report the loss of metadata; "
                                        "repeat gyrefs fsck --repair",
                                        names));
}

}  // namespace gyrefs::fsck
