#include "fuse/entries/metadata_cache.h"

#include <absl/cleanup/cleanup.h>
#include <sys/stat.h>

#include "base/guard.h"
#include "base/timeouts.h"
#include "fs/client/cache_exporter.h"
#include "fuse/channel/conversions.h"
#include "runtime/combinators.h"

namespace gyrefs::fuse {
namespace {

// From Linux 6.2 on, the kernel looks the target of a rename up even if it has a valid entry.
constexpr uint32_t kMinEntryProtocolVersion = 38;
// Each sweep revokes all attributes, which bounds the work of the supervisor.
constexpr Duration kSweepInterval = 1s;
// The kernel rounds a timeout up, and accepts the tick in which it ends. A tick has at most 10 ms.
constexpr Duration kTickMargin = 20ms;
// An entry cannot be revoked, so the next path through a changed directory waits for this time.
constexpr Duration kEntryTimeout = 30ms;
// An entry is granted after this many lookups that follow each other within kMaxLookupInterval.
constexpr uint32_t kMinLookupCount = 16;
constexpr Duration kMaxLookupInterval = 200ms;
// Nothing is granted for this long after a change. It covers the retry of a call too: see CallRetry.
constexpr Duration kQuietDuration = 1s;
// Most threads send their next request within this time.
constexpr Duration kNextRequestTimeout = 2ms;
// Bounds the time from the use of a cached entry to the next request of that thread.
constexpr Duration kMaxPathStepDuration = 60s;

void encode_timeout(Duration timeout, uint64_t& seconds, uint32_t& nanoseconds) {
  seconds = timeout / 1s;
  nanoseconds = static_cast<uint32_t>((timeout % 1s).count());
}

}  // namespace

MetadataCache::MetadataCache(const Environment& environment, fs::Node& node, NodeTable& nodes,
                             const OpenFileTable& files, KernelInterface& kernel, SharedState& shared_state,
                             uint32_t protocol_minor_version)
    : environment_(environment),
      node_(node),
      nodes_(nodes),
      files_(files),
      kernel_(kernel),
      shared_state_(shared_state),
      can_grant_entries_(protocol_minor_version >= kMinEntryProtocolVersion) {
  if (can_grant_entries_) environment.metrics.get_counter("kernel_entry_grant_count");
}

void MetadataCache::prepare_reply(const Request& request, Reply& reply) {
  // CallRetry and CallTimer take the GETATTR of a directory for the start of a retry, or of the next call.
  const bool has_stalled =
      !request.has_opcode(FUSE_SETLKW) &&
      environment_.runtime.get_time() >= request.thread->retry.get_request_time() + CallTimer::kStallDuration;
  if (has_stalled || has_error(reply, ESTALE)) suspend_grants();
  has_root_permissions_ |=
      request.has_opcode(FUSE_LOOKUP) && request.header.nodeid == FUSE_ROOT_ID && !request.is_from_agent;
  if (!reply.ok() || request.is_from_agent || !request.has_opcode(FUSE_GETATTR, FUSE_LOOKUP)) return;
  suspend_grants_after_move();
  end_grants_after_pause();
  if (request.has_opcode(FUSE_LOOKUP)) {
    auto entry = decode_reply<fuse_entry_out>(*reply);
    add_entry_timeouts(request, entry);
    // The supervisor cannot invalidate an inode that this reply creates after a pause of the daemon.
    reply = GYREFS_GUARD(kernel_shared_reply) ? shared_state_.share_entry_reply(entry) : make_reply(entry);
    if (!has_lease()) shared_state_.clear_entry_timeouts();
    return;
  }
  auto output = decode_reply<fuse_attr_out>(*reply);
  ObservedInode* const state = observe_inode(*request.node, output.attr);
  if (state == nullptr) return;
  encode_timeout(grant_attributes(request, request.node, *state), output.attr_valid, output.attr_valid_nsec);
  reply = make_reply(output);
}

void MetadataCache::add_entry_timeouts(const Request& request, fuse_entry_out& entry) {
  const NodeReference node = nodes_.find_node(entry.nodeid);
  // The kernel repeats the call if it cannot move the entry.
  if (node->may_have_moved) suspend_grants();
  ObservedInode* const state = observe_inode(*node, entry.attr);
  if (state == nullptr) return;
  // The kernel may not have the inode yet, so an invalidation would not reach it (confirm_inode).
  const auto released = std::make_shared<Event>();
  if (GYREFS_GUARD(kernel_inode_pin) &&
      !node_.find_cache_exporter()->try_to_delay_changes(node->attributes.inode, released))
    return;
  const Duration timeout = grant_attributes(request, node, *state);
  if (timeout > 0s) {
    encode_timeout(timeout, entry.attr_valid, entry.attr_valid_nsec);
    tasks_.spawn(confirm_inode(node, request.thread->get_next_request_event(), released));
  } else {
    released->set();
  }
  encode_timeout(grant_entry(request, *node), entry.entry_valid, entry.entry_valid_nsec);
}

MetadataCache::ObservedInode* MetadataCache::observe_inode(const KernelNode& node,
                                                           const fuse_attr& attributes) {
  fs::CacheExporter* const exporter = node_.find_cache_exporter();
  const bool has_supported_type =
      S_ISDIR(attributes.mode) || S_ISREG(attributes.mode) || S_ISLNK(attributes.mode);
  if (exporter == nullptr || !has_supported_type) return nullptr;
  const InodeId inode = node.attributes.inode;
  const std::optional<fs::Attributes> cached =
      exporter->observe_attributes(inode, [self = std::weak_ptr(self_), inode] {
        if (const auto cache = self.lock()) (*cache)->handle_change(inode);
      });
  if (!cached) return nullptr;
  const TimePoint now = environment_.runtime.get_time();
  ObservedInode& state = inodes_[inode];
  state.use_time = now;
  state.unchanged_time = std::min(state.unchanged_time, now);
  if (!std::exchange(has_sweep_task_, true)) tasks_.spawn(run_sweeps());

  const bool is_settled = !node.is_superseded && !node.is_removed && !node.may_have_moved &&
                          !node.has_outdated_permissions && !node.has_failed_permission_refresh &&
                          !node.needs_new_id() && !node.has_unapplied_link_removal();
  const fuse_attr expected = encode_attributes(*cached).attr;
  const bool is_quiet = now >= suspension_end_ && now - kQuietDuration >= state.change_time;
  // The kernel fetches the ACLs later, and gets those of `node`.
  const bool has_current_acls = !node.has_other_acls(*cached);
  const bool is_current =
      (has_current_acls && get_structure_bytes(attributes) == get_structure_bytes(expected)) ||
      !GYREFS_GUARD(kernel_reply_comparison);
  return is_settled && is_quiet && is_current ? &state : nullptr;
}

Duration MetadataCache::grant_attributes(const Request& request, const NodeReference& node,
                                         ObservedInode& state) {
  const InodeId inode = node->attributes.inode;
  const bool is_directory = S_ISDIR(node->attributes.mode);
  if (node->id == FUSE_ROOT_ID && !has_root_permissions_ && GYREFS_GUARD(kernel_root_permissions)) return 0s;
  // KernelCache corrects the size of an open file, and relies on its requests.
  if (is_directory ? has_outdated_entries(inode) || has_unfinished_move(*node)
                   : GYREFS_GUARD(kernel_open_file) && files_.is_open(inode))
    return 0s;
  if (state.granted_node != node) {
    revoke_attributes(inode);
    if (!shared_state_.try_to_register_attributes(node->id)) return 0s;
    state.granted_node = node;
    node->attribute_grant_end = TimePoint::max();
  }
  // This follows the registration, so the supervisor drops a reply that is sent after the end of the lease.
  const TimePoint end = shared_state_.get_lease_end();
  const TimePoint now = environment_.runtime.get_time();
  // The thread of a LOOKUP gets as much time to create the inode as the supervisor gets to invalidate it.
  if (end <= now + kTickMargin + LeaseTiming(environment_.config).cache_margin) return 0s;
  if (is_directory)
    node->cached_step_sequence =
        request.has_opcode(FUSE_GETATTR) ? request.thread->path_step_sequence : nodes_.advance_sequence();
  environment_.count_event("kernel_attribute_grant_count");
  return std::min(end - now - kTickMargin, 2 * kSweepInterval);
}

Duration MetadataCache::grant_entry(const Request& request, KernelNode& node) {
  const TimePoint now = environment_.runtime.get_time();
  if (now - kMaxLookupInterval > std::exchange(node.last_lookup_time, now)) node.recent_lookup_count = 0;
  if (++node.recent_lookup_count < kMinLookupCount || now < entry_suspension_end_ || !can_grant_entries_)
    return 0s;
  const std::string name = request.get_string();
  const InodeId inode = node.attributes.inode;
  // NodeTable knows only one entry of a node.
  if ((!S_ISDIR(node.attributes.mode) && node.attributes.link_count != 1) ||
      nodes_.find_entry({request.header.nodeid, name}).get() != &node)
    return 0s;
  const auto directory = inodes_.find(request.inode);
  if (directory == inodes_.end() || directory->second.granted_node != request.node ||
      !node_.find_cache_exporter()->is_entry_cached(request.inode, name, inode))
    return 0s;
  node.entry_grant_time = now;
  entry_grants_.push_front({.directory = request.inode, .name = name, .inode = inode});
  tasks_.spawn(
      run_entry_expiry(entry_grants_.begin(), request.header, request.thread->get_next_request_event()));
  environment_.count_event("kernel_entry_grant_count");
  return kEntryTimeout;
}

bool MetadataCache::has_unfinished_move(const KernelNode& directory) const {
  return std::ranges::any_of(nodes_.get_moves(), [&](const auto& move) {
    return move->location.parent == directory.id && (!move->is_finished() || move->has_unapplied_rename);
  });
}

// MountGuard orders a lookup and a move by the thread's last GETATTR.
void MetadataCache::suspend_grants_after_move() {
  const uint64_t old_sequence = move_sequence_;
  for (const std::shared_ptr<DirectoryMove>& move : nodes_.get_moves())
    move_sequence_ =
        std::max(move_sequence_, move->is_finished() ? move->end_sequence : move->start_sequence);
  if (move_sequence_ != old_sequence) suspend_grants();
}

void MetadataCache::end_grants_after_pause() {
  if (suspension_end_ == TimePoint::max()) return;
  // A shorter pause, or step of a clock, is within the margin that each grant leaves.
  const Duration paused_time = environment_.runtime.get_uncounted_time(start_time_);
  if (paused_time <= LeaseTiming(environment_.config).cache_margin) return;
  environment_.logger.warn(
      "use_kernel_cache is off until the next mount, because the machine has been paused or suspended for {} "
      "ms",
      paused_time / 1ms);
  suspension_end_ = TimePoint::max();
  suspend_grants();
}

void MetadataCache::revoke_attributes(InodeId inode) {
  const auto entry = inodes_.find(inode);
  if (entry == inodes_.end() || entry->second.granted_node == nullptr) return;
  const NodeReference node = std::exchange(entry->second.granted_node, nullptr);
  kernel_.invalidate_attributes(node->id);
  shared_state_.unregister_attributes(node->id);
  node->attribute_grant_end = environment_.runtime.get_time();
}

void MetadataCache::suspend_grants() {
  suspension_end_ = std::max(suspension_end_, environment_.runtime.get_time() + kQuietDuration);
  for (const auto& [inode, state] : inodes_) revoke_attributes(inode);
}

// A LOOKUP also gives the kernel the owner for chmod and unlink, so a change of its inode outdates an entry.
void MetadataCache::handle_change(InodeId inode) {
  const auto entry = inodes_.find(inode);
  if (entry == inodes_.end()) return;
  entry->second.unchanged_time = TimePoint::max();
  entry->second.use_time = entry->second.change_time = environment_.runtime.get_time();
  if (GYREFS_GUARD(kernel_attribute_revocation)) revoke_attributes(inode);
  for (EntryGrant& grant : entry_grants_) {
    const bool is_affected =
        grant.directory == inode || (GYREFS_GUARD(kernel_entry_inode) && grant.inode == inode);
    if (grant.is_outdated || !is_affected) continue;
    grant.is_outdated = true;
    ++outdated_entry_count_;
    revoke_attributes(grant.directory);
  }
}

bool MetadataCache::has_outdated_entries(InodeId directory) const {
  return GYREFS_GUARD(kernel_entry_wait) && outdated_entry_count_ > 0 &&
         std::ranges::any_of(entry_grants_, [&](const EntryGrant& grant) {
           return grant.is_outdated && grant.directory == directory;
         });
}

Task<Status> MetadataCache::wait_for_outdated_entries(InodeId directory, TimePoint deadline) {
  if (!has_outdated_entries(directory)) co_return Status();
  environment_.count_event("kernel_entry_wait_count");
  // This limits the waits to a small part of the time.
  entry_suspension_end_ = environment_.runtime.get_time() + kQuietDuration;
  while (has_outdated_entries(directory)) {
    if (!co_await entry_expired_.wait_until(deadline))
      co_return make_error(EIO, "a cached entry depends on a thread that gets no processor");
  }
  co_return Status();
}

Task<Status> MetadataCache::expire_entry(InodeId directory, const std::string& name, TimePoint deadline) {
  handle_change(directory);
  const auto is_match = [&](const EntryGrant& grant) {
    return grant.directory == directory && grant.name == name;
  };
  if (!GYREFS_GUARD(kernel_rename_expiry) || std::ranges::none_of(entry_grants_, is_match))
    co_return Status();
  co_return co_await wait_for_outdated_entries(directory, deadline);
}

bool MetadataCache::may_have_hidden_rename_source(const Request& request) const {
  const ThreadState& thread = *request.thread;
  const CompletedLookup* const previous =
      thread.find_rename_source({request.header.nodeid, request.get_string()});
  if (previous != nullptr) {
    if (!request.node->may_hide_permission_check(previous->time)) return false;
    // If the target has not changed since the previous lookup, both results were valid at that time.
    const auto directory = inodes_.find(request.inode);
    if (directory == inodes_.end() || directory->second.unchanged_time >= previous->time) return true;
  }
  // The lookup of a target is the first request of its thread after the use of a cached source.
  return outdated_entry_count_ > 0 ||
         outdated_entry_time_ >
             std::max(thread.previous_request_time, environment_.runtime.get_time() - kMaxPathStepDuration);
}

Task<> MetadataCache::confirm_inode(NodeReference node, std::shared_ptr<Event> next_request,
                                    std::shared_ptr<Event> released) {
  Runtime& runtime = environment_.runtime;
  const absl::Cleanup release_changes = [&] { released->set(); };
  const bool is_applied = co_await next_request->wait_until(runtime.get_time() + kNextRequestTimeout);
  if (is_applied && node->attribute_grant_end == TimePoint::max() && has_lease()) co_return;
  // Unlike /proc, an invalidation shows at once whether the kernel has the inode.
  while (!kernel_.invalidate_attributes(node->id) && node->lookup_count > 0)
    co_await runtime.sleep_for(kNextRequestTimeout);
  node->attribute_grant_end = std::max(node->attribute_grant_end, runtime.get_time());
}

// The timeout of an entry starts when its thread applies the reply.
Task<> MetadataCache::run_entry_expiry(std::list<EntryGrant>::iterator grant, fuse_in_header header,
                                       std::shared_ptr<Event> next_request) {
  Runtime& runtime = environment_.runtime;
  if (!co_await next_request->wait_until(runtime.get_time() + kNextRequestTimeout) &&
      GYREFS_GUARD(kernel_entry_application)) {
    Event applied;
    TaskGroup inspection(runtime);
    inspection.spawn(set_event_after(next_request->wait(), &applied));
    inspection.spawn(set_event_after(kernel_.wait_until_reply_is_applied(header), &applied));
    co_await applied.wait();
  }
  co_await runtime.sleep_for(kEntryTimeout + kTickMargin);
  if (grant->is_outdated) {
    --outdated_entry_count_;
    outdated_entry_time_ = runtime.get_time();
  }
  entry_grants_.erase(grant);
  entry_expired_.notify_all();
}

Task<> MetadataCache::run_sweeps() {
  while (!inodes_.empty()) {
    co_await environment_.runtime.sleep_for(kSweepInterval);
    const TimePoint now = environment_.runtime.get_time();
    for (const EntryGrant& grant : entry_grants_)
      inodes_.at(grant.directory).use_time = inodes_.at(grant.inode).use_time = now;
    for (const auto& [inode, state] : inodes_) revoke_attributes(inode);
    absl::erase_if(inodes_, [&](const auto& entry) { return entry.second.use_time < now - kQuietDuration; });
  }
  has_sweep_task_ = false;
}

}  // namespace gyrefs::fuse
