#include "fuse/namespace_requests.h"

#include <fcntl.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <cstdio>

#include "fuse/conversions.h"

namespace gyrefs::fuse {
namespace {

bool is_creating_call(int64_t number) {
#ifdef SYS_mkdir
  if (number == SYS_mkdir || number == SYS_mknod || number == SYS_link || number == SYS_symlink) return true;
#endif
  return number == SYS_mkdirat || number == SYS_mknodat || number == SYS_linkat || number == SYS_symlinkat;
}

}  // namespace

Task<Reply> NamespaceRequests::look_up_entry(const Request& request) {
  const Location location{request.header.nodeid, request.get_string()};
  const NodeReference cached = context_.nodes.find_entry(location);
  std::shared_ptr<EntryLookups> lookups;
  if (cached != nullptr && S_ISDIR(cached->attributes.mode)) {
    if (cached->entry_lookups == nullptr) cached->entry_lookups = std::make_shared<EntryLookups>();
    lookups = cached->entry_lookups;
  }
  const Result<NodeReference> result = co_await look_up_node(request);
  const NodeReference node = result.value_or(nullptr);
  ThreadState& thread = context_.threads.get_state(request);
  thread.record_lookup({location, node == nullptr ? 0 : node->id});
  if (lookups != nullptr && node != cached) {
    lookups->has_failure = true;
    if (!context_.is_agent_request(request)) thread.entry_lookups = lookups;
  }
  if (node == nullptr) co_return result.status();
  node->size.record_reply(node->size.get_size());
  co_return make_reply(encode_entry(node->id, node->get_attributes()));
}

Task<Result<NodeReference>> NamespaceRequests::look_up_node(const Request& request) {
  CO_RETURN_IF_ERROR(co_await context_.authorizer.verify_access(request, X_OK));
  Result<fs::Attributes> result = co_await context_.directories.look_up_entry(request);
  // Without a target, the kernel still checks the permission to remove the source of a rename.
  if (has_error(result.status(), ENOENT) && request.header.uid != 0)
    CO_RETURN_IF_ERROR(co_await check_rename_target(request, 0));
  CO_ASSIGN_OR_RETURN(fs::Attributes attributes, std::move(result));
  int& retained_lookup_count = context_.threads.get_state(request).retained_lookup_count;
  if (retained_lookup_count > 0 && S_ISREG(attributes.mode)) {
    --retained_lookup_count;
    CO_ASSIGN_OR_RETURN(attributes, co_await look_up_and_retain(request));
  }
  const Result<bool> needs_private_id = co_await check_rename_target(request, attributes.inode);
  if (!needs_private_id.ok()) context_.directories.release_watch(attributes.inode);
  if (!needs_private_id.ok()) co_return needs_private_id.status();
  const bool is_private =
      *needs_private_id || co_await is_creation_at_moved_directory(request, attributes.inode);
  co_return add_lookup(request, attributes, is_private);
}

// A call that creates an entry is not repeated if the kernel fails to move a cached directory to that name.
// It keeps no reference to the directory, so a private id can stand in.
Task<bool> NamespaceRequests::is_creation_at_moved_directory(const Request& request, InodeId inode) {
  const NodeReference node = context_.nodes.find_current_node(inode);
  if (node == nullptr || !S_ISDIR(node->attributes.mode) || node->location.parent == request.header.nodeid ||
      context_.is_agent_request(request)) {
    co_return false;
  }
  const Result<SystemCall> call =
      co_await context_.callers.inspect_caller(request, std::mem_fn(&CallerThread::get_system_call));
  co_return call.ok() && is_creating_call(call->number);
}

// The kernel ends a rename without a request if its two lookups give one id, or if RENAME_NOREPLACE finds a
// target. But another node may have renamed the source between them.
Task<Result<bool>> NamespaceRequests::check_rename_target(const Request& request, InodeId target) {
  const CompletedLookup* const previous =
      context_.threads.get_state(request).find_rename_source({request.header.nodeid, request.get_string()});
  if (previous == nullptr || request.header.pid == 0) co_return false;
  const CompletedLookup source = *previous;
  const NodeReference source_node = context_.nodes.find_node(source.result);
  const NodeReference directory = context_.nodes.find_node(source.location.parent);
  if (source_node == nullptr || directory == nullptr) co_return false;
  const Result<fs::Attributes> current_source = co_await context_.call(
      request, &fs::FileSystem::lookup, directory->attributes.inode, source.location.name);
  if (has_error(current_source.status(), ENOENT))
    co_return context_.threads.get_state(request).refuse_rename_target();
  if (!current_source.ok()) co_return current_source.status();
  const bool are_hard_links =
      current_source->inode == target && !S_ISDIR(current_source->mode) && current_source->link_count > 1;
  co_return source_node->attributes.inode == target && !are_hard_links;
}

NodeReference NamespaceRequests::add_lookup(const Request& request, const fs::Attributes& attributes,
                                            bool needs_private_id) {
  const Location location{request.header.nodeid, request.get_string()};
  // The threads of another PID namespace all have the id 0, so each of their lookups may be a rename's
  // second.
  const NodeReference current = context_.nodes.find_current_node(attributes.inode);
  if (request.header.pid == 0 && current != nullptr && current->location != location)
    current->is_superseded = true;
  NodeReference node = needs_private_id ? context_.nodes.add_private_lookup(attributes, location)
                                        : context_.nodes.add_lookup(attributes, location);
  if (node->may_have_moved && !context_.is_agent_request(request)) {
    context_.count_event("probe_lookup_of_moving_directory");
    ThreadState& thread = context_.threads.get_state(request);
    thread.retry_time = thread.request_time;
    thread.moved_directory = node->id;
    thread.directory_update = context_.directories.start_update(attributes.inode, {location.name});
  }
  return node;
}

// Another node can replace a file between its LOOKUP and its OPEN. The kernel retries after ESTALE, but only
// once, so the file of the second attempt must stay alive.
Task<Result<fs::Attributes>> NamespaceRequests::look_up_and_retain(const Request& request) {
  context_.count_event("probe_lookup_after_stale_inode");
  const InodeId directory = request.inode;
  const std::string name = request.get_string();
  const auto handle = std::make_shared<std::optional<fs::FileHandle>>();
  Result<fs::Attributes> result =
      co_await context_.run(request, [=](fs::FileSystem& file_system) -> Task<Result<fs::Attributes>> {
        while (true) {
          CO_ASSIGN_OR_RETURN(fs::Attributes attributes, co_await file_system.lookup(directory, name));
          if (!S_ISREG(attributes.mode)) co_return attributes;
          const Result<fs::FileHandle> file =
              co_await file_system.open(attributes.inode, fs::OpenMode::kUnreadable);
          if (has_error(file, ESTALE)) continue;
          CO_ASSIGN_OR_RETURN(*handle, file);
          co_return attributes;
        }
      });
  if (*handle) opens_.retain_file(**handle);
  co_return result;
}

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
  co_return make_created_entry_reply(request, attributes, name);
}

