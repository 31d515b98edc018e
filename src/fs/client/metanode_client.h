#pragma once

#include "base/range_set.h"
#include "fs/client/inode_cache.h"
#include "fs/snapshot/snapshot_browser.h"
#include "runtime/backoff.h"

namespace gyrefs::fs {

// Precedes the search for the successor of the `metanode` of `inode`, which has ended, and to which
// connections have failed since `failure_time`. If it has outlasted a lease since, only the link was broken,
// so the role should go to a third node, which its next incarnation can reach.
Task<> yield_metanode_role(const NodeContext& context, InodeId inode, Incarnation metanode,
                           TimePoint failure_time);

// Sends `request` to the metanode of `inode`, which may be this node, and repeats it through handoffs and
// failovers until a metanode answers. `prepare_attempt(request, is_in_doubt)` runs before each attempt.
template <typename Reply, typename Request, typename Prepare>
Task<Result<Reply>> call_metanode(const NodeContext& context, CachedInode& inode, Request request,
                                  Prepare prepare_attempt) {
  request.set_inode(inode.id);
  const auto remote_wait = context.tokens.begin_remote_wait();
  remote_wait->inode = inode.id;
  remote_wait->is_metanode_call = true;
  bool is_in_doubt = false;
  Backoff backoff(context.runtime, kRedirectRetry);
  std::optional<TimePoint> connection_failure_time;
  for (bool is_first_attempt = true;; is_first_attempt = false) {
    // A call to an incarnation that has ended fails only after a retry delay.
    if (inode.metanode == kNoIncarnation || !context.is_active(inode.metanode))
      inode.metanode = co_await context.tokens.locate_metanode(inode.id);
    const Incarnation metanode = inode.metanode;
    remote_wait->peer = metanode;
    // Without a lease, the new metanode would ask this node, and delay the whole batch meanwhile.
    if constexpr (std::is_same_v<Request, proto::AppendRequest>) {
      if (!is_first_attempt) co_await context.request_leases.sample_clock(metanode);
    }
    prepare_attempt(request, is_in_doubt);
    // No request is sent to an incarnation that has ended.
    const bool has_ended = !context.is_active(metanode);
    Result<Reply> reply = co_await context.membership.call_member<Reply>(metanode, request);
    const ErrorCode error = get_error_code(reply.status());
    if (error != ClusterError::kNotMetanode && error != ClusterError::kUnreachable) co_return reply;
    is_in_doubt |= error == ClusterError::kUnreachable && !has_ended;
    context.count_event(error == ClusterError::kNotMetanode ? "metanode_redirect_count"
                                                            : "probe_metanode_call_in_doubt");
    if (inode.metanode == metanode) inode.metanode = kNoIncarnation;
    if (!is_first_attempt) co_await backoff.wait_for_retry();
    if (error != ClusterError::kUnreachable) continue;
    if (context.is_active(metanode)) {
      connection_failure_time = connection_failure_time.value_or(context.runtime.get_time());
    } else if (connection_failure_time) {
      co_await yield_metanode_role(context, inode.id, metanode,
                                   *std::exchange(connection_failure_time, std::nullopt));
    }
  }
}

template <typename Reply, typename Request>
Task<Result<Reply>> call_metanode(const NodeContext& context, CachedInode& inode, Request request) {
  if (is_snapshot_inode(inode.id))
    return context.snapshot_browser.answer_request<Reply>(inode.id, std::move(request));
  return call_metanode<Reply>(context, inode, std::move(request), [](Request&, bool) {});
}

// Samples the clock of the metanode of `inode`, so that the next attempt gets a request lease.
Task<> sample_metanode_clock(const NodeContext& context, CachedInode& inode);

// Like call_metanode, for a change whose attempts get their leases from `leased_request`. Sets
// `has_attempt_in_doubt` if an attempt got no reply. After an error, no attempt begins to take effect (I14).
template <typename Reply, typename Request>
Task<Result<Reply>> send_leased_change(const NodeContext& context, CachedInode& inode, Request request,
                                       RequestLeases::Request& leased_request, bool& has_attempt_in_doubt) {
  const auto prepare_attempt = [&](Request& attempt, bool is_in_doubt) {
    has_attempt_in_doubt |= is_in_doubt;
    if constexpr (requires { attempt.is_retry(); }) attempt.set_is_retry(has_attempt_in_doubt);
    *attempt.mutable_lease() = leased_request.grant_lease(inode.metanode);
  };
  Result<Reply> reply = co_await call_metanode<Reply>(context, inode, std::move(request), prepare_attempt);
  if (!reply.ok() && has_attempt_in_doubt) co_await leased_request.revoke_lease();
  co_return reply;
}

// Returns once the next query of the size of `inode` will ask every holder of a write token.
Task<Status> request_writer_recall(const NodeContext& context, CachedInode& inode);

// Has the metanode execute `request`, unless the call fails first. The caller holds no pin or pass. An
// attempt can be repeated, because it only advances times.
Task<Result<proto::Inode>> request_time_update(const NodeContext& context, CachedInode& inode,
                                               proto::UpdateTimesRequest request);

// Applies the `records` of `writer` at the metanode, exactly once, or frees their extents if the inode is
// deleted. The metanode salvages an unreadable inode, so only a failover or further damage makes it retry.
// So can an overfull metadata area. `wait_for_space` then replaces the backoff.
Task<> send_write_batch(const NodeContext& context, CachedInode& inode, Incarnation writer,
                        std::vector<proto::WriteRecord> records, std::function<Task<>()> wait_for_space = {});

// With `is_relative_to_size`, these two add the committed size to `range`.
Task<Result<proto::GetAllocationReply>> fetch_allocation(const NodeContext& context, CachedInode& inode,
                                                         Range range, bool is_relative_to_size = false);
// Omits what it cannot read.
Task<RangeSet> fetch_preallocated_ranges(const NodeContext& context, InodeReference inode, Range range,
                                         bool is_relative_to_size = false);
// Counts those bytes for a write of `size` bytes, which is an append unless it has an `offset`.
Task<uint64_t> count_preallocated_bytes(const NodeContext& context, InodeReference inode,
                                        std::optional<uint64_t> offset, uint64_t size);

// Returns how many records from `begin` form one batch.
template <typename Iterator, typename GetRecord>
size_t get_batch_length(Iterator begin, Iterator end, GetRecord get_record) {
  size_t count = 0;
  for (uint64_t byte_count = 0; begin != end && count < 4096 && byte_count < 2 * kMiB; ++begin, ++count) {
    byte_count += get_record(*begin).ByteSizeLong();
  }
  return count;
}

}  // namespace gyrefs::fs
