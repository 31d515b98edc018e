#pragma once

#include <deque>
#include <map>

#include "fs/node.h"
#include "fuse/node_table.h"

namespace gyrefs::fuse {

// The dirty pages that the kernel has handed over, until they are durable. An invalidation writes back one
// page at a time, so the kernel's WRITE is answered first, and adjacent pages are written together.
class WritebackQueue {
 public:
  WritebackQueue(const Environment& environment, fs::Node& node)
      : environment_(environment), node_(node), tasks_(environment.tasks) {}

  // `file` must stay open until wait_for_pages has returned.
  void add_pages(NodeReference node, fs::FileHandle file, uint64_t offset, Buffer data);
  // Sets MappingState::failure, because the dirty pages of `node` at `offset` are lost.
  void report_failure(KernelNode& node, uint64_t offset, const Status& status) const;
  bool has_pages(InodeId inode) const { return queues_.contains(inode); }
  bool is_full() const { return byte_count_ >= kMaxByteCount; }
  // Waits for the pages of `inode` that were added before this call. Returns false at `deadline`.
  Task<bool> wait_for_pages(InodeId inode, TimePoint deadline = TimePoint::max());

 private:
  static constexpr uint64_t kMaxByteCount = 32 * kMiB;

  struct Run {
    NodeReference node;
    fs::FileHandle file;
    // The one whose write token covers the pages.
    Incarnation incarnation = kNoIncarnation;
    Range range;
    BufferList data;
  };

  // Disjoint runs, which are written concurrently.
  struct Batch {
    std::vector<Run> runs;
    bool is_started = false;
    Event finished;
  };

  Task<> write_batches(InodeId inode);
  Task<> write_run(Run run);

  Environment environment_;
  fs::Node& node_;
  // One coroutine writes the batches of an inode in order, and then removes its entry.
  std::map<InodeId, std::deque<std::shared_ptr<Batch>>> queues_;
  uint64_t byte_count_ = 0;
  TaskGroup tasks_;
};

}  // namespace gyrefs::fuse
