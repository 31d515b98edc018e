#include "block/server/metadata_index.h"

#include "base/guard.h"
#include "block/log_snapshot_block.h"
namespace gyrefs::block {
namespace {

void add_sums(MetadataIndex::Sums& total, const MetadataIndex::Sums& sums, int64_t sign) {
  total.digest += sign * sums.digest;
  total.position_digest += sign * sums.position_digest;
  total.stored_bytes += sign * sums.stored_bytes;
  total.object_count += sign * sums.object_count;
  total.tombstone_record_count += sign * sums.tombstone_record_count;
}

// Returns the bucket and the keys of the values that a tombstone covers.
std::pair<BucketId, KeyRange> get_covered_keys(const StoreKey& tombstone, Version version) {
  const StoreKey first =
      tombstone.with_space_and_index(tombstone.space & ~StoreKey::kTombstoneFlag, version.counter);
  return {first.get_bucket_id(), {first.get_entry_key(), {first.space, first.owner, tombstone.index - 1}}};
}

bool is_valid_tombstone(const StoreKey& key, Version version) {
  return key.is_tombstone() && version.counter < key.index;
}

}  // namespace

void MetadataIndex::apply(const MetadataRecord& record, ValueLocation location) {
  const StoreKey& key = record.key;
  switch (record.type) {
    case MetadataRecord::Type::kPut:
      return apply_put(record, location);
    case MetadataRecord::Type::kPage:
      return apply_page(record, location);
    case MetadataRecord::Type::kErase:
    case MetadataRecord::Type::kErasePage:
      return remove(key);
    case MetadataRecord::Type::kPurge:
      return purge_tombstones(record);
    case MetadataRecord::Type::kDiscard:
      return discard_set(key.replica_set);
    case MetadataRecord::Type::kSplit:
      return split_set(key.replica_set, record.version.epoch);
    case MetadataRecord::Type::kSectors:
    case MetadataRecord::Type::kIndexDigest:
      return;
  }
}

void MetadataIndex::remove(const StoreKey& key) {
  remove_overlapping_records(open_bucket(key.get_bucket_id()), {key.get_entry_key(), key.get_entry_key()});
}

// The first entry of a promoted page removes the page.
void MetadataIndex::apply_put(const MetadataRecord& record, ValueLocation location) {
  if (is_valid_tombstone(record.key, record.version)) {
    const auto [bucket, range] = get_covered_keys(record.key, record.version);
    remove_contained_records(open_bucket(bucket), range);
  }
  Bucket& bucket = open_bucket(record.key.get_bucket_id());
  const EntryKey key = record.key.get_entry_key();
  remove_overlapping_records(bucket, get_key_range(key, record.version));
  const Entry entry{record.version, location, compute_crc32c(record.value.data(), record.value.size())};
  bucket.entries.emplace(key, entry);
  count_entry(bucket, key, entry, 1);
}

void MetadataIndex::apply_page(const MetadataRecord& record, ValueLocation location) {
  std::optional<PageDescriptor> descriptor = PageDescriptor::decode(record);
  if (!descriptor) return;
  const bool is_relocation = has_page(record.key.get_bucket_id(), *descriptor);
  const size_t released_count = released_sectors_.size();
  Bucket& bucket = open_bucket(record.key.get_bucket_id());
  remove_overlapping_records(bucket, descriptor->keys);
  if (is_relocation) released_sectors_.resize(released_count);
  const auto page = bucket.pages.emplace(record.key.get_entry_key(), Page{*std::move(descriptor), location});
  count_page(bucket, page.first->second, 1);
}

const MetadataIndex::Bucket& MetadataIndex::get_bucket(BucketId id) const {
  static const Bucket empty_bucket;
  const auto bucket = buckets_.find(id);
  return bucket == buckets_.end() ? empty_bucket : bucket->second;
}

const MetadataIndex::Entry* MetadataIndex::find(const StoreKey& key) const {
  const auto& entries = get_bucket(key.get_bucket_id()).entries;
  const auto entry = entries.find(key.get_entry_key());
  return entry == entries.end() ? nullptr : &entry->second;
}

const MetadataIndex::Page* MetadataIndex::find_page(const StoreKey& key) const {
  const auto pages = get_bucket(key.get_bucket_id()).get_pages({key.get_entry_key(), key.get_entry_key()});
  return pages.empty() ? nullptr : &pages.front().second;
}

bool MetadataIndex::has_page(BucketId bucket, const PageDescriptor& page) const {
  const Page* current = find_page(StoreKey::make(bucket, page.keys.last));
  return current != nullptr && current->descriptor == page;
}

std::vector<std::pair<BucketId, PageDescriptor>> MetadataIndex::list_affected_pages(const StoreKey& key,
                                                                                    Version version) const {
  std::vector<std::pair<BucketId, PageDescriptor>> pages;
  if (!StoreKey::is_object_bucket(key.bucket)) return pages;
  const auto add_pages = [&](BucketId bucket, const KeyRange& range) {
    for (const auto& [last_key, page] : get_bucket(bucket).get_pages(range)) {
      if (!key.is_tombstone() || !range.contains(page.descriptor.keys))
        pages.emplace_back(bucket, page.descriptor);
    }
  };
  add_pages(key.get_bucket_id(), get_key_range(key.get_entry_key(), version));
  if (is_valid_tombstone(key, version)) {
    std::apply(add_pages, get_covered_keys(key, version));
  } else if (!key.is_tombstone()) {
    const StoreKey tombstone = key.get_tombstone_key();
    add_pages(tombstone.get_bucket_id(), {tombstone.get_entry_key(), tombstone.get_entry_key()});
  }
  return pages;
}

bool MetadataIndex::is_deleted(const StoreKey& key) const {
  const StoreKey tombstone_key = key.get_tombstone_key();
  const auto& entries = get_bucket(tombstone_key.get_bucket_id()).entries;
  const auto next = entries.upper_bound(tombstone_key.get_entry_key());
  return next != entries.end() &&
         get_key_range(next->first, next->second.version).contains(tombstone_key.get_entry_key());
}

MetadataRecord MetadataIndex::merge_tombstone(MetadataRecord tombstone) const {
  StoreKey& key = tombstone.key;
  Version& version = tombstone.version;
  const Bucket& bucket = get_bucket(key.get_bucket_id());
  const KeyRange range = get_key_range(key.get_entry_key(), version);
  for (const auto& [last_key, page] : bucket.get_pages(range))
    version.epoch = std::max(version.epoch, page.descriptor.purge_round);
  for (auto other = bucket.entries.lower_bound(range.first);
       other != bucket.entries.end() &&
       get_key_range(other->first, other->second.version).first <= range.last;
       ++other) {
    key.index = std::max(key.index, other->first.index);
    version = {std::max(version.epoch, other->second.version.epoch),
               std::min(version.counter, other->second.version.counter)};
  }
  return tombstone;
}

MetadataIndex::Sums MetadataIndex::get_sums(ReplicaSetId replica_set) const {
  const auto sums = set_sums_.find(replica_set);
  return sums == set_sums_.end() ? Sums() : sums->second;
}

uint64_t MetadataIndex::get_transaction_bytes(Incarnation owner) const {
  const auto entry = transaction_bytes_by_owner_.find(owner);
  return entry == transaction_bytes_by_owner_.end() ? 0 : entry->second;
}

void MetadataIndex::count_in_set(ReplicaSetId replica_set, const Sums& sums, int64_t sign) {
  add_sums(set_sums_[replica_set], sums, sign);
  content_digest_ += sign * sums.position_digest * (mix_bits(replica_set) | 1);
}

void MetadataIndex::count_record(Bucket& bucket, const EntryKey& key, ValueLocation location, Sums sums,
                                 int64_t sign) {
  if (sign > 0) {
    keys_by_position_.emplace_hint(keys_by_position_.end(), location.get_position(), RecordKey{&bucket, key});
  } else {
    keys_by_position_.erase(location.get_position());
  }
  const uint64_t size = MetadataRecord::kHeaderSize + location.size;
  live_bytes_ += sign * size;
  sums.stored_bytes += size;
  sums.position_digest = mix_bits(location.get_position());
  sums.tombstone_record_count = (key.space & StoreKey::kTombstoneFlag) != 0 ? 1 : 0;
  add_sums(bucket.sums, sums, sign);
  if (!bucket.is_discarded) count_in_set(bucket.id.replica_set, sums, sign);
}

void MetadataIndex::count_entry(Bucket& bucket, const EntryKey& key, const Entry& entry, int64_t sign) {
  count_record(bucket, key, entry.location,
               {.digest = hash_entry(key, entry.version), .object_count = is_object_root(key) ? 1U : 0U},
               sign);
  const uint64_t size = sign * (MetadataRecord::kHeaderSize + entry.location.size);
  if (StoreKey::is_object_bucket(bucket.id.bucket)) resident_bytes_ += size;
  const auto space = KeySpace(key.space);
  const bool is_log_record = space == KeySpace::kMetadataLog &&
                             (key.index != kLogHeaderBlock || !GYREFS_GUARD(permanent_log_header)) &&
                             (key.index < kFirstLogSnapshotBlock || !GYREFS_GUARD(permanent_log_snapshot));
  if (space == KeySpace::kWriteLog || is_log_record) log_bytes_ += size;
  if (space != KeySpace::kReservation || key.owner >= reserved_bytes_.size() || entry.version.counter == 0)
    return;
  const uint64_t reserved_bytes = sign * entry.version.counter;
  reserved_bytes_[key.owner] += reserved_bytes;
  reservation_count_ += sign;
  if (ReservationKind(key.owner) != ReservationKind::kTransactions) return;
  uint64_t& owner_bytes = transaction_bytes_by_owner_[key.index];
  owner_bytes += reserved_bytes;
  if (owner_bytes == 0) transaction_bytes_by_owner_.erase(key.index);
}

void MetadataIndex::count_page(Bucket& bucket, const Page& page, int64_t sign) {
  const PageDescriptor& descriptor = page.descriptor;
  page_sector_count_ += sign * descriptor.get_sector_count();
  count_record(bucket, descriptor.keys.last, page.location,
               {.digest = descriptor.digest,
                .stored_bytes = descriptor.get_sector_count() * kSectorSize,
                .object_count = descriptor.object_count},
               sign);
}

MetadataIndex::EntryIterator MetadataIndex::remove_entry(Bucket& bucket, EntryIterator entry) {
  count_entry(bucket, entry->first, entry->second, -1);
  return bucket.entries.erase(entry);
}

MetadataIndex::PageIterator MetadataIndex::remove_page(Bucket& bucket, PageIterator page) {
  count_page(bucket, page->second, -1);
  std::ranges::copy(page->second.descriptor.sectors, std::back_inserter(released_sectors_));
  return bucket.pages.erase(page);
}

void MetadataIndex::remove_contained_records(Bucket& bucket, const KeyRange& range) {
  for (auto entry = bucket.entries.lower_bound(range.first);
       entry != bucket.entries.end() && entry->first <= range.last;)
    entry = remove_entry(bucket, entry);
  for (auto page = bucket.pages.lower_bound(range.first);
       page != bucket.pages.end() && page->first <= range.last;)
    page = range.contains(page->second.descriptor.keys) ? remove_page(bucket, page) : std::next(page);
}

void MetadataIndex::remove_overlapping_records(Bucket& bucket, KeyRange range) {
  if (const auto pages = bucket.get_pages(range); !pages.empty()) {
    range = {std::min(range.first, pages.front().second.descriptor.keys.first),
             std::max(range.last, pages.back().first)};
  }
  remove_contained_records(bucket, range);
}

void MetadataIndex::discard_set(ReplicaSetId replica_set) {
  auto next = buckets_.lower_bound({replica_set});
  while (next != buckets_.end() && next->first.replica_set == replica_set) {
    Bucket& bucket = discarded_buckets_.emplace_back(buckets_.extract(next++)).mapped();
    count_in_set(replica_set, bucket.sums, -1);
    bucket.is_discarded = true;
    if (!StoreKey::is_object_bucket(bucket.id.bucket)) remove_contained_records(bucket, {});
  }
}

bool MetadataIndex::remove_discarded_records() {
  constexpr int kMaxCount = 2048;
  if (discarded_buckets_.empty()) return false;
  for (int count = 0; count < kMaxCount && !discarded_buckets_.empty(); ++count) {
    Bucket& bucket = discarded_buckets_.back().mapped();
    if (!bucket.entries.empty()) {
      remove_entry(bucket, bucket.entries.begin());
    } else if (!bucket.pages.empty()) {
      remove_page(bucket, bucket.pages.begin());
    } else {
      discarded_buckets_.pop_back();
    }
  }
  return true;
}

void MetadataIndex::split_set(ReplicaSetId replica_set, uint64_t set_count) {
  if (set_count == 0 || set_count > std::numeric_limits<uint32_t>::max()) return;
  auto next = buckets_.lower_bound({replica_set});
  while (next != buckets_.end() && next->first.replica_set == replica_set) {
    Bucket& bucket = (next++)->second;
    if (bucket.entries.empty() && bucket.pages.empty()) continue;
    const EntryKey key = bucket.entries.empty() ? bucket.pages.begin()->first : bucket.entries.begin()->first;
    const BucketId target{StoreKey::make(bucket.id, key).select_set(set_count), bucket.id.bucket};
    if (target == bucket.id) continue;
    // The target has records only if the record of an earlier split was lost. They are the newer ones.
    if (get_bucket(target).sums.stored_bytes != 0) {
      remove_contained_records(bucket, {});
      continue;
    }
    // The bucket keeps its address.
    auto node = buckets_.extract(bucket.id);
    count_in_set(replica_set, bucket.sums, -1);
    node.key() = bucket.id = target;
    count_in_set(target.replica_set, bucket.sums, 1);
    buckets_.erase(target);
    buckets_.insert(std::move(node));
    next = buckets_.upper_bound({replica_set, target.bucket});
  }
}

// A page is purged together with its newest tombstone.
void MetadataIndex::purge_tombstones(const MetadataRecord& record) {
  const uint64_t purge_round_limit = record.version.epoch;
  const auto end = buckets_.lower_bound({record.key.replica_set, StoreKey::kReservationBucket});
  for (auto& [id, bucket] : std::ranges::subrange(buckets_.lower_bound({record.key.replica_set}), end)) {
    if (record.key.index != 0 && record.key.index - 1 != id.bucket) continue;
    for (auto entry = bucket.entries.begin(); entry != bucket.entries.end();)
      entry =
          entry->second.version.epoch < purge_round_limit ? remove_entry(bucket, entry) : std::next(entry);
    for (auto page = bucket.pages.begin(); page != bucket.pages.end();) {
      const bool is_expired = page->second.descriptor.purge_round < purge_round_limit;
      page = is_expired ? remove_page(bucket, page) : std::next(page);
    }
  }
}

}  // namespace gyrefs::block
