#include "block/server/sector_log.h"

#include "runtime/combinators.h"

namespace gyrefs::block {
namespace {

// A write-back starts at this size or age of the open buffer.
constexpr uint64_t kWriteBackSize = 4 * kMiB;
constexpr Duration kWriteBackDelay = 100ms;
constexpr uint64_t kMaxBufferedSize = 4 * kWriteBackSize;
// A write-back has about this many bytes in flight, which bounds the device queue in front of a log commit.
constexpr uint64_t kWriteBackStepSize = 256 * kKiB;

}  // namespace

bool SectorLog::SectorBuffer::overlaps(Range range) const {
  const auto sector = sectors_by_offset.lower_bound(range.begin);
  return sector != sectors_by_offset.end() && sector->first < range.end;
}

void SectorLog::restore_record(const MetadataRecord& record, ValueLocation location) {
  const uint64_t offset = record.key.index;
  if (!layout_.is_in_data_area(offset, record.value.size())) return;
  environment_.count_event("probe_sector_record_replayed");
  buffer_sectors(offset, Buffer::copy_from(record.value), location);
}

bool SectorLog::can_buffer(uint64_t size) const {
  return open_.size + closed_.size + size <= kMaxBufferedSize;
}

void SectorLog::append(uint64_t offset, const Buffer& data) {
  const MetadataRecord record{MetadataRecord::Type::kSectors, {.index = offset}, {}, data.get_view()};
  buffer_sectors(offset, data, log_.append(record));
  environment_.metrics.get_counter("logged_sector_bytes") += data.size();
}

void SectorLog::buffer_sectors(uint64_t offset, const Buffer& data, ValueLocation location) {
  for (uint64_t begin = 0; begin < data.size(); begin += kSectorSize) {
    open_.sectors_by_offset[offset + begin] = data.get_slice(begin, kSectorSize);
  }
  const bool is_first = open_.size == 0;
  open_.size += data.size();
  open_.positions = {is_first ? location.get_position() : open_.positions.begin,
                     location.get_position() + location.size};
  if (is_first || open_.size >= kWriteBackSize) {
    open_.deadline = environment_.runtime.get_time() + (is_first ? kWriteBackDelay : 0s);
    deadline_changed_.notify_all();
  }
}

Task<Result<Buffer>> SectorLog::read(uint64_t offset, size_t size) {
  // Collected first, because a write-back may finish during the disk read.
  absl::btree_map<uint64_t, Buffer> buffered;
  for (const SectorBuffer* buffer : {&open_, &closed_}) {
    const auto& sectors = buffer->sectors_by_offset;
    buffered.insert(sectors.lower_bound(offset), sectors.lower_bound(offset + size));
  }
  Buffer result;
  if (buffered.size() * kSectorSize == size) {
    result = Buffer::allocate(size);
  } else {
    CO_ASSIGN_OR_RETURN(result, co_await disk_.read(offset, size));
  }
  if (!buffered.empty()) environment_.count_event("probe_buffered_sectors_read");
  for (const auto& [sector_offset, sector] : buffered) {
    std::memcpy(result.data() + (sector_offset - offset), sector.data(), kSectorSize);
  }
  co_return result;
}

uint64_t SectorLog::count_buffered_bytes(Range range) const {
  uint64_t byte_count = 0;
  for (uint64_t offset = range.begin; offset < range.end; offset += kSectorSize) {
    if (is_buffered({offset, offset + kSectorSize})) byte_count += kSectorSize;
  }
  return byte_count;
}

void SectorLog::replace_buffered_sectors(uint64_t offset, const Buffer& data) {
  for (uint64_t begin = 0; begin < data.size(); begin += kSectorSize) {
    if (!is_buffered({offset + begin, offset + begin + kSectorSize})) continue;
    environment_.count_event("probe_buffered_sector_replaced");
    // A slice would keep all of `data` in memory.
    append(offset + begin, Buffer::copy_from(data.get_view().substr(begin, kSectorSize)));
  }
}

Task<> SectorLog::write_back_range(Range range) {
  if (!GYREFS_GUARD(overlap_write_back)) co_return;
  while (is_buffered(range)) {
    environment_.count_event("probe_write_waited_for_write_back");
    co_await force_write_back();
  }
}

Task<> SectorLog::write_back_before(uint64_t position) {
  if (!GYREFS_GUARD(trim_write_back)) co_return;
  while (open_.has_record_before(position) || closed_.has_record_before(position)) {
    environment_.count_event("probe_log_compactor_waited_for_write_back");
    co_await force_write_back();
  }
}

Task<> SectorLog::force_write_back() {
  if (closed_.size == 0) {
    open_.deadline = environment_.runtime.get_time();
    deadline_changed_.notify_all();
  }
  co_await write_back_finished_.wait();
}

Task<Status> SectorLog::write_back_buffer() {
  const auto& sectors = closed_.sectors_by_offset;
  for (auto sector = sectors.begin(); sector != sectors.end();) {
    std::vector<Task<Status>> writes;
    for (uint64_t step_size = 0; sector != sectors.end() && step_size < kWriteBackStepSize;) {
      const uint64_t offset = sector->first;
      BufferList run;
      while (sector != sectors.end() && sector->first == offset + run.size() * kSectorSize &&
             run.size() * kSectorSize < kWriteBackStepSize) {
        run.push_back((sector++)->second);
      }
      step_size += run.size() * kSectorSize;
      writes.push_back(disk_.write(offset, concatenate_buffers(run)));
    }
    for (const Status& status : co_await collect_all(environment_.runtime, std::move(writes))) {
      CO_RETURN_IF_ERROR(status);
    }
  }
  CO_RETURN_IF_ERROR(co_await disk_.sync());
  environment_.count_event("sector_write_back_count");
  co_return co_await log_.advance_sector_replay_position(closed_.positions.end);
}

Task<> SectorLog::run_write_backs() {
  while (true) {
    while (environment_.runtime.get_time() < open_.deadline) {
      co_await deadline_changed_.wait_until(open_.deadline);
    }
    closed_ = std::exchange(open_, {});
    if (!(co_await write_back_buffer()).ok()) co_return;
    closed_ = {};
    write_back_finished_.notify_all();
  }
}

}  // namespace gyrefs::block
