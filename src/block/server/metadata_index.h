#pragma once

#include <absl/container/btree_map.h>

#include <array>
#include <map>
#include <ranges>

#include "block/server/metadata_page.h"

namespace gyrefs::block {

// The live records of a disk log, by key and by position. Each is a *resident* entry, or describes a page of
// other entries. In one bucket, the key ranges of all records are disjoint. Tombstones of one owner are not
// adjacent either, and cover no value.
class MetadataIndex {
 public:
  struct Entry {
    Version version;
    ValueLocation location;
    uint32_t value_checksum = 0;
  };
  struct Page {
    PageDescriptor descriptor;
    ValueLocation location;
  };
  struct Sums {
    // Of the keys and versions, including those in pages.
    uint64_t digest = 0;
    uint64_t position_digest = 0;
    // The records and the sectors of the pages.
    uint64_t stored_bytes = 0;
    uint64_t object_count = 0;
    uint64_t tombstone_record_count = 0;
  };
  struct Bucket {
    auto get_entries(const KeyRange& range) const {
      return std::ranges::subrange(entries.lower_bound(range.first), entries.upper_bound(range.last));
    }
    // Returns the pages that overlap `range`.
    auto get_pages(const KeyRange& range) const {
      auto end = pages.lower_bound(range.last);
      if (end != pages.end() && end->second.descriptor.keys.first <= range.last) ++end;
      return std::ranges::subrange(pages.lower_bound(range.first), end);
    }

    BucketId id;
    absl::btree_map<EntryKey, Entry> entries{};
    // By last key.
    absl::btree_map<EntryKey, Page> pages{};
    Sums sums{};
    // Its records count in no digest, and are only found by position.
    bool is_discarded = false;
  };
  // The key of a record. It stays valid across a split.
  struct RecordKey {
    StoreKey get_store_key() const { return StoreKey::make(bucket->id, key); }
    ValueLocation get_location() const {
      const auto entry = bucket->entries.find(key);
      return entry != bucket->entries.end() ? entry->second.location : bucket->pages.at(key).location;
    }

    const Bucket* bucket;
    EntryKey key;
  };

  // A tombstone record must be the result of merge_tombstone, or an existing tombstone.
  void apply(const MetadataRecord& record, ValueLocation location);
  // Removes the resident entry `key`, or the page whose range has it.
  void remove(const StoreKey& key);
  // A discard leaves the removal of the records of objects to later calls of this, which take a bounded time.
  // Returns false if there were none.
  bool remove_discarded_records();
  // Returns the sectors of the pages that were removed since the last call.
  std::vector<Range> take_released_sectors() { return std::exchange(released_sectors_, {}); }

  // Pointers and iterators are valid until the next change.
  const std::map<BucketId, Bucket>& get_buckets() const { return buckets_; }
  const Bucket& get_bucket(BucketId id) const;
  // Returns the resident entry.
  const Entry* find(const StoreKey& key) const;
  // Returns the page whose range has `key`.
  const Page* find_page(const StoreKey& key) const;
  bool has_page(BucketId bucket, const PageDescriptor& page) const;
  // Returns the pages that have to be promoted before a change of `key`: those that it affects, except for
  // those that a tombstone removes as a whole.
  std::vector<std::pair<BucketId, PageDescriptor>> list_affected_pages(const StoreKey& key,
                                                                       Version version) const;
  // True if a resident tombstone covers `key`.
  bool is_deleted(const StoreKey& key) const;
  // Returns the union of `tombstone` and the tombstones that it touches, with their highest purge round.
  MetadataRecord merge_tombstone(MetadataRecord tombstone) const;

  Sums get_sums(ReplicaSetId replica_set) const;
  const absl::btree_map<uint64_t, RecordKey>& get_keys_by_position() const { return keys_by_position_; }
  // The size of all records.
  uint64_t get_live_bytes() const { return live_bytes_; }
  // The size of the resident entries in object buckets.
  uint64_t get_resident_bytes() const { return resident_bytes_; }
  uint64_t get_page_sector_count() const { return page_sector_count_; }
  // Depends on the positions and sets of all records. It identifies the set of live records.
  uint64_t get_content_digest() const { return content_digest_; }
  uint64_t get_log_bytes() const { return log_bytes_; }
  uint64_t get_reserved_bytes(ReservationKind kind) const {
    return reserved_bytes_[static_cast<size_t>(kind)];
  }
  // Returns the number of reservations that are not 0.
  uint64_t get_reservation_count() const { return reservation_count_; }
  uint64_t get_transaction_owner_count() const { return transaction_bytes_by_owner_.size(); }
  // Returns the bytes that `owner` has reserved for transactions, in all sets.
  uint64_t get_transaction_bytes(Incarnation owner) const;

 private:
  using EntryIterator = absl::btree_map<EntryKey, Entry>::iterator;
  using PageIterator = absl::btree_map<EntryKey, Page>::iterator;

  Bucket& open_bucket(BucketId id) { return buckets_.try_emplace(id, Bucket{id}).first->second; }
  void apply_put(const MetadataRecord& record, ValueLocation location);
  void apply_page(const MetadataRecord& record, ValueLocation location);

  // These add to the sums if `sign` is 1, and subtract if it is -1.
  void count_in_set(ReplicaSetId replica_set, const Sums& sums, int64_t sign);
  // `sums` has the part that is not in the record itself.
  void count_record(Bucket& bucket, const EntryKey& key, ValueLocation location, Sums sums, int64_t sign);
  void count_entry(Bucket& bucket, const EntryKey& key, const Entry& entry, int64_t sign);
  void count_page(Bucket& bucket, const Page& page, int64_t sign);

  EntryIterator remove_entry(Bucket& bucket, EntryIterator entry);
  PageIterator remove_page(Bucket& bucket, PageIterator page);
  // Removes the entries in `range`, and the pages that it contains.
  void remove_contained_records(Bucket& bucket, const KeyRange& range);
  // Removes the entries in `range`, and the pages that it overlaps.
  void remove_overlapping_records(Bucket& bucket, KeyRange range);
  void discard_set(ReplicaSetId replica_set);
  void split_set(ReplicaSetId replica_set, uint64_t set_count);
  void purge_tombstones(const MetadataRecord& record);

  std::map<BucketId, Bucket> buckets_;
  std::vector<std::map<BucketId, Bucket>::node_type> discarded_buckets_;
  absl::btree_map<uint64_t, RecordKey> keys_by_position_;
  std::map<ReplicaSetId, Sums> set_sums_;
  std::vector<Range> released_sectors_;
  uint64_t live_bytes_ = 0;
  uint64_t resident_bytes_ = 0;
  uint64_t page_sector_count_ = 0;
  uint64_t content_digest_ = 0;
  uint64_t log_bytes_ = 0;
  std::array<uint64_t, 2> reserved_bytes_{};
  uint64_t reservation_count_ = 0;
  std::map<uint64_t, uint64_t> transaction_bytes_by_owner_;
};

}  // namespace gyrefs::block
