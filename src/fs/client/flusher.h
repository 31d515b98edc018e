#pragma once

#include "fs/client/inode_cache.h"
#include "fs/client/run_packer.h"
#include "fs/client/write_buffer.h"
#include "fs/client/write_log.h"

namespace gyrefs::fs {

// Sends dirty writes to their metanodes in batches.
class Flusher {
 public:
  Flusher(const NodeContext& context, InodeCache& inodes, WriteLog& log, RunPacker& packer);

  // Returns once the metanode has durably committed the writes that were logged or buffered before the call
  // (I5). The buffered ones then count as synced.
  Task<> flush(InodeReference inode);
  Task<> flush_all();
  // Flushes within Config::flush_interval, or at once if the log is filling. Continued writes to a shared
  // file are flushed less often, but an intent is always retired within that interval.
  void schedule_flush(const InodeReference& inode);
  // Returns the node's data tokens on `range` in the background.
  void start_token_release(const InodeReference& inode, Range range);

  // Waits until the dirty writes of `inode` are durable in the log.
  Task<> wait_until_logged(const CachedInode& inode) {
    return log_.wait_until_durable(inode.dirty.get_last_position());
  }
  WriteBuffer& get_buffer() { return buffer_; }
  proto::DirtyState get_dirty_state(const CachedInode& inode) const {
    return inode.dirty.summarize(log_.get_durable_position());
  }

 private:
  Task<> flush_records(InodeReference inode, storage::LogPosition last_position);
  Task<> run_flush_timer();
  // Returns within Config::flush_interval, or once the log is under pressure.
  Task<> wait_for_flush_timer();
  Task<> run_scheduled_retirement(InodeReference inode);
  // Both return the sequence of the last write to flush, 0 for none, or kInfinity for all.
  Task<storage::LogPosition> wait_until_flush_is_due(const CachedInode& inode);
  storage::LogPosition select_due_writes(const CachedInode& inode, TimePoint deadline) const;
  Task<> run_scheduled_flush(InodeReference inode);
  Task<> flush_batch(InodeReference inode, storage::LogPosition last_position);
  Task<> coalesce_payloads(InodeReference inode, std::vector<proto::WriteRecord>& records);

  NodeContext context_;
  InodeCache& inodes_;
  WriteLog& log_;
  RunPacker& packer_;
  WriteBuffer buffer_{context_, log_, packer_, std::bind_front(&Flusher::schedule_flush, this)};
  bool has_flush_timer_ = false;
  Condition flush_due_;
  TaskGroup tasks_;
};

}  // namespace gyrefs::fs
