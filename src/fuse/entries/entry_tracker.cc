#include "fuse/entries/entry_tracker.h"

#include <absl/cleanup/cleanup.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <unistd.h>

#include "fuse/channel/conversions.h"
#include "runtime/combinators.h"

namespace gyrefs::fuse {
namespace {

constexpr std::array kCreatingCalls{
#ifdef SYS_mkdir
    SYS_mkdir,   SYS_mknod,   SYS_link,   SYS_symlink,
#endif
    SYS_mkdirat, SYS_mknodat, SYS_linkat, SYS_symlinkat};

}  // namespace

EntryTracker::EntryTracker(const Environment& environment, fs::Node& node, NodeTable& nodes,
                           CallTracker& calls, KernelCache& cache, AgentLauncher& launcher,
                           RetainFunction retain_handle)
    : environment_(environment),
      node_(node),
      nodes_(nodes),
      calls_(calls),
      cache_(cache),
      retain_handle_(std::move(retain_handle)),
      directories_(
          environment, node, nodes,
          [&cache](KernelNode& entry) {
            return cache.wait_for_unapplied_replies(entry, SizeEffect::kReplace);
          },
          launcher) {}

void EntryTracker::forget_node(NodeId id, uint64_t lookup_count) {
  if (const NodeReference node = nodes_.forget_lookups(id, lookup_count))
    directories_.release_watch(node->attributes.inode);
}

Task<Reply> EntryTracker::look_up_entry(const Request& request) {
  const Location location{request.header.nodeid, request.get_string()};
  const NodeReference cached = nodes_.find_entry(location);
  std::shared_ptr<EntryLookups> lookups;
  if (cached != nullptr && S_ISDIR(cached->attributes.mode)) {
    if (cached->entry_lookups == nullptr) cached->entry_lookups = std::make_shared<EntryLookups>();
    lookups = cached->entry_lookups;
  }
  const Result<NodeReference> result = co_await look_up_node(request);
  const NodeReference node = result.value_or(nullptr);
  ThreadState& thread = *request.thread;
  thread.record_lookup({location, node == nullptr ? 0 : node->id});
  if (lookups != nullptr && node != cached) {
    lookups->has_failure = true;
    if (!request.is_from_agent) thread.entry_lookups = lookups;
  }
  if (node == nullptr) co_return result.status();
  co_return co_await cache_.make_entry_reply(request, node, node->attributes.link_count);
}

Task<Result<NodeReference>> EntryTracker::look_up_node(const Request& request) {
  CO_RETURN_IF_ERROR(co_await authorizer_.verify_access(request, X_OK));
  bool needs_private_id = false;
  Result<fs::Attributes> result = co_await directories_.look_up_entry(
      request,
      [&](const fs::Attributes& attributes) { return check_result(request, attributes, needs_private_id); });
  if (result.ok()) co_return add_lookup(request, *result, needs_private_id);
  // Without a target, the kernel still checks the permission to remove the source of a rename.
  if (has_error(result, ENOENT) && request.header.uid != 0)
    CO_RETURN_IF_ERROR(co_await check_rename_target(request, 0));
  co_return result.status();
}

Task<Status> EntryTracker::check_result(const Request& request, const fs::Attributes& attributes,
                                        bool& needs_private_id) {
  if (S_ISREG(attributes.mode)) CO_RETURN_IF_ERROR(co_await retain_file(request, attributes.inode));
  CO_RETURN_IF_ERROR(co_await wait_for_link_removal(request, nodes_.find_current_node(attributes.inode)));
  CO_ASSIGN_OR_RETURN(needs_private_id, co_await check_rename_target(request, attributes.inode));
  if (!needs_private_id)
    needs_private_id = co_await is_creation_at_moved_directory(request, attributes.inode);
  co_return Status();
}

// A call that creates an entry is not repeated if the kernel fails to move a cached directory to that name.
// It keeps no reference to the directory, so a private id can stand in.
Task<bool> EntryTracker::is_creation_at_moved_directory(const Request& request, InodeId inode) {
  const NodeReference node = nodes_.find_current_node(inode);
  if (node == nullptr || !S_ISDIR(node->attributes.mode) || node->location.parent == request.header.nodeid ||
      request.is_from_agent) {
    co_return false;
  }
  co_return co_await calls_.is_in_system_call(request, kCreatingCalls);
}

// The kernel ends a rename without a request if its two lookups give one id, or if RENAME_NOREPLACE finds a
// target. But another node may have renamed the source between them.
Task<Result<bool>> EntryTracker::check_rename_target(const Request& request, InodeId target) {
  const CompletedLookup* const previous =
      request.thread->find_rename_source({request.header.nodeid, request.get_string()});
  if (previous == nullptr || request.header.pid == 0) co_return false;
  const CompletedLookup source = *previous;
  const NodeReference source_node = nodes_.find_node(source.result);
  const NodeReference directory = nodes_.find_node(source.location.parent);
  if (source_node == nullptr || directory == nullptr) co_return false;
  const Result<fs::Attributes> current_source = co_await node_.call(
      request.deadline, &fs::FileSystem::lookup, directory->attributes.inode, source.location.name);
  bool is_outdated = has_error(current_source, ENOENT);
  // The kernel does not know that another node has removed the target's directory, and would check
  // permissions.
  if (current_source.ok() && target == 0 && directory != request.node) {
    CO_ASSIGN_OR_RETURN(
        const fs::Attributes target_directory,
        co_await node_.call(request.deadline, &fs::FileSystem::get_attributes, request.inode));
    is_outdated = target_directory.link_count == 0;
  }
  if (is_outdated) {
    CallRetry& retry = request.thread->retry;
    co_return retry.refuse_rename_target(S_ISDIR(source_node->attributes.mode));
  }
  if (!current_source.ok()) co_return current_source.status();
  if (current_source->inode != target) co_return source_node->attributes.inode == target;
  const bool are_hard_links = !S_ISDIR(current_source->mode) && current_source->link_count > 1;
  // A directory can have several ids.
  const bool is_same_entry =
      directory->attributes.inode == request.inode && source.location.name == request.get_string();
  if (are_hard_links || is_same_entry) co_return false;
  co_return make_error(ClusterError::kConflict, "the target has been renamed to the source since its lookup");
}

NodeReference EntryTracker::add_lookup(const Request& request, const fs::Attributes& attributes,
                                       bool needs_private_id) {
  const Location location{request.header.nodeid, request.get_string()};
  // The threads of another PID namespace all have the id 0, so each of their lookups may be a rename's
  // second.
  const NodeReference current = nodes_.find_current_node(attributes.inode);
  if (request.header.pid == 0 && current != nullptr && current->location != location)
    current->is_superseded = true;
  NodeReference node = needs_private_id ? nodes_.add_private_lookup(attributes, location)
                                        : nodes_.add_lookup(attributes, location);
  if (node->may_have_moved && !request.is_from_agent) {
    environment_.count_event("probe_lookup_of_moving_directory");
    request.thread->retry.record_moved_directory(
        node->id, directories_.start_update(attributes.inode, {location.name}));
  }
  return node;
}

// Another node can replace a file between its LOOKUP and its OPEN. The kernel retries after ESTALE, but only
// once, so the file of the second attempt must stay alive.
Task<Status> EntryTracker::retain_file(const Request& request, InodeId inode) {
  if (!request.thread->retry.may_retain_file()) co_return Status();
  environment_.count_event("probe_lookup_after_stale_inode");
  const Result<fs::FileHandle> file =
      co_await node_.call(request.deadline, &fs::FileSystem::open, inode, fs::OpenMode::kUnreadable);
  if (has_error(file, ESTALE)) co_return make_error(ClusterError::kConflict, "the file has been replaced");
  if (!file.ok()) co_return file.status();
  request.thread->retry.count_retained_file();
  retain_handle_(*file);
  co_return Status();
}

Task<Reply> EntryTracker::add_created_entry(const Request& request, fs::Attributes attributes,
                                            std::string name) {
  const NodeReference node = nodes_.add_lookup(attributes, {request.header.nodeid, std::move(name)});
  co_return co_await cache_.make_entry_reply(request, node, attributes.link_count);
}

Task<Reply> EntryTracker::remove_entry(const Request& request) {
  const std::string name = request.get_string();
  const Location location{request.header.nodeid, name};
  const AuthorizationScope scope{.entries = {{request.inode, name}}};
  const auto attempt_rmdir = [&](fs::MovableDirectories directories) {
    return authorizer_.authorize(request, scope, [&, directories](fs::Credentials caller) {
      caller.movable_directories = directories;
      return node_.call(request.deadline, &fs::FileSystem::remove_directory, request.inode, name,
                        std::move(caller));
    });
  };
  Task<Status> change =
      request.header.opcode == FUSE_RMDIR
          ? renames_.run_change(request, {location}, attempt_rmdir)
          : authorizer_.call_as_caller(request, scope, &fs::FileSystem::unlink, request.inode, name);
  co_return make_empty_reply(co_await run_removal(request, location, std::move(change)));
}

Task<Status> EntryTracker::run_removal(const Request& request, Location location, Task<Status> change) {
  const CompletedLookup& lookup = request.thread->last_lookup;
  const NodeReference node = lookup.location == location ? nodes_.find_node(lookup.result) : nullptr;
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
    request.thread->add_unapplied_reply(request, *node, SizeEffect::kReplace);
  } else {
    node->link_removal.reset();
  }
  co_return status;
}

