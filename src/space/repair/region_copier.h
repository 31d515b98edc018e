#pragma once

#include "space/disk_observer.h"
#include "space/server/region_table.h"

namespace gyrefs::space {

// Copies the live bytes of a closed region to a layout with another row size. Each byte keeps its offset.
class RegionCopier {
 public:
  RegionCopier(const Environment& environment, const RegionTable& table, block::BlockClient& blocks,
               DiskObserver& health);

  // Returns the first rows of `target` from `first_row` on that hold live bytes: one batch, or none.
  Range find_next_batch(const RegionLayout& target, uint64_t first_row) const;
  // Returns true if `rows` are durable in every shard of `target`. After a failure,
  // writes to them may be in flight.
  Task<bool> copy_rows(const RegionLayout& target, Range rows);

 private:
  // Returns the rows of the region's current layout that are live and overlap `bytes`, as parts of `bytes`.
  std::vector<Range> list_readable_bytes(RegionId id, Range bytes) const;
  // Returns `bytes`, with filler for dead rows, or an empty buffer if a live row is unreadable.
  Task<Buffer> read_payloads(RegionId id, Range bytes);
  Task<bool> read_range(RegionLayout layout, Range bytes, Buffer output);
  Task<bool> write_shard(Shard shard, Range rows, Buffer sectors);

  Environment environment_;
  const RegionTable& table_;
  block::BlockClient& blocks_;
  DiskObserver& health_;
};

}  // namespace gyrefs::space
