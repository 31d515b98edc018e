#include "block/server/metadata_index.h"

namespace gyrefs::block {
namespace {

uint64_t hash_entry(const StoreKey& key, Version version) {
  uint64_t hash = key.space;
  for (const uint64_t field : {key.owner, key.index, version.epoch, version.counter}) {
    hash = mix_bits(mix_bits(hash + 1) ^ field);
  }
  return hash;
}

bool is_tombstone_of(const StoreKey& key, ReplicaSetId replica_set) {
  return key.replica_set == replica_set && key.is_tombstone();
}

}  // namespace

void MetadataIndex::apply(const MetadataRecord& record, ValueLocation location) {
  const StoreKey& key = record.key;
  switch (record.type) {
    case MetadataRecord::Type::kPurge:
      return purge_tombstones(key.replica_set, record.version.epoch);
    case MetadataRecord::Type::kDiscard:
      return remove_entries({key.replica_set}, {key.replica_set, StoreKey::kBucketCount});
    case MetadataRecord::Type::kSplit:
      return split_set(key.replica_set, record.version.epoch);
    case MetadataRecord::Type::kSectors:
    case MetadataRecord::Type::kIndexDigest:
      return;
    case MetadataRecord::Type::kErase:
      if (find(key) != nullptr) remove(key);
      return;
    case MetadataRecord::Type::kPut:
      break;
  }
  if (key.is_tombstone()) {
    const uint64_t begin = record.version.counter;
    const uint8_t space = key.space & ~StoreKey::kTombstoneFlag;
    remove_entries(key.with_space_and_index(key.space, begin), key);
    remove_entries(key.with_space_and_index(space, begin), key.with_space_and_index(space, key.index));
  }
  if (const auto previous = entries_.find(key); previous != entries_.end()) remove_entry(previous);
  insert_entry(key, {record.version, location, compute_crc32c(record.value.data(), record.value.size())});
}

const MetadataIndex::Entry* MetadataIndex::find(const StoreKey& key) const {
  const auto entry = entries_.find(key);
  return entry == entries_.end() ? nullptr : &entry->second;
}

bool MetadataIndex::is_deleted(const StoreKey& key) const {
  const StoreKey tombstone_key = key.with_space_and_index(key.space | StoreKey::kTombstoneFlag, key.index);
  const auto tombstone = entries_.upper_bound(tombstone_key);
  return tombstone != entries_.end() && tombstone->first.has_same_owner(tombstone_key) &&
         tombstone->second.version.counter <= key.index;
}

bool MetadataIndex::has_tombstones(ReplicaSetId replica_set) const {
  const auto first = entries_.lower_bound(StoreKey{replica_set});
  return first != entries_.end() && is_tombstone_of(first->first, replica_set);
}

MetadataRecord MetadataIndex::merge_tombstone(MetadataRecord tombstone) const {
  StoreKey& key = tombstone.key;
  Version& version = tombstone.version;
  for (auto other = entries_.lower_bound(key.with_space_and_index(key.space, version.counter));
       other != entries_.end() && other->first.has_same_owner(key) &&
       other->second.version.counter <= key.index;
       ++other) {
    key.index = std::max(key.index, other->first.index);
    version = {std::max(version.epoch, other->second.version.epoch),
               std::min(version.counter, other->second.version.counter)};
  }
  return tombstone;
}

uint64_t MetadataIndex::get_transaction_bytes(Incarnation owner) const {
  const auto entry = transaction_bytes_by_owner_.find(owner);
  return entry == transaction_bytes_by_owner_.end() ? 0 : entry->second;
}

void MetadataIndex::update_sums(const StoreKey& key, const Entry& entry, int64_t sign) {
  digests_[key.replica_set][key.bucket] += sign * hash_entry(key, entry.version);
  content_digest_ += sign * mix_bits(mix_bits(key.replica_set) + entry.location.get_position());
  const uint64_t size = sign * (MetadataRecord::kHeaderSize + entry.location.size);
  live_bytes_ += size;
  SetSums& sums = set_sums_[key.replica_set];
  sums.live_bytes += size;
  const auto space = KeySpace(key.space);
  if (space == KeySpace::kWriteLog || space == KeySpace::kMetadataLog) log_bytes_ += size;
  if (space == KeySpace::kObject && key.index == 0) sums.object_count += sign;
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

void MetadataIndex::insert_entry(const StoreKey& key, const Entry& entry) {
  entries_.emplace(key, entry);
  keys_by_position_.emplace_hint(keys_by_position_.end(), entry.location.get_position(), key);
  update_sums(key, entry, 1);
}

MetadataIndex::Entries::iterator MetadataIndex::remove_entry(Entries::iterator entry) {
  keys_by_position_.erase(entry->second.location.get_position());
  update_sums(entry->first, entry->second, -1);
  return entries_.erase(entry);
}

void MetadataIndex::remove_entries(const StoreKey& first, const StoreKey& end) {
  auto entry = entries_.lower_bound(first);
  while (entry != entries_.end() && entry->first < end) entry = remove_entry(entry);
}

void MetadataIndex::split_set(ReplicaSetId replica_set, uint64_t set_count) {
  if (set_count == 0 || set_count > std::numeric_limits<uint32_t>::max()) return;
  std::vector<std::pair<StoreKey, Entry>> moved_entries;
  auto entry = entries_.lower_bound(StoreKey{replica_set});
  while (entry != entries_.end() && entry->first.replica_set == replica_set) {
    StoreKey key = entry->first;
    key.replica_set = key.select_set(set_count);
    if (key.replica_set != replica_set) moved_entries.emplace_back(key, entry->second);
    entry = key.replica_set == replica_set ? std::next(entry) : remove_entry(entry);
  }
  for (const auto& [key, moved_entry] : moved_entries) {
    if (!entries_.contains(key)) insert_entry(key, moved_entry);
  }
}

void MetadataIndex::purge_tombstones(ReplicaSetId replica_set, uint64_t purge_round_limit) {
  auto entry = entries_.lower_bound(StoreKey{replica_set});
  while (entry != entries_.end() && is_tombstone_of(entry->first, replica_set)) {
    entry = entry->second.version.epoch < purge_round_limit ? remove_entry(entry) : std::next(entry);
  }
}

}  // namespace gyrefs::block
