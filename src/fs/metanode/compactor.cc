#include "fs/metanode/compactor.h"

namespace gyrefs::fs {
namespace {

constexpr Duration kPollInterval = 500ms;
// A file that is still changing is compacted in runs of at least this size.
constexpr uint64_t kMinBusyRunSize = 64 * kKiB;
constexpr uint64_t kMaxStepSize = 1 * kMiB;
constexpr size_t kMaxRangeCount = 65536;

}  // namespace

void Compactor::observe_mappings(InodeId id, const std::vector<Mapping>& mappings) {
  for (const Mapping& mapping : mappings) {
    if (mapping.kind != Mapping::Kind::kInline) continue;
    // A small file, or the header of a large one, stays inline.
    if (mapping.range.end <= kInlineDataLimit && !candidates_.contains(id)) continue;
    const auto [entry, is_new] = candidates_.try_emplace(id);
    if (is_new) tasks_.spawn(run_compaction(id));
    Candidates& candidates = entry->second;
    if (candidates.inline_ranges.get_range_count() >= kMaxRangeCount) candidates.inline_ranges = {};
    candidates.inline_ranges.insert(mapping.range);
    // A log that grows slowly never forms a long run within one pass, so each completed window is examined.
    const uint64_t boundary = mapping.range.end / kMinBusyRunSize * kMinBusyRunSize;
    if (boundary > mapping.range.begin)
      candidates.inline_ranges.insert({boundary - kMinBusyRunSize, boundary});
    candidates.has_changed = true;
  }
}

Task<> Compactor::run_compaction(InodeId id) {
  Candidates& candidates = candidates_.at(id);
  while (std::exchange(candidates.has_changed, false)) {
    co_await context_.runtime.sleep_for(kPollInterval);
    const uint64_t minimum_size = candidates.has_changed ? kMinBusyRunSize : kInlineDataLimit + 1;
    for (const Range& run : candidates.inline_ranges.get_ranges()) {
      if (run.get_length() < minimum_size) continue;
      candidates.inline_ranges.erase(run);
      for (uint64_t begin = run.begin; begin < run.end; begin += kMaxStepSize) {
        const Range step = run.intersect({begin, begin + kMaxStepSize});
        if (!(co_await writer_.move_inline_data(inodes_.get(id), step)).ok()) break;
      }
    }
  }
  candidates_.erase(id);
}

}  // namespace gyrefs::fs
