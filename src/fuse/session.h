#pragma once

#include "fuse/attribute_requests.h"
#include "fuse/data_requests.h"
#include "fuse/device.h"
#include "fuse/namespace_requests.h"

namespace gyrefs::fuse {

// Passes each request of one mount to its handler in *_requests.h, and sends the reply. Event loop only.
// docs/internals/fuse.md explains the kernel's part.
class Session {
 public:
  Session(const Environment& environment, fs::Node& node, std::shared_ptr<Device> device,
          PageCacheTracker& pages, RequestLimit limit, const MountIdentity& mount);

  fs::KernelCacheListener& get_cache_listener() { return cache_; }
  void dispatch_request(Request request);
  // Called under a valid lease. Returns false if no cached size has been set to kSizeMarker since the last
  // call.
  bool remove_size_markers();
  // Ends the requests in progress and closes all files, in bounded time. Later requests fail with ENOTCONN.
  Task<> shut_down(cluster::LeaseListener& supervisor);

 private:
  void forget_lookups(const Request& request);
  void forget_node(NodeId id, uint64_t count);
  Task<> serve_request(Request request);
  Task<Reply> read_pages(const Request& request);
  Task<Reply> handle_timed_request(Request& request);
  Task<Reply> handle_request(Request& request);
  NodeReference get_changed_node(const Request& request) const;
  Task<> refresh_cached_size(NodeReference node);
  Task<bool> wait_for_requests();

  Environment environment_;
  std::shared_ptr<Device> device_;
  NodeTable nodes_{environment_.metrics};
  ThreadTable threads_;
  OpenFileTable files_;
  CallerInspector callers_;
  Authorizer authorizer_;
  // The parent of the tasks of the members below.
  TaskGroup background_tasks_;
  DirectoryTracker directories_;
  KernelCache cache_;
  SessionContext context_;

  LockRequests locks_;
  OpenRequests opens_;
  RenameSerializer renames_;
  NamespaceRequests names_;
  AttributeRequests attributes_;
  DataRequests data_;

  Histogram& read_latency_ = environment_.metrics.get_histogram("read_latency");
  Histogram& write_latency_ = environment_.metrics.get_histogram("write_latency");
  Histogram& metadata_latency_ = environment_.metrics.get_histogram("metadata_latency");
  uint64_t& read_bytes_ = environment_.metrics.get_counter("read_bytes");
  uint64_t& write_bytes_ = environment_.metrics.get_counter("write_bytes");
  uint64_t& io_error_count_ = environment_.metrics.get_counter("io_error_count");
  CallTimer call_timer_{environment_.config.operation_timeout};
  bool is_shutting_down_ = false;
  TaskGroup request_tasks_;
};

}  // namespace gyrefs::fuse
