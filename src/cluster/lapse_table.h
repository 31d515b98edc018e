#pragma once

#include <optional>

#include "cluster/lease_table.h"

namespace gyrefs::cluster {

// Decides which ended incarnations are lapsed, so that their nodes may resume, and when a lapse ends. See
// docs/internals/lapses.md.
class LapseTable {
 public:
  // `view` is the committed one.
  LapseTable(const Environment& environment, const ClusterView& view, const LeaseTable& leases);

  // Expels the members of the session without a lapse, once none of them is active.
  void end_session(uint64_t session_id, const std::string& reason);
  // A new daemon replaces each node with its name and host that does not renew afterwards.
  void record_join(const Member& member);
  void record_renewal(Incarnation incarnation) {
    replaced_sessions_.erase(view_.members.at(incarnation).session_id);
  }
  // The active member `incarnation` needs nothing more of its predecessors.
  void finish_resumption(Incarnation incarnation, bool has_resumed);
  void advance_time(Duration elapsed);

  bool has_pending_changes() const;
  // Follows LeaseTable::update_view, and precedes the admission of new members.
  void update_view(ClusterView& view) const;
  // Logs the lapses that end with `next_view`, which is committed.
  void record_commit(const ClusterView& next_view);

 private:
  // The active member of each session that has a lapsed one, or kNoIncarnation.
  using Successors = std::map<uint64_t, Incarnation>;

  static Successors find_successors(const ClusterView& view);
  // Returns why the node of `incarnation` cannot resume, regardless of the time.
  std::optional<std::string> find_expulsion_reason(Incarnation incarnation) const;
  bool is_lapse_over(Incarnation incarnation, const Member& member, Incarnation successor) const;
  bool are_most_nodes_silent(const Successors& successors) const;

  Environment environment_;
  const ClusterView& view_;
  const LeaseTable& leases_;
  // ClusterView::lapse_clock, with the time since its commit.
  Duration clock_;
  // For how long most nodes have been silent.
  Duration outage_duration_{};
  std::map<Incarnation, std::string> expulsion_reasons_;
  std::set<uint64_t> replaced_sessions_;
  // Whether each has resumed.
  std::map<Incarnation, bool> finished_successors_;
};

}  // namespace gyrefs::cluster
