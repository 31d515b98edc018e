#include "cli/metadata_loss.h"

#include "cluster/disk_survey.h"
#include "fsck/fsck.h"
#include "runtime/backoff.h"

namespace gyrefs::cli {
namespace {

constexpr Duration kMetadataServerTimeout = 5s;

}  // namespace

std::string describe_metadata_loss(const Config& config) {
  return fmt::format(
      "metadata may be lost: more than {} of its replicas were wiped or damaged together; run gyrefs fsck "
      "--repair, and then check for missing or outdated files",
      config.fault_tolerance);
}

Task<Status> wait_for_metadata_repair(AdminClient client, const DiskTable& disks, Duration timeout) {
  const TimePoint deadline = client.runtime.get_time() + timeout;
  for (Backoff backoff(client.runtime, kSlowRetry);; co_await backoff.wait_for_retry()) {
    const cluster::DiskSurvey survey =
        co_await cluster::survey_disks(client.get_environment(), client.rpc, disks, kMetadataServerTimeout);
    if (survey.needs_salvage()) co_return make_error(EIO, fsck::kDamagedMetadataMessage);
    if (survey.has_too_many_waiting_disks(client.config))
      co_return make_error(EIO, survey.describe_blocked_admission(client.config));
    const std::string pending_names = survey.join_disk_names([&](DiskId disk) {
      return survey.has_answered(disk) && !survey.is_waiting(disk) && !survey.replies[disk]->is_caught_up();
    });
    if (pending_names.empty()) co_return Status();
    if (client.runtime.get_time() >= deadline) {
      co_return make_error(
          ETIMEDOUT, fmt::format("the metadata of {} is not repaired yet; see gyrefs status", pending_names));
    }
  }
}

}  // namespace gyrefs::cli
