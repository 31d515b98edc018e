#include "block/server/metadata_store.h"

#include "runtime/combinators.h"

namespace gyrefs::block {
namespace {

constexpr int kMaxPageEntries = 1024;
constexpr Duration kCorruptValueRetryDelay = 100ms;

}  // namespace

MetadataStore::MetadataStore(const Environment& environment, Disk& disk, const DiskLayout& layout,
                             std::function<void(const StoreKey&, Version)> on_entry_lost)
    : environment_(environment),
      on_entry_lost_(std::move(on_entry_lost)),
      capacity_(layout.get_metadata_capacity()),
      log_(environment, disk, layout),
      sector_log_(environment, disk, layout, log_),
      tasks_(environment.tasks) {}

Task<Status> MetadataStore::recover(std::function<void(const MetadataRecord&)> visit_local) {
  CO_RETURN_IF_ERROR(co_await log_.recover([&](const MetadataRecord& record, ValueLocation location) {
    if (record.type == MetadataRecord::Type::kSectors) sector_log_.restore_record(record, location);
    if (visit_local && record.key.replica_set == kLocalSet) visit_local(record);
    index_.apply(record, location);
  }));
  sector_log_.start_write_back();
  damage_end_ = log_.get_damage_end();
  const uint64_t digest = index_.get_content_digest();
  has_lost_records_ = damage_end_ != 0 && GYREFS_GUARD(index_digest) &&
                      (digest == 0 || digest != log_.get_durable_index_digest());
  log_.set_index_digest(digest);
  co_return Status();
}

void MetadataStore::append(const MetadataRecord& record) {
  index_.apply(record, log_.append(record));
  log_.set_index_digest(index_.get_content_digest());
}

void MetadataStore::discard_damage_before(uint64_t position) {
  damage_end_ = std::max(damage_end_, position);
  log_.get_progress_condition().notify_all();
}

// Leaves dead space in the log, which bounds the write amplification of the log compactor.
uint64_t MetadataStore::get_live_limit() const { return get_used_limit() / 8 * 7; }

Task<> MetadataStore::wait_for_space() {
  while (log_.get_end() - log_.get_tail() > get_used_limit() ||
         log_.get_end() - log_.get_durable_end() > 4 * log_.get_max_batch_size()) {
    co_await log_.get_progress_condition().wait();
  }
}

// Sectors must not delay versioned blocks, take their space, or make the log compactor copy much.
bool MetadataStore::can_log_sectors(uint64_t size) const {
  return sector_log_.can_buffer(size) && index_.get_live_bytes() <= get_live_limit() / 8 &&
         log_.get_end() - log_.get_tail() + size <= get_used_limit() / 8 * 7 &&
         log_.get_end() - log_.get_durable_end() + size <= log_.get_max_batch_size() / 4;
}

bool MetadataStore::is_newer(const StoreKey& key, Version version) const {
  if (key.is_tombstone()) {
    const MetadataRecord merged = index_.merge_tombstone({.key = key, .version = version});
    const MetadataIndex::Entry* entry = index_.find(merged.key);
    return entry == nullptr || entry->version != merged.version;
  }
  const MetadataIndex::Entry* entry = index_.find(key);
  return entry == nullptr ? !index_.is_deleted(key) : entry->version < version;
}

Status MetadataStore::merge(const StoreKey& key, Version version, std::string_view value, bool is_catch_up) {
  if (value.size() > log_.get_max_value_size()) {
    return make_error(EFBIG, fmt::format("value size {} exceeds the limit {} of this disk", value.size(),
                                         log_.get_max_value_size()));
  }
  if (key.is_tombstone() && (version.counter >= key.index || !value.empty())) {
    return make_error(EINVAL, "malformed tombstone");
  }
  if (!is_newer(key, version)) return {};

  // Reservations keep the area below these levels. Deletions, elections, catch-up, and the first
  // block of a log, which trims or seals it, go on even if something else has filled it.
  const auto space = KeySpace(key.space & ~StoreKey::kPromiseFlag);
  const bool is_log = space == KeySpace::kWriteLog || space == KeySpace::kMetadataLog;
  const bool is_urgent = is_catch_up || space == KeySpace::kClusterRecord || (is_log && key.index == 0);
  const uint64_t level = key.is_tombstone() ? kTombstoneLevel : is_urgent ? kCatchUpLevel : kWriteLevel;
  const uint64_t limit = capacity_ / kMetadataUnitCount * level;
  const MetadataIndex::Entry* previous = index_.find(key);
  const bool is_growing = previous == nullptr || previous->location.size < value.size();
  if (is_growing && index_.get_live_bytes() + value.size() > limit) {
    environment_.count_event("probe_metadata_area_full");
    return make_error(ENOSPC, "the metadata area is full");
  }
  const MetadataRecord record{.key = key, .version = version, .value = value};
  append(key.is_tombstone() ? index_.merge_tombstone(record) : record);
  return {};
}

proto::MetadataUsage MetadataStore::get_usage() {
  proto::MetadataUsage usage;
  usage.set_capacity(capacity_);
  usage.set_live_bytes(index_.get_live_bytes());
  usage.set_log_bytes(index_.get_log_bytes());
  usage.set_call_reserved_bytes(index_.get_reserved_bytes(ReservationKind::kCalls));
  usage.set_transaction_reserved_bytes(index_.get_reserved_bytes(ReservationKind::kTransactions));
  usage.set_reservation_count(index_.get_reservation_count());
  // The reservation of a later transaction must not end the state.
  const uint64_t byte_count =
      is_nearly_full_ ? usage.live_bytes() - usage.log_bytes() : get_permanent_bytes(usage);
  is_nearly_full_ = byte_count >= get_level_bytes(usage, kNearlyFullLevel);
  usage.set_is_nearly_full(is_nearly_full_);
  return usage;
}

void MetadataStore::write_local(const StoreKey& key, std::string_view value) {
  append({.key = key, .value = value});
}

void MetadataStore::erase_local(const StoreKey& key) { append({MetadataRecord::Type::kErase, key, {}, {}}); }

bool MetadataStore::has_space_for_local(const StoreKey& key, uint64_t size, uint64_t level) {
  const MetadataIndex::Entry* previous = index_.find(key);
  if (previous != nullptr && size <= previous->location.size) return true;
  const proto::MetadataUsage usage = get_usage();
  return size <= log_.get_max_value_size() &&
         get_permanent_bytes(usage) + size <= get_level_bytes(usage, level) &&
         usage.live_bytes() + size <= capacity_ - get_level_bytes(usage, 1) / 2;
}

void MetadataStore::purge_tombstones(ReplicaSetId replica_set, uint64_t purge_round_limit) {
  append({MetadataRecord::Type::kPurge, {replica_set}, {purge_round_limit, 0}, {}});
}

void MetadataStore::discard_set(ReplicaSetId replica_set) {
  append({MetadataRecord::Type::kDiscard, {replica_set}, {}, {}});
}

void MetadataStore::split_set(ReplicaSetId replica_set, uint32_t set_count) {
  append({MetadataRecord::Type::kSplit, {replica_set}, {set_count, 0}, {}});
}

bool MetadataStore::is_current(const LiveRecord& record) const {
  const MetadataIndex::Entry* entry = index_.find(record.key);
  return entry != nullptr && entry->location.get_position() == record.entry.location.get_position();
}

std::optional<std::string_view> MetadataStore::verify_value(const LiveRecord& record,
                                                            const Result<Buffer>& bytes, uint64_t position) {
  const ValueLocation& location = record.entry.location;
  if (location.size == 0) return std::string_view();
  if (bytes.ok()) {
    const std::string_view value =
        bytes->get_view().substr(location.get_position() - position, location.size);
    if (compute_crc32c(value.data(), value.size()) == record.entry.value_checksum) return value;
  }
  return std::nullopt;
}

void MetadataStore::remove_corrupt_record(const LiveRecord& record) {
  const uint64_t position = record.entry.location.get_position();
  environment_.count_event("probe_metadata_entry_corrupt");
  environment_.logger.error("corrupt metadata record at log position {}", position);
  discard_damage_before(position);
  index_.remove(record.key);
  on_entry_lost_(record.key, record.entry.version);
}

Task<std::optional<proto::StoreEntry>> MetadataStore::read(StoreKey key) {
  // The removal of a record cannot be undone, so a transient fault must not cause it.
  constexpr int kMaxFailureCount = 3;
  int failure_count = 0;
  while (const MetadataIndex::Entry* entry = index_.find(key)) {
    const LiveRecord record{key, *entry};
    const uint64_t position = record.entry.location.get_position();
    co_await log_.wait_until_durable(position);
    const Result<Buffer> bytes = co_await log_.read({position, position + record.entry.location.size});
    const std::optional<std::string_view> value = verify_value(record, bytes, position);
    if (!value) {
      // The space of a superseded record may have been reused during the read.
      if (!is_current(record)) continue;
      if (++failure_count >= kMaxFailureCount) {
        remove_corrupt_record(record);
      } else {
        co_await environment_.runtime.sleep_for(kCorruptValueRetryDelay);
      }
      continue;
    }
    proto::StoreEntry result;
    key.encode(result);
    encode_version(record.entry.version, result);
    result.mutable_value()->assign(*value);
    co_return result;
  }
  co_return std::nullopt;
}

proto::StorePage MetadataStore::list(const StoreKey& first, uint32_t end_bucket) const {
  proto::StorePage page;
  const MetadataIndex::Entries& entries = index_.get_entries();
  for (auto entry = entries.lower_bound(first); entry != entries.end(); ++entry) {
    const StoreKey& key = entry->first;
    if (key.replica_set != first.replica_set || key.bucket >= end_bucket) break;
    if (page.entries_size() == kMaxPageEntries) {
      key.encode(*page.mutable_next_key());
      break;
    }
    proto::StoreEntry& listed = *page.add_entries();
    key.encode(listed);
    encode_version(entry->second.version, listed);
  }
  return page;
}

uint64_t MetadataStore::get_first_live_position() const {
  const auto& keys = index_.get_keys_by_position();
  return keys.empty() ? log_.get_durable_end() : index_.find(keys.begin()->second)->location.batch_position;
}

// A short log makes recovery quick, and a long one makes compaction cheap. When the area is well filled, the
// log compactor keeps half of the dead space free, as a buffer for the time that it spends on cold records.
bool MetadataStore::needs_compaction() const {
  const uint64_t live_bytes = index_.get_live_bytes();
  const uint64_t target_size =
      std::min(std::max(4 * live_bytes, 128 * kMiB), (live_bytes + get_used_limit()) / 2);
  const uint64_t first_live_position = get_first_live_position();
  return log_.get_end() - first_live_position > target_size || first_live_position < damage_end_;
}

bool MetadataStore::needs_anchors() const {
  const uint64_t step = std::min(log_.get_capacity() / 8, 32 * kMiB);
  const uint64_t dead_size = get_first_live_position() - log_.get_tail();
  const bool is_urgent = log_.get_end() - log_.get_tail() > get_used_limit() || is_discarding_damage();
  return dead_size >= (is_urgent ? 1 : step) || log_.get_durable_end() - log_.get_anchored_end() >= 2 * step;
}

// Selects whole batches whose live records fit into one new batch, so that relocation never needs more space
// than it frees.
std::vector<std::vector<MetadataStore::LiveRecord>> MetadataStore::select_oldest_batches() const {
  constexpr size_t kMaxBatchCount = 256;
  std::vector<std::vector<LiveRecord>> batches;
  uint64_t live_bytes = 0;
  for (const auto& [position, key] : index_.get_keys_by_position()) {
    const MetadataIndex::Entry& entry = *index_.find(key);
    const uint64_t batch_position = entry.location.batch_position;
    if (batches.empty() || batches.back().back().entry.location.batch_position != batch_position) {
      const bool is_too_far =
          !batches.empty() && batch_position - batches[0][0].entry.location.batch_position > 4 * kMiB;
      if (batches.size() == kMaxBatchCount || is_too_far || position > log_.get_durable_end()) break;
      batches.emplace_back();
    }
    batches.back().push_back({key, entry});
    live_bytes += MetadataRecord::kHeaderSize + entry.location.size;
    if (live_bytes > log_.get_max_value_size() && batches.size() > 1) {
      batches.pop_back();
      break;
    }
  }
  return batches;
}

Task<> MetadataStore::relocate_oldest_batches() {
  const std::vector<std::vector<LiveRecord>> batches = select_oldest_batches();
  std::vector<Task<Result<Buffer>>> reads;
  reads.reserve(batches.size());
  for (const std::vector<LiveRecord>& records : batches) {
    const ValueLocation& last = records.back().entry.location;
    reads.push_back(
        log_.read({records.front().entry.location.get_position(), last.get_position() + last.size}));
  }
  const std::vector<Result<Buffer>> contents = co_await collect_all(environment_.runtime, std::move(reads));
  // Each of these removes a corrupt record, or leaves an intact one for the next round.
  std::vector<Task<std::optional<proto::StoreEntry>>> retries;
  for (size_t index = 0; index < batches.size(); ++index) {
    const uint64_t position = batches[index].front().entry.location.get_position();
    for (const LiveRecord& record : batches[index]) {
      if (!is_current(record)) continue;
      if (const std::optional<std::string_view> value = verify_value(record, contents[index], position)) {
        append({.key = record.key, .version = record.entry.version, .value = *value});
        environment_.metrics.get_counter("metadata_relocated_bytes") += value->size();
      } else {
        retries.push_back(read(record.key));
      }
    }
  }
  co_await collect_all(environment_.runtime, std::move(retries));
  co_await flush();
}

Task<> MetadataStore::run_compactor() {
  while (true) {
    if (needs_anchors()) {
      const uint64_t tail = get_first_live_position();
      co_await flush();
      co_await sector_log_.write_back_before(tail);
      if (!(co_await log_.write_anchors(tail)).ok()) co_return;
    } else if (needs_compaction()) {
      co_await relocate_oldest_batches();
    } else {
      co_await log_.get_progress_condition().wait();
    }
  }
}

}  // namespace gyrefs::block
