#pragma once

#include "fs/client/cached_inode.h"
#include "fs/client/run_packer.h"
#include "fs/client/write_log.h"

namespace gyrefs::fs {

// Holds the writes that have returned without a log record, and turns them into dirty writes. A durable
// intent record covers them meanwhile (I4). See docs/internals/buffered-writes.md.
class WriteBuffer {
 public:
  // `schedule_flush` is called after each record, and leads to a call of retire_intent.
  WriteBuffer(const NodeContext& context, WriteLog& log, RunPacker& packer,
              std::function<void(const InodeReference&)> schedule_flush)
      : context_(context),
        log_(log),
        packer_(packer),
        schedule_flush_(std::move(schedule_flush)),
        tasks_(context.tasks) {}

  // Returns true once `range` is in BufferedWrites::writable, and false if it must be written durably. The
  // caller has a write pin on `pinned_range`, which contains `range`.
  Task<bool> cover_range(InodeReference inode, Range range, Range pinned_range);

  // Returns a batch that has the memory and the space for a write of `data` (I11), or null if one of them is
  // lacking. The caller holds no pin (I6), and passes the batch to add_write or discard_batch.
  Task<std::shared_ptr<BufferedBatch>> reserve_batch(InodeId inode, Buffer data);
  // Makes the write visible. The caller has a write pin on its range, which is writable.
  void add_write(const InodeReference& inode, std::shared_ptr<BufferedBatch> batch, uint64_t offset,
                 FileTime time);
  void discard_batch(std::shared_ptr<BufferedBatch> batch);

  // Returns once the writes that have returned are durable, and no earlier intent applies any more.
  Task<> retire_intent(InodeReference inode);
  // Like retire_intent. No later intent covers the bytes of those writes, so they are synced (P1).
  Task<> synchronize(InodeReference inode);
  // Precedes a durable change of `range`, under its write pin.
  Task<> exclude_range(InodeReference inode, Range range);

 private:
  // A write above this size has a batch of its own, and extents before it returns.
  uint64_t get_merge_limit() const;
  Task<Status> inspect_range(InodeReference inode, Range range);
  Task<> extend_intent(InodeReference inode, Range range);
  Task<> retire_locked(InodeReference inode);

  void close_batch(const InodeReference& inode);
  Task<> store_merged_writes(InodeReference inode, std::shared_ptr<BufferedBatch> batch);
  Task<> store_large_write(std::shared_ptr<BufferedBatch> batch, Buffer data,
                           std::shared_ptr<Event> allocated);
  Task<> discard_extents(std::shared_ptr<BufferedBatch> batch);
  Task<> log_when_stored(InodeReference inode, std::shared_ptr<BufferedBatch> batch);
  // Logs one record with the first stored batches. With `retires`, a record that leaves no batch also retires
  // the intent.
  Task<> log_batches(InodeReference inode, bool retires);

  NodeContext context_;
  WriteLog& log_;
  RunPacker& packer_;
  std::function<void(const InodeReference&)> schedule_flush_;
  std::map<InodeId, InodeReference> inodes_with_open_batch_;
  TaskGroup tasks_;
};

}  // namespace gyrefs::fs
