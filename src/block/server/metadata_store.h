#pragma once

#include "block/metadata_usage.h"
#include "block/server/metadata_index.h"
#include "block/server/sector_log.h"

namespace gyrefs::block {

// The key-value store in the metadata area: the log, its index, and the log compactor that moves live records
// from the tail to the head. A change is visible at once and durable after flush.
class MetadataStore {
 public:
  // The pseudo replica set of the entries that belong to this block server alone.
  static constexpr ReplicaSetId kLocalSet = std::numeric_limits<ReplicaSetId>::max();

  // `on_entry_lost` is called after a corrupt entry has been removed from the index.
  MetadataStore(const Environment& environment, Disk& disk, const DiskLayout& layout,
                std::function<void(const StoreKey&, Version)> on_entry_lost);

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
  MetadataIndex& get_index() { return index_; }
  SectorLog& get_sector_log() { return sector_log_; }
  // True if the caller may pass `size` bytes to SectorLog::append before its next suspension.
  bool can_log_sectors(uint64_t size) const;

  // Afterwards, until its next suspension, the caller may make one change of any size.
  Task<> wait_for_space();
  // Stores a value or a tombstone, unless it is superseded. Fails if the metadata area is full.
  Status merge(const StoreKey& key, Version version, std::string_view value, bool is_catch_up = false);
  // True if merge would change the store.
  bool is_newer(const StoreKey& key, Version version) const;
  void write_local(const StoreKey& key, std::string_view value);
  void erase_local(const StoreKey& key);
  // True if a value of `size` bytes fits for the local `key`. It may use space that all other entries leave.
  // The permanent bytes must stay within `level`.
  bool has_space_for_local(const StoreKey& key, uint64_t size, uint64_t level);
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
  // Returns a bounded page of the keys and versions from `first` on, in the buckets below `end_bucket`.
  proto::StorePage list(const StoreKey& first, uint32_t end_bucket) const;
  proto::MetadataUsage get_usage();

 private:
  struct LiveRecord {
    StoreKey key;
    MetadataIndex::Entry entry;
  };

  void append(const MetadataRecord& record);
  bool is_current(const LiveRecord& record) const;
  // Returns the value of `record` from `bytes`, which were read at `position`, unless it is corrupt.
  static std::optional<std::string_view> verify_value(const LiveRecord& record, const Result<Buffer>& bytes,
                                                      uint64_t position);
  void remove_corrupt_record(const LiveRecord& record);

  uint64_t get_live_limit() const;
  uint64_t get_used_limit() const { return capacity_; }
  uint64_t get_first_live_position() const;
  bool needs_compaction() const;
  bool needs_anchors() const;
  std::vector<std::vector<LiveRecord>> select_oldest_batches() const;
  Task<> relocate_oldest_batches();
  Task<> run_compactor();

  Environment environment_;
  std::function<void(const StoreKey&, Version)> on_entry_lost_;
  uint64_t capacity_;
  bool is_nearly_full_ = false;
  DiskLog log_;
  MetadataIndex index_;
  SectorLog sector_log_;
  // The tail must pass this position, so that the next recovery does not find the same damage again.
  uint64_t damage_end_ = 0;
  bool has_lost_records_ = false;
  TaskGroup tasks_;
};

}  // namespace gyrefs::block
