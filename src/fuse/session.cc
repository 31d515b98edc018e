#include "fuse/session.h"

#include <absl/cleanup/cleanup.h>
#include <sys/stat.h>

#include <set>

#include "base/timeouts.h"
#include "cluster/membership.h"
#include "fuse/conversions.h"
#include "runtime/combinators.h"

namespace gyrefs::fuse {
namespace {

// A worker thread sends a reply of at least this size, because the kernel copies it during the call.
constexpr size_t kLargeReplySize = 256 * kKiB;
constexpr Duration kShutdownStepTimeout = 5s;
// The retry of a path looks its last component up at most this often.
constexpr int kRetainedLookupCount = 3;

bool is_change(uint32_t opcode) {
  static constexpr std::array kOpcodes{
      FUSE_WRITE,       FUSE_FALLOCATE, FUSE_COPY_FILE_RANGE, FUSE_SETATTR, FUSE_SETXATTR,
      FUSE_REMOVEXATTR, FUSE_CREATE,    FUSE_MKNOD,           FUSE_MKDIR,   FUSE_SYMLINK,
      FUSE_LINK,        FUSE_UNLINK,    FUSE_RMDIR,           FUSE_RENAME,  FUSE_RENAME2};
  return std::ranges::find(kOpcodes, opcode) != kOpcodes.end();
}

}  // namespace

Session::Session(const Environment& environment, fs::Node& node, std::shared_ptr<Device> device,
                 PageCacheTracker& pages, RequestLimit limit, const MountIdentity& mount)
    : environment_(environment),
      device_(std::move(device)),
      files_(*device_->get_shared_state()),
      callers_(environment),
      authorizer_(environment, node, nodes_, callers_),
      background_tasks_(environment.tasks),
      directories_(environment.with_tasks(background_tasks_), node, nodes_, mount),
      cache_(environment.with_tasks(background_tasks_), nodes_, threads_, pages, directories_, callers_,
             mount),
      context_{environment.with_tasks(background_tasks_),
               node,
               nodes_,
               threads_,
               files_,
               pages,
               directories_,
               cache_,
               callers_,
               authorizer_},
      locks_(context_),
      opens_(context_, locks_),
      renames_(context_),
      names_(context_, opens_, renames_),
      attributes_(context_),
      data_(context_, limit),
      request_tasks_(environment.tasks) {}

void Session::dispatch_request(Request request) {
  const fuse_in_header& header = request.header;
  if (header.opcode == FUSE_FORGET || header.opcode == FUSE_BATCH_FORGET) return forget_lookups(request);
  if (header.opcode == FUSE_INTERRUPT) {
    return locks_.interrupt_request(request.get_argument<fuse_interrupt_in>().unique);
  }
  // A request that concerns no inode has the node id 0.
  request.node = nodes_.find_node(std::max<NodeId>(header.nodeid, FUSE_ROOT_ID));
  if (is_shutting_down_ || request.node == nullptr) {
    return device_->send_reply(header.unique, make_error(is_shutting_down_ ? ENOTCONN : ESTALE))
        .IgnoreError();
  }
  const TimePoint now = environment_.runtime.get_time();
  request.inode = request.node->attributes.inode;
  threads_.begin_request(request, now);
  request.deadline = call_timer_.begin_request(request, threads_.get_state(request).call, now);
  request_tasks_.spawn(serve_request(std::move(request)));
}

void Session::forget_node(NodeId id, uint64_t count) {
  if (const NodeReference node = nodes_.forget_lookups(id, count))
    directories_.release_watch(node->attributes.inode);
}

void Session::forget_lookups(const Request& request) {
  if (request.header.opcode == FUSE_FORGET) {
    return forget_node(request.header.nodeid, request.get_argument<fuse_forget_in>().nlookup);
  }
  for (size_t index = 0; index < request.get_argument<fuse_batch_forget_in>().count; ++index) {
    const auto entry =
        request.get_argument<fuse_forget_one>(sizeof(fuse_batch_forget_in) + index * sizeof(fuse_forget_one));
    forget_node(entry.nodeid, entry.nlookup);
  }
}

bool Session::remove_size_markers() {
  const std::vector<NodeId> node_ids = device_->get_shared_state()->take_marked_nodes();
  if (node_ids.empty()) return false;
  std::set<NodeId> readable_ids;
  for (const auto& [number, file] : files_.get_files()) {
    if (file.read_node != nullptr && file.handle.incarnation == context_.node.get_incarnation())
      readable_ids.insert(file.read_node->id);
  }
  for (const NodeId id : node_ids) {
    const NodeReference node = nodes_.find_node(id);
    if (node == nullptr) continue;
    // Files that predate an expulsion learn of no growth, so their reads must go on reaching the daemon.
    if (node->reader_count > 0 && !readable_ids.contains(id)) {
      node->is_superseded = true;
    } else {
      cache_.remove_size_marker(node);
    }
  }
  return true;
}

Task<> Session::shut_down(cluster::LeaseListener& supervisor) {
  is_shutting_down_ = true;
  background_tasks_.cancel();
  locks_.shut_down();
  co_await run_with_timeout(environment_.runtime, kShutdownStepTimeout, wait_for_requests());
  co_await supervisor.end_lease();
  for (const auto& [number, file] : files_.get_files()) request_tasks_.spawn(opens_.release_file(number));
  if (!co_await run_with_timeout(environment_.runtime, kShutdownStepTimeout, wait_for_requests())) {
    // The operation of a cancelled request would run on, and could take effect after its reply (I14).
    co_await context_.node.shut_down();
    co_await run_with_timeout(environment_.runtime, LeaseTiming(environment_.config).request,
                              wait_for_requests());
  }
  request_tasks_.cancel();
}

Task<bool> Session::wait_for_requests() {
  co_await request_tasks_.join();
  co_return true;
}

Task<> Session::serve_request(Request request) {
  const fuse_in_header& header = request.header;
  const TimePoint start_time = environment_.runtime.get_time();
  // An unanswered READ would keep its pages locked, and block the invalidation at shutdown.
  absl::Cleanup fail_request = [&] {
    device_->send_reply(header.unique, make_error(ENOTCONN)).IgnoreError();
  };
  SharedState& shared_state = *device_->get_shared_state();
  const int change_count = is_change(header.opcode) ? 1 : 0;
  shared_state.add_pending_changes(change_count);
  const absl::Cleanup end_change = [&] { shared_state.add_pending_changes(-change_count); };
  Reply reply = co_await handle_timed_request(request);
  std::move(fail_request).Cancel();
  // These requests use no handle. An open inode is deleted only if its handles predate an expulsion.
  const bool ignores_handle = header.opcode == FUSE_GETATTR || header.opcode == FUSE_SETATTR ||
                              header.opcode == FUSE_READDIR || header.opcode == FUSE_GETXATTR ||
                              header.opcode == FUSE_SETXATTR || header.opcode == FUSE_LISTXATTR ||
                              header.opcode == FUSE_REMOVEXATTR;
  if (ignores_handle && has_error(reply, ESTALE) && files_.is_open(request.inode)) reply = make_error(EIO);
  // A shutdown closes the files of the requests that outlast its first timeout.
  if (is_shutting_down_ && has_error(reply, EBADF)) reply = make_error(ENOTCONN);
  call_timer_.end_request(request, reply, threads_.get_state(request).call, start_time,
                          environment_.runtime.get_time());

  if (reply.ok() && header.opcode == FUSE_READ) read_bytes_ += get_total_size(*reply);
  if (reply.ok() && header.opcode == FUSE_WRITE) write_bytes_ += request.get_argument<fuse_write_in>().size;
  if (!reply.ok() && has_error(reply, EIO)) {
    ++io_error_count_;
    if (is_change(header.opcode)) background_tasks_.spawn(refresh_cached_size(get_changed_node(request)));
  }
  if (!reply.ok() && has_error(reply, ESTALE)) {
    ThreadState& thread = threads_.get_state(request);
    thread.retained_lookup_count = kRetainedLookupCount;
    thread.retry_time = environment_.runtime.get_time();
  }
  if (reply.ok() && get_total_size(*reply) >= kLargeReplySize) {
    environment_.runtime.post_to_worker(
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
  latency.record(environment_.runtime.get_time() - start_time);
}

NodeReference Session::get_changed_node(const Request& request) const {
  if (request.header.opcode != FUSE_COPY_FILE_RANGE) return request.node;
  return nodes_.find_node(request.get_argument<fuse_copy_file_range_in>().nodeid_out);
}

// The kernel learns the result of this node's own change from the reply, and an error carries none.
Task<> Session::refresh_cached_size(NodeReference node) {
  if (!S_ISREG(node->attributes.mode)) co_return;
  const InodeId inode = node->attributes.inode;
  const Result<fs::Attributes> attributes = co_await context_.node.run(
      [inode](fs::FileSystem& file_system) { return file_system.get_attributes(inode); }, TimePoint::max());
  if (attributes.ok()) co_await cache_.update_size(inode, attributes->generation, attributes->size);
}

// If the daemon stops after the check below, the supervisor fails the READ, and the kernel refuses the reply.
Task<Reply> Session::read_pages(const Request& request) {
  while (!is_shutting_down_) {
    CO_ASSIGN_OR_RETURN(BufferList data, co_await data_.read_file(request));
    request.slot->set_replying(true);
    const bool has_lease = environment_.runtime.get_time() < device_->get_shared_state()->get_lease_end();
    // A supervisor can set a marker just after a renewal.
    if (has_lease && !remove_size_markers()) co_return data;
    request.slot->set_replying(false);
  }
  co_return make_error(ENOTCONN);
}

Task<Reply> Session::handle_timed_request(Request& request) {
  if (request.header.opcode == FUSE_GETATTR) co_await renames_.wait_before_retry(request);
  PendingRequest pending;
  call_timer_.add_pending_request(request, pending);
  while (true) {
    const TimePoint begin = environment_.runtime.get_time();
    Reply reply = co_await handle_request(request);
    const auto lock_holders =
        call_timer_.find_later_lock_holders(request, begin, environment_.runtime.get_time());
    if (lock_holders.empty() || context_.is_agent_request(request)) co_return reply;
    // The reply would be outdated after the wait, so the request is handled again.
    if (request.header.opcode == FUSE_LOOKUP && reply.ok()) forget_node(decode_entry_node_id(*reply), 1);
    environment_.count_event("probe_wait_for_later_lock_holder");
    for (const std::shared_ptr<Event>& finished : lock_holders) {
      if (!co_await finished->wait_until(request.deadline)) co_return make_error(EIO, "the call timed out");
    }
  }
}

Task<Reply> Session::handle_request(Request& request) {
  if (directories_.is_agent_request(request)) {
    if (std::optional<Reply> reply = directories_.answer_move_request(request)) co_return *std::move(reply);
  }
  switch (request.header.opcode) {
    case FUSE_LOOKUP:
      co_return co_await names_.look_up_entry(request);
    case FUSE_MKNOD:
    case FUSE_MKDIR:
    case FUSE_SYMLINK:
      co_return co_await names_.create_entry(request);
    case FUSE_CREATE:
      co_return co_await names_.create_and_open_file(request);
    case FUSE_LINK:
      co_return co_await names_.link_entry(request);
    case FUSE_UNLINK:
    case FUSE_RMDIR:
      co_return co_await names_.remove_entry(request);
    case FUSE_RENAME:
    case FUSE_RENAME2:
      co_return co_await names_.rename_entry(request);
    case FUSE_READDIR:
      co_return co_await names_.read_directory(request);
    case FUSE_READLINK:
      co_return co_await names_.read_symlink(request);
    case FUSE_FSYNCDIR:  // Namespace operations are durable on return.
    case FUSE_DESTROY:
      co_return make_reply();

    case FUSE_GETATTR:
      co_return co_await attributes_.get_attributes(request);
    case FUSE_SETATTR:
      co_return co_await attributes_.set_attributes(request);
    case FUSE_GETXATTR:
      co_return co_await attributes_.get_extended_attribute(request);
    case FUSE_LISTXATTR:
      co_return co_await attributes_.list_extended_attributes(request);
    case FUSE_SETXATTR:
    case FUSE_REMOVEXATTR:
      co_return co_await attributes_.set_extended_attribute(request);
    case FUSE_STATFS:
      co_return co_await attributes_.get_space_usage(request);

    case FUSE_OPEN:
      co_return co_await opens_.open_existing_file(request);
    case FUSE_OPENDIR:
      co_return co_await opens_.open_directory(request);
    case FUSE_FLUSH:
      co_return co_await opens_.flush_file(request);
    case FUSE_FSYNC:
      co_return co_await opens_.synchronize_file(request);
    case FUSE_RELEASE:
    case FUSE_RELEASEDIR: {
      const uint64_t number = request.get_argument<fuse_release_in>().fh;
      data_.forget_file(number);
      co_await opens_.release_file(number);
      co_return make_reply();
    }

    case FUSE_READ:
      co_return co_await (request.slot != nullptr ? read_pages(request) : data_.read_file(request));
    case FUSE_WRITE:
      co_return co_await data_.write_file(request);
    case FUSE_FALLOCATE:
      co_return co_await data_.allocate_range(request);
    case FUSE_LSEEK:
      co_return co_await data_.seek_file(request);
    case FUSE_COPY_FILE_RANGE:
      co_return co_await data_.copy_file_range(request);
    case FUSE_IOCTL:
      co_return make_error(ENOTTY);

    case FUSE_GETLK:
      co_return co_await locks_.test_lock(request);
    case FUSE_SETLK:
    case FUSE_SETLKW:
      co_return co_await locks_.set_lock(request);
    default:
      co_return make_error(ENOSYS);
  }
}

}  // namespace gyrefs::fuse
