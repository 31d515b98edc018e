#include "simulation/time_history.h"

#include <fmt/format.h>

#include <set>

namespace gyrefs {

size_t TimeHistory::begin_change(Change kind) {
  changes_.push_back({.kind = kind, .begin = get_moment()});
  return changes_.size() - 1;
}

void TimeHistory::end_change(size_t index, bool has_succeeded) {
  changes_[index].end = std::min(changes_[index].end, get_moment());
  changes_[index].has_succeeded |= has_succeeded;
}

void TimeHistory::add_stat(Moment begin, const fs::Attributes& attributes, std::string client_name) {
  stats_.push_back(
      {begin, get_moment(), attributes.modification_time, attributes.change_time, std::move(client_name)});
}

std::optional<std::string> TimeHistory::find_violation() const {
  for (const StatRecord& second : stats_) {
    for (const StatRecord& first : stats_) {
      if (first.end > second.begin) break;
      if (const char* rule = find_broken_rule(first, second)) {
        return fmt::format("{}: {} saw mtime {} and ctime {}, and then {} saw {} and {}", rule,
                           first.client_name, first.modification_time, first.change_time, second.client_name,
                           second.modification_time, second.change_time);
      }
    }
  }
  return std::nullopt;
}

const char* TimeHistory::find_broken_rule(const StatRecord& first, const StatRecord& second) const {
  std::set<Change> overlapping;
  std::set<Change> intervening;
  for (const ChangeRecord& change : changes_) {
    if (change.begin < second.end && change.end > first.begin) overlapping.insert(change.kind);
    if (change.has_succeeded && change.begin > first.end && change.end < second.begin)
      intervening.insert(change.kind);
  }
  const bool is_modified = second.modification_time != first.modification_time;
  if (second.change_time < first.change_time) return "the change time went back";
  if (second.change_time != first.change_time && overlapping.empty())
    return "the change time changed without a change";
  if (is_modified && overlapping.size() == overlapping.count(Change::kMode))
    return "the modification time changed without a write";
  if (intervening.contains(Change::kContents) && (!is_modified || second.change_time == first.change_time))
    return "a write left a time unchanged";
  // An explicit time is lower than any other.
  if (second.modification_time < first.modification_time && !overlapping.contains(Change::kExplicitTime))
    return "the modification time went back";
  return nullptr;
}

}  // namespace gyrefs
