#include "fsck/inode_checker.h"

#include <fmt/format.h>

#include "fs/inode_salvage.h"
#include "fs/snapshot/snapshot_coverage.h"

namespace gyrefs::fsck {
namespace {

bool has_prefix(const storage::ObjectEntry& entry, fs::KeyPrefix prefix) {
  return entry.key.starts_with(static_cast<char>(prefix));
}

// Returns the valid mappings or preallocations that name a region.
std::vector<proto::FileMapping> list_extent_mappings(const storage::ObjectInspection& object,
                                                     fs::KeyPrefix prefix) {
  std::vector<proto::FileMapping> mappings;
  for (const storage::ObjectEntry& entry : object.entries) {
    if (!has_prefix(entry, prefix)) continue;
    Result<proto::FileMapping> mapping = fs::parse_block_map_entry(entry.key, entry.value);
    if (mapping.ok() && mapping->has_region()) mappings.push_back(*std::move(mapping));
  }
  return mappings;
}

// Returns the valid ones.
std::vector<fs::Version> list_versions(const storage::ObjectInspection& object) {
  std::vector<fs::Version> versions;
  for (const storage::ObjectEntry& entry : object.entries) {
    if (!has_prefix(entry, fs::KeyPrefix::kVersion)) continue;
    if (auto version = fs::parse_version(entry.key, entry.value); version.ok())
      versions.push_back(*std::move(version));
  }
  return versions;
}

// Returns nullopt unless `version` is a mapping that names a region.
std::optional<proto::FileMapping> find_version_extent(const fs::Version& version) {
  if (!version.is_mapping()) return std::nullopt;
  proto::FileMapping mapping = fs::parse_block_map_entry(version.key, version.value).value();
  return mapping.has_region() ? std::optional(std::move(mapping)) : std::nullopt;
}

Range get_region_bytes(const proto::FileMapping& mapping) {
  return {mapping.region_offset(), mapping.region_offset() + mapping.length()};
}

// Adds to `file_ranges` the parts of `mapping` that refer to `bytes`.
void add_file_ranges(const proto::FileMapping& mapping, const RegionBytes& bytes, RangeSet& file_ranges) {
  const auto region = bytes.find(mapping.region());
  if (region == bytes.end()) return;
  for (const Range& part : region->second.get_ranges(get_region_bytes(mapping))) {
    const uint64_t begin = mapping.offset() + (part.begin - mapping.region_offset());
    file_ranges.insert({begin, begin + part.get_length()});
  }
}

// Adds the last byte of `mapping` to `file_ranges` if its padding, which is freed with that byte, overlaps
// `bytes`. In a packed layout the two may be in different rows.
void add_padding_owner(const proto::FileMapping& mapping, const RegionBytes& bytes, RangeSet& file_ranges) {
  const auto region = bytes.find(mapping.region());
  const Range padding{get_region_bytes(mapping).end,
                      space::get_padded_range(fs::Mapping::parse(mapping).get_extent()).end};
  if (region == bytes.end() || padding.is_empty() || !region->second.overlaps(padding)) return;
  const uint64_t end = mapping.offset() + mapping.length();
  file_ranges.insert({end - 1, end});
}

void add_damaged_ranges(const proto::FileMapping& mapping, const RegionBytes& unreadable_bytes,
                        const RegionBytes& unprotected_bytes, DamagedExtents& damage) {
  add_file_ranges(mapping, unreadable_bytes, damage.unreadable_ranges);
  add_file_ranges(mapping, unprotected_bytes, damage.unprotected_ranges);
  add_padding_owner(mapping, unprotected_bytes, damage.unprotected_ranges);
}

RegionBytes subtract_bytes(RegionBytes minuend, const RegionBytes& subtrahend) {
  for (const auto& [region, bytes] : subtrahend) {
    const auto rest = minuend.find(region);
    if (rest == minuend.end()) continue;
    for (const Range& range : bytes.get_ranges()) rest->second.erase(range);
  }
  std::erase_if(minuend, [](const auto& entry) { return entry.second.is_empty(); });
  return minuend;
}

}  // namespace

void InodeChecker::add_inode(InodeId id, const storage::ObjectInspection& object) {
  std::optional<proto::Inode> record;
  if (auto parsed = fs::parse_inode(object.header); parsed.ok() && object.exists) record = *std::move(parsed);
  fs::SalvagePlanner planner(id, record, object.lost_keys);
  for (const storage::ObjectEntry& entry : object.entries) planner.add_entry(entry.key, entry.value);
  fs::SalvagePlan plan = std::move(planner).finish_plan();

  if (!record) plan.problems.emplace_back("lost or malformed attributes");
  if (record && !object.lost_keys.empty()) plan.problems.emplace_back("some of its entries are lost");
  for (const std::string& problem : plan.problems) findings_.add_problem(id, problem);
  if (!plan.problems.empty()) findings_.inconsistent_inodes.insert(id);
  const bool has_pending_frees = std::ranges::any_of(object.entries, [](const storage::ObjectEntry& entry) {
    return has_prefix(entry, fs::KeyPrefix::kPendingFrees);
  });
  // A retained inode has no name, so the check of the namespace does not see that it was salvaged.
  if ((plan.record.is_deleted() && (!fs::is_retained(plan.record) || plan.record.is_salvaged())) ||
      plan.record.is_truncating() || has_pending_frees) {
    findings_.add_problem(id, "an unfinished deletion, truncation or free");
    findings_.unfinished_inodes.insert(id);
  }

  CheckedInode& inode = findings_.inodes[id];
  inode.record = std::move(plan.record);
  inode.entries = std::move(plan.directory_entries);
  for (const Range& range : plan.lost_ranges) inode.lost_ranges.insert(range);
  for (const fs::KeyPrefix prefix : {fs::KeyPrefix::kMapping, fs::KeyPrefix::kPreallocation}) {
    for (const proto::FileMapping& mapping : list_extent_mappings(object, prefix))
      add_extent(id, inode, mapping);
  }
  add_versions(id, inode, object);
}

void InodeChecker::add_versions(InodeId id, CheckedInode& inode, const storage::ObjectInspection& object) {
  for (const storage::ObjectEntry& entry : object.entries) {
    if (id == kRootInode && has_prefix(entry, fs::KeyPrefix::kRegistration))
      registration_keys_.insert(entry.key);
  }
  const proto::Inode& record = inode.record;
  const auto project_coverage = fs::SnapshotCoverage::select_for_project(snapshots_, record.project());
  if (!project_coverage.ids.empty() && project_coverage.ids.front() <= record.snapshot_loss_epoch())
    inode.lost_version_birth = 0;
  const auto coverage = fs::SnapshotCoverage::select_for_inode(snapshots_, record);
  for (const proto::FileMapping& mapping : list_extent_mappings(object, fs::KeyPrefix::kMapping)) {
    if (mapping.region() == space::kLostRegion && coverage.covers_live_entry(mapping.birth()))
      inode.lost_version_birth = mapping.birth();
    if (fs::is_retained(record) && !coverage.covers_live_entry(mapping.birth()) &&
        findings_.unfinished_inodes.insert(id).second)
      findings_.add_problem(id, "it is deleted, and has extents that no snapshot contains");
  }
  for (const fs::Version& version : list_versions(object)) {
    if (const auto mapping = find_version_extent(version)) {
      if (mapping->region() == space::kLostRegion) inode.lost_version_birth = version.birth;
      if (mapping->region() != space::kLostRegion) add_extent(id, inode, *mapping);
    }
    if (!coverage.covers_version(version.birth, version.death)) {
      if (findings_.unfinished_inodes.insert(id).second)
        findings_.add_problem(id, "it has versions that no snapshot contains");
    } else if (version.is_header()) {
      header_versions_.push_back(fs::make_registration(id, record.project(), version));
    } else if (version.key.starts_with(fs::make_key(fs::KeyPrefix::kName))) {
      inode.entry_versions.push_back(version);
    }
  }
}

void InodeChecker::check_registry() {
  for (const proto::VersionRegistration& registration : header_versions_) {
    if (registration_keys_.contains(fs::make_registration_key(registration))) continue;
    findings_.add_problem(registration.inode(), "the registry lacks one of its versions");
    findings_.missing_registrations.push_back(registration);
  }
}

void InodeChecker::add_extent(InodeId id, CheckedInode& inode, const proto::FileMapping& mapping) {
  if (mapping.region() == space::kLostRegion)
    return inode.lost_ranges.insert({mapping.offset(), mapping.offset() + mapping.length()});
  inode.regions.insert(mapping.region());
  RangeSet& referenced = referenced_bytes_[mapping.region()];
  const Range bytes = space::get_padded_range(fs::Mapping::parse(mapping).get_extent());
  const std::vector<Range> overlaps = referenced.get_ranges(bytes);
  if (!overlaps.empty())
    findings_.add_problem(id, fmt::format("the extent at offset {} is owned twice", mapping.offset()));
  for (const Range& overlap : overlaps) doubly_referenced_bytes_[mapping.region()].insert(overlap);
  referenced.insert(bytes);
}

RegionBytes InodeChecker::check_allocation(const RegionBytes& live_bytes) {
  const auto report_bytes = [&](const RegionBytes& excess, std::string_view description) {
    for (const auto& [region, bytes] : excess) {
      findings_.report.problems.push_back(
          fmt::format("region {}: {} bytes are {}", region, bytes.get_total_length(), description));
    }
  };
  findings_.leaked_bytes = subtract_bytes(live_bytes, referenced_bytes_);
  report_bytes(findings_.leaked_bytes, "leaked: allocated, but in no block map");
  RegionBytes invalid_bytes = subtract_bytes(referenced_bytes_, live_bytes);
  report_bytes(invalid_bytes, "in a block map, but not allocated");
  for (const auto& [region, bytes] : doubly_referenced_bytes_) {
    for (const Range& range : bytes.get_ranges()) invalid_bytes[region].insert(range);
  }
  return invalid_bytes;
}

void InodeChecker::find_damaged_extents(InodeId id, const storage::ObjectInspection& object,
                                        const RegionBytes& unreadable_bytes,
                                        const RegionBytes& unprotected_bytes) {
  for (fs::Version& version : list_versions(object)) {
    DamagedExtents damage;
    if (const auto mapping = find_version_extent(version))
      add_damaged_ranges(*mapping, unreadable_bytes, unprotected_bytes, damage);
    if (!damage.unreadable_ranges.is_empty()) findings_.inodes.at(id).lost_version_birth = version.birth;
    if (!damage.unreadable_ranges.is_empty() || !damage.unprotected_ranges.is_empty())
      findings_.damaged_versions.push_back({id, std::move(version), std::move(damage)});
  }
  DamagedExtents damage;
  for (const proto::FileMapping& mapping : list_extent_mappings(object, fs::KeyPrefix::kPreallocation))
    add_file_ranges(mapping, unreadable_bytes, damage.lost_preallocations);
  CheckedInode& inode = findings_.inodes.at(id);
  const auto coverage = fs::SnapshotCoverage::select_for_inode(snapshots_, inode.record);
  for (const proto::FileMapping& mapping : list_extent_mappings(object, fs::KeyPrefix::kMapping)) {
    add_damaged_ranges(mapping, unreadable_bytes, unprotected_bytes, damage);
    if (coverage.covers_live_entry(mapping.birth()) &&
        damage.unreadable_ranges.overlaps(fs::Mapping::parse(mapping).range))
      inode.lost_version_birth = mapping.birth();
  }
  for (const Range& range : damage.unreadable_ranges.get_ranges()) {
    inode.lost_ranges.insert(range);
    damage.unprotected_ranges.erase(range);
  }
  if (!damage.unreadable_ranges.is_empty() || !damage.unprotected_ranges.is_empty() ||
      !damage.lost_preallocations.is_empty())
    findings_.damaged_extents[id] = std::move(damage);
}

}  // namespace gyrefs::fsck
