#include "fs/client/write_buffer.h"

#include "base/invariant.h"
#include "fs/client/file_reader.h"
#include "fs/client/metanode_client.h"
#include "fs/inode_format.h"
#include "fs/inode_salvage.h"

namespace gyrefs::fs {
namespace {

// An intent ends this far beyond its write, times BufferedWrites::intent_distance_factor.
constexpr uint64_t kIntentDistanceUnit = 64 * kKiB;
constexpr uint64_t kMaxIntentDistanceFactor = 256;
constexpr size_t kMaxIntentRangeCount = 64;
constexpr size_t kMaxBufferableRangeCount = 4096;
// A batch is closed once it has this many times the bytes of the largest write that is merged.
constexpr uint64_t kBatchSizeFactor = 4;
// The memory for the bookkeeping of a write.
constexpr uint64_t kWriteOverhead = 256;

uint64_t count_inline_bytes(const std::vector<Mapping>& mappings) {
  uint64_t byte_count = 0;
  for (const Mapping& mapping : mappings) byte_count += mapping.data.size();
  return byte_count;
}

}  // namespace

uint64_t WriteBuffer::get_merge_limit() const {
  return std::max(context_.config.logged_payload_limit, std::min(context_.config.log_size / 32, 256 * kKiB));
}

Task<bool> WriteBuffer::cover_range(InodeReference inode, Range range, Range pinned_range) {
  BufferedWrites& state = inode->dirty.buffered;
  if (state.writable.contains(range)) co_return true;
  const Mutex::Permit lock = co_await state.mutex.acquire();
  if (state.inspected.get_range_count() + state.bufferable.get_range_count() > kMaxBufferableRangeCount)
    state.inspected = state.bufferable = {};
  // A range with more mappings than one reply has is no hole.
  if (const std::vector<Range> gaps = state.inspected.get_gaps(range); !gaps.empty()) {
    if (!(co_await inspect_range(inode, {gaps.front().begin, pinned_range.end})).ok()) co_return false;
  }
  if (state.writable.contains(range)) co_return true;
  if (!state.bufferable.contains(range) || state.in_doubt.get_range_count() >= kMaxIntentRangeCount ||
      log_.is_under_pressure())
    co_return false;
  co_await extend_intent(inode, range);
  co_return true;
}

// Adds the holes at the start of the pinned `range` to the bufferable ranges.
Task<Status> WriteBuffer::inspect_range(InodeReference inode, Range range) {
  // Taken first, because a flush may complete while the reply travels.
  RangeSet mapped;
  const auto add_mappings = [&mapped](const MappingMessages& mappings) {
    for (const proto::FileMapping& mapping : mappings)
      mapped.insert({mapping.offset(), mapping.offset() + mapping.length()});
  };
  for (const DirtyWrites::Write& write : inode->dirty.get_writes()) {
    if (GYREFS_GUARD(buffer_dirty_bytes)) add_mappings(write.record.mappings());
  }
  CO_ASSIGN_OR_RETURN(const auto reply, co_await fetch_committed_map(context_, *inode, range));
  if (GYREFS_GUARD(buffer_synced_bytes)) add_mappings(reply.mappings());
  range.end = reply.end();
  BufferedWrites& state = inode->dirty.buffered;
  state.inspected.insert(range);
  for (const Range hole : mapped.get_gaps(range.intersect({0, kMaxFileSize}))) state.bufferable.insert(hole);
  co_return Status();
}

Task<> WriteBuffer::extend_intent(InodeReference inode, Range range) {
  BufferedWrites& state = inode->dirty.buffered;
  if (state.is_in_doubt())
    state.intent_distance_factor = std::min(2 * state.intent_distance_factor, kMaxIntentDistanceFactor);
  const Range window{range.begin, range.end + kIntentDistanceUnit * state.intent_distance_factor};
  state.in_doubt.insert(window.intersect(state.bufferable.find_range(range.begin).value()));

  proto::WriteRecord record;
  record.set_kind(proto::WriteRecord::INTENT);
  record.set_inode(inode->id);
  inode->publication.latest_time.serialize(record);
  for (const Range part : state.in_doubt.get_ranges())
    Mapping{.range = part}.serialize(*record.mutable_intent()->add_ranges());
  const storage::LogPosition position = log_.get_next_position();
  schedule_flush_(inode);
  co_await log_.append(record);
  context_.count_event("intent_count");
  if (state.intent_position != 0) log_.retire(state.intent_position);
  state.intent_position = position;
  if (!GYREFS_GUARD(intent_retention)) log_.retire(std::exchange(state.intent_position, 0));
  state.writable = state.in_doubt;
}

Task<std::shared_ptr<BufferedBatch>> WriteBuffer::reserve_batch(InodeId inode, Buffer data) {
  const auto batch = std::make_shared<BufferedBatch>();
  const uint64_t memory_size = data.size() + kWriteOverhead;
  std::optional<Semaphore::Permit> permit = context_.write_buffer_memory.try_acquire(memory_size);
  if (!permit) {
    while (!inodes_with_open_batch_.empty())
      close_batch(InodeReference(inodes_with_open_batch_.begin()->second));
    permit = co_await context_.write_buffer_memory.acquire(memory_size);
  }
  batch->memory_permits.push_back(*std::move(permit));
  batch->contents.overwrite(Mapping::make_inline(0, data));
  batch->is_closed = data.size() > get_merge_limit();

  const uint64_t record_size = batch->is_closed ? estimate_extent_mapping_size(data.size()) : data.size();
  auto reservation =
      co_await context_.metadata_admission.reserve_for_write(block::MetadataUse::kGrowth, inode, record_size);
  if (!reservation.ok()) co_return nullptr;
  batch->reservation = *std::move(reservation);
  if (!batch->is_closed) {
    const Status status = co_await context_.extents.ensure_space(data.size(), {}, /*is_speculative=*/true);
    co_return status.ok() ? batch : nullptr;
  }
  const auto allocated = std::make_shared<Event>();
  tasks_.spawn(store_large_write(batch, std::move(data), allocated));
  if (GYREFS_GUARD(buffer_allocation)) co_await allocated->wait();
  co_return std::ranges::any_of(batch->stored_mappings, is_lost) ? nullptr : batch;
}

// The mappings start at 0, because the offset of an append is not known yet.
Task<> WriteBuffer::store_large_write(std::shared_ptr<BufferedBatch> batch, Buffer data,
                                      std::shared_ptr<Event> allocated) {
  const auto extents = co_await context_.extents.write_behind(data, *allocated);
  batch->stored_mappings =
      extents.ok() ? map_extents(0, *extents) : std::vector{make_lost_mapping({0, data.size()})};
  allocated->set();
  batch->stored.set();
}

void WriteBuffer::discard_batch(std::shared_ptr<BufferedBatch> batch) {
  if (batch->is_closed) tasks_.spawn(discard_extents(std::move(batch)));
}

Task<> WriteBuffer::discard_extents(std::shared_ptr<BufferedBatch> batch) {
  co_await batch->stored.wait();
  for (const Mapping& mapping : batch->stored_mappings) {
    if (!is_lost(mapping)) context_.extents.discard(std::array{mapping.get_extent()});
  }
}

void WriteBuffer::add_write(const InodeReference& inode, std::shared_ptr<BufferedBatch> batch,
                            uint64_t offset, FileTime time) {
  BufferedWrites& state = inode->dirty.buffered;
  const Mapping mapping =
      Mapping::make_inline(offset, std::exchange(batch->contents, {}).get_mappings().front().data);
  GYREFS_CHECK_INVARIANT(I4, state.writable.contains(mapping.range));
  if (batch->is_closed) {
    close_batch(inode);
    batch->stored_offset = offset;
    tasks_.spawn(log_when_stored(inode, batch));
    state.batches.push_back(batch);
  } else if (inodes_with_open_batch_.try_emplace(inode->id, inode).second) {
    state.batches.push_back(batch);
  } else {
    state.batches.back()->reservation.merge(std::move(batch->reservation));
    state.batches.back()->memory_permits.push_back(std::move(batch->memory_permits.front()));
  }

  BufferedBatch& target = *state.batches.back();
  target.contents.overwrite(mapping);
  proto::DirtyState summary;
  time.serialize(summary);
  summary.set_end(mapping.range.end);
  summary.set_byte_count(mapping.range.get_length());
  summary.set_touched_block_count(count_touched_blocks(mapping.range));
  merge_dirty_state(target.summary, summary);
  inode->cache_write(mapping);
  context_.count_event("buffered_write_count");
  // A writer that waits for memory needs a closed batch.
  const uint64_t batch_size = target.summary.byte_count() + kWriteOverhead * target.memory_permits.size();
  if (batch_size >= kBatchSizeFactor * get_merge_limit() || !context_.write_buffer_memory.try_acquire(0))
    close_batch(inode);
}

void WriteBuffer::close_batch(const InodeReference& inode) {
  if (inodes_with_open_batch_.erase(inode->id) == 0) return;
  const std::shared_ptr<BufferedBatch>& batch = inode->dirty.buffered.batches.back();
  batch->is_closed = true;
  tasks_.spawn(store_merged_writes(inode, batch));
}

// What is not packed stays inline, under the reservation of the batch (I11).
Task<> WriteBuffer::store_merged_writes(InodeReference inode, std::shared_ptr<BufferedBatch> batch) {
  std::vector<Mapping> runs = join_inline_runs(batch->contents.get_mappings());
  MappingSet payloads;
  for (const Mapping& run : runs) payloads.overwrite(run);
  if (count_inline_bytes(runs) > context_.config.logged_payload_limit) {
    for (const Mapping& mapping : co_await packer_.pack_file_runs(inode, std::move(runs)))
      payloads.overwrite(mapping);
  }
  batch->stored_mappings = payloads.get_mappings();
  batch->stored.set();
  co_await log_when_stored(std::move(inode), std::move(batch));
}

Task<> WriteBuffer::log_when_stored(InodeReference inode, std::shared_ptr<BufferedBatch> batch) {
  co_await batch->stored.wait();
  batch.reset();
  BufferedWrites& state = inode->dirty.buffered;
  const Mutex::Permit lock = co_await state.mutex.acquire();
  while (!state.batches.empty() && state.batches.front()->stored.is_set())
    co_await log_batches(inode, /*retires=*/false);
}

Task<> WriteBuffer::log_batches(InodeReference inode, bool retires) {
  BufferedWrites& state = inode->dirty.buffered;
  proto::DirtyState summary;
  std::vector<Mapping> mappings;
  size_t batch_count = 0;
  for (const std::shared_ptr<BufferedBatch>& batch : state.batches) {
    if (!batch->stored.is_set() || count_inline_bytes(mappings) > get_merge_limit()) break;
    ++batch_count;
    merge_dirty_state(summary, batch->summary);
    log_.attach_reservation(std::move(batch->reservation));
    for (Mapping mapping : batch->stored_mappings) {
      mapping.range = {mapping.range.begin + batch->stored_offset, mapping.range.end + batch->stored_offset};
      if (is_lost(mapping)) {
        context_.logger.error("inode {}: no space is left to repeat the buffered write at offset {}",
                              inode->id, mapping.range.begin);
        state.has_lost_writes = true;
      }
      mappings.push_back(std::move(mapping));
    }
  }
  retires &= batch_count == state.batches.size();

  proto::WriteRecord record;
  record.set_kind(batch_count > 0 ? proto::WriteRecord::WRITE : proto::WriteRecord::INTENT);
  record.set_inode(inode->id);
  record.set_sequence(log_.get_next_position());
  FileTime::parse(summary).serialize(record);
  record.set_minimum_size(summary.end());
  serialize_mappings(mappings, *record.mutable_mappings());
  if (retires && GYREFS_GUARD(intent_retirement)) record.mutable_intent();
  if (batch_count > 0) inode->dirty.push_back(record);
  schedule_flush_(inode);
  co_await log_.append(record);
  if (batch_count == 0) log_.retire(record.sequence());

  state.batches.erase(state.batches.begin(), state.batches.begin() + static_cast<ptrdiff_t>(batch_count));
  for (const Mapping& mapping : mappings) {
    inode->contents.mappings.overwrite(mapping);
    inode->contents.restore_buffered_writes(state, mapping.range);
  }
  if (!retires) co_return;
  if (state.intent_position != 0) log_.retire(std::exchange(state.intent_position, 0));
  state.in_doubt = {};
  state.intent_distance_factor = divide_rounding_up(state.intent_distance_factor, 2);
}

Task<> WriteBuffer::retire_locked(InodeReference inode) {
  BufferedWrites& state = inode->dirty.buffered;
  state.writable = {};
  close_batch(inode);
  for (const std::shared_ptr<BufferedBatch>& batch : state.batches) co_await batch->stored.wait();
  while (state.is_in_doubt()) co_await log_batches(inode, /*retires=*/true);
}

Task<> WriteBuffer::retire_intent(InodeReference inode) {
  const Mutex::Permit lock = co_await inode->dirty.buffered.mutex.acquire();
  co_await retire_locked(inode);
}

Task<> WriteBuffer::synchronize(InodeReference inode) {
  BufferedWrites& state = inode->dirty.buffered;
  const Mutex::Permit lock = co_await state.mutex.acquire();
  co_await retire_locked(inode);
  if (GYREFS_GUARD(buffer_synchronization)) state.inspected = state.bufferable = {};
}

Task<> WriteBuffer::exclude_range(InodeReference inode, Range range) {
  BufferedWrites& state = inode->dirty.buffered;
  if (GYREFS_GUARD(buffer_exclusion)) state.bufferable.erase(range);
  if (state.in_doubt.overlaps(range) && GYREFS_GUARD(durable_write_retirement)) co_await retire_intent(inode);
}

}  // namespace gyrefs::fs
