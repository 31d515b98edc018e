#pragma once

#include "block/metadata_usage.h"
#include "block/server/metadata_index.h"
#include "block/server/page_area.h"

namespace gyrefs::block {

// The key-value store of a block server: the log, its index, the pages, and the log compactor that moves live
// records from the tail to the head. A change is visible at once and durable after flush. It applies only to
// resident entries, so it is preceded by the *promotion* of its pages, which appends their entries to the
// log.
class MetadataStore {
 public:
  // The pseudo replica set of the entries that belong to this block server alone.
  static constexpr ReplicaSetId kLocalSet = std::numeric_limits<ReplicaSetId>::max();

  struct LiveRecord {
    StoreKey key;
    MetadataIndex::Entry entry;
  };
  struct PromotedRange {
    BucketId bucket;
    KeyRange keys;
    uint64_t record_bytes;
    uint64_t sector_count;
  };
  // Takes the key and version of a corrupt entry, or the first key and the lost_range of a corrupt page.
  using LossHandler = std::function<void(const StoreKey&, const proto::StoreEntry&)>;

  MetadataStore(const Environment& environment, Disk& disk, const DiskLayout& layout, LossHandler on_loss);

  // Passes each record of a local entry to `visit_local`, in order.
  Task<Status> recover(std::function<void(const MetadataRecord&)> visit_local = {});
  // True if the damage that recover found has lost a live record, or has uncovered a superseded one.
  bool has_lost_records() const { return has_lost_records_; }
  // Called once the damage that recover found is recorded, because the log compactor removes the evidence.
  void start_compactor() { tasks_.spawn(run_compactor()); }
  // Makes the log compactor move the tail to `position` or beyond.
  void discard_damage_before(uint64_t position);
  bool is_discarding_damage() const { return log_.get_tail() < damage_end_; }
  DiskLog& get_log() { return log_; }
  const MetadataIndex& get_index() const { return index_; }
  SectorAllocator& get_allocator() { return allocator_; }
  PageArea& get_page_area() { return page_area_; }
  SectorLog& get_sector_log() { return sector_log_; }
  // True if the caller may pass `size` bytes to SectorLog::append before its next suspension.
  bool can_log_sectors(uint64_t size) const;

  // Afterwards, until its next suspension, the caller may make one change of any size.
  Task<> wait_for_space();
  // The same for a merge of `key`. Until then the index has the entries and tombstones that it affects. Fails
  // if the log has no space for them.
  Task<Status> prepare_merge(StoreKey key, Version version);
  // Stores a value or a tombstone, unless it is superseded. Fails if the log is full.
  Status merge(const StoreKey& key, Version version, std::string_view value, bool is_catch_up = false);
  // True if merge would change the store. The key is prepared, or is not that of an object.
  bool is_newer(const StoreKey& key, Version version) const;
  // The same for any key. It is also true if a failure prevents the comparison.
  Task<bool> lacks_entry(StoreKey key, Version version);
  void write_local(const StoreKey& key, std::string_view value);
  void erase_local(const StoreKey& key);
  // True if a value of `size` bytes fits for the local `key`. It may use space that all other entries leave.
  // The permanent bytes must stay within `level`, unless that is kMetadataUnitCount.
  bool has_space_for_local(const StoreKey& key, uint64_t size, uint64_t level);
  // Many tombstones are purged in the background.
  void purge_tombstones(ReplicaSetId replica_set, uint64_t purge_round_limit);
  void discard_set(ReplicaSetId replica_set);
  // Gives the entries of `replica_set` to the sets that they have among `set_count` sets. Copies no value.
  void split_set(ReplicaSetId replica_set, uint32_t set_count);
  // Waits until the changes made before the call are durable.
  Task<> flush() { return log_.wait_until_durable(log_.get_end()); }
  // The same for the changes up to the log position `end`.
  Task<> flush_until(uint64_t end) { return log_.wait_until_durable(end); }