Reply NamespaceRequests::make_created_entry_reply(const Request& request, const fs::Attributes& attributes,
                                                  std::string name) {
  const NodeReference node = context_.nodes.add_lookup(attributes, {request.header.nodeid, std::move(name)});
  return make_reply(encode_entry(node->id, context_.cache.begin_unconditional_reply(request, *node)));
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
    if (attributes.ok() && (flags & O_TRUNC) != 0) {
      const fs::AttributeChanges truncation{
          .size = 0, .modification_time = fs::AttributeChanges::kCurrentTime, .has_write_access = true};
      attributes = co_await context_.call_as_caller(
          request, {.keeps_set_id_bits = (input.open_flags & FUSE_OPEN_KILL_SUIDGID) == 0},
          &fs::FileSystem::set_attributes, attributes->inode, truncation);
      if (has_error(attributes, ESTALE)) continue;
      if (attributes.ok())
        co_await context_.cache.update_size(attributes->inode, attributes->generation, attributes->size);
    }
    if (!attributes.ok()) co_return attributes.status();
    const NodeReference node = context_.nodes.add_lookup(*attributes, {request.header.nodeid, name});
    const Result<fuse_open_out> file = co_await opens_.open_file(request, node, flags);
    if (file.ok()) {
      co_return make_reply(encode_entry(node->id, context_.cache.begin_unconditional_reply(request, *node)),
                           *file);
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
  co_return make_created_entry_reply(request, attributes, name);
}

Task<Reply> NamespaceRequests::remove_entry(const Request& request) {
  const auto remove =
      request.header.opcode == FUSE_RMDIR ? &fs::FileSystem::remove_directory : &fs::FileSystem::unlink;
  const std::string name = request.get_string();
  const AuthorizationScope scope{.entries = {{request.inode, name}}};
  CO_RETURN_IF_ERROR(co_await context_.call_as_caller(request, scope, remove, request.inode, name));
  retire_replaced_directory(request, {request.header.nodeid, name});
  co_return make_reply();
}

// The kernel marks the directory that it has found at `location` as dead. If another node has moved it away
// meanwhile, it lives on, and needs a new id.
void NamespaceRequests::retire_replaced_directory(const Request& request, const Location& location) {
  const CompletedLookup& lookup = context_.threads.get_state(request).last_lookup;
  const NodeReference node = context_.nodes.find_node(lookup.result);
  if (node != nullptr && lookup.location == location && S_ISDIR(node->attributes.mode))
    node->is_superseded = true;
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
  CO_ASSIGN_OR_RETURN(const auto permit, co_await renames_.begin_rename(request, {source, target}));
  const NodeReference target_node = context_.nodes.find_node(input.newdir);
  const InodeId target_directory = target_node->attributes.inode;
  const AuthorizationScope scope{.other_node = target_node,
                                 .entries = {{request.inode, source_name}, {target_directory, target_name}}};
  CO_RETURN_IF_ERROR(co_await context_.call_as_caller(request, scope, &fs::FileSystem::rename, request.inode,
                                                      source_name, target_directory, target_name, mode));
  if (mode != fs::RenameMode::kExchange) retire_replaced_directory(request, target);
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
