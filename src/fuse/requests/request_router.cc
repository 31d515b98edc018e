#include "fuse/requests/request_router.h"

#include "fuse/channel/conversions.h"

namespace gyrefs::fuse {

RequestRouter::RequestRouter(const SessionContext& context, SharedState& shared_state, RequestLimit limit)
    : context_(context), data_(context, limit), page_reads_(context, shared_state, reopener_) {}

bool RequestRouter::handle_one_way_request(const Request& request) {
  switch (request.header.opcode) {
    case FUSE_FORGET:
      forget_node(request.header.nodeid, request.get_argument<fuse_forget_in>().nlookup);
      return true;
    case FUSE_BATCH_FORGET:
      for (size_t index = 0; index < request.get_argument<fuse_batch_forget_in>().count; ++index) {
        const auto entry = request.get_argument<fuse_forget_one>(sizeof(fuse_batch_forget_in) +
                                                                 index * sizeof(fuse_forget_one));
        forget_node(entry.nodeid, entry.nlookup);
      }
      return true;
    case FUSE_INTERRUPT:
      locks_.interrupt_request(request.get_argument<fuse_interrupt_in>().unique);
      return true;
    default:
      return false;
  }
}

void RequestRouter::forget_node(NodeId id, uint64_t count) {
  if (const NodeReference node = context_.nodes.forget_lookups(id, count))
    context_.directories.release_watch(node->attributes.inode);
}

Task<> RequestRouter::prepare_request(const Request& request) {
  if (request.header.opcode == FUSE_GETATTR) co_await renames_.wait_before_retry(request);
}

void RequestRouter::discard_reply(const Request& request, const Reply& reply) {
  if (request.header.opcode == FUSE_LOOKUP && reply.ok()) forget_node(decode_entry_node_id(*reply), 1);
}

void RequestRouter::shut_down() {
  locks_.shut_down();
  page_reads_.shut_down();
}

Task<Reply> RequestRouter::handle_request(Request& request) {
  if (request.slot != nullptr) return page_reads_.read_pages(request);
  // No caller waits for a RELEASE, and the reopening of a file may wait for an agent.
  const uint32_t opcode = request.header.opcode;
  if (opcode == FUSE_RELEASE || opcode == FUSE_RELEASEDIR || context_.is_agent_request(request))
    return route_request(request);
  const auto route = [this, &request] { return route_request(request); };
  if (!ExtensionWatchdog::may_change_size(request)) return reopener_.run_request(request, route);
  return reopener_.run_request(request,
                               [this, &request, route] { return watchdog_.run_request(request, route); });
}

Task<Reply> RequestRouter::route_request(Request& request) {
  if (context_.directories.is_agent_request(request)) {
    if (std::optional<Reply> reply = context_.directories.answer_move_request(request))
      co_return *std::move(reply);
  }
  const OpenFileTable& files = context_.files;
  switch (request.header.opcode) {
    case FUSE_LOOKUP:
      co_return co_await lookups_.look_up_entry(request);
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
      co_return files.convert_stale_error(request.inode, co_await names_.read_directory(request));
    case FUSE_READLINK:
      co_return co_await names_.read_symlink(request);
    case FUSE_FSYNCDIR:  // Namespace operations are durable on return.
    case FUSE_DESTROY:
      co_return make_reply();

    case FUSE_GETATTR:
      co_return files.convert_stale_error(request.inode, co_await attributes_.get_attributes(request));
    case FUSE_SETATTR:
      co_return files.convert_stale_error(request.inode, co_await attributes_.set_attributes(request));
    case FUSE_GETXATTR:
      co_return files.convert_stale_error(request.inode,
                                          co_await attributes_.get_extended_attribute(request));
    case FUSE_LISTXATTR:
      co_return files.convert_stale_error(request.inode,
                                          co_await attributes_.list_extended_attributes(request));
    case FUSE_SETXATTR:
    case FUSE_REMOVEXATTR:
      co_return files.convert_stale_error(request.inode,
                                          co_await attributes_.set_extended_attribute(request));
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
      co_return co_await data_.read_file(request);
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