  // Returns a durable and verified entry, or nullopt if the key is absent or was lost.
  Task<std::optional<proto::StoreEntry>> read(StoreKey key);
  // True if a tombstone covers `key`.
  Task<bool> is_deleted(StoreKey key);
  // Returns null if the page has been replaced meanwhile, or is corrupt. It is then no longer in the
  // index.
  Task<PageHandle> read_page(BucketId bucket, PageDescriptor page, bool use_cache = true);
  // Returns the values of `records`, which are durable. Each is nullopt if a read has failed.
  Task<std::vector<std::optional<std::string>>> read_values(std::span<const LiveRecord> records);
  proto::MetadataUsage get_usage();
  // Raises the quota by what brings a full log below kFullLevel. Returns false if too few sectors are free.
  bool raise_quota_of_full_log();

  // The resident entries of objects are evicted while they exceed this size.
  uint64_t get_resident_limit() const;
  uint64_t get_unit_size() const { return capacity_ / kMetadataUnitCount; }
  // Replaces the entries and pages in the range of `page`, which is durable. Returns false, and changes
  // nothing, unless they are exactly its contents.
  bool store_page(BucketId bucket, const PageDescriptor& page);
  // The pages that were promoted while eviction was behind, oldest first. Their entries are evicted first, so
  // that promotions cannot fill the log of a full disk.
  const std::vector<PromotedRange>& get_promoted_ranges() const { return promoted_ranges_; }
  // Removes the first `count` of those.
  void finish_promoted_ranges(size_t count);

 private:
  enum class WritePriority : uint8_t { kNormal, kUrgent, kTombstone, kLocal };
  enum class ShortageSeverity : uint8_t { kNearlyFull, kOverfull, kRefusesWrites };

  // Lets the pages take sectors of the disk's reserve if the log stays too full for writes to preallocated
  // ranges. Those writes poll the usage meanwhile.
  void evict_into_reserve_if_due(const proto::MetadataUsage& usage);
  Task<> occupy_page_sectors();
  Status promote_page(BucketId bucket, const PageDescriptor& page, const PageContents& contents);
  void append(const MetadataRecord& record);
  bool is_current(const LiveRecord& record) const;
  // Repeats the read of a value that has failed its checksum, and removes the record if it stays corrupt.
  Task<std::optional<std::string>> reread_value(LiveRecord record);
  void remove_corrupt_record(const LiveRecord& record);
  void remove_corrupt_page(BucketId bucket, const PageDescriptor& page);

  uint64_t get_live_limit() const;
  uint64_t get_used_limit() const;
  // Returns the live bytes up to which the log accepts a write of `priority`.
  uint64_t get_write_limit(WritePriority priority) const;
  // Logs that the area refuses calls or writes, unless it has lately logged `severity` or a higher one.
  void log_shortage(ShortageSeverity severity);
  uint64_t get_first_live_position() const;
  bool needs_compaction() const;
  bool needs_anchors() const;
  // Returns the position up to which to relocate records next.
  uint64_t select_oldest_batches() const;
  Task<> relocate_oldest_batches();
  // Continues a discard or a purge for one turn. Returns false if there is none.
  bool continue_removals();
  Task<> run_compactor();

  Environment environment_;
  LossHandler on_loss_;
  uint64_t capacity_;
  uint64_t extension_size_;
  bool is_nearly_full_ = false;
  ShortageSeverity logged_severity_{};
  TimePoint next_shortage_log_time_ = TimePoint::min();
  // Since when the log has been too full for writes to preallocated ranges.
  std::optional<TimePoint> full_time_;
  DiskLog log_;
  MetadataIndex index_;
  SectorLog sector_log_;
  SectorAllocator allocator_;
  PageArea page_area_;
  // The purge round limit of each bucket that awaits a purge.
  std::map<BucketId, uint64_t> pending_purges_;
  Mutex promotion_mutex_;
  std::vector<PromotedRange> promoted_ranges_;
  // The size of their records.
  uint64_t promoted_bytes_ = 0;
  // The tail must pass this position, so that the next recovery does not find the same damage again.
  uint64_t damage_end_ = 0;
  bool has_lost_records_ = false;
  TaskGroup tasks_;
};

}  // namespace gyrefs::block
