#include "fs/client/dirty_writes.h"

#include <algorithm>

#include "fs/inode_format.h"

namespace gyrefs::fs {

void merge_dirty_state(proto::DirtyState& summary, const proto::DirtyState& other) {
  summary.set_end(std::max(summary.end(), other.end()));
  std::max(FileTime::parse(summary), FileTime::parse(other)).serialize(summary);
  summary.set_byte_count(summary.byte_count() + other.byte_count());
  summary.set_touched_block_count(summary.touched_block_count() + other.touched_block_count());
}

void DirtyWrites::push_back(proto::WriteRecord record) {
  writes_.push_back({std::move(record), {}});
  update_summary(writes_.size() - 1);
}

void DirtyWrites::pop_front(size_t count) {
  writes_.erase(writes_.begin(), writes_.begin() + static_cast<ptrdiff_t>(count));
  for (size_t index = 0; index < writes_.size(); ++index) update_summary(index);
}

void DirtyWrites::omit_times(storage::LogPosition last_sequence) {
  obsolete_time_sequence_ = last_sequence;
  for (size_t index = 0; index < writes_.size(); ++index) update_summary(index);
}

bool DirtyWrites::overlaps(Range range) const {
  if (buffered.in_doubt.overlaps(range)) return true;
  return std::ranges::any_of(writes_, [&](const Write& write) {
    return std::ranges::any_of(write.record.mappings(), [&](const proto::FileMapping& mapping) {
      return range.overlaps({mapping.offset(), mapping.offset() + mapping.length()});
    });
  });
}

proto::DirtyState DirtyWrites::summarize(storage::LogPosition durable_position) const {
  const auto last = std::find_if(writes_.rbegin(), writes_.rend(), [&](const Write& write) {
    return !GYREFS_GUARD(undurable_size) || write.record.sequence() <= durable_position;
  });
  proto::DirtyState state = last == writes_.rend() ? proto::DirtyState() : last->summary;
  if (!writes_.empty()) FileTime::parse(writes_.back().summary).serialize(state);
  for (const auto& batch : buffered.batches) merge_dirty_state(state, batch->summary);
  return state;
}

void DirtyWrites::update_summary(size_t index) {
  auto& [record, summary] = writes_[index];
  summary = index == 0 ? proto::DirtyState() : writes_[index - 1].summary;
  summary.set_end(std::max(summary.end(), record.minimum_size()));
  if (record.sequence() > obsolete_time_sequence_)
    std::max(FileTime::parse(summary), FileTime::parse(record)).serialize(summary);
  for (const proto::FileMapping& mapping : record.mappings()) {
    if (!mapping.has_region() && !mapping.has_data()) continue;
    summary.set_byte_count(summary.byte_count() + mapping.length());
    summary.set_touched_block_count(
        summary.touched_block_count() +
        count_touched_blocks({mapping.offset(), mapping.offset() + mapping.length()}));
  }
}

}  // namespace gyrefs::fs
