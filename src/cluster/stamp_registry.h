#pragma once

#include <map>

#include "base/timeouts.h"
#include "cluster/cluster_view.h"
#include "proto/cluster.pb.h"
#include "runtime/environment.h"

namespace gyrefs::cluster {

using StampVerdict = proto::ReportStampReply::Verdict;

// A block server without a lease reports its stamp to every manager this often.
inline Duration get_stamp_report_interval(const LeaseTiming& timing) { return timing.base_period / 20; }

// A manager's side of the stamp comparison (docs/internals/disk-stamps.md). The leader compares a stamp with
// that of its view. Any other manager compares the stamps that the block servers have recently reported.
class StampRegistry {
 public:
  explicit StampRegistry(const Environment& environment)
      : environment_(environment), timing_(environment.config) {}

  // After the verdict DIVERGED, the caller must end its term.
  Result<proto::ReportStampReply> judge_as_leader(const proto::ReportStampRequest& request,
                                                  const ClusterView& view);
  // Holds the request of a waiting block server for up to one report interval until its verdict is CURRENT.
  Task<Result<proto::ReportStampReply>> judge_without_leader(const proto::ReportStampRequest& request);

  // True if the reports show that a leader may lack acknowledged writes. No manager campaigns meanwhile.
  bool has_conflict() { return !compare_reports().conflict.empty(); }
  // Returns the epoch of the newest reported stamp, or 0. A cluster record with an older stamp is outdated.
  Epoch get_newest_epoch() { return compare_reports().newest.epoch; }
  // True if more than f failure groups report, without a conflict, a stamp that has diverged from `history`.
  bool contradicts_history(const TermHistory& history);

 private:
  struct Report {
    DiskEntry server;
    proto::ReportStampRequest::State state = proto::ReportStampRequest::WAITING;
    // Empty for an added disk that has stored no disk table.
    std::optional<DiskId> disk;
    block::DiskStamp stamp;
    // The disk waits, and has stored a fence table, but no stamp and no instance id.
    bool is_unidentified = false;
    // The administrator has stated that no running disk was restored from an image.
    bool is_confirmed = false;
    // The disk was found outdated, possibly by a disk that is absent now.
    bool has_outdated_verdict = false;

    bool operator==(const Report&) const = default;
  };
  struct TimedReport {
    Report report;
    TimePoint expiry_time;
  };
  // The result of a comparison of all current reports.
  struct Comparison {
    // Of the history that most stamps have. Empty if no history has a majority.
    block::DiskStamp newest;
    // Describes the conflict, if there is one.
    std::string conflict;
    bool is_conflict_certain = false;
    bool has_diverged_stamp = false;
    // A block server that has had a lease since its start cannot have been rolled back.
    bool has_witness = false;
    bool has_every_server = false;
    // The disk table lists each server that has not reported as removed.
    bool lacks_only_removed_disks = false;
    bool has_blank_disk = false;
    // Every disk that `newest` lists as up has reported.
    bool has_every_up_disk = false;
    // One of those is current, and has not started yet.
    bool has_waiting_up_disk = false;
    // Of the reports that are not foreign.
    size_t group_count = 0;
    size_t outdated_group_count = 0;
  };

  static Result<Report> decode_report(const proto::ReportStampRequest& request);
  // Returns CURRENT, OUTDATED, DIVERGED or FOREIGN.
  static StampVerdict compare_stamps(const Report& report, const block::DiskStamp& newest);
  static bool was_disk_down(const Report& report, const block::DiskStamp& newest);
  void record_report(const Report& report);
  block::DiskStamp find_newest_stamp() const;
  void find_conflict(Comparison& comparison) const;
  void count_reports(Comparison& comparison) const;
  const Comparison& compare_reports();
  StampVerdict judge_report(const Report& report);
  void log_conflict(const std::string& conflict);

  Environment environment_;
  const LeaseTiming timing_;
  // The previous server of a replaced disk has the name of its replacement.
  std::map<Address, TimedReport> reports_;
  // Reset by each change of reports_, and valid until a report may expire.
  std::optional<Comparison> comparison_;
  TimePoint comparison_expiry_time_;
  // Since when the reports have come from more than fault_tolerance failure groups, have also lacked at most
  // fault_tolerance of the groups that were up, and have had a conflict.
  std::optional<TimePoint> majority_time_;
  std::optional<TimePoint> quorum_time_;
  std::optional<TimePoint> conflict_time_;
  std::string logged_conflict_;
  // The stamp of a term that a diverged disk has ended. It counts until the other disks have reported theirs.
  block::DiskStamp leader_stamp_;
  TimePoint leader_stamp_expiry_time_ = TimePoint::min();
};

}  // namespace gyrefs::cluster
