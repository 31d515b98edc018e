#include "fuse/session.h"

#include <absl/cleanup/cleanup.h>
#include <sys/stat.h>

#include "fuse/conversions.h"
#include "runtime/combinators.h"

namespace gyrefs::fuse {
namespace {

constexpr Duration kFailFastPeriod = 500ms;
// A worker thread sends a reply of at least this size, because the kernel copies it during the call.
constexpr size_t kLargeReplySize = 256 * kKiB;
constexpr Duration kShutdownStepTimeout = 5s;
// Bounds the tables whose keys are thread ids. Entries of ended threads are never removed otherwise.
constexpr size_t kMaxTrackedThreadCount = 16384;
// The retry of a path looks its last component up at most this often.
constexpr int kRetainedLookupCount = 3;

}  // namespace

Session::Session(const Environment& environment, Node& node, std::shared_ptr<Device> device,
                 PageCacheTracker& pages)
    : environment_(environment),
      node_(node),
      device_(std::move(device)),
      pages_(pages),
      callers_(environment),
      read_latency_(environment.metrics.get_histogram("read_latency")),
      write_latency_(environment.metrics.get_histogram("write_latency")),
      metadata_latency_(environment.metrics.get_histogram("metadata_latency")),
      background_tasks_(environment.tasks),
      request_tasks_(environment.tasks) {}

void Session::dispatch_request(Request request) {
  const uint32_t opcode = request.header.opcode;
  // Node ids are inode ids, so there are no lookup counts to maintain.
  if (opcode == FUSE_FORGET || opcode == FUSE_BATCH_FORGET) return;
  if (opcode == FUSE_INTERRUPT) {
    interrupt_request(request.get_argument<fuse_interrupt_in>().unique);
  } else if (is_shutting_down_) {
    device_->send_reply(request.header.unique, make_error(ENOTCONN)).IgnoreError();
  } else {
    request.follows_capability_check = track_capability_check(request);
    request_tasks_.spawn(serve_request(std::move(request)));
  }
}

Task<> Session::shut_down() {
  is_shutting_down_ = true;
  background_tasks_.cancel();
  for (const auto& [unique, cancellation] : lock_waits_) cancellation->set();
  co_await run_with_timeout(environment_.runtime, kShutdownStepTimeout, wait_for_requests());
  pages_.invalidate_all_pages();
  for (const auto& [number, file] : files_.get_files()) request_tasks_.spawn(release_file(number));
  co_await run_with_timeout(environment_.runtime, kShutdownStepTimeout, wait_for_requests());
  request_tasks_.cancel();
}

Task<bool> Session::wait_for_requests() {
  co_await request_tasks_.join();
  co_return true;
}

bool Session::track_capability_check(const Request& request) {
  const auto previous = capability_checks_.extract(request.header.pid);
  if (request.header.opcode == FUSE_GETXATTR &&
      request.get_string(sizeof(fuse_getxattr_in)) == "security.capability") {
    if (capability_checks_.size() >= kMaxTrackedThreadCount) capability_checks_.clear();
    capability_checks_[request.header.pid] = request.header.nodeid;
  }
  return !previous.empty() && previous.mapped() == request.header.nodeid;
}

Task<> Session::serve_request(Request request) {
  const fuse_in_header& header = request.header;
  const TimePoint start_time = environment_.runtime.get_time();
  // An unanswered READ would keep its pages locked, and block the invalidation at shutdown.
  absl::Cleanup fail_request = [&] {
    device_->send_reply(header.unique, make_error(ENOTCONN)).IgnoreError();
  };
  const bool releases_state =
      header.opcode == FUSE_RELEASE || header.opcode == FUSE_RELEASEDIR || header.opcode == FUSE_FLUSH;
  Reply reply = !releases_state && has_recent_timeout(header.nodeid) ? make_error(EIO)
                                                                     : co_await handle_request(request);
  std::move(fail_request).Cancel();
  // These requests use no handle. An open inode is deleted only if its handles predate an expulsion.
  const bool ignores_handle =
      header.opcode == FUSE_GETATTR || header.opcode == FUSE_SETATTR || header.opcode == FUSE_READDIR;
  if (ignores_handle && get_error_number(reply.status()) == ESTALE && files_.is_open(header.nodeid))
    reply = make_error(EIO);
  const TimePoint now = environment_.runtime.get_time();
  if (!reply.ok() && get_error_number(reply.status()) == EIO &&
      now - start_time >= environment_.config.operation_timeout) {
    std::erase_if(timeout_times_, [&](const auto& entry) { return now > entry.second + kFailFastPeriod; });
    timeout_times_[header.nodeid] = now;
  }

  if (reply.ok() && header.opcode == FUSE_READ) read_bytes_ += get_total_size(*reply);
  if (reply.ok() && header.opcode == FUSE_WRITE) write_bytes_ += request.write_data.size();
  if (!reply.ok() && get_error_number(reply.status()) == EIO) ++io_error_count_;
  if (!reply.ok() && get_error_number(reply.status()) == ESTALE) {
    if (retained_lookup_counts_.size() >= kMaxTrackedThreadCount) retained_lookup_counts_.clear();
    retained_lookup_counts_[header.pid] = kRetainedLookupCount;
  }
  if (reply.ok() && get_total_size(*reply) >= kLargeReplySize) {
    environment_.runtime.post_to_worker([device = device_, unique = header.unique, reply = std::move(reply)] {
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

// The kernel queues appends, extending writes and directory changes behind its inode lock. Each would wait
// for a timeout of its own, so those that follow one fail at once.
bool Session::has_recent_timeout(InodeId inode) const {
  const auto entry = timeout_times_.find(inode);
  return entry != timeout_times_.end() && environment_.runtime.get_time() <= entry->second + kFailFastPeriod;
}

Task<Reply> Session::handle_request(const Request& request) {
  const InodeId inode = request.header.nodeid;
  switch (request.header.opcode) {
    case FUSE_LOOKUP:
      co_return co_await look_up_entry(request);
    case FUSE_MKNOD: {
      const auto input = request.get_argument<fuse_mknod_in>();
      co_return co_await create_entry(request, request.get_string(sizeof(input)),
                                      {.mode = input.mode, .device = input.rdev});
    }
    case FUSE_MKDIR: {
      const auto input = request.get_argument<fuse_mkdir_in>();
      co_return co_await create_entry(request, request.get_string(sizeof(input)),
                                      {.mode = S_IFDIR | (input.mode & ALLPERMS)});
    }
    case FUSE_SYMLINK: {
      const std::string name = request.get_string();
      co_return co_await create_entry(
          request, name,
          {.mode = S_IFLNK | ACCESSPERMS, .symlink_target = request.get_string(name.size() + 1)});
    }
    case FUSE_CREATE:
      co_return co_await create_and_open_file(request);
    case FUSE_LINK:
      co_return co_await link_entry(request);
    case FUSE_UNLINK:
      co_return make_empty_reply(co_await call(&FileSystem::unlink, inode, request.get_string(),
                                               decode_credentials(request.header)));
    case FUSE_RMDIR:
      co_return make_empty_reply(co_await call(&FileSystem::remove_directory, inode, request.get_string(),
                                               decode_credentials(request.header)));
    case FUSE_RENAME:
      co_return co_await rename_entry(request, sizeof(fuse_rename_in));
    case FUSE_RENAME2:
      co_return co_await rename_entry(request, sizeof(fuse_rename2_in));
    case FUSE_READDIR:
      co_return co_await read_directory(request);
    case FUSE_READLINK:
      co_return co_await read_symlink(request);
    case FUSE_OPENDIR:
      co_return co_await open_directory(request);
    case FUSE_FSYNCDIR:  // Namespace operations are durable on return.
    case FUSE_DESTROY:
      co_return make_reply();

    case FUSE_GETATTR:
      co_return co_await get_attributes(request);
    case FUSE_SETATTR:
      co_return co_await set_attributes(request);
    case FUSE_GETXATTR:
      co_return co_await get_extended_attribute(request);
    case FUSE_LISTXATTR:
      co_return co_await list_extended_attributes(request);
    case FUSE_SETXATTR:
    case FUSE_REMOVEXATTR:
      co_return co_await set_extended_attribute(request);
    case FUSE_STATFS:
      co_return co_await get_space_usage();

    case FUSE_OPEN:
      co_return co_await open_existing_file(request);
    case FUSE_FLUSH:
      co_return co_await flush_file(request);
    case FUSE_FSYNC:
      co_return co_await synchronize_file(request);
    case FUSE_RELEASE:
    case FUSE_RELEASEDIR:
      co_await release_file(request.get_argument<fuse_release_in>().fh);
      co_return make_reply();
    case FUSE_READ:
      co_return co_await read_file(request);
    case FUSE_WRITE:
      co_return co_await write_file(request);
    case FUSE_FALLOCATE:
      co_return co_await allocate_range(request);
    case FUSE_LSEEK:
      co_return co_await seek_file(request);
    case FUSE_COPY_FILE_RANGE:
      co_return co_await copy_file_range(request);
    case FUSE_IOCTL:
      co_return make_error(ENOTTY);

    case FUSE_GETLK:
      co_return co_await test_lock(request);
    case FUSE_SETLK:
    case FUSE_SETLKW:
      co_return co_await set_lock(request);
    default:
      co_return make_error(ENOSYS);
  }
}

}  // namespace gyrefs::fuse
