#include "space/region_table_format.h"

#include <absl/strings/escaping.h>
#include <absl/strings/str_cat.h>

#include <ranges>

#include "base/key_encoding.h"

namespace gyrefs::space {
namespace {

constexpr char kQuarantinePrefix = 'q';
constexpr char kRegionPrefix = 'r';
constexpr char kLostRangePrefix = 'u';
constexpr size_t kNumberSize = sizeof(uint64_t);
constexpr size_t kScanEntryCount = 4096;

std::string make_key(char prefix, std::initializer_list<uint64_t> numbers) {
  std::string key(1, prefix);
  for (const uint64_t number : numbers) key += encode_key_number(number);
  return key;
}

bool has_key_format(const std::string& key, char prefix, size_t number_count) {
  return key.size() == 1 + number_count * kNumberSize && key[0] == prefix;
}

uint64_t get_key_number(const std::string& key, size_t index) {
  return decode_key_number(key, 1 + index * kNumberSize);
}

bool parse_region(const DiskTable& disks, const storage::ObjectEntry& entry, RegionTableContents& table) {
  proto::SpaceRegionRecord record;
  if (!record.ParseFromString(entry.value)) return false;
  Result<RegionLayout> layout = decode_layout(record.layout(), disks.entries.size());
  const RegionId id = get_key_number(entry.key, 0);
  if (!layout.ok() || layout->id != id || id >= table.next_region) return false;
  table.regions[id] = {*std::move(layout), record.owner(), {}, record.is_narrowed()};
  return true;
}

// Parses a range of live bytes or of lost bytes. The keys of all live ranges precede those of the lost ones.
bool parse_byte_range(const storage::ObjectEntry& entry, RegionTableContents& table) {
  const auto found = table.regions.find(get_key_number(entry.key, 0));
  if (found == table.regions.end() || entry.value.size() != kNumberSize) return false;
  Region& region = found->second;
  const bool is_lost = entry.key[0] == kLostRangePrefix;
  RangeSet& ranges = is_lost ? region.lost_bytes : region.live_bytes;
  const Range bytes{decode_key_number(entry.value, 0), get_key_number(entry.key, 1)};
  const bool is_separate = ranges.is_empty() || ranges.get_end() < bytes.begin;
  if (bytes.is_empty() || bytes.end > region.layout.get_size() || !is_separate) return false;
  if (is_lost && !region.live_bytes.contains(bytes)) return false;
  ranges.insert(bytes);
  return true;
}

bool parse_quarantine(const DiskTable& disks, const std::string& key, RegionTableContents& table) {
  if (get_key_number(key, 2) >= disks.entries.size()) return false;
  table.quarantines.push_back({static_cast<Incarnation>(get_key_number(key, 0)),
                               get_key_number(key, 1),
                               static_cast<DiskId>(get_key_number(key, 2)),
                               {get_key_number(key, 3), get_key_number(key, 4)}});
  return true;
}

bool parse_entry(const DiskTable& disks, const storage::ObjectEntry& entry, RegionTableContents& table) {
  if (has_key_format(entry.key, kRegionPrefix, 1)) return parse_region(disks, entry, table);
  if (has_key_format(entry.key, kRegionPrefix, 2) || has_key_format(entry.key, kLostRangePrefix, 2)) {
    return parse_byte_range(entry, table);
  }
  return has_key_format(entry.key, kQuarantinePrefix, 5) && parse_quarantine(disks, entry.key, table);
}

Status parse_entries(const DiskTable& disks, std::span<const storage::ObjectEntry> entries,
                     RegionTableContents& table) {
  for (const storage::ObjectEntry& entry : entries) {
    if (!parse_entry(disks, entry, table)) {
      return make_error(EIO,
                        absl::StrCat("malformed region table entry ", absl::BytesToHexString(entry.key)));
    }
  }
  return {};
}

}  // namespace

RangeSet Region::get_live_rows(Range rows) const {
  RangeSet live_rows;
  for (const Range& bytes : live_bytes.get_ranges(layout.get_bytes(rows))) {
    live_rows.insert(layout.get_rows(bytes));
  }
  return live_rows;
}

std::string encode_table_header(RegionId next_region) {
  proto::SpaceTableHeader header;
  header.set_next_region(next_region);
  return header.SerializeAsString();
}

std::string make_region_key(RegionId region) { return make_key(kRegionPrefix, {region}); }

std::string encode_region_record(const Region& region) {
  proto::SpaceRegionRecord record;
  *record.mutable_layout() = encode_layout(region.layout);
  record.set_owner(region.owner);
  record.set_is_narrowed(region.is_narrowed);
  return record.SerializeAsString();
}

std::string make_live_range_key(RegionId region, uint64_t end) {
  return make_key(kRegionPrefix, {region, end});
}

std::string make_lost_range_key(RegionId region, uint64_t end) {
  return make_key(kLostRangePrefix, {region, end});
}

std::string make_quarantine_key(const Quarantine& quarantine) {
  return make_key(kQuarantinePrefix, {quarantine.writer, quarantine.region, quarantine.disk,
                                      quarantine.sectors.begin, quarantine.sectors.end});
}

Result<RegionTableContents> parse_region_table(const DiskTable& disks, const std::string& header,
                                               std::span<const storage::ObjectEntry> entries) {
  proto::SpaceTableHeader message;
  if (!message.ParseFromString(header) || message.next_region() == 0) {
    return make_error(EIO, "malformed region table header");
  }
  RegionTableContents table{.next_region = message.next_region()};
  RETURN_IF_ERROR(parse_entries(disks, entries, table));
  return table;
}

Task<Status> salvage_region_table(const DiskTable& disks, storage::ObjectStore& objects,
                                  storage::Object& object) {
  const Mutex::Permit permit = co_await object.lock();
  co_await object.drop_unreadable_pages();
  CO_ASSIGN_OR_RETURN(const std::vector<storage::ObjectEntry> entries,
                      co_await object.scan("", std::string(storage::Object::kMaxKeySize, '\xff'), SIZE_MAX));
  storage::Transaction transaction;
  RegionTableContents table{.next_region = kInfinity};
  for (const storage::ObjectEntry& entry : entries) {
    if (!parse_entry(disks, entry, table)) transaction.erase(object, entry.key);
  }
  std::vector<RangeSet> claimed_sectors(disks.entries.size());
  for (const auto& [id, region] : std::views::reverse(table.regions)) {
    bool is_valid = region.is_open() || !region.live_bytes.is_empty();
    for (const Range& rows : region.get_live_rows().get_ranges()) {
      for (const Shard& shard : region.layout.shards) {
        is_valid &= !claimed_sectors[shard.disk].overlaps(shard.get_sectors(rows));
        claimed_sectors[shard.disk].insert(shard.get_sectors(rows));
      }
    }
    if (is_valid) continue;
    transaction.erase(object, make_region_key(id));
    for (const Range& bytes : region.live_bytes.get_ranges())
      transaction.erase(object, make_live_range_key(id, bytes.end));
    for (const Range& bytes : region.lost_bytes.get_ranges())
      transaction.erase(object, make_lost_range_key(id, bytes.end));
  }
  transaction.set_header(object,
                         encode_table_header(table.regions.empty() ? 1 : table.regions.rbegin()->first + 1));
  transaction.clear_lost_keys(object);
  co_return co_await objects.apply(std::move(transaction));
}

Task<Result<RegionTableContents>> load_region_table(const DiskTable& disks, storage::Object& object) {
  const Mutex::Permit permit = co_await object.lock();
  if (!object.exists()) co_return RegionTableContents{};
  CO_ASSIGN_OR_RETURN(RegionTableContents table, parse_region_table(disks, object.get_header(), {}));
  const std::string end_key(storage::Object::kMaxKeySize, '\xff');
  for (std::string begin_key;;) {
    CO_ASSIGN_OR_RETURN(const std::vector<storage::ObjectEntry> entries,
                        co_await object.scan(begin_key, end_key, kScanEntryCount));
    CO_RETURN_IF_ERROR(parse_entries(disks, entries, table));
    if (entries.size() < kScanEntryCount) co_return table;
    begin_key = entries.back().key + '\0';
  }
}

}  // namespace gyrefs::space
