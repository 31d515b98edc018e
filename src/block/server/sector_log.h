#pragma once

#include <absl/container/btree_map.h>

#include "block/server/disk_log.h"

namespace gyrefs::block {

// Makes small writes of the data area durable as records of the disk log, where they share one disk write
// with each other and with versioned blocks. The sectors stay in memory until a write-back has coalesced them
// into the data area, synced it, and moved the anchor's replay position past their records. Offsets are disk
// offsets in bytes. After a disk failure, no wait ends.
class SectorLog {
 public:
  SectorLog(const Environment& environment, Disk& disk, const DiskLayout& layout, DiskLog& log)
      : environment_(environment), disk_(disk), layout_(layout), log_(log), tasks_(environment.tasks) {}

  // Buffers a record that the recovery of the log has found.
  void restore_record(const MetadataRecord& record, ValueLocation location);
  // Called once the log is recovered.
  void start_write_back() { tasks_.spawn(run_write_backs()); }

  bool can_buffer(uint64_t size) const;
  // `data` is durable once the log is. The caller has checked can_buffer and the space of the log.
  void append(uint64_t offset, const Buffer& data);
  // Reads the data area as if every buffered sector had been written back.
  Task<Result<Buffer>> read(uint64_t offset, size_t size);
  // Returns the bytes of `range` that await a write-back.
  uint64_t count_buffered_bytes(Range range) const;
  // Appends the sectors of `data` that replace such bytes, under the conditions of append. Once the log is
  // durable, neither a write-back nor a replay undoes a write of `data` that bypasses the log.
  void replace_buffered_sectors(uint64_t offset, const Buffer& data);
  // Afterwards, until its next suspension, the caller may start a write of `range` that bypasses the log:
  // neither a write-back nor a replay will overwrite it.
  Task<> write_back_range(Range range);
  // Afterwards the log may discard the batches before `position`, which is at most its durable end.
  Task<> write_back_before(uint64_t position);

 private:
  // The records of one write-back.
  struct SectorBuffer {
    absl::btree_map<uint64_t, Buffer> sectors_by_offset;
    // Includes overwritten sectors, whose memory may still be held.
    uint64_t size = 0;
    // The log positions from the first record's value to the end of the last.
    Range positions;
    TimePoint deadline = TimePoint::max();

    bool overlaps(Range range) const;
    bool has_record_before(uint64_t position) const { return size > 0 && positions.begin < position; }
  };

  bool is_buffered(Range range) const { return open_.overlaps(range) || closed_.overlaps(range); }
  void buffer_sectors(uint64_t offset, const Buffer& data, ValueLocation location);
  // Returns when a write-back has finished.
  Task<> force_write_back();
  Task<Status> write_back_buffer();
  Task<> run_write_backs();

  Environment environment_;
  Disk& disk_;
  DiskLayout layout_;
  DiskLog& log_;
  // Receives new records.
  SectorBuffer open_;
  // Is being written back.
  SectorBuffer closed_;
  Condition deadline_changed_;
  Condition write_back_finished_;
  TaskGroup tasks_;
};

}  // namespace gyrefs::block
