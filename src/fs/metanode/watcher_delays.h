#pragma once

#include <map>
#include <vector>

#include "cluster/cluster_view.h"

namespace gyrefs::fs {

// Finds the watchers of one file that delay its announcements much longer than the others do: either a little
// each time, or by stalls, as behind a flapping link. See docs/internals/sizes.md.
class WatcherDelays {
 public:
  // From this many watchers on, a slow one suspends its size.
  static constexpr size_t kManyWatcherCount = 8;

  struct Answer {
    Incarnation node = kNoIncarnation;
    // Without the time that it has needed for its kernel. Duration::max() if its lease has ended instead.
    Duration latency = Duration::max();
  };

  void record_announcement(const std::vector<Answer>& answers, const cluster::ClusterView& view,
                           TimePoint start_time, TimePoint end_time);
  void remove_watcher(Incarnation node) { slow_answers_.erase(node); }
  std::vector<Incarnation> list_slow_watchers(const cluster::ClusterView& view, size_t watcher_count) const;

 private:
  struct Stalls {
    // Overlapping announcements count once.
    Duration duration{};
    TimePoint end_time = TimePoint::min();
  };

  // The consecutive announcements that a watcher has delayed.
  struct SlowAnswers {
    uint32_t count = 0;
    TimePoint start_time;
    TimePoint end_time;
  };

  std::map<Incarnation, SlowAnswers> slow_answers_;
  // By Member::session_id, so that they outlast a lapse.
  std::map<uint64_t, Stalls> stalls_;
};

}  // namespace gyrefs::fs
