#include "block/server/disk_log.h"

#include "base/check.h"

namespace gyrefs::block {
namespace {

struct BatchHeader {
  DiskUint64 log_id;
  DiskUint64 position;
  // Of the header and the records.
  DiskUint32 size;
};

struct RecordHeader {
  uint8_t type;
  uint8_t space;
  DiskUint32 replica_set;
  DiskUint64 owner;
  DiskUint64 index;
  DiskUint64 epoch;
  DiskUint64 counter;
  DiskUint32 value_size;
};
static_assert(sizeof(RecordHeader) == MetadataRecord::kHeaderSize);

uint64_t get_padded_size(uint64_t contents_size) {
  return round_up_to_sector(contents_size + kBlockChecksumSize);
}

// Damage to the padding alone loses nothing.
bool has_valid_contents(std::string_view block, uint64_t contents_size) {
  return has_valid_block_checksum(block) || make_checksummed_block(block.substr(0, contents_size))
                                                .get_view()
                                                .ends_with(block.substr(block.size() - kBlockChecksumSize));
}

// Returns whether an anchor's tail and durable end are whole sectors, fit in the log, and cannot overflow.
bool are_valid_positions(Range positions, uint64_t capacity) {
  return positions.begin % kSectorSize == 0 && positions.end % kSectorSize == 0 &&
         positions.get_length() <= capacity && positions.begin < kInfinity / 2;
}

Status visit_records(std::string_view contents, uint64_t position, const DiskLog::RecordVisitor& visit) {
  uint32_t offset = sizeof(BatchHeader);
  while (offset + sizeof(RecordHeader) <= contents.size()) {
    const auto header = load_structure<RecordHeader>(contents.substr(offset));
    const auto type = static_cast<MetadataRecord::Type>(header.type);
    const uint32_t value_offset = offset + sizeof header;
    const bool is_known = type >= MetadataRecord::Type::kPut && type <= MetadataRecord::Type::kErasePage;
    if (!is_known && type != MetadataRecord::Type::kIndexDigest) break;
    if (header.value_size > contents.size() - value_offset) break;
    visit({type,
           StoreKey::make(header.replica_set, header.space, header.owner, header.index),
           {header.epoch, header.counter},
           contents.substr(value_offset, header.value_size)},
          {position, value_offset, header.value_size});
    offset = value_offset + header.value_size;
  }
  if (offset == contents.size()) return {};
  return make_error(EIO, fmt::format("malformed record at disk log position {}", position + offset));
}

}  // namespace

Task<Status> DiskLog::store_anchor(Disk& disk, Anchor anchor, uint64_t first_slot) {
  const Buffer sector = make_checksummed_block(get_structure_bytes(anchor));
  for (const uint64_t slot : {first_slot, 1 - first_slot}) {
    CO_RETURN_IF_ERROR(co_await disk.write(DiskLayout::kAnchorOffset + slot * kSectorSize, sector));
    CO_RETURN_IF_ERROR(co_await disk.sync());
  }
  co_return Status();
}

Task<Status> DiskLog::format(Runtime& runtime, Disk& disk, Integrity initial_integrity) {
  const uint64_t time = runtime.get_wall_time();
  return store_anchor(disk, {runtime.get_random_number() | 1, 0, 0, initial_integrity, 0, 0, 0, time}, 0);
}

DiskLog::DiskLog(const Environment& environment, Disk& disk, const DiskLayout& layout)
    : environment_(environment),
      disk_(disk),
      capacity_(layout.log_size),
      max_batch_size_(layout.get_max_batch_size()),
      tasks_(environment.tasks) {}

Integrity DiskLog::get_initial_integrity() const {
  return static_cast<Integrity>(anchor_.initial_integrity.value());
}

Task<Result<bool>> DiskLog::load_anchor() {
  CO_ASSIGN_OR_RETURN(const Buffer sectors, co_await disk_.read(DiskLayout::kAnchorOffset, 2 * kSectorSize));
  bool is_found = false;
  for (const uint64_t slot : {0, 1}) {
    const std::string_view sector = sectors.get_view().substr(slot * kSectorSize, kSectorSize);
    const auto anchor = load_structure<Anchor>(sector);
    if (!has_valid_block_checksum(sector) ||
        !are_valid_positions({anchor.tail, anchor.durable_end}, capacity_))
      continue;
    if (is_found && std::tie(anchor.tail, anchor.durable_end) <= std::tie(anchor_.tail, anchor_.durable_end))
      continue;
    is_found = true;
    anchor_ = anchor;
    spare_anchor_slot_ = 1 - slot;
  }
  co_return is_found;
}

Task<Status> DiskLog::recover(RecordVisitor visit) {
  // A crashed predecessor may have left readable writes that are not durable.
  CO_RETURN_IF_ERROR(co_await disk_.sync());
  CO_ASSIGN_OR_RETURN(const bool has_anchor, co_await load_anchor());
  if (!has_anchor) {
    environment_.count_event("probe_log_anchors_lost");
    anchor_ = {environment_.runtime.get_random_number() | 1, 0, 0, proto::ReplicaState::DAMAGED, 0, 0, 0, 0};
  }

  durable_index_digest_ = anchor_.index_digest;
  const RecordVisitor visit_current = [&](const MetadataRecord& record, ValueLocation location) {
    if (record.type == MetadataRecord::Type::kIndexDigest) {
      if (location.batch_position >= anchor_.durable_end) durable_index_digest_ = record.key.index;
      return;
    }
    const bool is_written_back = record.type == MetadataRecord::Type::kSectors &&
                                 location.get_position() < anchor_.sector_replay_position;
    if (!is_written_back || !GYREFS_GUARD(sector_replay_position)) visit(record, location);
  };

  // Only the last batch can be torn, so a valid batch after an invalid one proves corruption.
  ScanWindow window;
  end_ = anchor_.tail;
  uint64_t position = end_;
  while (position < std::max<uint64_t>(end_, anchor_.durable_end) + 2 * get_max_batch_size()) {
    CO_ASSIGN_OR_RETURN(const uint64_t size, co_await replay_batch(window, position, visit_current));
    if (size == 0) {
      position += kSectorSize;
      continue;
    }
    if (position > end_) damage_end_ = position;
    end_ = position += size;
  }
  if (end_ < anchor_.durable_end) damage_end_ = end_ = anchor_.durable_end;
  if (end_ > anchor_.tail + capacity_) {
    co_return make_error(EIO, fmt::format("the anchors are outdated: the disk log ends at position {}, and "
                                          "has overwritten their tail {}; replace the disk",
                                          end_, anchor_.tail.value()));
  }
  // The damage may include logged sectors.
  if (damage_end_ != 0 && GYREFS_GUARD(write_counter_reset)) anchor_.write_counter = 0;
  durable_end_ = end_;
  CO_RETURN_IF_ERROR(co_await write_anchors(anchor_.tail));
  tasks_.spawn(run_commits());
  tasks_.spawn(run_idle_anchor_writes());
  co_return Status();
}

Task<Result<std::string_view>> DiskLog::read_ahead(ScanWindow& window, uint64_t position, uint64_t size) {
  if (position + size > window.position + window.bytes.size()) {
    CO_ASSIGN_OR_RETURN(window.bytes, co_await read({position, position + get_max_batch_size()}));
    window.position = position;
  }
  co_return window.bytes.get_view().substr(position - window.position, size);
}

Task<Result<std::string_view>> DiskLog::read_batch(ScanWindow& window, uint64_t position) {
  CO_ASSIGN_OR_RETURN(const std::string_view sector, co_await read_ahead(window, position, kSectorSize));
  const auto header = load_structure<BatchHeader>(sector);
  const uint64_t size = get_padded_size(header.size);
  if (header.log_id != anchor_.log_id || header.position != position || size > get_max_batch_size()) {
    co_return std::string_view();
  }
  co_return co_await read_ahead(window, position, size);
}

Task<Result<uint64_t>> DiskLog::replay_batch(ScanWindow& window, uint64_t position,
                                             const RecordVisitor& visit) {
  CO_ASSIGN_OR_RETURN(const std::string_view block, co_await read_batch(window, position));
  if (block.empty()) co_return 0;
  const uint64_t contents_size = load_structure<BatchHeader>(block).size;
  if (!has_valid_contents(block, contents_size)) {
    environment_.count_event("probe_log_batch_invalid");
    co_return 0;
  }
  CO_RETURN_IF_ERROR(visit_records(block.substr(0, contents_size), position, visit));
  co_return block.size();
}

Task<uint64_t> DiskLog::skip_valid_batches(Range positions) {
  ScanWindow window;
  while (!positions.is_empty()) {
    const Result<std::string_view> block = co_await read_batch(window, positions.begin);
    if (!block.ok() || block->empty() || !has_valid_block_checksum(*block)) break;
    positions.begin += block->size();
  }
  co_return positions.begin;
}

Task<> DiskLog::clear_free_sectors(Range offsets) {
  for (uint64_t offset = offsets.begin; offset < offsets.end; offset += kSectorSize) {
    const Mutex::Permit lock = co_await write_mutex_.acquire();
    const uint64_t tail_distance =
        (offset - DiskLayout::kLogOffset + capacity_ - tail_ % capacity_) % capacity_;
    if (tail_ + tail_distance < durable_end_) continue;
    environment_.count_event("probe_free_log_sector_cleared");
    if (!(co_await disk_.write_durably(offset, Buffer::allocate_zeroed(kSectorSize))).ok()) co_return;
  }
}

void DiskLog::set_index_digest(uint64_t digest) {
  index_digest_ = digest;
  if (!queued_batches_.empty()) queued_batches_.back().index_digest = digest;
}

void DiskLog::reserve_batch_space(uint64_t size) {
  GYREFS_CHECK(size <= sizeof(RecordHeader) + get_max_value_size());
  if (queued_batches_.empty() ||
      get_padded_size(queued_batches_.back().contents.size() + size) > get_max_batch_size()) {
    queued_batches_.push_back(
        {end_, std::string(sizeof(BatchHeader) + sizeof(RecordHeader), '\0'), index_digest_});
    batch_queued_.notify_all();
  }
}

ValueLocation DiskLog::append(const MetadataRecord& record) {
  reserve_batch_space(sizeof(RecordHeader) + record.value.size());
  Batch& batch = queued_batches_.back();
  const RecordHeader header{static_cast<uint8_t>(record.type),
                            record.key.space,
                            record.key.replica_set,
                            record.key.owner,
                            record.key.index,
                            record.version.epoch,
                            record.version.counter,
                            record.value.size()};
  batch.contents += get_structure_bytes(header);
  const ValueLocation location{batch.position, static_cast<uint32_t>(batch.contents.size()),
                               header.value_size};
  batch.contents += record.value;
  end_ = batch.position + get_padded_size(batch.contents.size());
  return location;
}

Task<> DiskLog::wait_until_durable(uint64_t end) {
  while (durable_end_ < end) co_await progress_.wait();
}

Task<Result<Buffer>> DiskLog::read(Range positions) {
  if (positions.is_empty()) co_return Buffer();
  const uint64_t end = round_up_to_sector(positions.end);
  BufferList parts;
  for (uint64_t position = positions.begin / kSectorSize * kSectorSize; position < end;) {
    const uint64_t offset = position % capacity_;
    const uint64_t size = std::min(end - position, capacity_ - offset);
    CO_ASSIGN_OR_RETURN(Buffer part, co_await disk_.read(DiskLayout::kLogOffset + offset, size));
    parts.push_back(std::move(part));
    position += size;
  }
  co_return concatenate_buffers(parts).get_slice(positions.begin % kSectorSize, positions.get_length());
}

Task<Status> DiskLog::write_anchors(uint64_t tail) {
  const Mutex::Permit lock = co_await anchor_mutex_.acquire();
  anchor_.tail = std::max<uint64_t>(anchor_.tail, tail);
  if (durable_end_ >= anchor_.durable_end) {
    anchor_.durable_end = durable_end_;
    anchor_.index_digest = durable_index_digest_;
  }
  const Anchor anchor = anchor_;
  CO_RETURN_IF_ERROR(co_await store_anchor(disk_, anchor, spare_anchor_slot_));
  tail_ = anchor.tail;
  write_counter_ = anchor.write_counter;
  progress_.notify_all();
  co_return Status();
}

Task<Status> DiskLog::advance_sector_replay_position(uint64_t position) {
  // After a crash, new records take the positions beyond the durable end.
  co_await wait_until_durable(position);
  anchor_.sector_replay_position = position;
  co_return co_await write_anchors(tail_);
}

Task<Status> DiskLog::advance_write_counter(uint64_t minimum) {
  anchor_.write_counter = std::max<uint64_t>(anchor_.write_counter + 1, minimum);
  co_return co_await write_anchors(tail_);
}

Task<Status> DiskLog::store_scrub_time(WallTime time) {
  anchor_.scrub_time = time;
  co_return co_await write_anchors(tail_);
}

Task<uint32_t> DiskLog::scrub_anchors() {
  uint32_t invalid_count = 0;
  for (const uint64_t slot : {0, 1}) {
    const Mutex::Permit lock = co_await anchor_mutex_.acquire();
    const Result<Buffer> sector =
        co_await disk_.read(DiskLayout::kAnchorOffset + slot * kSectorSize, kSectorSize);
    if (!sector.ok() || has_valid_block_checksum(sector->get_view())) continue;
    spare_anchor_slot_ = slot;
    ++invalid_count;
  }
  co_return invalid_count > 0 && (co_await write_anchors(tail_)).ok() ? invalid_count : 0;
}

Task<Status> DiskLog::commit_batch(Batch batch) {
  const BatchHeader header{anchor_.log_id, batch.position, batch.contents.size()};
  batch.contents.replace(0, sizeof header, get_structure_bytes(header));
  const RecordHeader digest{
      static_cast<uint8_t>(MetadataRecord::Type::kIndexDigest), 0, 0, 0, batch.index_digest, 0, 0, 0};
  batch.contents.replace(sizeof header, sizeof digest, get_structure_bytes(digest));
  const Buffer block = make_checksummed_block(batch.contents);
  if (batch.position + block.size() > tail_ + capacity_) {
    GYREFS_CHECK(on_overflow_ != nullptr);
    Status error = make_error(EIO, fmt::format("the disk log has no space to compact its records from the "
                                               "tail {}, so its anchors may be outdated; replace the disk",
                                               tail_));
    on_overflow_(error);
    co_return error;
  }
  for (uint64_t written_size = 0; written_size < block.size();) {
    const uint64_t offset = (batch.position + written_size) % capacity_;
    const Buffer part =
        block.get_slice(written_size, std::min(block.size() - written_size, capacity_ - offset));
    CO_RETURN_IF_ERROR(co_await disk_.write_durably(DiskLayout::kLogOffset + offset, part));
    written_size += part.size();
  }
  // No other replica could replace this batch.
  if (environment_.config.fault_tolerance == 0)
    CO_RETURN_IF_ERROR(co_await write_spare_anchor(batch.position + block.size(), batch.index_digest));
  durable_end_ = batch.position + block.size();
  durable_index_digest_ = batch.index_digest;
  environment_.count_event("metadata_commit_count");
  progress_.notify_all();
  co_return Status();
}

Task<Status> DiskLog::write_spare_anchor(uint64_t end, uint64_t index_digest) {
  const Mutex::Permit lock = co_await anchor_mutex_.acquire();
  if (end <= anchor_.durable_end) co_return Status();
  anchor_.durable_end = end;
  anchor_.index_digest = index_digest;
  co_return co_await disk_.write_durably(DiskLayout::kAnchorOffset + spare_anchor_slot_ * kSectorSize,
                                         make_checksummed_block(get_structure_bytes(anchor_)));
}

Task<> DiskLog::run_idle_anchor_writes() {
  constexpr Duration kIdleDuration = 100ms;
  while (true) {
    while (durable_end_ <= anchor_.durable_end) co_await progress_.wait();
    const uint64_t end = durable_end_;
    co_await environment_.runtime.sleep_for(kIdleDuration);
    if (end == durable_end_ && !(co_await write_spare_anchor(end, durable_index_digest_)).ok()) co_return;
  }
}

Task<> DiskLog::run_commits() {
  while (true) {
    while (queued_batches_.empty()) co_await batch_queued_.wait();
    const Mutex::Permit lock = co_await write_mutex_.acquire();
    Batch batch = std::move(queued_batches_.front());
    queued_batches_.pop_front();
    if (!(co_await commit_batch(std::move(batch))).ok()) co_return;
  }
}

}  // namespace gyrefs::block
