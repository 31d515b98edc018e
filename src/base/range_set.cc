#include "base/range_set.h"

namespace gyrefs::inline base {

void RangeSet::insert(Range range) {
  if (range.is_empty()) return;
  auto entry = begin_by_end_.lower_bound(range.begin);
  while (entry != begin_by_end_.end() && entry->second <= range.end) {
    range = {std::min(range.begin, entry->second), std::max(range.end, entry->first)};
    total_length_ -= entry->first - entry->second;
    entry = begin_by_end_.erase(entry);
  }
  begin_by_end_.emplace_hint(entry, range.end, range.begin);
  total_length_ += range.get_length();
}

void RangeSet::erase(Range range) {
  for (auto found = find_next_range(range.begin); found && found->overlaps(range);
       found = find_next_range(range.begin)) {
    begin_by_end_.erase(found->end);
    total_length_ -= found->intersect(range).get_length();
    if (found->begin < range.begin) begin_by_end_.emplace(range.begin, found->begin);
    if (range.end < found->end) begin_by_end_.emplace(found->end, range.end);
  }
}

bool RangeSet::contains(Range range) const {
  const auto found = find_range(range.begin);
  return range.is_empty() || (found && found->contains(range));
}

bool RangeSet::overlaps(Range range) const {
  const auto found = find_next_range(range.begin);
  return found && found->overlaps(range);
}

std::optional<Range> RangeSet::find_range(uint64_t value) const {
  const auto found = find_next_range(value);
  return found && found->begin <= value ? found : std::nullopt;
}

std::optional<Range> RangeSet::find_next_range(uint64_t value) const {
  const auto entry = begin_by_end_.upper_bound(value);
  if (entry == begin_by_end_.end()) return std::nullopt;
  return Range{entry->second, entry->first};
}

std::vector<Range> RangeSet::get_ranges(Range window) const {
  std::vector<Range> ranges;
  if (window.is_empty()) return ranges;
  for (auto entry = begin_by_end_.upper_bound(window.begin);
       entry != begin_by_end_.end() && entry->second < window.end; ++entry) {
    ranges.push_back(window.intersect({entry->second, entry->first}));
  }
  return ranges;
}

std::vector<Range> RangeSet::get_gaps(Range window) const {
  std::vector<Range> gaps;
  for (const Range& range : get_ranges(window)) {
    if (window.begin < range.begin) gaps.push_back({window.begin, range.begin});
    window.begin = range.end;
  }
  if (!window.is_empty()) gaps.push_back(window);
  return gaps;
}

}  // namespace gyrefs::inline base
