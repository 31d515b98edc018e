#include "manager/disk_operations.h"

#include "base/timeouts.h"
#include "cluster/cluster_admin.h"
#include "cluster/disk_changes.h"
#include "cluster/leader_call.h"
#include "cluster/view_codec.h"
#include "proto/block.pb.h"
#include "space/rebuild_stall_reporter.h"

namespace gyrefs::manager {
namespace {

using Step = DiskProgress::Step;

constexpr Duration kPollInterval = 500ms;

std::string describe_unmovable_shards(const std::string& name, uint64_t size) {
  return fmt::format(
      "no other disk can take {} bytes of {}: its shards need free space on disks that are up, in distinct "
      "failure groups; add a disk first, for example to the same failure group, or delete files",
      size, name);
}

Status make_unrecoverable_error(const std::string& name, uint64_t size) {
  return make_error(
      EIO, fmt::format("{} bytes of {} belong to regions with unreadable rows; start the "
                       "block servers that are down or delete the damaged files, and repeat this command",
                       size, name));
}

}  // namespace

DiskOperations::DiskOperations(const Environment& environment,
                               std::function<void(const DiskProgress&)> report_progress)
    : environment_(environment),
      report_progress_(std::move(report_progress)),
      rpc_(environment, kNoIncarnation) {}

Task<Status> DiskOperations::add_disk(DiskEntry server, bool waits) {
  CO_RETURN_IF_ERROR(co_await refresh_view());
  CO_RETURN_IF_ERROR(co_await request_change(proto::ChangeDiskRequest::ADD, server));
  if (!waits) co_return Status();
  co_return co_await wait_until_rebuilt(server.name);
}

Task<Status> DiskOperations::replace_disk(DiskEntry server, bool waits) {
  TimePoint deadline;
  for (std::optional<uint64_t> term_id;;) {
    CO_RETURN_IF_ERROR(co_await refresh_view());
    // A block server that has just stopped still counts as up, and each term restarts its timeout.
    if (const uint64_t current_id = view_.stamp.get_id().term_id;
        std::exchange(term_id, current_id) != current_id)
      deadline = environment_.runtime.get_time() + 2 * LeaseTiming(environment_.config).disk_down_timeout;
    const std::optional<DiskId> disk = view_.disk_table.find_disk(server.name);
    if (!disk || view_.disk_table.entries[*disk].address == server.address) break;
    report_progress_({Step::kChangingAddress});
    if (view_.disks[*disk].health == DiskHealth::kDown || environment_.runtime.get_time() >= deadline) break;
    co_await environment_.runtime.sleep_for(kPollInterval);
  }
  CO_RETURN_IF_ERROR(co_await request_change(proto::ChangeDiskRequest::REPLACE, server));
  if (!waits) co_return Status();
  co_return co_await wait_until_rebuilt(server.name);
}

Task<Status> DiskOperations::remove_disk(std::string name) {
  CO_RETURN_IF_ERROR(co_await refresh_view());
  const Result<DiskId> disk = cluster::find_removable_disk(environment_.config, view_.disk_table, name);
  if (!disk.ok()) co_return has_error(disk, ClusterError::kDiskRemoved) ? Status() : disk.status();
  if (view_.disk_table.entries[*disk].phase == DiskPhase::kActive) {
    CO_ASSIGN_OR_RETURN(const auto contents, co_await inspect_disk(*disk, /*requests_removal=*/true));
    if (contents.unmovable_bytes() > 0) {
      co_return make_error(ENOSPC, describe_unmovable_shards(name, contents.unmovable_bytes()));
    }
    if (contents.missing_bytes() > 0) {
      co_return make_error(ENOSPC, fmt::format("without {}, the files and their preallocated ranges exceed "
                                               "the capacity by {} bytes; add a disk first, or delete files",
                                               name, contents.missing_bytes()));
    }
    CO_RETURN_IF_ERROR(co_await request_change(proto::ChangeDiskRequest::DRAIN, {.name = name}));
  }
  co_return co_await wait_until_removed(*disk);
}

Task<Status> DiskOperations::request_change(proto::ChangeDiskRequest::Action action, DiskEntry server,
                                            Epoch empty_epoch) {
  proto::ChangeDiskRequest request;
  request.set_action(action);
  *request.mutable_disk() = cluster::encode_disk_entry(server);
  request.set_empty_epoch(empty_epoch);
  while (true) {
    request.set_view_epoch(view_.epoch);
    const Status status = co_await cluster::change_disk(environment_, rpc_, request, get_timeout());
    if (!has_error(status, EAGAIN)) co_return status;
    CO_RETURN_IF_ERROR(co_await refresh_view());
  }
}

Task<Status> DiskOperations::refresh_view() {
  CO_ASSIGN_OR_RETURN(cluster::ClusterView view,
                      co_await cluster::fetch_cluster_view(environment_, rpc_, get_timeout()));
  if (view.epoch > view_.epoch) view_ = std::move(view);
  co_return Status();
}

Task<Result<proto::SpaceInspectDiskReply>> DiskOperations::inspect_disk(DiskId disk, bool requests_removal) {
  proto::SpaceInspectDiskRequest request;
  request.set_disk(disk);
  request.set_closes_regions(requests_removal);
  request.set_requests_removal(requests_removal);
  while (true) {
    const auto reply =
        co_await cluster::call_leader<proto::SpaceInspectDiskReply>(rpc_, view_, request, get_timeout());
    if (reply.ok() && reply->view_epoch() >= view_.epoch) co_return reply;
    co_await environment_.runtime.sleep_for(kPollInterval);
    CO_RETURN_IF_ERROR(co_await refresh_view());
  }
}

Task<Status> DiskOperations::wait_until_rebuilt(std::string name) {
  space::RebuildStallReporter stall_reporter(environment_);
  for (uint64_t total_bytes = 0;; co_await environment_.runtime.sleep_for(kPollInterval)) {
    CO_RETURN_IF_ERROR(co_await refresh_view());
    const std::optional<DiskId> disk = view_.disk_table.find_disk(name);
    if (!disk) co_return make_error(ECANCELED, fmt::format("{} has been removed meanwhile", name));
    const auto state = co_await rpc_.call<proto::BlockServerStatusReply>(
        rpc::Peer{view_.disk_table.entries[*disk].address}, proto::BlockServerStatusRequest());
    if (state.ok() && state->has_wait()) {
      report_progress_({Step::kWaitingForAdmission});
      continue;
    }
    if (!state.ok() || !view_.disks[*disk].is_up() || view_.disks[*disk].boot_id != state->boot_id()) {
      report_progress_({Step::kWaitingForServer});
      continue;
    }
    if (!state->is_caught_up()) {
      report_progress_({Step::kCatchingUp});
      continue;
    }
    CO_ASSIGN_OR_RETURN(const auto contents, co_await inspect_disk(*disk));
    if (contents.unverified_bytes() == 0) co_return Status();
    total_bytes = std::max(total_bytes, contents.unverified_bytes());
    stall_reporter.record_backlog(contents.unverified_bytes());
    report_progress_({Step::kRebuilding, contents.unverified_bytes(), total_bytes});
  }
}

Task<Status> DiskOperations::wait_until_removed(DiskId disk) {
  Runtime& runtime = environment_.runtime;
  TimePoint deadline = runtime.get_time() + get_timeout();
  TimePoint replica_deadline = deadline;
  for (uint64_t total_bytes = 0;;) {
    CO_RETURN_IF_ERROR(co_await refresh_view());
    const DiskEntry entry = view_.disk_table.entries[disk];
    if (entry.phase == DiskPhase::kRemoved) co_return Status();
    if (entry.phase == DiskPhase::kActive) {
      co_return make_error(ECANCELED,
                           fmt::format("`gyrefs disk add` has ended the removal of {}", entry.name));
    }
    CO_ASSIGN_OR_RETURN(const auto contents, co_await inspect_disk(disk));
    total_bytes = std::max(total_bytes, contents.used_bytes());
    report_progress_({Step::kDraining, contents.used_bytes(), total_bytes});
    const auto is_moving = [](const PlacementGroup& group) { return group.move.has_value(); };
    if (!contents.is_drained() || std::ranges::any_of(view_.disk_table.groups, is_moving))
      replica_deadline = runtime.get_time() + get_timeout();
    if (contents.is_drained() && view_.disk_table.count_replicas(disk) > 0) {
      if (runtime.get_time() >= replica_deadline) {
        co_return make_error(
            ENOSPC, fmt::format("no disk that is up has space for the metadata of {}. The disk stays "
                                "draining until you repeat this command or run `gyrefs disk add`",
                                entry.name));
      }
    } else if (contents.is_drained()) {
      CO_RETURN_IF_ERROR(
          co_await request_change(proto::ChangeDiskRequest::REMOVE, entry, contents.view_epoch()));
      continue;
    }
    const uint64_t blocked_bytes = contents.unmovable_bytes() + contents.unrecoverable_bytes();
    if (blocked_bytes == 0 || blocked_bytes < contents.used_bytes())
      deadline = runtime.get_time() + get_timeout();
    if (runtime.get_time() >= deadline) {
      if (contents.unmovable_bytes() == 0) co_return make_unrecoverable_error(entry.name, blocked_bytes);
      co_return make_error(
          ENOSPC, describe_unmovable_shards(entry.name, contents.unmovable_bytes()) +
                      ". The disk stays draining until you repeat this command or run `gyrefs disk add`");
    }
    co_await runtime.sleep_for(kPollInterval);
  }
}

}  // namespace gyrefs::manager
