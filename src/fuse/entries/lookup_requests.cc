#include "fuse/entries/lookup_requests.h"

#include <sys/stat.h>
#include <sys/syscall.h>
#include <unistd.h>

#include "fuse/channel/conversions.h"

namespace gyrefs::fuse {
namespace {

constexpr std::array kCreatingCalls{
#ifdef SYS_mkdir
    SYS_mkdir,   SYS_mknod,   SYS_link,   SYS_symlink,
#endif
    SYS_mkdirat, SYS_mknodat, SYS_linkat, SYS_symlinkat};

}  // namespace

Task<Reply> LookupRequests::look_up_entry(const Request& request) {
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
  // A concurrent lookup may put an older link count in `node` meanwhile.
  const uint32_t link_count = node->attributes.link_count;
  // The kernel drops the reply if its size is raised further meanwhile.
  CO_ASSIGN_OR_RETURN(fs::Attributes attributes, co_await context_.prepare_entry_reply(request, node));
  attributes.link_count = link_count;
  node->size.record_reply(attributes.size);
  if (S_ISDIR(attributes.mode) && !context_.is_agent_request(request))
    context_.threads.get_state(request).add_unapplied_reply(request, *node, SizeEffect::kReplace);
  co_return make_reply(encode_entry(node->id, attributes));
}

Task<Result<NodeReference>> LookupRequests::look_up_node(const Request& request) {
  CO_RETURN_IF_ERROR(co_await context_.authorizer.verify_access(request, X_OK));
  bool needs_private_id = false;
  Result<fs::Attributes> result = co_await context_.directories.look_up_entry(
      request,
      [&](const fs::Attributes& attributes) { return check_result(request, attributes, needs_private_id); });
  if (result.ok()) co_return add_lookup(request, *result, needs_private_id);
  // Without a target, the kernel still checks the permission to remove the source of a rename.
  if (has_error(result, ENOENT) && request.header.uid != 0)
    CO_RETURN_IF_ERROR(co_await check_rename_target(request, 0));
  co_return result.status();
}

Task<Status> LookupRequests::check_result(const Request& request, const fs::Attributes& attributes,
                                          bool& needs_private_id) {
  if (S_ISREG(attributes.mode)) CO_RETURN_IF_ERROR(co_await retain_file(request, attributes.inode));
  CO_RETURN_IF_ERROR(
      co_await context_.wait_for_link_removal(request, context_.nodes.find_current_node(attributes.inode)));
  CO_ASSIGN_OR_RETURN(needs_private_id, co_await check_rename_target(request, attributes.inode));
  if (!needs_private_id)
    needs_private_id = co_await is_creation_at_moved_directory(request, attributes.inode);
  co_return Status();
}

// A call that creates an entry is not repeated if the kernel fails to move a cached directory to that name.
// It keeps no reference to the directory, so a private id can stand in.
Task<bool> LookupRequests::is_creation_at_moved_directory(const Request& request, InodeId inode) {
  const NodeReference node = context_.nodes.find_current_node(inode);
  if (node == nullptr || !S_ISDIR(node->attributes.mode) || node->location.parent == request.header.nodeid ||
      context_.is_agent_request(request)) {
    co_return false;
  }
  co_return co_await context_.is_in_system_call(request, kCreatingCalls);
}

// The kernel ends a rename without a request if its two lookups give one id, or if RENAME_NOREPLACE finds a
// target. But another node may have renamed the source between them.
Task<Result<bool>> LookupRequests::check_rename_target(const Request& request, InodeId target) {
  const CompletedLookup* const previous =
      context_.threads.get_state(request).find_rename_source({request.header.nodeid, request.get_string()});
  if (previous == nullptr || request.header.pid == 0) co_return false;
  const CompletedLookup source = *previous;
  const NodeReference source_node = context_.nodes.find_node(source.result);
  const NodeReference directory = context_.nodes.find_node(source.location.parent);
  if (source_node == nullptr || directory == nullptr) co_return false;
  const Result<fs::Attributes> current_source = co_await context_.call(
      request, &fs::FileSystem::lookup, directory->attributes.inode, source.location.name);
  bool is_outdated = has_error(current_source, ENOENT);
  // The kernel does not know that another node has removed the target's directory, and would check
  // permissions.
  if (current_source.ok() && target == 0 && directory != request.node) {
    CO_ASSIGN_OR_RETURN(const fs::Attributes target_directory,
                        co_await context_.call(request, &fs::FileSystem::get_attributes, request.inode));
    is_outdated = target_directory.link_count == 0;
  }
  if (is_outdated) {
    CallRetry& retry = context_.threads.get_state(request).retry;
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

NodeReference LookupRequests::add_lookup(const Request& request, const fs::Attributes& attributes,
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
    context_.threads.get_state(request).retry.record_moved_directory(
        node->id, context_.directories.start_update(attributes.inode, {location.name}));
  }
  return node;
}

// Another node can replace a file between its LOOKUP and its OPEN. The kernel retries after ESTALE, but only
// once, so the file of the second attempt must stay alive.
Task<Status> LookupRequests::retain_file(const Request& request, InodeId inode) {
  if (!context_.threads.get_state(request).retry.may_retain_file()) co_return Status();
  context_.count_event("probe_lookup_after_stale_inode");
  const Result<fs::FileHandle> file =
      co_await context_.call(request, &fs::FileSystem::open, inode, fs::OpenMode::kUnreadable);
  if (has_error(file, ESTALE)) co_return make_error(ClusterError::kConflict, "the file has been replaced");
  if (!file.ok()) co_return file.status();
  context_.threads.get_state(request).retry.count_retained_file();
  opens_.retain_file(*file);
  co_return Status();
}

}  // namespace gyrefs::fuse
