#include "fs/inode_salvage.h"

#include <fmt/format.h>
#include <sys/stat.h>

#include "base/guard.h"
#include "fs/snapshot/version_format.h"

namespace gyrefs::fs {

Mapping make_lost_mapping(Range range) {
  return {.range = range, .kind = Mapping::Kind::kExtent, .region = space::kLostRegion};
}

bool is_lost(const Mapping& mapping) {
  return mapping.kind == Mapping::Kind::kExtent && mapping.region == space::kLostRegion;
}

uint64_t count_lost_bytes(const proto::Inode& record, const Mapping& mapping) {
  return record.is_buffered() && is_lost(mapping) ? mapping.range.get_length() : 0;
}

proto::Inode make_placeholder_record(uint32_t type) {
  proto::Inode record;
  // GNU tar does not open an empty file that everybody may read, so it would archive it without an error.
  record.set_mode(S_ISDIR(type) ? S_IFDIR | 0755 : S_IFREG | 0600);
  record.set_link_count(S_ISDIR(type) ? 2 : 1);
  if (S_ISDIR(type)) record.set_parent(kRootInode);
  record.set_is_damaged(true);
  record.set_is_salvaged(true);
  return record;
}

SalvagePlanner::SalvagePlanner(InodeId id, std::optional<proto::Inode> record, storage::LostKeys lost_keys)
    : id_(id), lost_keys_(std::move(lost_keys)) {
  plan_.record = record ? *std::move(record) : make_placeholder_record(id == kRootInode ? S_IFDIR : S_IFREG);
  if (std::ranges::any_of(lost_keys_, &storage::LostKeyRange::is_whole)) plan_.record.set_is_damaged(true);
}

void SalvagePlanner::add_entry(const std::string& key, const std::string& value) {
  switch (static_cast<KeyPrefix>(key.empty() ? '\0' : key.front())) {
    case KeyPrefix::kMapping:
      return add_mapping(key, value);
    case KeyPrefix::kPreallocation:
      return add_preallocation(key, value);
    case KeyPrefix::kCookie:
    case KeyPrefix::kName:
      return add_directory_entry(key, value);
    case KeyPrefix::kPendingFrees:
      if (!parse_stored<proto::PendingFrees>(value).ok()) erase_entry(key, "malformed list of pending frees");
      return;
    case KeyPrefix::kSender:
      if (key.size() == make_key(KeyPrefix::kSender, 0).size() &&
          parse_stored<proto::SenderState>(value).ok())
        return;
      lost_keys_.push_back({key, key + '\0'});
      return erase_entry(key, "malformed sender state");
    case KeyPrefix::kVersion:
      if (parse_version(key, value).ok()) {
        has_versions_ = true;
        return;
      }
      lost_keys_.push_back({key, key + '\0'});
      return erase_entry(key, "malformed version");
    case KeyPrefix::kAttributeBirth:
      if (parse_stored<proto::StoredVersion>(value).ok()) return;
      lost_keys_.push_back({key, key + '\0'});
      return erase_entry(key, "malformed birth of an extended attribute");
    default:
      return;
  }
}

void SalvagePlanner::add_mapping(const std::string& key, const std::string& value) {
  const Result<proto::FileMapping> mapping = parse_block_map_entry(key, value);
  if (!mapping.ok() || !S_ISREG(plan_.record.mode())) {
    lost_keys_.push_back({key, key + '\0'});
    return erase_entry(key, "malformed block map entry");
  }
  if (mapping->offset() < mapped_end_) {
    plan_.record.set_is_damaged(true);
    return erase_entry(key, fmt::format("overlapping mappings at offset {}", mapping->offset()));
  }
  check_gap({mapped_end_, mapping->offset()});
  mapped_end_ = mapping->offset() + mapping->length();
  mapped_bytes_ += mapping->length();
  lost_bytes_ += count_lost_bytes(plan_.record, Mapping::parse(*mapping));
  touched_block_count_ += count_touched_blocks({mapping->offset(), mapped_end_});
}

void SalvagePlanner::add_preallocation(const std::string& key, const std::string& value) {
  const Result<proto::FileMapping> mapping = parse_block_map_entry(key, value);
  if (!mapping.ok() || !mapping->has_region() || mapping->offset() < preallocated_end_)
    return erase_entry(key, "malformed preallocation");
  preallocated_end_ = mapping->offset() + mapping->length();
  preallocated_bytes_ += mapping->length();
}

void SalvagePlanner::check_gap(Range gap) {
  if (gap.is_empty() || !GYREFS_GUARD(lost_range) ||
      !has_lost_key(make_key(KeyPrefix::kMapping, gap.begin + 1), make_key(KeyPrefix::kMapping, gap.end))) {
    return;
  }
  proto::FileMapping message;
  make_lost_mapping(gap).serialize(message);
  plan_.changed_entries[make_key(KeyPrefix::kMapping, gap.end)] = message.SerializeAsString();
  plan_.lost_ranges.push_back(gap);
  mapped_bytes_ += gap.get_length();
  lost_bytes_ += count_lost_bytes(plan_.record, make_lost_mapping(gap));
}

void SalvagePlanner::add_directory_entry(const std::string& key, const std::string& value) {
  Result<proto::DirectoryRecord> entry = parse_stored<proto::DirectoryRecord>(value);
  const bool is_name = key.front() == static_cast<char>(KeyPrefix::kName);
  if (entry.ok() && is_name) entry->set_name(key.substr(1));
  if (!entry.ok() || !S_ISDIR(plan_.record.mode()) || entry->name().empty() ||
      (!is_name && key != make_key(KeyPrefix::kCookie, entry->cookie()))) {
    lost_keys_.push_back({key, key + '\0'});
    return erase_entry(key, "malformed directory entry");
  }
  (is_name ? entry_by_name_[entry->name()] : entry_by_cookie_[entry->cookie()]) = *entry;
}

// Each entry is stored under its name and under its cookie, so either index can restore the other one.
void SalvagePlanner::merge_directory_indexes() {
  const size_t change_count = plan_.changed_entries.size();
  const auto store_by_name = [&](proto::DirectoryRecord entry) {
    const std::string key = make_key(KeyPrefix::kName, entry.name());
    entry.clear_name();
    plan_.changed_entries[key] = entry.SerializeAsString();
  };
  uint64_t last_cookie = kParentCookie + plan_.record.entry_counter();
  for (auto stored = entry_by_cookie_.begin(); stored != entry_by_cookie_.end();) {
    const auto& [cookie, entry] = *stored;
    last_cookie = std::max(last_cookie, cookie);
    const auto [named, is_new] = entry_by_name_.try_emplace(entry.name(), entry);
    if (is_new) store_by_name(entry);
    if (named->second.SerializeAsString() == entry.SerializeAsString()) {
      ++stored;
      continue;
    }
    plan_.changed_entries[make_key(KeyPrefix::kCookie, cookie)] = std::nullopt;
    stored = entry_by_cookie_.erase(stored);
  }
  for (const auto& [name, entry] : entry_by_name_) last_cookie = std::max(last_cookie, entry.cookie());
  uint32_t link_count = 2;
  for (auto& [name, entry] : entry_by_name_) {
    if (S_ISDIR(entry.type())) ++link_count;
    const auto [stored, is_new] = entry_by_cookie_.try_emplace(entry.cookie(), entry);
    if (!is_new && stored->second.name() == name) continue;
    if (!is_new) {
      entry.set_cookie(++last_cookie);
      store_by_name(entry);
    }
    plan_.changed_entries[make_key(KeyPrefix::kCookie, entry.cookie())] = entry.SerializeAsString();
  }
  plan_.record.set_entry_counter(last_cookie - kParentCookie);
  if (lost_keys_.empty()) {
    if (plan_.changed_entries.size() != change_count)
      plan_.problems.emplace_back("the name index and the listing differ");
    return;
  }
  if (plan_.record.link_count() != 0) plan_.record.set_link_count(link_count);
  if (has_lost_key(KeyPrefix::kCookie) && has_lost_key(KeyPrefix::kName)) plan_.record.set_is_damaged(true);
}

SalvagePlan SalvagePlanner::finish_plan() && {
  proto::Inode& record = plan_.record;
  if (S_ISDIR(record.mode())) merge_directory_indexes();
  for (auto& [name, entry] : entry_by_name_) plan_.directory_entries.push_back(std::move(entry));
  if (S_ISREG(record.mode())) check_gap({mapped_end_, record.size()});
  if (mapped_end_ > record.size() && !record.is_truncating() && !record.is_deleted()) {
    plan_.problems.push_back(
        fmt::format("the block map ends at {}, beyond the size {}", mapped_end_, record.size()));
    record.set_size(mapped_end_);
  }
  if (mapped_bytes_ != record.allocated_bytes() && lost_keys_.empty()) {
    plan_.problems.push_back(
        fmt::format("allocated_bytes is {}, but {} are mapped", record.allocated_bytes(), mapped_bytes_));
  } else if (record.has_touched_block_count() && touched_block_count_ != record.touched_block_count() &&
             lost_keys_.empty()) {
    plan_.problems.push_back(fmt::format("touched_block_count is {}, but the mappings touch {} blocks",
                                         record.touched_block_count(), touched_block_count_));
  }
  if (record.has_touched_block_count()) record.set_touched_block_count(touched_block_count_);
  record.set_allocated_bytes(mapped_bytes_);
  if (lost_bytes_ != record.lost_bytes() && lost_keys_.empty()) {
    plan_.problems.push_back(
        fmt::format("lost_bytes is {}, but {} are lost", record.lost_bytes(), lost_bytes_));
  }
  record.set_lost_bytes(lost_bytes_);
  if (preallocated_bytes_ != record.preallocated_bytes() && lost_keys_.empty()) {
    plan_.problems.push_back(fmt::format("preallocated_bytes is {}, but {} are preallocated",
                                         record.preallocated_bytes(), preallocated_bytes_));
  }
  record.set_preallocated_bytes(preallocated_bytes_);
  plan_.has_lost_senders = has_lost_key(KeyPrefix::kSender);
  if (has_versions_ && !record.has_versions() && lost_keys_.empty())
    plan_.problems.emplace_back("it has versions, but has_versions is false");
  record.set_has_versions(has_versions_);
  // One index of a directory restores the other one with its births.
  plan_.has_lost_snapshot_entries = record.is_damaged() || has_lost_key(KeyPrefix::kVersion) ||
                                    has_lost_key(KeyPrefix::kAttributeBirth) ||
                                    (S_ISREG(record.mode()) && has_lost_key(KeyPrefix::kMapping));
  if (!lost_keys_.empty()) record.set_is_salvaged(true);
  // Names must be creatable in the root directory, which nobody can replace.
  if (id_ == kRootInode || !(S_ISREG(record.mode()) || S_ISDIR(record.mode()))) record.clear_is_damaged();
  return std::move(plan_);
}

void SalvagePlanner::erase_entry(const std::string& key, std::string problem) {
  plan_.changed_entries[key] = std::nullopt;
  plan_.problems.push_back(std::move(problem));
}

bool SalvagePlanner::has_lost_key(std::string_view first_key, std::string_view last_key) const {
  return std::ranges::any_of(
      lost_keys_, [&](const storage::LostKeyRange& range) { return range.overlaps(first_key, last_key); });
}

bool SalvagePlanner::has_lost_key(KeyPrefix prefix) const {
  return has_lost_key(make_key(prefix), make_key(prefix, std::string(kMaxNameLength, '\xff')));
}

}  // namespace gyrefs::fs
