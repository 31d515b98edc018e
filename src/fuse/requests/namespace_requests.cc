#include "fuse/requests/namespace_requests.h"

#include <absl/cleanup/cleanup.h>
#include <fcntl.h>
#include <sys/stat.h>

#include <cstdio>

#include "fuse/channel/conversions.h"

namespace gyrefs::fuse {

Task<Reply> NamespaceRequests::create_entry(const Request& request) {
  std::string name;
  fs::NewInode properties;
  if (request.header.opcode == FUSE_MKNOD) {
    const auto input = request.get_argument<fuse_mknod_in>();
    name = request.get_string(sizeof(input));
    properties = {.mode = input.mode, .device = input.rdev};
  } else if (request.header.opcode == FUSE_MKDIR) {
    const auto input = request.get_argument<fuse_mkdir_in>();
    name = request.get_string(sizeof(input));
    properties = {.mode = S_IFDIR | (input.mode & ALLPERMS)};
  } else {
    name = request.get_string();
    properties = {.mode = S_IFLNK | ACCESSPERMS, .symlink_target = request.get_string(name.size() + 1)};
  }
  CO_ASSIGN_OR_RETURN(const fs::Attributes attributes,
                      co_await context_.call_as_caller(request, {}, &fs::FileSystem::create, request.inode,
                                                       name, properties));
  co_return co_await make_created_entry_reply(request, attributes, name);
}

Task<Reply> NamespaceRequests::make_created_entry_reply(const Request& request, fs::Attributes attributes,
                                                        std::string name) {
  const NodeReference node = context_.nodes.add_lookup(attributes, {request.header.nodeid, std::move(name)});
  // A concurrent lookup may put an older link count in `node` meanwhile.
  const uint32_t link_count = attributes.link_count;
  CO_ASSIGN_OR_RETURN(attributes, co_await context_.prepare_entry_reply(request, node));
  attributes.link_count = link_count;
  context_.cache.begin_unconditional_reply(request, *node, attributes.size);
  co_return make_reply(encode_entry(node->id, attributes));
}

Task<Reply> NamespaceRequests::create_and_open_file(const Request& request) {
  const auto input = request.get_argument<fuse_create_in>();
  const InodeId directory = request.inode;
  const std::string name = request.get_string(sizeof(input));
  const fs::NewInode properties{.mode = S_IFREG | (input.mode & ALLPERMS)};
  // An iteration is repeated if another node removes the file meanwhile.
  while (context_.runtime.get_time() < request.deadline) {
    uint32_t flags = input.flags & ~O_TRUNC;
    Result<fs::Attributes> attributes =
        co_await context_.call_as_caller(request, {}, &fs::FileSystem::create, directory, name, properties);
    if (has_error(attributes, EEXIST) && (input.flags & O_EXCL) == 0) {
      context_.count_event("probe_create_found_existing_file");
      flags = input.flags;
      attributes = co_await context_.call(request, &fs::FileSystem::lookup, directory, name);
      if (has_error(attributes, ENOENT)) continue;
      if (attributes.ok())
        CO_RETURN_IF_ERROR(co_await context_.authorizer.check_existing_file(request, *attributes, flags));
    }
    fs::FileClaim claim;
    if (attributes.ok() && (flags & O_TRUNC) != 0) {
      CO_ASSIGN_OR_RETURN(claim, co_await context_.call(request, &fs::FileSystem::claim_file,
                                                        attributes->inode, fs::FileUse::kWrite));
      const fs::AttributeChanges truncation{
          .size = 0, .modification_time = fs::AttributeChanges::kCurrentTime, .has_write_access = true};
      attributes = co_await context_.call_as_caller(request, {}, &fs::FileSystem::set_attributes,
                                                    attributes->inode, truncation);
      if (has_error(attributes, ESTALE)) continue;
      if (attributes.ok()) {
        context_.cache.record_size(attributes->inode, attributes->generation, attributes->size);
        CO_RETURN_IF_ERROR(co_await context_.cache.synchronize_readers(attributes->inode, request.deadline));
      }
    }
    if (!attributes.ok()) co_return attributes.status();
    const NodeReference node = context_.nodes.add_lookup(*attributes, {request.header.nodeid, name});
    const Result<fuse_open_out> file = co_await opens_.open_file(request, node, flags);
    if (file.ok()) {
      context_.cache.begin_unconditional_reply(request, *node, node->size.get_size());
      co_return make_reply(encode_entry(node->id, node->get_attributes()), *file);
    }
    context_.nodes.forget_lookups(node->id, 1);
    if (!has_error(file, ESTALE)) co_return file.status();
  }
  co_return make_error(EIO);
}

Task<Reply> NamespaceRequests::link_entry(const Request& request) {
  const auto input = request.get_argument<fuse_link_in>();
  const std::string name = request.get_string(sizeof(input));
  const NodeReference source = context_.nodes.find_node(input.oldnodeid);
  CO_ASSIGN_OR_RETURN(const fs::Attributes attributes,
                      co_await context_.call_as_caller(request, {.other_node = source}, &fs::FileSystem::link,
                                                       source->attributes.inode, request.inode, name));
  co_return co_await make_created_entry_reply(request, attributes, name);
}

Task<Reply> NamespaceRequests::remove_entry(const Request& request) {
  const std::string name = request.get_string();
  const Location location{request.header.nodeid, name};
  const AuthorizationScope scope{.entries = {{request.inode, name}}};
  const auto attempt_rmdir = [&](fs::MovableDirectories directories) {
    return context_.authorizer.authorize(request, scope, [&, directories](fs::Credentials caller) {
      caller.movable_directories = directories;
      return context_.call(request, &fs::FileSystem::remove_directory, request.inode, name,
                           std::move(caller));
    });
  };
  Task<Status> change =
      request.header.opcode == FUSE_RMDIR
          ? renames_.run_change(request, {location}, attempt_rmdir)
          : context_.call_as_caller(request, scope, &fs::FileSystem::unlink, request.inode, name);
  co_return make_empty_reply(co_await run_removal(request, location, std::move(change)));
}

NodeReference NamespaceRequests::find_removed_node(const Request& request, const Location& location) {
  const CompletedLookup& lookup = context_.threads.get_state(request).last_lookup;
  return lookup.location == location ? context_.nodes.find_node(lookup.result) : nullptr;
}

Task<Status> NamespaceRequests::run_removal(const Request& request, Location location, Task<Status> change) {
  const NodeReference node = find_removed_node(request, location);
  if (node == nullptr) co_return co_await change;
  if (S_ISDIR(node->attributes.mode)) {
    CO_RETURN_IF_ERROR(co_await change);
    // The kernel marks this directory as dead. If another node has moved it away meanwhile, it lives on, and
    // needs a new id.
    node->is_superseded = true;
    co_return Status();
  }
  const auto removal = std::make_shared<LinkRemoval>();
  removal->header = request.header;
  removal->location = std::move(location);
  removal->is_last_known_link = node->attributes.link_count <= node->removed_link_count + 1;
  node->link_removal = removal;
  const absl::Cleanup end_waits = [&] { removal->answered.set(); };
  const Status status = co_await change;
  if (status.ok()) {
    ++node->removed_link_count;
    context_.threads.get_state(request).add_unapplied_reply(request, *node, SizeEffect::kReplace);
  } else {
    node->link_removal.reset();
  }
  co_return status;
}

Task<Reply> NamespaceRequests::rename_entry(const Request& request) {
  const auto input = request.get_argument<fuse_rename2_in>();
  const size_t argument_size = request.header.opcode == FUSE_RENAME2 ? sizeof(input) : sizeof(fuse_rename_in);
  const uint32_t flags = argument_size == sizeof(input) ? input.flags : 0;
  if (flags != 0 && flags != RENAME_NOREPLACE && flags != RENAME_EXCHANGE) co_return make_error(EINVAL);
  const fs::RenameMode mode = flags == RENAME_NOREPLACE  ? fs::RenameMode::kNoReplace
                              : flags == RENAME_EXCHANGE ? fs::RenameMode::kExchange
                                                         : fs::RenameMode::kReplace;
  const std::string source_name = request.get_string(argument_size);
  const std::string target_name = request.get_string(argument_size + source_name.size() + 1);
  const Location source{request.header.nodeid, source_name};
  const Location target{input.newdir, target_name};
  const NodeReference target_node = context_.nodes.find_node(input.newdir);
  const InodeId target_directory = target_node->attributes.inode;
  const AuthorizationScope scope{.other_node = target_node,
                                 .entries = {{request.inode, source_name}, {target_directory, target_name}}};
  const auto attempt_rename = [&](fs::MovableDirectories directories) {
    return context_.authorizer.authorize(request, scope, [&, directories](fs::Credentials caller) {
      caller.movable_directories = directories;
      return context_.call(request, &fs::FileSystem::rename, request.inode, source_name, target_directory,
                           target_name, mode, std::move(caller));
    });
  };
  Task<Status> change = renames_.run_change(request, {source, target}, attempt_rename);
  if (mode != fs::RenameMode::kExchange) change = run_removal(request, target, std::move(change));
  CO_RETURN_IF_ERROR(co_await change);
  // The kernel adds the entries of its lookups again, even if the names have referred to other directories.
  ThreadState& thread = context_.threads.get_state(request);
  for (const auto& [id, location] :
       {std::pair(thread.previous_lookup.result, target), {thread.last_lookup.result, source}}) {
    const NodeReference node = context_.nodes.find_node(id);
    if (node == nullptr || !S_ISDIR(node->attributes.mode)) continue;
    if (location == target || mode == fs::RenameMode::kExchange)
      thread.add_unapplied_reply(request, *node, SizeEffect::kReplace);
    if (node->is_removed) context_.directories.start_update(node->attributes.inode, {location.name});
  }
  context_.nodes.move_entry(source, target, mode == fs::RenameMode::kExchange);
  co_return make_reply();
}

Task<Reply> NamespaceRequests::read_directory(const Request& request) {
  const auto input = request.get_argument<fuse_read_in>();
  const size_t max_count = input.size / FUSE_DIRENT_ALIGN(FUSE_NAME_OFFSET + 1);
  CO_ASSIGN_OR_RETURN(const std::vector<fs::DirectoryEntry> entries,
                      co_await context_.call(request, &fs::FileSystem::read_directory, request.inode,
                                             input.offset, max_count));
  co_return BufferList{Buffer::copy_from(encode_directory_entries(entries, input.size))};
}

Task<Reply> NamespaceRequests::read_symlink(const Request& request) {
  CO_ASSIGN_OR_RETURN(const std::string target,
                      co_await context_.call(request, &fs::FileSystem::read_symlink, request.inode));
  co_return BufferList{Buffer::copy_from(target)};
}

}  // namespace gyrefs::fuse
