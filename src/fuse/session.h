#pragma once

#include <absl/container/flat_hash_map.h>

#include <deque>

#include "fs/node.h"
#include "fuse/caller_inspector.h"
#include "fuse/device.h"
#include "fuse/open_file_table.h"
#include "fuse/page_cache_tracker.h"
#include "fuse/short_read_tracker.h"

namespace gyrefs::fuse {

// Translates the requests of one mount into calls of a Node, and answers them. Event loop only.
// The handlers are in the files *_requests.cc. docs/internals/fuse.md explains the kernel's part.
class Session {
 public:
  Session(const Environment& environment, Node& node, std::shared_ptr<Device> device,
          PageCacheTracker& pages);

  void dispatch_request(Request request);
  // Ends the requests in progress and closes all files, in bounded time. Later requests fail with ENOTCONN.
  Task<> shut_down();

 private:
  // Node::run for one method of FileSystem, with copies of `arguments`.
  template <typename Method, typename... Arguments>
  auto call(Method method, Arguments... arguments) {
    return node_.run([=](FileSystem& file_system) { return (file_system.*method)(arguments...); });
  }

  // session.cc
  Task<> serve_request(Request request);
  Task<Reply> handle_request(const Request& request);
  bool has_recent_timeout(InodeId inode) const;
  Task<bool> wait_for_requests();
  bool track_capability_check(const Request& request);

  // namespace_requests.cc
  Task<Reply> look_up_entry(const Request& request);
  Task<Result<Attributes>> look_up_and_retain(InodeId directory, std::string name);
  Task<> close_after_delay(uint64_t number);
  Task<Reply> create_entry(const Request& request, std::string name, NewInode properties);
  Task<Reply> create_and_open_file(const Request& request);
  Task<Reply> link_entry(const Request& request);
  Task<Reply> rename_entry(const Request& request, size_t argument_size);
  Task<Reply> open_directory(const Request& request);
  Task<Reply> read_directory(const Request& request);
  Task<Reply> read_symlink(const Request& request);

  // attribute_requests.cc
  Task<Reply> get_attributes(const Request& request);
  Task<Reply> set_attributes(const Request& request);
  Task<bool> is_requested_truncation(const Request& request, uint64_t size);
  Task<Result<Attributes>> get_file_attributes(FileHandle file);
  Task<> refresh_cached_sizes();
  Task<Reply> get_extended_attribute(const Request& request);
  Task<Reply> list_extended_attributes(const Request& request);
  Task<Reply> set_extended_attribute(const Request& request);
  Task<Reply> get_space_usage();

  // file_requests.cc
  Task<Reply> open_existing_file(const Request& request);
  // Applies O_TRUNC, and then stores the attributes in `attributes`.
  Task<Result<fuse_open_out>> open_file(Attributes& attributes, uint32_t flags, uint32_t open_flags);
  Task<Reply> flush_file(const Request& request);
  Task<Reply> synchronize_file(const Request& request);
  Task<> release_file(uint64_t number);
  Task<Reply> read_file(const Request& request);
  Task<bool> is_continued_short_read(uint32_t thread_id, uint64_t file_number, Range range);
  Task<Reply> write_file(const Request& request);
  Task<Reply> allocate_range(const Request& request);
  Task<Reply> seek_file(const Request& request);
  Task<Reply> copy_file_range(const Request& request);
  Task<Result<uint64_t>> copy_chunk(FileHandle source, FileHandle target, Range range,
                                    uint64_t target_offset);

  // lock_requests.cc
  Task<Reply> test_lock(const Request& request);
  Task<Reply> set_lock(const Request& request);
  Task<Status> wait_for_lock(uint64_t unique, FileHandle file, FileLock lock, TimePoint deadline);
  Task<Status> release_locks(FileHandle file, OpenFileTable::LockOwner owner);
  Task<> release_locks_in_background(FileHandle file, OpenFileTable::LockOwner owner);
  void interrupt_request(uint64_t unique);

  Environment environment_;
  Node& node_;
  std::shared_ptr<Device> device_;
  PageCacheTracker& pages_;
  CallerInspector callers_;
  OpenFileTable files_;
  Histogram& read_latency_;
  Histogram& write_latency_;
  Histogram& metadata_latency_;
  uint64_t& read_bytes_ = environment_.metrics.get_counter("read_bytes");
  uint64_t& write_bytes_ = environment_.metrics.get_counter("write_bytes");
  uint64_t& io_error_count_ = environment_.metrics.get_counter("io_error_count");

  // The inode of each thread whose last request read security.capability.
  absl::flat_hash_map<uint32_t, InodeId> capability_checks_;
  // For each thread that got ESTALE, the number of its next lookups that keep their file alive.
  absl::flat_hash_map<uint32_t, int> retained_lookup_counts_;
  // By file number.
  absl::flat_hash_map<uint64_t, ShortReadTracker> short_reads_;
  // The cancellation event of each lock request that waits.
  std::map<uint64_t, std::shared_ptr<Event>> lock_waits_;
  // The latest interrupts that found no waiting lock request. One can overtake its request.
  std::deque<uint64_t> unmatched_interrupts_;
  // When a request for each inode last timed out.
  std::map<InodeId, TimePoint> timeout_times_;
  bool is_refreshing_sizes_ = false;
  bool is_shutting_down_ = false;

  TaskGroup background_tasks_;
  TaskGroup request_tasks_;
};

}  // namespace gyrefs::fuse
