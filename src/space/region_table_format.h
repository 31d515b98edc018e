#pragma once

#include <map>
#include <span>

#include "base/range_set.h"
#include "space/region_layout.h"
#include "storage/object_store.h"

// The contents of the object kRegionTableObject, and their encoding.
namespace gyrefs::space {

struct Region {
  RegionLayout layout;
  // The incarnation that may write the region, or kNoIncarnation once it is closed.
  Incarnation owner = kNoIncarnation;
  // The bytes that are neither freed nor dropped by a release. Those of an open region may be unwritten.
  // A row occupies its sectors if and only if it has a live byte.
  RangeSet live_bytes;
  // The stripe is narrower than the active disks allow, because one was down, failed or slow.
  bool is_narrowed = false;
  // The live bytes of the rows that had too few valid sectors, until they are seen to have enough again.
  RangeSet lost_bytes{};

  bool is_open() const { return owner != kNoIncarnation; }
  // Returns the parts of `rows` that have live bytes.
  RangeSet get_live_rows(Range rows) const;
  RangeSet get_live_rows() const { return get_live_rows({0, layout.row_count}); }
  // Returns the range from the first live byte to the last. The region has live bytes.
  Range get_live_span() const { return {live_bytes.find_next_range(0)->begin, live_bytes.get_end()}; }
};

// Sectors that a failed write of `writer` to `region` may still reach (I3).
struct Quarantine {
  Incarnation writer = kNoIncarnation;
  RegionId region = 0;
  DiskId disk = 0;
  Range sectors{};

  auto operator<=>(const Quarantine&) const = default;
};

struct RegionTableContents {
  RegionId next_region = 1;
  std::map<RegionId, Region> regions;
  std::vector<Quarantine> quarantines;
};

std::string encode_table_header(RegionId next_region);
std::string make_region_key(RegionId region);
std::string encode_region_record(const Region& region);
// The value of these two is encode_key_number of the range's begin.
std::string make_live_range_key(RegionId region, uint64_t end);
std::string make_lost_range_key(RegionId region, uint64_t end);
// The value is empty.
std::string make_quarantine_key(const Quarantine& quarantine);

// `entries` are in ascending order. Fails with EIO if one is malformed or inconsistent with its region.
Result<RegionTableContents> parse_region_table(const DiskTable& disks, const std::string& header,
                                               std::span<const storage::ObjectEntry> entries);
// Erases what keeps `object` from being loaded: unreadable pages, malformed entries, ranges without their
// region, and the older of two regions that claim one sector.
Task<Status> salvage_region_table(const DiskTable& disks, storage::ObjectStore& objects,
                                  storage::Object& object);
// Reads and parses all of `object`. An object that does not exist is an empty table.
Task<Result<RegionTableContents>> load_region_table(const DiskTable& disks, storage::Object& object);

}  // namespace gyrefs::space
