#pragma once

#include <absl/container/flat_hash_map.h>

#include "fs/load_table.h"
#include "fuse/channel/device.h"
#include "fuse/requests/acl_requests.h"
#include "fuse/requests/file_reopener.h"
#include "fuse/requests/lock_requests.h"

namespace gyrefs::fuse {

// Runs one coroutine for each request: gives it a deadline, calls its handler, and sends the reply.
class RequestServer {
 public:
  // The coroutines belong to `parent_tasks`, because they outlast the tasks of `context` in a shutdown.
  RequestServer(const HandlerContext& context, TaskGroup* parent_tasks, std::shared_ptr<Device> device,
                fs::LoadTable& load)
      : context_(context), device_(std::move(device)), load_(load), request_tasks_(parent_tasks) {}

  void dispatch_request(Request request);
  void handle_acl_change(KernelNode& node) { acl_fetches_.handle_change(node); }

  // The steps of a shutdown. A refused request fails with ENOTCONN.
  // This one also ends the waits that have no deadline.
  void refuse_new_requests();
  // Closes each open file like a RELEASE request.
  void start_release_of_all_files();
  // Also waits for the remaining requests of split writes. Returns true, for run_with_timeout.
  Task<bool> wait_for_requests();
  // Like wait_for_requests, but gives up after `timeout` without a further request of a split call.
  Task<> wait_for_split_calls(Duration timeout);
  // Fails the requests in progress with ENOTCONN, except the changes that can still take effect. Those stay
  // unanswered and listed in SharedState.
  void cancel_requests() { request_tasks_.cancel(); }
  // True if so many RELEASE requests are in progress that the kernel may not have queued further ones.
  bool may_have_withheld_releases() const;
  bool remove_size_markers() { return fuse::remove_size_markers(context_, state_, reopener_); }

 private:
  Task<> serve_request(Request request);
  Task<Reply> handle_timed_request(Request& request, SharedState::RequestEntry& entry);
  bool try_begin_reply(const Request& request);
  // Handles FORGET and INTERRUPT, which get no reply. Returns false for any other request.
  bool handle_one_way_request(const Request& request);
  void interrupt_request(const Request& interrupt);
  Task<> defer_interrupt(uint64_t unique);
  Task<Reply> handle_request(Request& request);
  Task<Reply> route_request(Request& request);

  const HandlerContext& context_;
  std::shared_ptr<Device> device_;
  fs::LoadTable& load_;
  SharedState& state_ = *device_->get_shared_state();
  MetadataCache* const metadata_cache_ = context_.entries.find_metadata_cache();
  LockRequests locks_{context_};
  FileReopener reopener_{context_};
  AclFetchServer acl_fetches_{context_, *device_};
  Histogram& read_latency_ = context_.metrics.get_histogram("read_latency");
  Histogram& write_latency_ = context_.metrics.get_histogram("write_latency");
  Histogram& metadata_latency_ = context_.metrics.get_histogram("metadata_latency");
  uint64_t& read_bytes_ = context_.metrics.get_counter("read_bytes");
  uint64_t& write_bytes_ = context_.metrics.get_counter("write_bytes");
  uint64_t& io_error_count_ = context_.metrics.get_counter("io_error_count");
  // The Request::cancellation of each request in progress, by its unique id.
  absl::flat_hash_map<uint64_t, std::shared_ptr<Event>> cancellations_;
  int pending_release_count_ = 0;
  bool is_shutting_down_ = false;
  TimePoint last_accepted_request_time_;
  TaskGroup request_tasks_;
};

}  // namespace gyrefs::fuse
