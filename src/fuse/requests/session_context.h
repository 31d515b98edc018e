#pragma once

#include "fs/node.h"
#include "fuse/cache/kernel_cache.h"
#include "fuse/entries/authorizer.h"
#include "fuse/open_file_table.h"
#include "runtime/combinators.h"

namespace gyrefs::fuse {

// The state of one mount that its request handlers share. Copied freely.
struct SessionContext : Environment {
  // Before Linux 5.7, /proc/TID/syscall blocks for as long as the thread is in execve.
  static constexpr Duration kPathInspectionTimeout = 1s;

  // Node::run within the deadline of `request`.
  template <typename Operation>
  auto run(const Request& request, Operation operation) const {
    return node.run(std::move(operation), request.deadline);
  }
  // Node::call within the deadline of `request`.
  template <typename Method, typename... Arguments>
  auto call(const Request& request, Method method, Arguments... arguments) const {
    return node.call(request.deadline, method, arguments...);
  }
  // Like call, for a method whose last parameter is the Credentials of its caller.
  template <typename Method, typename... Arguments>
  auto call_as_caller(const Request& request, AuthorizationScope scope, Method method,
                      Arguments... arguments) const {
    return authorizer.authorize(request, std::move(scope),
                                [=, this, &request](const fs::Credentials& caller) {
                                  return call(request, method, arguments..., caller);
                                });
  }
  // Clears the set-id bits of `file`, and then calls `method` with the file, `arguments` and a CheckedMode.
  template <typename Value, typename... Parameters, typename... Arguments>
  Task<Value> change_contents(const Request& request, Task<Value> (fs::FileSystem::*method)(Parameters...),
                              fs::FileHandle file, Arguments... arguments) const {
    while (true) {
      fs::CheckedMode checked_mode;
      if (request.keeps_set_id_bits != true) {
        CO_ASSIGN_OR_RETURN(checked_mode,
                            co_await call_as_caller(request, {}, &fs::FileSystem::clear_privileges, file));
      }
      Value result = co_await call(request, method, file, arguments..., checked_mode);
      if (!has_error(result, ClusterError::kConflict)) co_return result;
    }
  }
  // Returns the call of the thread of `request`, which resolves a path.
  Task<Result<SystemCall>> get_system_call(const Request& request) const {
    const Request bounded_request{
        .header = request.header,
        .deadline = std::min(request.deadline, runtime.get_time() + kPathInspectionTimeout)};
    co_return co_await callers.inspect_caller(bounded_request, std::mem_fn(&CallerThread::get_system_call));
  }
  // Returns true if that call is known to be one of `numbers`.
  Task<bool> is_in_system_call(const Request& request, std::span<const int> numbers) const {
    const Result<SystemCall> call = co_await get_system_call(request);
    co_return call.ok() && std::ranges::find(numbers, call->number) != numbers.end();
  }
  // Follows the fetch of a link count for a reply about `file`. That count may include a LinkRemoval already,
  // so the reply must not precede the kernel's decrement.
  Task<Status> wait_for_link_removal(const Request& request, NodeReference file) const {
    if (file == nullptr || !file->has_unapplied_link_removal()) co_return Status();
    count_event("probe_wait_for_link_removal");
    const std::shared_ptr<LinkRemoval> removal = file->link_removal;
    if (!co_await removal->answered.wait_until(request.deadline))
      co_return make_error(EIO, "the link count depends on a stalled removal");
    Event applied;
    TaskGroup wait(runtime);
    wait.spawn(
        set_event_after(wait_for_unapplied_replies(callers, runtime, *file, SizeEffect::kReplace), &applied));
    if (co_await applied.wait_until(request.deadline)) co_return Status();
    co_return make_error(EIO, "the link count depends on a thread that gets no processor");
  }
  // KernelCache::prepare_size_reply for a reply with an entry. A failure undoes the lookup of `entry`.
  Task<Result<fs::Attributes>> prepare_entry_reply(const Request& request, NodeReference entry) const {
    Result<fs::Attributes> attributes = co_await cache.prepare_size_reply(entry, request.deadline);
    if (!attributes.ok()) nodes.forget_lookups(entry->id, 1);
    co_return attributes;
  }
  bool is_agent_request(const Request& request) const {
    return cache.is_agent_request(request) || directories.is_agent_request(request);
  }

  fs::Node& node;
  NodeTable& nodes;
  ThreadTable& threads;
  OpenFileTable& files;
  PageCacheTracker& pages;
  DirectoryTracker& directories;
  KernelCache& cache;
  CallerInspector& callers;
  Authorizer& authorizer;
};

}  // namespace gyrefs::fuse
