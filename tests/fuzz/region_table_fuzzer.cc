// Parses an arbitrary region table, and gives it to the checker.

#include "base/key_encoding.h"
#include "fuzz_input.h"
#include "space/region_table_format.h"
#include "space/table_checker.h"

namespace gyrefs {
namespace {

void add_region(FuzzInput& input, RegionId id, std::vector<storage::ObjectEntry>& entries) {
  space::Region region{.layout = {.id = id,
                                  .row_count = input.consume_number(),
                                  .data_shard_count = static_cast<uint32_t>(input.consume_number())},
                       .owner = static_cast<Incarnation>(input.consume_count(1))};
  for (size_t count = input.consume_count(4); count > 0; --count) {
    region.layout.shards.push_back({static_cast<DiskId>(input.consume_count(4)), input.consume_number()});
  }
  entries.push_back({input.damage(make_table_key(space::TablePrefix::kRegion, {id})),
                     input.damage(space::encode_region_record(region))});
  for (size_t count = input.consume_count(3); count > 0; --count) {
    const auto prefix = input.ConsumeBool() ? space::TablePrefix::kRegion : space::TablePrefix::kLostRange;
    entries.push_back({make_table_key(prefix, {id, input.consume_number() * kKiB}),
                       input.damage(encode_key_number(input.consume_number() * kKiB))});
  }
  if (input.ConsumeBool()) {
    const space::PendingTrim trim{static_cast<DiskId>(input.consume_count(4)),
                                  {id, input.consume_number()},
                                  {input.consume_number(), input.consume_number()}};
    entries.push_back({input.damage(space::make_trim_key(trim)), ""});
  }
}

}  // namespace

void run_fuzz_case(FuzzInput& input) {
  DiskTable disks;
  for (const char* group : {"a", "b", "c", "c"}) {
    disks.entries.push_back({.failure_group = group, .size = 16 * kMiB});
  }
  std::vector<storage::ObjectEntry> entries;
  for (RegionId id = 1; id < 8 && input.has_bytes(); ++id) add_region(input, id, entries);
  std::ranges::sort(entries, {}, &storage::ObjectEntry::key);
  proto::SpaceTableHeader header;
  header.set_next_region(8);
  const auto table = space::parse_region_table(disks, input.damage(header.SerializeAsString()), entries);
  if (!table.ok()) return;
  for (const auto& [id, region] : table->regions) {
    GYREFS_CHECK(region.live_bytes.is_empty() || region.live_bytes.get_end() <= region.layout.get_size());
  }
  space::check_table_consistency(*table);
  space::check_table_placement(disks, /*fault_tolerance=*/2, *table);
}

}  // namespace gyrefs
