#include "token/range_table.h"

namespace gyrefs::token {
namespace {

// Returns the maximal ranges of `ranges` that overlap or adjoin `window`.
std::vector<Range> get_adjoining_ranges(const RangeSet& ranges, Range window) {
  std::vector<Range> result;
  for (auto found = ranges.find_next_range(std::max<uint64_t>(window.begin, 1) - 1);
       found && found->begin <= window.end; found = ranges.find_next_range(found->end)) {
    result.push_back(*found);
  }
  return result;
}

}  // namespace

void RangeTable::Layer::insert(HolderId holder, Range range) {
  RangeSet& ranges = ranges_by_holder_[holder];
  for (const Range& merged : get_adjoining_ranges(ranges, range)) index_.erase(merged, holder);
  ranges.insert(range);
  index_.insert(*ranges.find_range(range.begin), holder);
}

void RangeTable::Layer::erase(HolderId holder, Range range) {
  const auto entry = ranges_by_holder_.find(holder);
  if (entry == ranges_by_holder_.end() || !entry->second.overlaps(range)) return;
  RangeSet& ranges = entry->second;
  for (const Range& previous : get_adjoining_ranges(ranges, range)) index_.erase(previous, holder);
  ranges.erase(range);
  for (const Range& remainder : get_adjoining_ranges(ranges, range)) index_.insert(remainder, holder);
  if (ranges.is_empty()) ranges_by_holder_.erase(entry);
}

const RangeSet& RangeTable::Layer::get_ranges(HolderId holder) const {
  static const RangeSet kNoRanges;
  const auto entry = ranges_by_holder_.find(holder);
  return entry == ranges_by_holder_.end() ? kNoRanges : entry->second;
}

HolderId RangeTable::Layer::find_lowest_overlap(const HeldRange& request, size_t limit) const {
  for (auto entry = ranges_by_holder_.begin(); entry != ranges_by_holder_.end() && limit > 0;
       ++entry, --limit) {
    if (entry->first != request.holder && entry->second.overlaps(request.range)) return entry->first;
  }
  return 0;
}

void RangeTable::raise_mode(HolderId holder, Range range, TokenMode mode) {
  if (mode == TokenMode::kRead) {
    for (const Range& gap : writes_.get_ranges(holder).get_gaps(range)) reads_.insert(holder, gap);
    return;
  }
  reads_.erase(holder, range);
  writes_.insert(holder, range);
}

void RangeTable::lower_mode(HolderId holder, Range range, TokenMode mode) {
  if (mode == TokenMode::kWrite) return;
  if (mode == TokenMode::kRead) {
    for (const Range& written : writes_.get_ranges(holder).get_ranges(range)) reads_.insert(holder, written);
  } else {
    reads_.erase(holder, range);
  }
  writes_.erase(holder, range);
}

bool RangeTable::has_holder(HolderId holder) const {
  return !writes_.get_ranges(holder).is_empty() || !reads_.get_ranges(holder).is_empty();
}

std::vector<Range> RangeTable::get_ranges_above(HolderId holder, Range window, TokenMode mode) const {
  std::vector<Range> ranges = writes_.get_ranges(holder).get_ranges(window);
  if (mode == TokenMode::kNone) {
    std::ranges::copy(reads_.get_ranges(holder).get_ranges(window), std::back_inserter(ranges));
  }
  return ranges;
}

bool RangeTable::visit_conflicts(const HeldRange& request,
                                 absl::FunctionRef<bool(const HeldRange&)> predicate) const {
  const auto search_layer = [&](const Layer& layer, TokenMode mode) {
    return are_conflicting(mode, request.mode) &&
           layer.get_index().find_overlap(request.range, [&](Range range, HolderId holder) {
             return holder != request.holder && predicate({holder, mode, range});
           });
  };
  return search_layer(writes_, TokenMode::kWrite) || search_layer(reads_, TokenMode::kRead);
}

std::optional<HeldRange> RangeTable::find_conflict(const HeldRange& request) const {
  std::optional<HeldRange> result;
  visit_conflicts(request, [&](const HeldRange& conflict) {
    result = conflict;
    return true;
  });
  return result;
}

std::set<HolderId> RangeTable::list_conflicting_holders(const HeldRange& request, size_t limit) const {
  std::set<HolderId> holders;
  visit_conflicts(request, [&](const HeldRange& conflict) {
    holders.insert(conflict.holder);
    return holders.size() >= limit;
  });
  return holders;
}

HolderId RangeTable::find_lowest_conflicting_holder(const HeldRange& request) const {
  // Alternates between a search by holder and a search by offset, until one of them is complete.
  const auto search_layer = [&](const Layer& layer, TokenMode mode) -> HolderId {
    if (!are_conflicting(mode, request.mode)) return 0;
    for (size_t limit = 4;; limit *= 2) {
      HolderId lowest = layer.find_lowest_overlap(request, limit);
      if (lowest != 0) return lowest;
      size_t visit_count = 0;
      const bool is_incomplete = layer.get_index().find_overlap(request.range, [&](Range, HolderId holder) {
        if (holder != request.holder && (lowest == 0 || holder < lowest)) lowest = holder;
        return ++visit_count > limit;
      });
      if (!is_incomplete) return lowest;
    }
  };
  const HolderId writer = search_layer(writes_, TokenMode::kWrite);
  const HolderId reader = search_layer(reads_, TokenMode::kRead);
  return writer == 0 || reader == 0 ? std::max(writer, reader) : std::min(writer, reader);
}

Range RangeTable::widen_range(const HeldRange& request) const {
  const Range range = writes_.get_index().widen_range(request.range, kWholeRange, request.holder);
  if (request.mode == TokenMode::kRead) return range;
  return reads_.get_index().widen_range(request.range, range, request.holder);
}

uint64_t RangeTable::get_end(HolderId holder, TokenMode mode) const {
  const uint64_t write_end = writes_.get_ranges(holder).get_end();
  return mode == TokenMode::kWrite ? write_end : std::max(write_end, reads_.get_ranges(holder).get_end());
}

}  // namespace gyrefs::token
