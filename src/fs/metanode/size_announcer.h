#pragma once

#include "fs/client/size_notifier.h"
#include "fs/metanode/size_state.h"

namespace gyrefs::fs {

// Announces sizes to the watchers of a file, and change times to the holders of its delegations.
// Announcements overlap. Each carries the highest values that are known when it starts, and so covers all
// earlier ones.
class SizeAnnouncer {
 public:
  // An announcement starts at once if none is in flight, and otherwise an interval after the previous one.
  // The interval grows with the cost of an announcement.
  static constexpr Duration kOverlapIntervalPerWatcher = 250us;
  static constexpr Duration kMaxOverlapInterval = 20ms;
  static constexpr uint32_t kMaxPendingCount = 8;

  SizeAnnouncer(const NodeContext& context, SizeNotifier& notifier)
      : context_(context), notifier_(notifier), tasks_(context.tasks) {}

  // Returns once `caller` may show `version`, which `state` has reached, and the committed `change_time`. The
  // caller holds no pin. The role may move meanwhile: a node that registers with the next metanode, or gets a
  // delegation from it, learns both values from there.
  Task<> announce_size(InodeId id, std::shared_ptr<SizeState> state, Incarnation caller, SizeVersion version,
                       FileTime change_time = {});

 private:
  // Starts an announcement if the limits allow it, and otherwise waits until they may.
  Task<> try_to_start_announcement(InodeId id, std::shared_ptr<SizeState> state);
  void start_announcement(InodeId id, const std::shared_ptr<SizeState>& state);
  std::vector<WatcherDelays::Answer> list_answers(const std::set<Incarnation>& nodes,
                                                  const SizeNotifier::Replies& replies) const;
  Task<> run_announcement(std::shared_ptr<SizeState> state, std::set<Incarnation> nodes,
                          proto::SizeNotice notice);

  NodeContext context_;
  SizeNotifier& notifier_;
  Histogram& latency_ = context_.metrics.get_histogram("size_announcement_latency");
  TaskGroup tasks_;
};

}  // namespace gyrefs::fs
