#pragma once

#include <map>
#include <span>

#include "space/region.h"
#include "storage/object_store.h"

// The contents of the object kRegionTableObject, and their encoding.
namespace gyrefs::space {

// The first byte of a key. Numbers follow it, as listed in docs/internals/space.md.
enum class TablePrefix : char {
  kDiskCounter = 'c',
  kDiskIndex = 'd',
  kNarrowedIndex = 'n',
  kOpenIndex = 'o',
  // Only in disk format 1.
  kQuarantine = 'q',
  kRegion = 'r',
  kSparseIndex = 's',
  kPendingTrim = 't',
  kLostRange = 'u',
};

// Rows of a shard that the table no longer refers to, and that its disk may still have allocated.
struct PendingTrim {
  DiskId disk = 0;
  block::ShardId shard{};
  Range rows{};

  auto operator<=>(const PendingTrim&) const = default;
};

struct RegionTableContents {
  proto::SpaceTableHeader header;
  std::map<RegionId, Region> regions;
  std::vector<PendingTrim> pending_trims;
  // The entries of the indexes and the disk counters, which follow from `regions`.
  std::map<std::string, std::string> derived_entries;
};

// Returns the lowest region id and move number of the leader `leader`. Each leader has numbers of its own, so
// none is reused even if the table is outdated.
inline uint64_t get_first_table_number(Incarnation leader) { return uint64_t{leader} << 32; }
// Counts a move in `header`, and returns the version of its shards.
uint64_t allocate_shard_version(proto::SpaceTableHeader& header, Incarnation leader);

std::string make_table_key(TablePrefix prefix, std::initializer_list<uint64_t> numbers = {});
// Returns a key that is above all keys that start with `key`, and below all other keys that are above `key`.
std::string make_table_end_key(std::string key);
bool has_number_count(std::string_view key, size_t number_count);
uint64_t get_key_number(std::string_view key, size_t index);

proto::SpaceTableHeader make_empty_table_header();
Result<proto::SpaceTableHeader> parse_table_header(const std::string& value);
std::string encode_region_record(const Region& region);
// Returns the ascending keys of `region` in the indexes. Their values are empty.
std::vector<std::string> list_index_keys(const Region& region);
std::string make_trim_key(const PendingTrim& trim);
Result<PendingTrim> parse_trim_key(std::string_view key);
Status make_malformed_entry_error(std::string_view key);

// Adds an entry with the prefix kRegion or kLostRange to `region`, which starts empty and receives its
// entries in ascending order. Fails with EIO if the entry is malformed or inconsistent with the earlier ones.
Status parse_region_entry(const storage::ObjectEntry& entry, size_t disk_count, Region& region);
// Parses a whole table, for fsck. `entries` are in ascending order.
Result<RegionTableContents> parse_region_table(const DiskTable& disks, const std::string& header,
                                               std::span<const storage::ObjectEntry> entries);

}  // namespace gyrefs::space
