#include "fs/metanode/watcher_delays.h"

#include "fs/metanode/size_announcer.h"

namespace gyrefs::fs {
namespace {

// A watcher is slow if this many consecutive answers have taken this long, or if such answers have lasted for
// kMaxStalledDuration. One pause delays only the announcements that are in flight.
constexpr uint32_t kSlowAnswerCount = 4 * SizeAnnouncer::kMaxPendingCount;
constexpr Duration kSlowAnswerLatency = 50ms;
// It is also slow once its stalls add up to kMaxStalledDuration, unless kStallRetention lies between them.
constexpr Duration kStalledAnswerLatency = 400ms;
constexpr Duration kMaxStalledDuration = 2s;
constexpr Duration kStallRetention = 1min;

// If many watchers seem slow, the cause is the metanode or the whole network.
bool are_few_watchers(size_t count, size_t watcher_count) { return count <= 1 + watcher_count / 4; }

}  // namespace

void WatcherDelays::record_announcement(const std::vector<Answer>& answers, const cluster::ClusterView& view,
                                        TimePoint start_time, TimePoint end_time) {
  std::vector<Incarnation> stalled_nodes;
  for (const auto& [node, latency] : answers) {
    if (latency >= kSlowAnswerLatency && latency != Duration::max()) {
      SlowAnswers& slow =
          slow_answers_.try_emplace(node, SlowAnswers{.start_time = start_time}).first->second;
      ++slow.count;
      slow.end_time = end_time;
    } else {
      slow_answers_.erase(node);
    }
    if (latency >= kStalledAnswerLatency) stalled_nodes.push_back(node);
  }
  std::erase_if(stalls_,
                [&](const auto& entry) { return entry.second.end_time + kStallRetention < start_time; });
  if (!are_few_watchers(stalled_nodes.size(), answers.size())) return;
  for (const Incarnation node : stalled_nodes) {
    if (!view.members.contains(node)) continue;
    Stalls& stalls = stalls_[view.members.at(node).session_id];
    stalls.duration += end_time - std::max(start_time, std::exchange(stalls.end_time, end_time));
  }
}

std::vector<Incarnation> WatcherDelays::list_slow_watchers(const cluster::ClusterView& view,
                                                           size_t watcher_count) const {
  std::vector<Incarnation> nodes;
  for (const auto& [node, slow] : slow_answers_) {
    const bool is_lasting = slow.count > SizeAnnouncer::kMaxPendingCount &&
                            slow.end_time - slow.start_time >= kMaxStalledDuration;
    if (slow.count >= kSlowAnswerCount || is_lasting) nodes.push_back(node);
  }
  if (!are_few_watchers(nodes.size(), watcher_count)) nodes.clear();
  if (stalls_.empty()) return nodes;
  for (const auto& [node, member] : view.members) {
    const auto stalls = stalls_.find(member.session_id);
    if (stalls != stalls_.end() && stalls->second.duration >= kMaxStalledDuration &&
        member.state == cluster::MemberState::kActive)
      nodes.push_back(node);
  }
  return nodes;
}

}  // namespace gyrefs::fs
