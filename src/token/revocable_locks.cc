#include "token/revocable_locks.h"

namespace gyrefs::token {

void RevocableLocks::add_owner(FileKey file, OwnerKey owner, const RangeTable& source, HolderId holder) {
  const HolderId id = next_id_++;
  File& target = files_[file];
  target.entry_ids[owner] = id;
  const std::vector<Range> ranges = source.get_ranges_above(holder, kWholeRange, TokenMode::kNone);
  for (const Range range : ranges) target.table.raise_mode(id, range, TokenMode::kRead);
  for (const Range range : source.get_ranges_above(holder, kWholeRange, TokenMode::kRead))
    target.table.raise_mode(id, range, TokenMode::kWrite);
  entries_[id] = {file, owner, ranges.size()};
  range_count_ += ranges.size();
  while (range_count_ > max_range_count_) remove_entry(entries_.begin()->first);
}

void RevocableLocks::revoke_conflicts(const TokenMessage& request) {
  const auto file = files_.find({request.inode, request.family});
  if (file == files_.end() || request.mode == TokenMode::kNone) return;
  for (const HolderId id : file->second.table.list_conflicting_holders({0, request.mode, request.range}))
    remove_entry(id);
}

bool RevocableLocks::take_range(const TokenMessage& request) {
  const auto position = files_.find({request.inode, request.family});
  if (position == files_.end()) return false;
  File& file = position->second;
  const TokenMode lower_mode = request.mode == TokenMode::kWrite ? TokenMode::kRead : TokenMode::kNone;
  for (const Incarnation incarnation : request.holders) {
    const auto entry = file.entry_ids.find({incarnation, request.owner});
    if (entry == file.entry_ids.end()) continue;
    const HolderId id = entry->second;
    RangeSet ranges;
    for (const Range range : file.table.get_ranges_above(id, request.range, lower_mode)) ranges.insert(range);
    if (!ranges.contains(request.range)) continue;
    file.table.lower_mode(id, request.range, TokenMode::kNone);
    if (!file.table.has_holder(id)) remove_entry(id);
    return true;
  }
  return false;
}

void RevocableLocks::remove_entry(HolderId id) {
  const Entry entry = entries_.extract(id).mapped();
  range_count_ -= entry.range_count;
  File& file = files_.at(entry.file);
  file.table.lower_mode(id, kWholeRange, TokenMode::kNone);
  file.entry_ids.erase(entry.owner);
  if (file.entry_ids.empty()) files_.erase(entry.file);
}

}  // namespace gyrefs::token
