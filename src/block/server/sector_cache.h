#pragma once

#include <map>

#include "base/range.h"
#include "block/server/sector_log.h"
#include "runtime/environment.h"

namespace gyrefs::block {

// A least-recently-used cache of byte ranges of a disk, bounded by Config::block_server_cache_size.
// Concurrent reads of the same bytes share one disk read. Ranges are sector-aligned.
class SectorCache {
 public:
  SectorCache(const Environment& environment, SectorLog& data_area)
      : environment_(environment), data_area_(data_area), tasks_(environment.tasks) {}

  Task<Result<BufferList>> read(Range range);
  Task<Result<Buffer>> read_uncached(Range range);
  // No later read gets bytes of `range` from a disk read that has already started.
  void invalidate(Range range);

 private:
  static constexpr uint64_t kMaxReadBytesInFlight = 32 * kMiB;
  // An entry is sent without a copy from this read on. With fewer, the copies cost less than new pages do.
  static constexpr uint64_t kZeroCopyReadCount = 4;

  struct Entry : ListHook {
    Range range;
    Result<Buffer> contents;
    Event loaded;
    uint64_t read_count = 0;
  };
  using Entries = std::map<uint64_t, std::shared_ptr<Entry>>;

  // Returns the entry that contains range.begin. A new one ends with `range` or at the next entry.
  std::shared_ptr<Entry> find_or_load_entry(Range range);
  Task<> load_entry(std::shared_ptr<Entry> entry);
  Entries::iterator remove_entry(Entries::iterator entry);

  Environment environment_;
  SectorLog& data_area_;
  Entries entries_by_end_;
  IntrusiveList<Entry> recency_order_;
  uint64_t size_ = 0;
  Semaphore read_budget_{kMaxReadBytesInFlight};
  TaskGroup tasks_;
};

}  // namespace gyrefs::block
