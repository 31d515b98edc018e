#pragma once

#include "block/server/metadata_page.h"
#include "block/server/sector_allocator.h"
#include "block/server/sector_log.h"
#include "runtime/range_cache.h"

namespace gyrefs::block {

// The sectors of the data area that hold metadata pages. They come from the allocator that the shards use.
// The *quota* is the number of sectors that pages have or may take. The leader grants it, and keeps file
// data from it.
class PageArea {
 public:
  PageArea(const Environment& environment, Disk& disk, const DiskLayout& layout, DiskLog& log,
           SectorLog& sector_log, SectorAllocator& allocator);

  // Occupies the sectors of a recovered page. Returns false, and takes none, unless all are free.
  bool occupy_sectors(const PageDescriptor& page);
  // Called once no free sector can hold file data. Until then pages get only those of add_unused_sectors.
  void enable_allocation();
  bool is_allocation_enabled() const { return !private_allocator_; }
  // Takes the free ones of `sectors`, which hold no file data. Has no effect after enable_allocation.
  void add_unused_sectors(const RangeSet& sectors);
  // Gives `page` its sectors. Returns false if they exceed the quota.
  bool allocate_sectors(PageDescriptor& page);
  // Frees `runs` once the current end of the log is durable.
  void release_sectors(std::span<const Range> runs);
  // Waits until the sectors that were released before the call are free.
  Task<> wait_for_releases();

  // `bytes` are durable after the next sync of the disk.
  Task<Status> write_page(const PageDescriptor& page, std::string_view bytes);
  // Returns null if the sectors do not hold `page`.
  Task<PageHandle> read_page(const PageDescriptor& page, bool use_cache);

  uint64_t get_used_count() const { return used_count_; }
  uint64_t get_quota() const { return quota_; }
  // Returns the number of sectors that pages can take within the quota.
  uint64_t get_spare_count() const { return std::min(quota_ - used_count_, get_free_count()); }
  // Returns the number of sectors that pages could take with any quota.
  uint64_t get_free_count() const {
    return (private_allocator_ ? *private_allocator_ : allocator_).get_free_count();
  }
  // Returns those of them outside the reserve.
  uint64_t get_grantable_count() const {
    return Range{2 * work_area_sector_count_, get_free_count()}.get_length();
  }
  // Returns the quota to ask the leader for, which is the current one while that suffices.
  uint64_t get_needed_quota() const;
  // Called when the leader is told get_quota and get_needed_quota.
  void record_quota_report();
  // True if more quota is needed, and the leader has not refused the last request that it has answered.
  bool awaits_grant() const { return get_needed_quota() > quota_ && !is_request_refused_; }
  // Raises the quota toward `sector_count`, as far as it is needed and sectors are free.
  void raise_quota(uint64_t sector_count);
  // Both call raise_quota: for a grant of the leader, and without one. The latter takes at most the margin
  // of the disk's reserve in total, and leaves its work area.
  void accept_grant(uint64_t sector_count);
  void take_reserve(uint64_t sector_count);
  // True from take_reserve until the leader grants sectors again, or the demand for them ends.
  bool uses_reserve() const { return taken_reserve_count_ > 0; }
  // Sets the number of spare sectors to ask for, and lowers the quota to at most `max_count` spare sectors.
  void set_demand(uint64_t needed_count, uint64_t max_count);
  // Notified when get_quota or get_needed_quota may have changed.
  Condition& get_quota_condition() { return quota_changed_; }

 private:
  struct Release {
    uint64_t position;
    Range sectors;
  };

  SectorAllocator& get_allocator() { return private_allocator_ ? *private_allocator_ : allocator_; }
  Range get_byte_range(Range sectors) const;
  Task<Result<RangeCache::Blocks>> read_bytes(Range bytes);
  Task<> run_releases();

  Environment environment_;
  Disk& disk_;
  uint64_t data_offset_;
  uint64_t work_area_sector_count_;
  DiskLog& log_;
  SectorLog& sector_log_;
  SectorAllocator& allocator_;
  // Until enable_allocation: the sectors that pages may take. They are occupied in `allocator_`.
  std::optional<SectorAllocator> private_allocator_{0};
  // By the digest of a page, and disk offset.
  RangeCache cache_;
  // A synchronization looks up each key of a page in turn, which must not decode it each time.
  PageDescriptor last_page_;
  PageHandle last_contents_;
  uint64_t taken_reserve_count_ = 0;
  uint64_t used_count_ = 0;
  uint64_t quota_ = 0;
  uint64_t needed_spare_count_ = 0;
  // The quota in the last report, if that asked for more.
  std::optional<uint64_t> quota_at_request_;
  bool is_request_refused_ = false;
  std::deque<Release> releases_;
  Condition release_queued_;
  Condition quota_changed_;
  TaskGroup tasks_;
};

}  // namespace gyrefs::block
