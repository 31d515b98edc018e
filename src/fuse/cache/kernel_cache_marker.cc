// The methods of KernelCache that replace a cached size by a marker. See docs/internals/sizes.md.

#include "fuse/cache/kernel_cache.h"
#include "runtime/backoff.h"

namespace gyrefs::fuse {
namespace {

// The invalidation of this range drops the cached attributes, and no page below a marker.
constexpr Range kAttributesOnly{fs::kMaxFileSize, kInfinity};

}  // namespace

Task<std::shared_ptr<Event>> KernelCache::try_to_suspend_size(InodeId inode) {
  const auto needs_exact_size = [](const NodeReference& node) {
    return !node->exact_size_pins.is_empty() || node->size.marker_removal != nullptr;
  };
  // Only the agent can remove a marker.
  for (const NodeReference& node : nodes_.get_nodes(inode)) {
    if (needs_exact_size(node)) co_return nullptr;
    if (node->reader_count == 0 || node->size.has_had_optional_marker) continue;
    if (!(co_await kernel_.run_agent_command(AgentOperation::kReadCachedAttributes, node->id)).ok())
      co_return nullptr;
  }
  if (std::ranges::any_of(nodes_.get_nodes(inode), needs_exact_size)) co_return nullptr;
  for (const NodeReference& node : nodes_.get_nodes(inode))
    node->size.has_had_optional_marker |= node->reader_count > 0;
  co_await suspend_size(inode);
  const auto suspension = suspensions_.find(inode);
  co_return suspension != suspensions_.end() ? suspension->second : nullptr;
}

Task<> KernelCache::suspend_size(InodeId inode) {
  environment_.count_event("size_suspension_count");
  suspensions_.emplace(inode, std::make_shared<Event>());
  for (const NodeReference& node : nodes_.get_nodes(inode)) {
    if (node->reader_count == 0) continue;
    const Mutex::Permit lock = co_await node->update_mutex.acquire();
    co_await set_marker(node, node->size.has_had_optional_marker);
  }
}

// Runs under update_mutex. See make_size_marker for `keeps_low_bits`.
Task<> KernelCache::set_marker(NodeReference node, bool keeps_low_bits) {
  const InodeId inode = node->attributes.inode;
  const uint64_t size = std::min(node->size.get_size(), node->size.get_lower_bound());
  const uint64_t marker = keeps_low_bits ? make_size_marker(size) : kSizeMarker;
  node->size.record_excessive_size(marker);
  // The marker would turn the zeros after the end of the last page into data.
  co_await pages_.invalidate_pages(inode, {size, kInfinity});
  co_await wait_for_unapplied_replies(*node, SizeEffect::kRead);
  const std::shared_ptr<Event> raised = pages_.start_notification(
      inode, {.node_id = node->id, .outdated_ranges = {kAttributesOnly}, .minimum_size = marker});
  co_await raised->wait();
}

// Only the reply to a pending truncation can lower the size, and the file may outgrow the obsolete one before
// that. A copy that takes its length from the cached size would end there. That reply waits for update_mutex,
// and replaces the marker while its thread holds the inode lock, so no write sees the marker.
Task<> KernelCache::replace_obsolete_size(NodeReference node, TimePoint deadline) {
  if (!has_blocked_correction(*node)) co_return;
  // A cancellation must not release update_mutex before the kernel has the marker.
  const auto replaced = std::make_shared<Event>();
  tasks_.spawn(set_event_after(set_truncation_marker(node), replaced));
  co_await replaced->wait_until(deadline);
}

Task<> KernelCache::set_truncation_marker(NodeReference node) {
  const Mutex::Permit lock = co_await node->update_mutex.acquire();
  if (!has_blocked_correction(*node)) co_return;
  environment_.count_event("obsolete_size_marker_count");
  co_await set_marker(node, /*keeps_low_bits=*/true);
}

bool KernelCache::has_blocked_correction(const KernelNode& node) const {
  return node.size.pending_truncation_size && node.reader_count > 0 && needs_lower_size(node);
}

// An error reply leaves the marker in place.
void KernelCache::end_truncation(NodeReference node) {
  if (std::exchange(node->size.pending_truncation_size, std::nullopt) && may_have_marker(*node) &&
      needs_lower_size(*node))
    tasks_.spawn(run_queued_correction(node));
}

// With iomap, a read-ahead that began under the marker fills its pages beyond the new `size` with zeros.
void KernelCache::record_marker_removal(const KernelNode& node, uint64_t size) {
  if (node.reader_count > 0)
    pages_.record_unrequested_pages(node.attributes.inode, node.id, {size, kInfinity});
}

void KernelCache::resume_size(InodeId inode) {
  suspensions_.erase(inode);
  size_resumed_.notify_all();
  for (const NodeReference& node : nodes_.get_nodes(inode)) start_size_correction(node);
}

// The markers stay until FileReopener has opened the files again.
void KernelCache::end_incarnation() {
  for (const auto& [inode, size_needed] : std::exchange(suspensions_, {})) {
    for (const NodeReference& node : nodes_.get_nodes(inode))
      node->size.receives_announcements = node->reader_count == 0;
  }
  size_resumed_.notify_all();
}

Task<Status> KernelCache::wait_for_resumption(InodeId inode, TimePoint deadline) {
  while (suspensions_.contains(inode)) {
    suspensions_.at(inode)->set();
    if (!co_await size_resumed_.wait_until(deadline))
      co_return make_error(EIO, "the fetch of a suspended size timed out");
  }
  co_return Status();
}

Task<Status> KernelCache::restore_exact_size(NodeReference node, TimePoint deadline) {
  Backoff backoff(environment_.runtime, kRedirectRetry);
  while (is_size_suspended(*node)) {
    CO_RETURN_IF_ERROR(co_await wait_for_resumption(node->attributes.inode, deadline));
    CO_RETURN_IF_ERROR(co_await synchronize_size(node, deadline));
    if (!is_size_suspended(*node)) break;
    // The agent has failed, or leaves the correction to a pending SETATTR.
    if (environment_.runtime.get_time() >= deadline)
      co_return make_error(EIO, "the removal of the size marker timed out");
    co_await backoff.wait_for_retry();
  }
  co_return Status();
}

Task<bool> KernelCache::prevent_caching_of_reply(const Request& request) {
  if (!kernel_.can_drop_attribute_replies()) co_return false;
  const Notification invalidation{.node_id = request.node->id, .outdated_ranges = {kAttributesOnly}};
  co_await kernel_.send_notification(invalidation);
  co_return true;
}

// The file may be longer than the known size of `node`.
bool KernelCache::must_keep_marker(const KernelNode& node) const {
  return !node.size.receives_announcements || suspensions_.contains(node.attributes.inode);
}

// Returns the size for a reply whose attributes only the kernel sees, if that has to be a marker.
std::optional<uint64_t> KernelCache::find_retained_marker(const KernelNode& node) const {
  const uint64_t size = node.size.get_upper_bound();
  return must_keep_marker(node) && is_size_marker(size) ? std::optional(size) : std::nullopt;
}

}  // namespace gyrefs::fuse
