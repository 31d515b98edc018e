#include "cluster/disk_confirmation.h"

#include <fmt/format.h>

#include "base/guard.h"
#include "base/timeouts.h"
#include "cluster/disk_survey.h"
#include "proto/cluster.pb.h"

namespace gyrefs::cluster {
namespace {

constexpr Duration kConfirmationPollInterval = 200ms;

Status check_confirmation(const Config& config, const DiskSurvey& survey) {
  if (survey.has_diverged_disk()) return make_error(EUCLEAN, survey.describe_blocked_admission(config));
  // An added disk may never have started, and without a replica it is in no majority.
  const auto is_missing = [&](DiskId disk) {
    return !survey.has_answered(disk) &&
           (survey.table.entries[disk].is_initial() || survey.table.count_replicas(disk) > 0 ||
            !GYREFS_GUARD(confirmation_without_replicas));
  };
  const std::set<std::string> failed_groups = survey.list_failure_groups(
      [&](DiskId disk) { return is_missing(disk) || survey.needs_admission(disk); });
  if (failed_groups.size() <= config.fault_tolerance) return {};
  return make_error(EHOSTDOWN, describe_admission_refusal(config, failed_groups));
}

}  // namespace

Task<Result<std::vector<std::string>>> confirm_waiting_disks(Environment environment) {
  const LeaseTiming timing(environment.config);
  rpc::RpcClient rpc(environment, kNoIncarnation);
  const TimePoint deadline = environment.runtime.get_time() + 3 * timing.base_period;
  for (std::set<std::string> names;; co_await environment.runtime.sleep_for(kConfirmationPollInterval)) {
    const DiskSurvey survey = co_await survey_known_disks(environment, rpc);
    CO_RETURN_IF_ERROR(check_confirmation(environment.config, survey));
    // A block server reports no boot id until it has started, also while its verdict is pending.
    const auto is_unconfirmed = [&](DiskId disk) {
      return survey.has_answered(disk) && survey.replies[disk]->boot_id() == 0 &&
             !survey.needs_admission(disk);
    };
    const std::vector<DiskId> disks = survey.list_disks(is_unconfirmed);
    if (disks.empty()) co_return std::vector<std::string>(names.begin(), names.end());
    if (environment.runtime.get_time() >= deadline) {
      co_return make_error(ETIMEDOUT,
                           fmt::format("no manager has confirmed {}; start a manager, or read its log",
                                       survey.join_disk_names(is_unconfirmed)));
    }
    for (const DiskId disk : disks) {
      if (!survey.is_waiting(disk)) continue;
      const DiskEntry& entry = survey.table.entries[disk];
      proto::ConfirmDiskRequest request;
      request.set_wait_id(survey.replies[disk]->wait().id());
      // The next iteration repeats a failed call.
      const auto reply = co_await rpc.call<proto::ConfirmDiskReply>(rpc::Peer{entry.address}, request,
                                                                    {.timeout = timing.probe_timeout});
      if (reply.ok()) names.insert(entry.name);
    }
  }
}

}  // namespace gyrefs::cluster
