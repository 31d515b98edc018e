#include <absl/cleanup/cleanup.h>
#include <fcntl.h>
#include <sys/stat.h>

#include "fuse/channel/conversions.h"
#include "fuse/requests/handlers.h"

namespace gyrefs::fuse {
namespace {

// `inode` is NewInode::existing_inode, or 0. The lookup handles a file that has been removed or lost.
Task<Result<fs::Attributes>> find_existing_file(const HandlerContext& context, const Request& request,
                                                const std::string& name, InodeId inode) {
  if (inode != 0) {
    Result<fs::Attributes> attributes =
        co_await context.call(request, &fs::FileSystem::get_attributes_for_open, inode);
    if (attributes.ok() ? attributes->link_count > 0 : !has_error(attributes, ESTALE)) co_return attributes;
  }
  co_return co_await context.call(request, &fs::FileSystem::revalidate_entry, request.inode, name,
                                  std::optional<fs::Attributes>());
}

}  // namespace

Task<Reply> handle_mknod(const HandlerContext& context, const Request& request) {
  std::string name;
  fs::NewInode properties;
  if (request.header.opcode == FUSE_MKNOD) {
    const auto input = request.get_argument<fuse_mknod_in>();
    name = request.get_string(sizeof(input));
    properties = {.mode = input.mode, .device = input.rdev, .umask = input.umask};
  } else if (request.header.opcode == FUSE_MKDIR) {
    const auto input = request.get_argument<fuse_mkdir_in>();
    name = request.get_string(sizeof(input));
    properties = {.mode = S_IFDIR | (input.mode & ALLPERMS), .umask = input.umask};
  } else {
    name = request.get_string();
    properties = {.mode = S_IFLNK | ACCESSPERMS, .symlink_target = request.get_string(name.size() + 1)};
  }
  CO_ASSIGN_OR_RETURN(
      const fs::Attributes attributes,
      co_await context.call_as_caller(request, {}, &fs::FileSystem::create, request.inode, name, properties));
  co_return co_await context.entries.add_created_entry(request, attributes, name);
}

Task<Reply> handle_create(const HandlerContext& context, const Request& request) {
  const auto input = request.get_argument<fuse_create_in>();
  const InodeId directory = request.inode;
  const bool is_unnamed = request.has_opcode(FUSE_TMPFILE);
  const std::string name = is_unnamed ? "" : request.get_string(sizeof(input));
  // A file that this request has created or truncated must exist until it is open.
  const auto released = std::make_shared<Event>();
  const absl::Cleanup end_retentions = [&] { released->set(); };
  const bool may_open_existing_file = (input.flags & O_EXCL) == 0;
  // A truncation would revoke the prefetched tokens of the other nodes.
  const bool will_write = (input.flags & O_ACCMODE) != O_RDONLY && (input.flags & O_TRUNC) == 0;
  const auto existing_inode = std::make_shared<InodeId>();
  const fs::NewInode properties{.mode = S_IFREG | (input.mode & ALLPERMS),
                                .is_unnamed = is_unnamed,
                                .umask = input.umask,
                                .released = released,
                                .existing_inode = may_open_existing_file ? existing_inode : nullptr,
                                .will_write = will_write};
  // An iteration that has changed nothing is repeated if another node removes the file meanwhile.
  while (context.runtime.get_time() < request.deadline) {
    uint32_t flags = input.flags & ~O_TRUNC;
    Result<fs::Attributes> attributes =
        co_await context.call_as_caller(request, {}, &fs::FileSystem::create, directory, name, properties);
    if (has_error(attributes, EEXIST) && may_open_existing_file) {
      context.count_event("probe_create_found_existing_file");
      flags = input.flags;
      attributes = co_await find_existing_file(context, request, name, std::exchange(*existing_inode, 0));
      if (has_error(attributes, ENOENT)) continue;
      if (attributes.ok())
        CO_RETURN_IF_ERROR(
            co_await context.entries.get_authorizer().check_existing_file(request, *attributes, flags));
    }
    fs::FileClaim claim;
    if (attributes.ok() && (flags & O_TRUNC) != 0) {
      CO_ASSIGN_OR_RETURN(claim, co_await context.call(request, &fs::FileSystem::claim_file,
                                                       attributes->inode, fs::FileUse::kWrite));
      CO_RETURN_IF_ERROR(
          co_await context.call(request, &fs::FileSystem::retain_inode, attributes->inode, released));
      const fs::AttributeChanges truncation{
          .size = 0, .modification_time = fs::AttributeChanges::kCurrentTime, .has_write_access = true};
      attributes = co_await context.call_as_caller(request, {}, &fs::FileSystem::set_attributes,
                                                   attributes->inode, truncation);
      if (has_error(attributes, ESTALE)) continue;
      if (attributes.ok()) {
        context.cache.record_size(attributes->inode, attributes->generation, attributes->size);
        CO_RETURN_IF_ERROR(
            co_await context.cache.finish_local_truncation(attributes->inode, request.deadline));
      }
    }
    if (!attributes.ok()) co_return attributes.status();
    const NodeReference node = context.entries.add_entry(*attributes, {request.header.nodeid, name});
    const ExactSizePin pin = node->exact_size_pins.add_pin();
    const Result<fuse_open_out> file = co_await open_file(context, request, node, flags);
    if (!file.ok()) attributes = file.status();
    // An existing file may have page-cache readers under another name.
    if (file.ok()) attributes = co_await context.cache.prepare_size_reply(node, request.deadline);
    if (attributes.ok()) {
      context.cache.begin_unconditional_reply(request, *node, attributes->size);
      request.thread->created_node = node->id;
      co_return make_reply(encode_entry(node->id, *attributes), *file);
    }
    if (file.ok()) context.tasks->spawn(release_file(context, file->fh));
    context.entries.forget_node(node->id, 1);
    if (!has_error(attributes, ESTALE) || request.is_committed) co_return attributes.status();
  }
  co_return make_error(EIO);
}

Task<Reply> handle_link(const HandlerContext& context, const Request& request) {
  const auto input = request.get_argument<fuse_link_in>();
  const std::string name = request.get_string(sizeof(input));
  const NodeReference source = context.entries.find_node(input.oldnodeid);
  CO_ASSIGN_OR_RETURN(const fs::Attributes attributes,
                      co_await context.call_as_caller(request, {.other_node = source}, &fs::FileSystem::link,
                                                      source->attributes.inode, request.inode, name));
  co_return co_await context.entries.add_created_entry(request, attributes, name);
}

// A listing omits the entries that are created after its start, or a loop that recreates each would never
// end.
Task<Reply> handle_readdir(const HandlerContext& context, const Request& request) {
  const auto input = request.get_argument<fuse_read_in>();
  const size_t max_count = input.size / FUSE_DIRENT_ALIGN(FUSE_NAME_OFFSET + 1);
  const OpenFileTable::OpenFile* const directory = context.files.find_file(input.fh);
  uint64_t last_cookie = directory == nullptr ? 0 : directory->last_cookie;
  // A higher offset is from the listing of another descriptor.
  if (input.offset == 0 || input.offset > last_cookie) {
    CO_ASSIGN_OR_RETURN(last_cookie,
                        co_await context.call(request, &fs::FileSystem::get_last_cookie, request.inode));
    if (OpenFileTable::OpenFile* const entry = context.files.find_file(input.fh))
      entry->last_cookie = last_cookie;
  }
  CO_ASSIGN_OR_RETURN(const std::vector<fs::DirectoryEntry> entries,
                      co_await context.call(request, &fs::FileSystem::read_directory_range, request.inode,
                                            input.offset, last_cookie, max_count));
  co_return BufferList{Buffer::copy_from(encode_directory_entries(entries, input.size))};
}

Task<Reply> handle_readlink(const HandlerContext& context, const Request& request) {
  CO_ASSIGN_OR_RETURN(const std::string target,
                      co_await context.call(request, &fs::FileSystem::read_symlink, request.inode));
  co_return BufferList{Buffer::copy_from(target)};
}

}  // namespace gyrefs::fuse