Task<Reply> EntryTracker::rename_entry(const Request& request) {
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
  const NodeReference target_node = nodes_.find_node(input.newdir);
  const InodeId target_directory = target_node->attributes.inode;
  const AuthorizationScope scope{.other_node = target_node,
                                 .entries = {{request.inode, source_name}, {target_directory, target_name}}};
  const auto attempt_rename = [&](fs::MovableDirectories directories) {
    return authorizer_.authorize(request, scope, [&, directories](fs::Credentials caller) {
      caller.movable_directories = directories;
      return node_.call(request.deadline, &fs::FileSystem::rename, request.inode, source_name,
                        target_directory, target_name, mode, std::move(caller));
    });
  };
  Task<Status> change = renames_.run_change(request, {source, target}, attempt_rename);
  if (mode != fs::RenameMode::kExchange) change = run_removal(request, target, std::move(change));
  CO_RETURN_IF_ERROR(co_await change);
  // The kernel adds the entries of its lookups again, even if the names have referred to other directories.
  ThreadState& thread = *request.thread;
  for (const auto& [id, location] :
       {std::pair(thread.previous_lookup.result, target), {thread.last_lookup.result, source}}) {
    const NodeReference node = nodes_.find_node(id);
    if (node == nullptr || !S_ISDIR(node->attributes.mode)) continue;
    if (location == target || mode == fs::RenameMode::kExchange)
      thread.add_unapplied_reply(request, *node, SizeEffect::kReplace);
    if (node->is_removed) directories_.start_update(node->attributes.inode, {location.name});
  }
  nodes_.move_entry(source, target, mode == fs::RenameMode::kExchange);
  co_return make_reply();
}

Task<Status> EntryTracker::wait_for_link_removal(const Request& request, NodeReference file) {
  if (file == nullptr || !file->has_unapplied_link_removal()) co_return Status();
  environment_.count_event("probe_wait_for_link_removal");
  const std::shared_ptr<LinkRemoval> removal = file->link_removal;
  if (!co_await removal->answered.wait_until(request.deadline))
    co_return make_error(EIO, "the link count depends on a stalled removal");
  Event applied;
  TaskGroup wait(environment_.runtime);
  wait.spawn(set_event_after(cache_.wait_for_unapplied_replies(*file, SizeEffect::kReplace), &applied));
  if (co_await applied.wait_until(request.deadline)) co_return Status();
  co_return make_error(EIO, "the link count depends on a thread that gets no processor");
}

}  // namespace gyrefs::fuse
