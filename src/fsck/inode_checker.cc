#include "fsck/inode_checker.h"

#include <fmt/format.h>
#include <sys/stat.h>

#include <algorithm>

namespace gyrefs::fsck {
namespace {

bool has_prefix(const storage::ObjectEntry& entry, fs::KeyPrefix prefix) {
  return entry.key.starts_with(static_cast<char>(prefix));
}

}  // namespace

void InodeChecker::add_inode(InodeId id, const std::string& header,
                             const std::vector<storage::ObjectEntry>& entries) {
  auto record = fs::parse_stored<proto::Inode>(header);
  if (!record.ok()) return report(id, "malformed attributes");
  Inode& inode = inodes_[id];
  inode.record = *std::move(record);
  const bool has_pending_frees = std::ranges::any_of(entries, [](const storage::ObjectEntry& entry) {
    return has_prefix(entry, fs::KeyPrefix::kPendingFrees);
  });
  if (inode.record.is_deleted() || inode.record.is_truncating() || has_pending_frees) {
    report(id, "an unfinished deletion, truncation or free");
  }
  check_block_map(id, inode.record, entries);
  check_directory(id, inode, entries);
}

void InodeChecker::check_block_map(InodeId id, const proto::Inode& record,
                                   const std::vector<storage::ObjectEntry>& entries) {
  uint64_t previous_end = 0;
  uint64_t allocated_bytes = 0;
  for (const storage::ObjectEntry& entry : entries) {
    if (!has_prefix(entry, fs::KeyPrefix::kMapping)) continue;
    const auto mapping = fs::parse_block_map_entry(entry.key, entry.value);
    if (!mapping.ok() || !S_ISREG(record.mode())) {
      report(id, "malformed block map entry");
      continue;
    }
    if (mapping->offset() < previous_end)
      report(id, fmt::format("overlapping mappings at offset {}", mapping->offset()));
    previous_end = mapping->offset() + mapping->length();
    allocated_bytes += mapping->length();
    if (mapping->has_region()) add_extent(id, *mapping);
  }
  if (previous_end > record.size()) {
    report(id, fmt::format("the block map ends at {}, beyond the size {}", previous_end, record.size()));
  }
  if (allocated_bytes != record.allocated_bytes()) {
    report(id, fmt::format("allocated_bytes is {}, but {} are mapped", record.allocated_bytes(),
                           allocated_bytes));
  }
}

void InodeChecker::add_extent(InodeId id, const proto::FileMapping& mapping) {
  const Range range = space::get_padded_range(fs::Mapping::parse(mapping).get_extent());
  RangeSet& referenced = referenced_bytes_[mapping.region()];
  if (referenced.overlaps(range)) {
    report(id, fmt::format("the extent at offset {} is owned twice", mapping.offset()));
  }
  referenced.insert(range);
}

// Each entry is stored under its name and under its cookie.
void InodeChecker::check_directory(InodeId id, Inode& inode,
                                   const std::vector<storage::ObjectEntry>& entries) {
  std::map<std::string, std::string> by_name;
  std::map<std::string, std::string> by_cookie;
  for (const storage::ObjectEntry& entry : entries) {
    const bool is_name = has_prefix(entry, fs::KeyPrefix::kName);
    if (!is_name && !has_prefix(entry, fs::KeyPrefix::kCookie)) continue;
    auto record = fs::parse_stored<proto::DirectoryRecord>(entry.value);
    if (!record.ok() || !S_ISDIR(inode.record.mode()) ||
        (!is_name && entry.key != fs::make_key(fs::KeyPrefix::kCookie, record->cookie()))) {
      report(id, "malformed directory entry");
      continue;
    }
    if (is_name) {
      record->set_name(entry.key.substr(1));
      inode.children.emplace_back(record->inode(), record->type());
    }
    (is_name ? by_name : by_cookie)[encode_key_number(record->cookie()) + record->name()] =
        record->SerializeAsString();
  }
  if (by_name != by_cookie) report(id, "the name index and the listing differ");
}

void InodeChecker::check_namespace() {
  // A file system that was never mounted has no root yet.
  if (inodes_.empty()) return;
  if (!inodes_.contains(kRootInode)) return report(kRootInode, "the root directory is missing");
  std::map<InodeId, uint32_t> link_counts{{kRootInode, 2}};
  for (std::vector<InodeId> stack{kRootInode}; !stack.empty();) {
    const InodeId directory = stack.back();
    stack.pop_back();
    for (const auto& [id, type] : inodes_.at(directory).children) {
      const auto child = inodes_.find(id);
      if (child == inodes_.end()) {
        report(directory, fmt::format("an entry refers to the missing inode {}", id));
        continue;
      }
      const proto::Inode& record = child->second.record;
      if ((record.mode() & S_IFMT) != type)
        report(directory, fmt::format("the entry of inode {} has the wrong type", id));
      if (!S_ISDIR(record.mode())) {
        ++link_counts[id];
      } else if (link_counts.emplace(id, 2).second) {
        ++link_counts[directory];
        stack.push_back(id);
        if (record.parent() != directory)
          report(id, fmt::format("the parent is {}, not {}", record.parent(), directory));
      } else {
        report(id, "a directory with several names");
      }
    }
  }
  for (const auto& [id, inode] : inodes_) {
    if (!link_counts.contains(id)) {
      report(id, "unreachable from the root");
    } else if (link_counts.at(id) != inode.record.link_count()) {
      report(id, fmt::format("the link count is {}, but there are {} links", inode.record.link_count(),
                             link_counts.at(id)));
    }
  }
}

void InodeChecker::check_allocation(const std::map<RegionId, RangeSet>& live_bytes) {
  const auto report_excess = [&](const std::map<RegionId, RangeSet>& left,
                                 const std::map<RegionId, RangeSet>& right, std::string_view description) {
    for (auto [region, excess] : left) {
      if (right.contains(region)) {
        for (const Range& range : right.at(region).get_ranges()) excess.erase(range);
      }
      if (excess.is_empty()) continue;
      problems_.push_back(
          fmt::format("region {}: {} bytes are {}", region, excess.get_total_length(), description));
    }
  };
  report_excess(live_bytes, referenced_bytes_, "leaked: allocated, but in no block map");
  report_excess(referenced_bytes_, live_bytes, "in a block map, but not allocated");
}

uint64_t InodeChecker::get_data_bytes() const {
  uint64_t byte_count = 0;
  for (const auto& [id, inode] : inodes_) byte_count += inode.record.allocated_bytes();
  return byte_count;
}

void InodeChecker::report(InodeId id, const std::string& problem) {
  problems_.push_back(fmt::format("inode {}: {}", id, problem));
}

}  // namespace gyrefs::fsck
