#pragma once

#include "fuse/caller/call_watcher.h"
#include "fuse/channel/device.h"
#include "fuse/requests/request_router.h"

namespace gyrefs::fuse {

// Runs one coroutine for each request: gives it a deadline, has RequestRouter handle it, and sends the reply.
class RequestServer {
 public:
  // The coroutines belong to `parent_tasks`, because they outlast the tasks of `context` in a shutdown.
  RequestServer(const SessionContext& context, TaskGroup* parent_tasks, std::shared_ptr<Device> device,
                RequestRouter& router)
      : context_(context), device_(std::move(device)), router_(router), request_tasks_(parent_tasks) {}

  void dispatch_request(Request request);

  // The steps of a shutdown. A refused or cancelled request fails with ENOTCONN.
  void refuse_new_requests() { is_shutting_down_ = true; }
  // Closes each open file like a RELEASE request.
  void start_release_of_all_files();
  // Also waits for the remaining requests of split writes. Returns true, for run_with_timeout.
  Task<bool> wait_for_requests();
  void cancel_requests() { request_tasks_.cancel(); }
  // True if so many RELEASE requests are in progress that the kernel may not have queued further ones.
  bool may_have_withheld_releases() const;

 private:
  Task<> serve_request(Request request);
  Task<Reply> handle_timed_request(Request& request, SharedState::RequestEntry& entry);
  bool try_begin_reply(const Request& request);

  SessionContext context_;
  std::shared_ptr<Device> device_;
  RequestRouter& router_;
  Histogram& read_latency_ = context_.metrics.get_histogram("read_latency");
  Histogram& write_latency_ = context_.metrics.get_histogram("write_latency");
  Histogram& metadata_latency_ = context_.metrics.get_histogram("metadata_latency");
  uint64_t& read_bytes_ = context_.metrics.get_counter("read_bytes");
  uint64_t& write_bytes_ = context_.metrics.get_counter("write_bytes");
  uint64_t& io_error_count_ = context_.metrics.get_counter("io_error_count");
  CallTimer call_timer_{context_.config.operation_timeout};
  CallWatcher call_watcher_{context_};
  int pending_release_count_ = 0;
  bool is_shutting_down_ = false;
  TaskGroup request_tasks_;
};

}  // namespace gyrefs::fuse
