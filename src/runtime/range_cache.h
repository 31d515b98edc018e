#pragma once

#include <absl/container/btree_map.h>

#include <functional>

#include "base/buffer.h"
#include "base/range.h"
#include "base/result.h"
#include "runtime/environment.h"
#include "runtime/synchronization.h"

namespace gyrefs::inline runtime {

// A least-recently-used cache of byte ranges of numbered objects. Concurrent reads of the same bytes share
// one load. An entry covers the blocks of one request and no more. Failures are not cached.
class RangeCache {
 public:
  struct Options {
    uint64_t capacity = 0;
    uint64_t block_size = 1;
    // A longer request is loaded in parts of this size, except that the last may be half as long again.
    uint64_t part_size = std::numeric_limits<uint32_t>::max();
    // Evicts an entry after this time without use, or up to a quarter later.
    std::optional<Duration> idle_timeout;
    // The read of an entry at which it calls Buffer::enable_zero_copy, or 0 for none.
    uint64_t zero_copy_read_count = 0;
  };
  struct Blocks {
    Buffer data;
    // The parts of the object in `data` that the loader could not provide. A read of one calls it again.
    std::vector<Range> holes{};
  };
  // Returns the whole blocks that contain `range`, with no hole in `range`.
  using Loader = std::function<Task<Result<Blocks>>(uint64_t object, Range range)>;

  RangeCache(const Environment& environment, const Options& options, Loader loader)
      : runtime_(environment.runtime),
        options_(options),
        loader_(std::move(loader)),
        tasks_(environment.tasks) {}

  Task<Result<BufferList>> read(uint64_t object, Range range);
  // Starts to load `range`, as long as fewer than `max_loading_bytes` are being loaded.
  void prefetch(uint64_t object, Range range, uint64_t max_loading_bytes);
  // No later read gets bytes of `range` from a load that has already started.
  void invalidate(uint64_t object, Range range);

 private:
  // It is in recency_order_ once its data has arrived.
  struct Entry : ListHook {
    uint64_t object = 0;
    // `blocks` is `requested_range`, rounded outward.
    Range requested_range;
    Range blocks;
    Result<Blocks> contents;
    Event loaded;
    bool is_removed = false;
    uint64_t read_count = 0;
    TimePoint last_use_time;
  };

  Range round_to_blocks(Range range) const;
  // Returns the entry that holds range.begin, and starts to load one if there is none.
  std::shared_ptr<Entry> find_or_load_entry(uint64_t object, Range range);
  Task<> load_entry(std::shared_ptr<Entry> entry);
  void mark_used(Entry& entry);
  void remove_entry(Entry& entry);
  Task<> evict_idle_entries(Duration idle_timeout);

  Runtime& runtime_;
  const Options options_;
  Loader loader_;
  // By object and end offset.
  absl::btree_map<std::pair<uint64_t, uint64_t>, std::shared_ptr<Entry>> entries_;
  IntrusiveList<Entry> recency_order_;
  uint64_t cached_bytes_ = 0;
  uint64_t loading_bytes_ = 0;
  bool is_evicting_ = false;
  TaskGroup tasks_;
};

}  // namespace gyrefs::inline runtime
