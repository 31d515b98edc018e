#pragma once

#include <map>

#include "fs/node.h"
#include "fuse/caller/call_tracker.h"

namespace gyrefs::fuse {

// The arguments of a write whose thread is blocked, and has not sent its request yet.
struct QueuedWrite {
  uint64_t offset = 0;
  uint64_t size = 0;
  std::vector<iovec> buffers;
  // The kernel grants the inode lock in the order of these times of get_boot_time.
  TimePoint block_time;
};

// Returns the positional write to `inode` in which `thread` is blocked, if any. Blocks like CallerThread.
Result<std::optional<QueuedWrite>> find_queued_write(const CallerThread& thread, InodeId inode);

// The kernel sends the extending writes of a file one at a time, so the ranks of a mount would have only one
// payload in flight. This class finds the threads that wait for the kernel's inode lock, copies their data,
// and passes it to FileSystem::prepare_write. Only a WRITE with the same bytes uses the result, so a wrong
// guess costs only time. See docs/internals/calls.md.
class WritePrefetcher {
 public:
  // A smaller payload takes less time than its inspection and copy, and a larger one fills a link by itself.
  static constexpr uint64_t kMinWriteSize = 128 * kKiB;
  static constexpr uint64_t kMaxWriteSize = 64 * kMiB;

  WritePrefetcher(const Environment& environment, fs::Node& node, CallTracker& calls)
      : environment_(environment), node_(node), calls_(calls), tasks_(environment.tasks) {}

  // The thread of `request` may write to the open file `file_number` of the kernel's inode `node_id`.
  void add_writer(const Request& request, NodeId node_id, uint64_t file_number, fs::FileHandle file);
  // For the RELEASE of the file `file_number`.
  void forget_file(NodeId node_id, uint64_t file_number);
  // Runs `write`, which commits the call of the WRITE `request`. With `may_extend`, its thread may hold the
  // inode lock exclusively, and the writes of the other threads are prefetched meanwhile.
  Task<Status> run_write(const Request& request, fs::FileHandle file, bool may_extend, Task<Status> write);

 private:
  struct Writer {
    bool awaits_prefetch() const { return queued_write && !has_request && prefetch == nullptr; }
    void drop_queued_write() {
      queued_write.reset();
      prefetch.reset();
    }

    uint32_t thread_id = 0;
    uint32_t user_id = 0;
    uint64_t file_number = 0;
    fs::FileHandle file;
    bool has_request = false;
    // The offset and the end time of its last write. Ranks tend to queue in the order of those times.
    std::optional<uint64_t> last_offset;
    TimePoint last_write_time = TimePoint::min();
    // Its next write is expected from this time on: its last write, or the start of the first burst after
    // that.
    TimePoint idle_start_time = TimePoint::min();
    TimePoint inspection_time = TimePoint::min();
    // Both last until the end of the thread's next write. `prefetch` runs prefetch_write for `queued_write`.
    std::optional<QueuedWrite> queued_write;
    std::unique_ptr<TaskGroup> prefetch;
  };
  struct FileState {
    // By thread id.
    std::map<uint32_t, std::shared_ptr<Writer>> writers;
    size_t extension_count = 0;
    TimePoint extension_end_time = TimePoint::min();
    Condition extension_started;
    bool has_search_task = false;
    bool has_dispatch_task = false;
  };

  void begin_burst(FileState& state) const;
  Task<> search_writers(InodeId inode, std::shared_ptr<FileState> state);
  Task<> inspect_writers(InodeId inode, std::shared_ptr<FileState> state,
                         std::vector<std::shared_ptr<Writer>> writers);
  // Returns the writers that await a prefetch, in the order of the inode lock.
  static std::vector<std::shared_ptr<Writer>> list_queued_writers(const FileState& state);
  Task<> dispatch_prefetches(std::shared_ptr<FileState> state);
  Task<> prefetch_write(Writer& writer, QueuedWrite write, Semaphore::Permit memory,
                        Semaphore::Permit transfer);

  Environment environment_;
  fs::Node& node_;
  CallTracker& calls_;
  // Counts the bytes of the copies.
  Semaphore memory_{environment_.config.write_prefetch_size};
  // Counts the writes that are being copied or stored. More would only lengthen the queues of the network.
  Semaphore transfers_{4};
  std::map<NodeId, std::shared_ptr<FileState>> files_;
  TaskGroup tasks_;
};

}  // namespace gyrefs::fuse
