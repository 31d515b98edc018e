#include "fuse/requests/request_server.h"

#include <absl/cleanup/cleanup.h>

#include "base/timeouts.h"
#include "fuse/channel/connection.h"

namespace gyrefs::fuse {
namespace {

// A worker thread sends a reply of at least this size, because the kernel copies it during the call.
constexpr size_t kLargeReplySize = 256 * kKiB;
constexpr Duration kSplitWritePollInterval = 1ms;
constexpr Duration kSeekRetryInterval = 20ms;

bool is_change(uint32_t opcode) {
  static constexpr std::array kOpcodes{
      FUSE_WRITE,       FUSE_FALLOCATE, FUSE_COPY_FILE_RANGE, FUSE_SETATTR, FUSE_SETXATTR,
      FUSE_REMOVEXATTR, FUSE_CREATE,    FUSE_MKNOD,           FUSE_MKDIR,   FUSE_SYMLINK,
      FUSE_LINK,        FUSE_UNLINK,    FUSE_RMDIR,           FUSE_RENAME,  FUSE_RENAME2};
  return std::ranges::find(kOpcodes, opcode) != kOpcodes.end();
}

}  // namespace

void RequestServer::dispatch_request(Request request) {
  const fuse_in_header& header = request.header;
  if (router_.handle_one_way_request(request)) return;
  // Not left to the handler, because start_receiving_closes waits only for the dispatch.
  if (header.opcode == FUSE_RELEASE) context_.files.drop_claim(request.get_argument<fuse_release_in>().fh);
  // A request that concerns no inode has the node id 0.
  request.node = context_.nodes.find_node(std::max<NodeId>(header.nodeid, FUSE_ROOT_ID));
  // After an error, a split write would return a short count although it has taken effect as a whole.
  if ((is_shutting_down_ && !router_.get_data().continues_write(request)) || request.node == nullptr) {
    return device_->send_reply(header.unique, make_error(is_shutting_down_ ? ENOTCONN : ESTALE))
        .IgnoreError();
  }
  const TimePoint now = context_.runtime.get_time();
  request.inode = request.node->attributes.inode;
  context_.threads.begin_request(request, now);
  request_tasks_.spawn(serve_request(std::move(request)));
}

// The margin covers the requests that have been read, and whose handlers have not started.
bool RequestServer::may_have_withheld_releases() const {
  return pending_release_count_ >= kMaxBackgroundCount / 2;
}

void RequestServer::start_release_of_all_files() {
  for (const auto& [number, file] : context_.files.get_files())
    request_tasks_.spawn(router_.get_opens().release_file(number));
}

Task<bool> RequestServer::wait_for_requests() {
  co_await request_tasks_.join();
  while (router_.get_data().has_split_write()) {
    co_await context_.runtime.sleep_for(kSplitWritePollInterval);
    co_await request_tasks_.join();
  }
  co_return true;
}

Task<> RequestServer::serve_request(Request request) {
  const fuse_in_header& header = request.header;
  const TimePoint start_time = context_.runtime.get_time();
  // An unanswered READ would keep its pages locked, and block the invalidation at shutdown.
  absl::Cleanup fail_request = [&] {
    device_->send_reply(header.unique, make_error(ENOTCONN)).IgnoreError();
  };
  const int release_count = header.opcode == FUSE_RELEASE || header.opcode == FUSE_RELEASEDIR ? 1 : 0;
  pending_release_count_ += release_count;
  const bool is_counted =
      release_count == 0 && header.opcode != FUSE_READ && !context_.is_agent_request(request);
  if (is_counted) ++request.node->request_count;
  SharedState::RequestEntry entry(*device_->get_shared_state(), header.unique);
  Reply reply = co_await handle_timed_request(request, entry);
  std::move(fail_request).Cancel();
  pending_release_count_ -= release_count;
  if (is_counted) --request.node->request_count;
  // A shutdown closes the files of the requests that outlast its first timeout.
  if (is_shutting_down_ && has_error(reply, EBADF)) reply = make_error(ENOTCONN);
  call_timer_.end_request(request, reply, context_.threads.get_state(request).call, start_time,
                          context_.runtime.get_time());

  if (reply.ok() && header.opcode == FUSE_READ) read_bytes_ += get_total_size(*reply);
  if (reply.ok() && header.opcode == FUSE_WRITE) write_bytes_ += request.get_argument<fuse_write_in>().size;
  if (!reply.ok() && (header.opcode == FUSE_WRITE || (header.opcode == FUSE_READ && request.slot == nullptr)))
    router_.get_data().record_failure(request);
  if (!reply.ok() && has_error(reply, EIO)) ++io_error_count_;
  context_.threads.get_state(request).retry.end_request();
  if (has_error(reply, ESTALE))
    context_.threads.get_state(request).record_stale_reply(request, context_.runtime.get_time());
  if (reply.ok() && get_total_size(*reply) >= kLargeReplySize) {
    context_.runtime.post_to_worker(
        [device = device_, unique = header.unique, slot = request.slot, reply = std::move(reply)] {
          device->send_reply(unique, reply).IgnoreError();
        });
  } else {
    device_->send_reply(header.unique, reply).IgnoreError();
  }

  if (header.opcode == FUSE_SETLKW) co_return;
  Histogram& latency = header.opcode == FUSE_READ    ? read_latency_
                       : header.opcode == FUSE_WRITE ? write_latency_
                                                     : metadata_latency_;
  latency.record(context_.runtime.get_time() - start_time);
}

// Returns false if the caller of `request` could get kSizeMarker from lseek(SEEK_END) after a reply now, or
// if the reply could replace that marker with a size that no lease covers.
bool RequestServer::try_begin_reply(const Request& request) {
  if (request.header.opcode != FUSE_GETATTR) return true;
  SharedState& state = *device_->get_shared_state();
  if ((request.get_argument<fuse_getattr_in>().getattr_flags & FUSE_GETATTR_FH) != 0)
    return state.try_begin_seek_reply(request.header.unique, LeaseTiming(context_.config).cache_margin);
  return request.node->reader_count == 0 || context_.runtime.get_time() < state.get_lease_end();
}

Task<Reply> RequestServer::handle_timed_request(Request& request, SharedState::RequestEntry& entry) {
  if (context_.threads.get_state(request).call.watch) co_await call_watcher_.confirm_call(request);
  request.deadline = call_timer_.begin_request(request, context_.threads.get_state(request).call,
                                               context_.runtime.get_time());
  if (is_change(request.header.opcode)) entry.set_change_deadline(request.deadline);
  TaskGroup inspection(context_.runtime);
  if (call_watcher_.can_start_watch(request)) inspection.spawn(call_watcher_.watch_stalled_call(request));
  co_await router_.prepare_request(request);
  PendingRequest pending;
  call_timer_.add_pending_request(request, pending);
  // A lock holder may have appeared since an earlier request of the call has stalled.
  const CallState& call = context_.threads.get_state(request).call;
  for (TimePoint begin = call.stall_end > call.start_time ? call.start_time : context_.runtime.get_time();;
       begin = context_.runtime.get_time()) {
    Reply reply = co_await router_.handle_request(request);
    if (reply.ok() && !try_begin_reply(request)) {
      context_.count_event("probe_seek_waits_for_lease");
      if (context_.runtime.get_time() >= request.deadline) co_return make_error(EIO, "the call timed out");
      co_await context_.runtime.sleep_for(kSeekRetryInterval);
      continue;
    }
    const auto lock_holders =
        call_timer_.find_later_lock_holders(request, begin, context_.runtime.get_time());
    if (lock_holders.empty() || context_.is_agent_request(request)) co_return reply;
    // The reply would be outdated after the wait, so the request is handled again.
    router_.discard_reply(request, reply);
    context_.count_event("probe_wait_for_later_lock_holder");
    for (const std::shared_ptr<Event>& finished : lock_holders) {
      if (!co_await finished->wait_until(request.deadline)) co_return make_error(EIO, "the call timed out");
    }
  }
}

}  // namespace gyrefs::fuse
