#include "cluster/stamp_registry.h"

#include <fmt/format.h>
#include <fmt/ranges.h>

#include <set>

#include "base/guard.h"
#include "cluster/disk_changes.h"
#include "cluster/disk_survey.h"
#include "cluster/view_codec.h"

namespace gyrefs::cluster {
namespace {

using StampReply = proto::ReportStampReply;
using StampRequest = proto::ReportStampRequest;

Duration get_report_lifetime(const LeaseTiming& timing) { return 5 * get_stamp_report_interval(timing); }

}  // namespace

Result<StampRegistry::Report> StampRegistry::decode_report(const StampRequest& request) {
  Report report;
  ASSIGN_OR_RETURN(report.server, decode_disk_entry(request.server()));
  report.state = request.state();
  report.is_confirmed = request.is_confirmed();
  report.has_outdated_verdict = request.has_outdated_verdict();
  if (request.has_disk()) report.disk = request.disk();
  report.stamp = block::decode_stamp(request.stamp());
  report.is_unidentified = report.state == StampRequest::WAITING && request.fence_epoch() != 0 &&
                           report.stamp.is_empty() && request.instance_id() == 0;
  return report;
}

StampVerdict StampRegistry::compare_stamps(const Report& report, const block::DiskStamp& newest) {
  if (!newest.descends_from(report.stamp.get_id()))
    return report.stamp.history_id == newest.history_id ? StampReply::DIVERGED : StampReply::FOREIGN;
  const bool is_outdated = report.disk && report.stamp.epoch < newest.get_acknowledged_epoch(*report.disk);
  if (!is_outdated || !GYREFS_GUARD(outdated_stamp)) return StampReply::CURRENT;
  return report.is_unidentified ? StampReply::FOREIGN : StampReply::OUTDATED;
}

bool StampRegistry::was_disk_down(const Report& report, const block::DiskStamp& newest) {
  return report.disk && report.stamp.epoch < newest.epoch &&
         !std::ranges::binary_search(newest.up_disks, *report.disk);
}

Result<StampReply> StampRegistry::judge_as_leader(const StampRequest& request, const ClusterView& view) {
  ASSIGN_OR_RETURN(Report report, decode_report(request));
  const DiskTable& table = view.disk_table;
  StampReply reply;
  reply.set_is_leader(true);
  const Result<DiskId> disk = identify_disk(table, report.server);
  if (disk.ok()) report.disk = *disk;
  const bool has_other_instance = request.has_instance_id() && request.instance_id() != table.instance_id;
  reply.set_verdict(has_other_instance ? StampReply::FOREIGN : compare_stamps(report, view.stamp));
  // A rollback may have undone the addition of a diverged disk.
  if (reply.verdict() == StampReply::DIVERGED) {
    record_report(report);
    leader_stamp_ = view.stamp;
    leader_stamp_expiry_time_ = environment_.runtime.get_time() + timing_.disk.duration;
    comparison_.reset();
    compare_reports();
  } else if (!disk.ok() || has_other_instance) {
    *reply.mutable_disk_table() = encode_disk_table(table);
  }
  return reply;
}

Task<Result<StampReply>> StampRegistry::judge_without_leader(const StampRequest& request) {
  Runtime& runtime = environment_.runtime;
  CO_ASSIGN_OR_RETURN(const Report report, decode_report(request));
  record_report(report);
  StampReply reply;
  if (report.state != StampRequest::WAITING) co_return reply;
  const TimePoint deadline = runtime.get_time() + get_stamp_report_interval(timing_);
  while (true) {
    reply.set_verdict(judge_report(report));
    // Fewer outdated disks cannot form a majority, and stay unchanged.
    reply.set_must_store_verdict(reply.verdict() == StampReply::OUTDATED &&
                                 compare_reports().outdated_group_count >
                                     environment_.config.fault_tolerance);
    if (reply.verdict() == StampReply::CURRENT || runtime.get_time() >= deadline) co_return reply;
    co_await runtime.sleep_for(timing_.retry_interval);
  }
}

void StampRegistry::record_report(const Report& report) {
  const TimePoint now = environment_.runtime.get_time();
  // No comparison may have run since the end of the last outage.
  if (now >= comparison_expiry_time_) compare_reports();
  TimedReport& stored = reports_[report.server.address];
  if (stored.report != report) comparison_.reset();
  stored = {report, now + get_report_lifetime(timing_)};
}

block::DiskStamp StampRegistry::find_newest_stamp() const {
  std::map<uint64_t, std::vector<const block::DiskStamp*>> stamps_by_history;
  size_t stamp_count = 0;
  for (const auto& [address, entry] : reports_) {
    if (entry.report.stamp.is_empty()) continue;
    stamps_by_history[entry.report.stamp.history_id].push_back(&entry.report.stamp);
    ++stamp_count;
  }
  for (const auto& [history_id, stamps] : stamps_by_history) {
    if (2 * stamps.size() > stamp_count) return *std::ranges::max(stamps, {}, &block::DiskStamp::epoch);
  }
  return {};
}

void StampRegistry::find_conflict(Comparison& comparison) const {
  const bool has_leader_stamp = environment_.runtime.get_time() < leader_stamp_expiry_time_;
  const block::DiskStamp& reference = has_leader_stamp ? leader_stamp_ : comparison.newest;
  std::vector<std::string_view> diverged_names;
  std::vector<std::string_view> outdated_names;
  std::set<std::string_view> outdated_groups;
  for (const auto& [address, entry] : reports_) {
    const Report& report = entry.report;
    const StampVerdict verdict = compare_stamps(report, reference);
    if (verdict == StampReply::DIVERGED) diverged_names.emplace_back(report.server.name);
    if (verdict == StampReply::OUTDATED && report.state == StampRequest::STARTED) {
      outdated_names.emplace_back(report.server.name);
      outdated_groups.insert(report.server.failure_group);
    }
  }
  comparison.has_diverged_stamp = !diverged_names.empty();
  if (comparison.has_diverged_stamp) {
    comparison.conflict = fmt::format("{} diverged: {}", fmt::join(diverged_names, ", "), kDivergenceMessage);
  } else if (outdated_groups.size() > environment_.config.fault_tolerance &&
             GYREFS_GUARD(started_outdated_disks)) {
    comparison.conflict = fmt::format(
        "{} started on outdated disks before a current one reported; stop them, and start them on their "
        "current disks",
        fmt::join(outdated_names, ", "));
  }
}

void StampRegistry::count_reports(Comparison& comparison) const {
  const Config& config = environment_.config;
  std::set<std::string_view> names;
  std::set<std::string_view> groups;
  std::set<std::string_view> outdated_groups;
  std::set<DiskId> disks;
  for (const auto& [address, entry] : reports_) {
    const Report& report = entry.report;
    names.insert(report.server.name);
    comparison.has_blank_disk |= report.state == StampRequest::BLANK;
    const StampVerdict verdict = compare_stamps(report, comparison.newest);
    if (verdict == StampReply::FOREIGN) continue;
    groups.insert(report.server.failure_group);
    if (report.disk) disks.insert(*report.disk);
    if (verdict == StampReply::OUTDATED) outdated_groups.insert(report.server.failure_group);
    if (verdict != StampReply::CURRENT) continue;
    comparison.has_witness |= report.state == StampRequest::LEASED;
    comparison.has_waiting_up_disk |=
        report.state == StampRequest::WAITING && !was_disk_down(report, comparison.newest);
  }
  comparison.has_every_server = std::ranges::all_of(
      config.block_servers,
      [&](const BlockServerConfig& server) { return server.is_removed || names.contains(server.name); });
  const DiskTable& table = environment_.disk_directory.get_table();
  comparison.lacks_only_removed_disks =
      std::ranges::all_of(config.block_servers, [&](const BlockServerConfig& server) {
        const bool is_listed = std::ranges::count(table.entries, server.name, &DiskEntry::name) > 0;
        return server.is_removed || names.contains(server.name) ||
               (is_listed && !table.find_disk(server.name));
      });
  comparison.has_every_up_disk = std::ranges::includes(disks, comparison.newest.up_disks);
  comparison.group_count = groups.size();
  comparison.outdated_group_count = outdated_groups.size();
}

const StampRegistry::Comparison& StampRegistry::compare_reports() {
  const TimePoint now = environment_.runtime.get_time();
  if (comparison_ && now < comparison_expiry_time_) return *comparison_;
  std::erase_if(reports_, [now](const auto& entry) { return entry.second.expiry_time <= now; });
  comparison_expiry_time_ = now + get_stamp_report_interval(timing_);
  Comparison& comparison = comparison_.emplace(Comparison());
  comparison.newest = find_newest_stamp();
  find_conflict(comparison);
  count_reports(comparison);
  const auto update_start_time = [now](std::optional<TimePoint>& time, bool is_true) {
    time = is_true ? std::optional(time.value_or(now)) : std::nullopt;
  };
  const uint32_t fault_tolerance = environment_.config.fault_tolerance;
  update_start_time(majority_time_, comparison.group_count > fault_tolerance);
  update_start_time(quorum_time_, majority_time_ && (comparison.group_count + fault_tolerance >=
                                                         comparison.newest.up_group_count ||
                                                     !GYREFS_GUARD(stamp_quorum)));
  update_start_time(conflict_time_, !comparison.conflict.empty());
  // The report of a disk that has just got its first lease seems outdated until it is replaced or expires.
  comparison.is_conflict_certain = comparison.has_diverged_stamp ||
                                   (conflict_time_ && now > *conflict_time_ + get_report_lifetime(timing_));
  log_conflict(comparison.is_conflict_certain ? comparison.conflict : "");
  return comparison;
}

bool StampRegistry::contradicts_history(const TermHistory& history) {
  const Comparison& comparison = compare_reports();
  return comparison.group_count > environment_.config.fault_tolerance && comparison.conflict.empty() &&
         comparison.newest.has_diverged_from(history);
}

StampVerdict StampRegistry::judge_report(const Report& report) {
  const Comparison& comparison = compare_reports();
  const block::DiskStamp& newest = comparison.newest;
  const StampVerdict verdict = compare_stamps(report, newest);
  // Only a leader knows which history is the cluster's.
  if (verdict == StampReply::FOREIGN) return StampReply::UNCONFIRMED;
  if (comparison.has_diverged_stamp) return StampReply::DIVERGED;
  if (verdict == StampReply::OUTDATED) return verdict;
  if (!comparison.conflict.empty())
    return comparison.is_conflict_certain ? StampReply::UNCONFIRMED : StampReply::PENDING;
  if (comparison.has_witness) return StampReply::CURRENT;
  // The verdict ends if the disk that has proven it is restored too.
  // The table is that of the images, so only the administrator knows that no removed name is in use again.
  const bool has_every_disk =
      comparison.has_every_server ||
      (comparison.lacks_only_removed_disks && report.is_confirmed && GYREFS_GUARD(removed_disk_verdict));
  if (report.has_outdated_verdict && (!has_every_disk || comparison.has_blank_disk) &&
      GYREFS_GUARD(stored_verdict))
    return StampReply::UNCONFIRMED;
  if (!comparison.has_every_server || !comparison.has_every_up_disk) {
    const TimePoint now = environment_.runtime.get_time();
    // The missing disks may need a leader to return, for example at a new address.
    if (!majority_time_ || (!quorum_time_ && now < *majority_time_ + timing_.long_disk_outage))
      return StampReply::UNCONFIRMED;
    // A disk that starts slightly later may have a newer stamp.
    if (quorum_time_ && now < *quorum_time_ + kStampCollectionTimeout && GYREFS_GUARD(stamp_collection))
      return StampReply::PENDING;
  }
  if (!was_disk_down(report, newest) || !GYREFS_GUARD(stamp_down_disk)) return StampReply::CURRENT;
  // The disks that were up may have continued without this one, and only one of them may have those writes.
  const bool is_confirmed = report.is_confirmed && GYREFS_GUARD(stamp_confirmation);
  if (!comparison.has_every_server && !comparison.has_every_up_disk && !is_confirmed)
    return StampReply::UNCONFIRMED;
  return comparison.has_waiting_up_disk && GYREFS_GUARD(stamp_start_order) ? StampReply::PENDING
                                                                           : StampReply::CURRENT;
}

void StampRegistry::log_conflict(const std::string& conflict) {
  if (std::exchange(logged_conflict_, conflict) == conflict || conflict.empty()) return;
  environment_.count_event("probe_stamp_conflict");
  environment_.logger.error("no cluster manager is elected: {}", conflict);
}

}  // namespace gyrefs::cluster
