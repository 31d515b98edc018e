#include "fuse/cache/kernel_cache.h"

#include <sys/syscall.h>

#include "base/timeouts.h"
#include "runtime/backoff.h"
#include "runtime/combinators.h"

namespace gyrefs::fuse {
namespace {

constexpr Duration kRefreshTimeout = 4s;
constexpr Duration kMarkerRemovalTimeout = 2s;
// A correction that takes longer may be blocked by the page of a pending READ.
constexpr Duration kBlockedCorrectionDelay = 1ms;
// Without an agent, the READs that block the raise of a size are failed after this time.
constexpr Duration kBlockedRaiseTimeout = 20ms;
constexpr Duration kInodeLockTimeout = 1s;
// This many consecutive GETATTR replies without effect show that the kernel treats the size as unstable.
constexpr int kMaxDroppedReplyCount = 8;

bool has_permissions(const AgentResult& cached, const fs::Attributes& attributes) {
  return cached.mode == attributes.mode && cached.user_id == attributes.user_id &&
         cached.group_id == attributes.group_id;
}

// Returns false if the kernel has not applied the reply to the GETATTR of a refresh that began with
// `permission_version`. `node` may have changed again since that reply.
bool has_applied_reply(const AgentResult& cached, const KernelNode& node, uint64_t permission_version) {
  return cached.size <= std::max(node.size.get_size(), node.size.get_recent_upper_bound()) &&
         (has_permissions(cached, node.attributes) ||
          node.attributes.permission_version != permission_version);
}

// Returns false if the thread that has got the reply to a truncation has finished its call.
Result<bool> is_blocked_in_truncation(bool is_truncate_call, const CallerThread& thread) {
  ASSIGN_OR_RETURN(const bool is_blocked, thread.wait_until_scheduled());
  // Any other call truncates only if it races with another node, so its sleep is taken for a page lock.
  if (!is_blocked || !is_truncate_call) return is_blocked;
  ASSIGN_OR_RETURN(const SystemCall call, thread.get_system_call());
  return call.number == SYS_ftruncate || call.number == SYS_truncate || call.has_no_user_code;
}

Task<bool> run_after_locking(Mutex& mutex, Mutex::Permit& lock, Task<bool> task) {
  lock = co_await mutex.acquire();
  co_return co_await task;
}

}  // namespace

KernelCache::KernelCache(const Environment& environment, NodeTable& nodes, ThreadTable& threads,
                         PageCacheTracker& pages, DirectoryTracker& directories, CallerInspector& callers,
                         AgentLauncher& launcher, CloseReceiver receive_closes)
    : environment_(environment),
      nodes_(nodes),
      threads_(threads),
      pages_(pages),
      directories_(directories),
      callers_(callers),
      receive_closes_(std::move(receive_closes)),
      agents_(environment, launcher),
      lock_agent_(environment, launcher),
      tasks_(environment.tasks) {}

// The supervisor sets the same marker, and the reopening of a file corrects it.
void KernelCache::end_incarnation() {
  suspended_inodes_.clear();
  size_resumed_.notify_all();
  directories_.renew_watches();
}

void KernelCache::record_size(InodeId inode, uint64_t generation, uint64_t size) {
  for (const NodeReference& node : nodes_.get_nodes(inode)) node->size.record_size(generation, size);
}

void KernelCache::record_minimum_size(InodeId inode, uint64_t generation, uint64_t size) {
  for (const NodeReference& node : nodes_.get_nodes(inode)) node->size.record_minimum_size(generation, size);
}

Task<> KernelCache::update_minimum_size(InodeId inode, uint64_t generation, uint64_t size) {
  (co_await update_minimum_size(inode, generation, size, TimePoint::max())).IgnoreError();
}

Task<Status> KernelCache::update_minimum_size(InodeId inode, uint64_t generation, uint64_t size,
                                              TimePoint deadline) {
  record_minimum_size(inode, generation, size);
  for (const NodeReference& node : nodes_.get_nodes(inode)) {
    if (node->reader_count > 0 && !node->size.has_reached(std::min(size, node->size.get_size())))
      CO_RETURN_IF_ERROR(co_await synchronize_or_defer_size(node, deadline));
  }
  co_return Status();
}

Task<> KernelCache::update_size(InodeId inode, uint64_t generation, uint64_t size) {
  record_size(inode, generation, size);
  (co_await synchronize_readers(inode, TimePoint::max())).IgnoreError();
  for (const NodeReference& node : nodes_.get_nodes(inode)) {
    if (node->has_unknown_writer) co_await wait_for_locked_size(node);
  }
}

// A write of unknown flags may overwrite data only below the locked size. The wait merely avoids its refusal,
// so it ends at any request that may hold the inode lock, and may depend on the caller of this function.
Task<> KernelCache::wait_for_locked_size(NodeReference node) {
  if (node->request_count > 0 || node->size.get_locked_size() >= node->size.get_lower_bound()) co_return;
  Runtime& runtime = environment_.runtime;
  const TimePoint deadline = runtime.get_time() + kInodeLockTimeout;
  const auto raised = std::make_shared<Event>();
  tasks_.spawn(set_event_after(raise_locked_size(node), raised));
  while (!raised->is_set() && node->request_count == 0 && runtime.get_time() < deadline)
    co_await raised->wait_until(runtime.get_time() + kBlockedCorrectionDelay);
}

// An append holds the inode lock from the choice of its offset until its end.
Task<> KernelCache::raise_locked_size(NodeReference node) {
  const uint64_t generation = node->size.get_generation();
  const uint64_t size = std::min(node->size.get_lower_bound(), node->size.get_size());
  if ((co_await lock_agent_.wait_for_inode_lock(node->id)).ok())
    node->size.record_locked_size(generation, size);
}

Task<> KernelCache::suspend_size(InodeId inode) {
  environment_.count_event("size_suspension_count");
  suspended_inodes_.insert(inode);
  for (const NodeReference& node : nodes_.get_nodes(inode)) {
    if (node->reader_count == 0) continue;
    const Mutex::Permit lock = co_await node->update_mutex.acquire();
    node->size.record_excessive_size(kSizeMarker);
    co_await pages_.invalidate_pages(inode, {node->size.get_size(), kInfinity});
    co_await wait_for_unapplied_replies(callers_, environment_.runtime, *node, SizeEffect::kReplace);
    // A thread in lseek(SEEK_END) reads the cached size some time after its reply.
    co_await pages_.wait_for_readers(inode);
    const std::shared_ptr<Event> raised =
        pages_.start_notification(inode, {.node_id = node->id, .minimum_size = kSizeMarker});
    co_await raised->wait();
  }
}

void KernelCache::resume_size(InodeId inode) {
  suspended_inodes_.erase(inode);
  size_resumed_.notify_all();
  for (const NodeReference& node : nodes_.get_nodes(inode)) start_size_correction(node);
}

Task<Status> KernelCache::wait_for_resumption(const Request& request) {
  while (is_size_suspended(request.inode)) {
    if (!co_await size_resumed_.wait_until(request.deadline))
      co_return make_error(EIO, "the size of the file depends on a stalled change");
  }
  co_return Status();
}

Task<Result<fs::Attributes>> KernelCache::prepare_size_reply(NodeReference node, TimePoint deadline) {
  while (node->reader_count > 0) {
    const uint64_t generation = node->size.get_generation();
    CO_RETURN_IF_ERROR(co_await synchronize_or_defer_size(node, deadline));
    if (node->size.may_be_too_low() && generation != node->size.get_generation()) continue;
    // Growth during the synchronization is left to its own announcement.
    fs::Attributes attributes = node->get_attributes();
    attributes.size = std::min(attributes.size, node->size.get_lower_bound());
    co_return attributes;
  }
  co_return node->get_attributes();
}

Task<Status> KernelCache::synchronize_readers(InodeId inode, TimePoint deadline, NodeId excluded_id) {
  for (const NodeReference& node : nodes_.get_nodes(inode)) {
    if (node->reader_count > 0 && node->id != excluded_id)
      CO_RETURN_IF_ERROR(co_await synchronize_or_defer_size(node, deadline));
  }
  co_return Status();
}

Task<Status> KernelCache::synchronize_size(NodeReference node, TimePoint deadline) {
  if (!node->size.may_be_too_low() && !node->size.may_be_too_high()) co_return Status();
  co_return co_await retry_while_size_is_unstable(node, deadline, &KernelCache::try_to_synchronize_size);
}

Task<> KernelCache::synchronize_size(NodeReference node) {
  (co_await synchronize_size(node, TimePoint::max())).IgnoreError();
}

// Runs `correction` under update_mutex, and cancels it at `deadline`. This coroutine owns the lock, so that
// no other correction starts before the caller replies.
Task<Result<bool>> KernelCache::run_correction(NodeReference node, TimePoint deadline,
                                               Task<bool> correction) {
  Runtime& runtime = environment_.runtime;
  Mutex::Permit lock;
  Task<bool> task = run_after_locking(node->update_mutex, lock, std::move(correction));
  if (deadline == TimePoint::max()) co_return co_await task;
  const std::optional<bool> result =
      co_await run_with_timeout(runtime, deadline - runtime.get_time(), std::move(task));
  if (result) co_return *result;
  environment_.count_event("cache_correction_timeout_count");
  tasks_.spawn(resume_corrections(node));
  co_return make_error(EIO, "the correction of the kernel's cached attributes timed out");
}

Task<> KernelCache::resume_corrections(NodeReference node) {
  (co_await synchronize_readers(node->attributes.inode, TimePoint::max())).IgnoreError();
  for (const NodeReference& other : nodes_.get_nodes(node->attributes.inode))
    (co_await synchronize_permissions(other, TimePoint::max())).IgnoreError();
}

// The call that makes the size unstable may wait for the caller of this function. A size that is too high
// meanwhile shows no wrong byte, because read_checked_pages returns no page that ends below it.
Task<Status> KernelCache::synchronize_or_defer_size(NodeReference node, TimePoint deadline) {
  if (!node->size.may_be_too_low() && !node->size.may_be_too_high()) co_return Status();
  CO_ASSIGN_OR_RETURN(const bool is_corrected,
                      co_await run_correction(node, deadline, try_to_synchronize_size(node)));
  if (is_corrected) co_return Status();
  environment_.count_event("deferred_size_correction_count");
  ++node->size.refresh_failure_count;
  if (!std::exchange(node->size.has_deferred_correction, true)) tasks_.spawn(run_deferred_correction(node));
  co_return Status();
}

Task<> KernelCache::run_deferred_correction(NodeReference node) {
  co_await synchronize_size(node);
  node->size.has_deferred_correction = false;
}

// The file may be longer than the known size of `node`.
bool KernelCache::must_keep_marker(const KernelNode& node) const {
  return !node.size.is_watched || is_size_suspended(node.attributes.inode);
}

bool KernelCache::needs_lower_size(const KernelNode& node) const {
  return node.size.may_be_too_high() && !must_keep_marker(node);
}

Task<bool> KernelCache::try_to_synchronize_size(NodeReference node) {
  CachedSize& size = node->size;
  while (true) {
    bool is_refreshed = true;
    if (needs_lower_size(*node)) is_refreshed = co_await refresh_attributes(node);
    if (size.may_be_too_high()) record_obsolete_size(*node, size.get_upper_bound());
    if (const std::shared_ptr<Event> removal = size.marker_removal;
        removal != nullptr && size.get_size() > size.get_upper_bound())
      co_await removal->wait_until(environment_.runtime.get_time() + kMarkerRemovalTimeout);
    if (size.may_be_too_low())
      co_await wait_for_unapplied_replies(callers_, environment_.runtime, *node, SizeEffect::kReplace);
    if (!size.may_be_too_low()) co_return is_refreshed;
    if (co_await raise_size(node)) co_return is_refreshed;
  }
}

// update_mutex is free between the attempts, because an announcement may need it to end the unstable state.
Task<Status> KernelCache::retry_while_size_is_unstable(NodeReference node, TimePoint deadline,
                                                       Attempt attempt) {
  const TimePoint refresh_deadline = environment_.runtime.get_time() + kRefreshTimeout;
  Backoff backoff(environment_.runtime, kRedirectRetry);
  while (true) {
    CO_ASSIGN_OR_RETURN(const bool is_corrected,
                        co_await run_correction(node, deadline, (this->*attempt)(node)));
    if (is_corrected) co_return Status();
    if (environment_.runtime.get_time() >= refresh_deadline) break;
    co_await backoff.wait_for_retry();
  }
  record_refresh_failure(*node);
  co_return Status();
}

// The kernel raises its size, and then locks a page. A READ that holds this page may wait for the
// announcement of the same size, so the agent confirms the size of a notification that is blocked.
// Returns false if that is impossible, because a truncation may have lowered the size again.
Task<bool> KernelCache::raise_size(NodeReference node) {
  Runtime& runtime = environment_.runtime;
  const InodeId inode = node->attributes.inode;
  const uint64_t generation = node->size.get_generation();
  const Range growth{node->size.get_lower_bound(), node->size.get_size()};
  node->size.record_extension(generation, growth.end);
  // The zeros after the old end of the last page would show the new size without a request.
  if (pages_.may_have_pages(inode, growth)) co_await invalidate_pages(inode, growth);
  const std::shared_ptr<Event> raised =
      pages_.start_notification(inode, {.node_id = node->id, .minimum_size = growth.end});
  tasks_.spawn(repeat_correction(node, generation, growth.end, raised));
  const TimePoint deadline = runtime.get_time() + kBlockedRaiseTimeout;
  // Each blocked notification has a thread, so the delay grows with their number.
  while (!co_await raised->wait_until(runtime.get_time() +
                                      kBlockedCorrectionDelay * pages_.count_notifications(inode))) {
    if (!pages_.has_pending_reads(inode)) continue;
    const Result<AgentResult> cached = co_await agents_.read_cached_attributes(node->id);
    if (cached.ok() && cached->size >= growth.end) {
      environment_.count_event("blocked_size_raise_count");
      break;
    }
    if (generation != node->size.get_generation()) co_return false;
    if (!cached.ok() && runtime.get_time() >= deadline) pages_.fail_reads(inode, 0);
  }
  if (generation == node->size.get_generation()) node->size.record_lower_bound(growth.end);
  co_return true;
}

// A truncation may overtake the notification that raises the cached size to `size`.
Task<> KernelCache::repeat_correction(NodeReference node, uint64_t generation, uint64_t size,
                                      std::shared_ptr<Event> raised) {
  co_await raised->wait();
  if (generation == node->size.get_generation()) co_return;
  node->size.record_extension(generation, size);
  record_obsolete_size(*node, size);
  start_size_correction(node);
}

void KernelCache::start_size_correction(NodeReference node) {
  if (node->reader_count > 0 && node->size.may_be_too_high()) tasks_.spawn(synchronize_size(std::move(node)));
}

void KernelCache::remove_size_marker(NodeReference node) {
  node->size.record_excessive_size(kSizeMarker);
  tasks_.spawn(synchronize_size(std::move(node)));
}

Task<> KernelCache::update_permissions(InodeId inode, uint64_t version, fs::Permissions permissions) {
  for (const NodeReference& node : nodes_.get_nodes(inode)) {
    fs::Attributes attributes = node->get_attributes();
    attributes.permission_version = version;
    attributes.mode = permissions.mode;
    attributes.user_id = permissions.user_id;
    attributes.group_id = permissions.group_id;
    node->record_attributes(attributes);
    (co_await synchronize_permissions(node, TimePoint::max())).IgnoreError();
  }
}

Task<Status> KernelCache::synchronize_permissions(NodeReference node, TimePoint deadline) {
  if (!node->has_outdated_permissions) co_return Status();
  co_return co_await retry_while_size_is_unstable(node, deadline,
                                                  &KernelCache::try_to_synchronize_permissions);
}

Task<bool> KernelCache::try_to_synchronize_permissions(NodeReference node) {
  co_return co_await refresh_attributes(node) || !node->has_outdated_permissions;
}

// The kernel drops the reply to the agent's GETATTR if another request ends meanwhile, so it is repeated. It
// drops every such reply during a truncating SETATTR, whose own reply then replaces the attributes. Returns
// false if it drops them for another call that makes the size unstable, or after that SETATTR.
Task<bool> KernelCache::refresh_attributes(NodeReference node) {
  std::optional<TimePoint> deadline;
  int dropped_reply_count = 0;
  while ((needs_lower_size(*node) || node->has_outdated_permissions) && node->pending_change_count == 0) {
    if (node->size.may_be_unstable && dropped_reply_count >= kMaxDroppedReplyCount) co_return false;
    const bool may_have_marker = is_size_marker(node->size.get_upper_bound());
    if (may_have_marker) co_await prepare_marker_removal(node);
    node->size.begin_refresh();
    co_await wait_for_unapplied_replies(callers_, environment_.runtime, *node, SizeEffect::kRaise);
    const uint64_t permission_version = node->attributes.permission_version;
    if (!deadline) deadline = environment_.runtime.get_time() + kRefreshTimeout;
    const auto stat = std::make_shared<PendingStat>();
    const Result<AgentResult> cached = co_await stat_through_agent(node, stat, *deadline);
    if (has_error(cached, ClusterError::kConflict)) continue;
    if (!cached.ok()) {
      record_refresh_failure(*node);
      break;
    }
    dropped_reply_count = has_applied_reply(*cached, *node, permission_version) ? 0 : dropped_reply_count + 1;
    node->size.finish_refresh(cached->size);
    node->has_outdated_permissions = !has_permissions(*cached, node->attributes);
    node->has_failed_permission_refresh = false;
    if (may_have_marker && !stat->finished.is_set() && node->size.marker_removal == nullptr) {
      // The READ must not wait for a raise to the size that the kernel already has.
      if (!node->size.may_be_too_high() &&
          std::ranges::none_of(node->size.unapplied_replies, [](const UnappliedReply& reply) {
            return reply.effect == SizeEffect::kReplace;
          })) {
        node->size.record_lower_bound(cached->size);
      }
      node->size.marker_removal = std::make_shared<Event>();
      tasks_.spawn(finish_marker_removal(node, stat));
    }
  }
  co_return true;
}

// The supervisor sets no marker while its splice barrier waits. The agent's GETATTR may then raise the size.
Task<> KernelCache::prepare_marker_removal(NodeReference node) {
  const Range tail{node->size.get_lower_bound(), kInfinity};
  if (!pages_.may_have_pages(node->attributes.inode, tail)) co_return;
  const Result<AgentResult> cached = co_await agents_.read_cached_attributes(node->id);
  if (cached.ok() && !is_size_marker(cached->size)) co_await invalidate_pages(node->attributes.inode, tail);
}

// The agent has lowered the size, and waits for the page of a READ, which it zeroes from that size on. A READ
// with appended bytes would have to fail. So the size stays until the agent has finished, and READs end
// there.
Task<> KernelCache::finish_marker_removal(NodeReference node, std::shared_ptr<PendingStat> stat) {
  pages_.restart_reads(node->attributes.inode);
  co_await stat->finished.wait_until(environment_.runtime.get_time() + kMarkerRemovalTimeout);
  std::exchange(node->size.marker_removal, nullptr)->set();
}

// Lookups then give a file a new id, Authorizer repeats the kernel's checks, and read_pages refuses the
// truncated end.
void KernelCache::record_refresh_failure(KernelNode& node) {
  environment_.count_event("attribute_refresh_failure_count");
  ++node.size.refresh_failure_count;
  node.is_superseded |= node.needs_new_id();
  node.has_failed_permission_refresh |= std::exchange(node.has_outdated_permissions, false);
}

// The kernel stores the attributes, and drops the file's pages if the size has changed. A READ that holds one
// of them may wait for this correction, so a second agent reads the attributes while the first is blocked.
Task<Result<AgentResult>> KernelCache::stat_through_agent(NodeReference node,
                                                          std::shared_ptr<PendingStat> stat,
                                                          TimePoint deadline) {
  Runtime& runtime = environment_.runtime;
  const InodeId inode = node->attributes.inode;
  const uint64_t permission_version = node->attributes.permission_version;
  tasks_.spawn(run_stat(node->id, stat));
  while (runtime.get_time() < deadline) {
    if (co_await stat->finished.wait_until(runtime.get_time() + kBlockedCorrectionDelay))
      co_return stat->result;
    if (!pages_.has_pending_reads(inode)) continue;
    const Result<AgentResult> cached = co_await agents_.read_cached_attributes(node->id);
    if (!cached.ok() || stat->finished.is_set() || !has_applied_reply(*cached, *node, permission_version))
      continue;
    environment_.count_event("blocked_attribute_refresh_count");
    co_return cached;
  }
  co_return make_error(ETIMEDOUT);
}

Task<> KernelCache::run_stat(NodeId id, std::shared_ptr<PendingStat> stat) {
  stat->result = co_await agents_.stat_node(id);
  stat->finished.set();
}

Task<Status> KernelCache::finish_extension(const Request& request, NodeReference node, uint64_t generation,
                                           uint64_t end, std::optional<uint64_t> append_end) {
  // A WRITE has the kernel's inode lock, so the calls that make the size unstable have ended.
  if (request.header.opcode == FUSE_WRITE) node->size.may_be_unstable = false;
  CO_RETURN_IF_ERROR(co_await synchronize_readers(node->attributes.inode, request.deadline, node->id));
  if (append_end) node->size.record_size(generation, *append_end);
  // The kernel computes the end of an append, and the file position after it, from its cached size.
  if ((node->reader_count > 0 || append_end) && node->size.get_size() > end)
    CO_RETURN_IF_ERROR(co_await synchronize_or_defer_size(node, request.deadline));
  const bool is_excessive = append_end.value_or(end) < end;
  if (is_excessive) node->size.record_excessive_size(end);
  node->size.record_extension(generation, end);
  if (end > node->size.get_size())
    CO_RETURN_IF_ERROR(
        (co_await run_correction(node, request.deadline, invalidate_short_pages(node, end))).status());
  threads_.get_state(request).add_unapplied_reply(request, *node, SizeEffect::kRaise);
  // The change may precede a truncation that has overtaken its reply.
  start_size_correction(node);
  co_return Status();
}

// The kernel is about to raise its size to `end`, beyond the end of the file, and would then take the zeros
// of short READs for data. The lock keeps the upper bound at `end`, which delays further short READs.
Task<bool> KernelCache::invalidate_short_pages(NodeReference node, uint64_t end) {
  node->size.record_excessive_size(end);
  record_obsolete_size(*node, end);
  if (end > node->size.get_size())
    co_await pages_.invalidate_pages(node->attributes.inode, {node->size.get_size(), end});
  co_return true;
}

void KernelCache::record_obsolete_size(KernelNode& node, uint64_t size) {
  const TimePoint now = environment_.runtime.get_time();
  std::list<ObsoleteSize>& sizes = node.size.obsolete_sizes;
  while (!sizes.empty() && sizes.front().time + kMaxSystemCallDuration < now) sizes.pop_front();
  if (node.reader_count > 0 && !is_size_marker(size)) sizes.push_back({size, now});
}

bool KernelCache::has_had_obsolete_size(const KernelNode& node, uint64_t size) const {
  return std::ranges::any_of(node.size.obsolete_sizes, [&](const ObsoleteSize& obsolete) {
    return obsolete.size == size && environment_.runtime.get_time() <= obsolete.time + kMaxSystemCallDuration;
  });
}

void KernelCache::begin_unconditional_reply(const Request& request, KernelNode& node, uint64_t size) {
  UnappliedReply& reply =
      threads_.get_state(request).add_unapplied_reply(request, node, SizeEffect::kReplace);
  if (request.header.opcode == FUSE_SETATTR) {
    // The request for O_TRUNC equals that for a truncation to 0, which leaves no partial page.
    const auto input = request.get_argument<fuse_setattr_in>();
    reply.is_truncate_call = (input.valid & FATTR_SIZE) != 0 && input.size > 0;
  }
  if (reply.is_truncate_call || size < node.size.get_upper_bound()) reply.truncated_size = size;
  node.size.record_reply(size);
}

// stat_through_agent observes the effect on the size.
uint64_t KernelCache::begin_agent_reply(const Request& request, KernelNode& node) {
  if (must_keep_marker(node) && is_size_marker(node.size.get_upper_bound())) return kSizeMarker;
  if (node.size.may_be_too_high() || node.size.may_be_too_low()) {
    UnappliedReply& reply = threads_.get_state(request).add_unapplied_reply(request, node, SizeEffect::kNone);
    reply.truncated_size = node.size.get_size();
  }
  return node.size.get_size();
}

Task<Result<BufferList>> KernelCache::read_pages(const Request& request, Range range,
                                                 PageCacheTracker::ReadFunction read) {
  const NodeReference& node = request.node;
  return pages_.read_pages(
      node->attributes.inode, node->id, range,
      std::bind_front(&KernelCache::read_checked_pages, this, node, range, std::move(read)));
}

// A thread that has applied a truncation can wait for a page of a READ, whether that has arrived before or
// after the reply. Returns true if the thread would then zero bytes of `range`, which the READ has read.
Task<bool> KernelCache::is_zeroed_by_truncation(KernelNode& node, Range range) {
  IntrusiveList<UnappliedReply>& replies = node.size.unapplied_replies;
  while (true) {
    const auto reply = std::ranges::find_if(replies, [&](const UnappliedReply& other) {
      const uint64_t size = other.truncated_size.value_or(0);
      return size % getpagesize() != 0 && range.contains(Range{size, size + 1});
    });
    if (reply == replies.end()) co_return false;
    const fuse_in_header header = reply->header;
    // The thread of another PID namespace is unknown. It gets the page after one failed READ.
    if (header.pid == 0) {
      reply->unlink();
      co_return true;
    }
    const Result<bool> is_blocked = co_await callers_.inspect_thread(
        header.uid, header.pid, environment_.runtime.get_time() + kRefreshTimeout,
        std::bind_front(is_blocked_in_truncation, reply->is_truncate_call));
    if (is_blocked.value_or(true)) co_return true;
    replies.remove_if(is_reply_to(header));
  }
}

// An invalidation can cancel a READ at any point, and must not cancel the correction with it.
std::shared_ptr<Event> KernelCache::start_synchronization(NodeReference node) {
  auto finished = std::make_shared<Event>();
  tasks_.spawn(set_event_after(synchronize_or_defer_size(std::move(node), TimePoint::max()), finished));
  return finished;
}

Task<Result<BufferList>> KernelCache::read_checked_pages(NodeReference node, Range range,
                                                         PageCacheTracker::ReadFunction read) {
  Runtime& runtime = environment_.runtime;
  std::optional<TimePoint> deadline;
  while (true) {
    const uint64_t previous_bound = node->size.get_upper_bound();
    CO_ASSIGN_OR_RETURN(BufferList data, co_await read());
    const uint64_t end = range.begin + get_total_size(data);
    // The file has grown beyond an obsolete size, at which splice would end.
    if (node->size.may_be_obsolete() && node->size.may_be_too_low()) {
      const std::shared_ptr<Event> raised = start_synchronization(node);
      co_await raised->wait();
    }
    // The reply to a local truncation has changed the bounds, but its thread may not have run yet.
    co_await wait_for_unapplied_replies(callers_, environment_.runtime, *node, SizeEffect::kReplace);
    if (co_await is_zeroed_by_truncation(*node, {range.begin, end}))
      co_return make_error(EIO, "the file was truncated and extended during the READ");
    if (end >= std::min(range.end, node->size.get_upper_bound())) co_return data;
    // The file has grown during the read.
    if (end >= previous_bound) continue;

    const uint64_t failure_count = node->size.refresh_failure_count;
    const std::shared_ptr<Event> corrected = start_synchronization(node);
    if (!deadline) deadline = runtime.get_time() + kRefreshTimeout;
    co_await corrected->wait_until(*deadline);
    if (end >= node->size.get_upper_bound()) continue;
    if (node->size.refresh_failure_count != failure_count || runtime.get_time() >= *deadline) break;
    // The announcement of the truncation, or the reply to it, is still to come.
    co_await runtime.sleep_for(kBlockedCorrectionDelay);
  }
  environment_.count_event("truncated_page_read_count");
  co_return make_error(EIO, "the kernel's size of a truncated file cannot be corrected");
}

}  // namespace gyrefs::fuse
