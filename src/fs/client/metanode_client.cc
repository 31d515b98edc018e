#include "fs/client/metanode_client.h"

#include "fs/client/holder_calls.h"
#include "fs/client/relay_call.h"
#include "fs/snapshot/snapshot_gate.h"
#include "proto/role.pb.h"

namespace gyrefs::fs {

Task<> yield_metanode_role(const NodeContext& context, InodeId inode, Incarnation metanode,
                           TimePoint failure_time) {
  const Duration lease_duration = context.config.lease_duration;
  if (context.runtime.get_time() <= failure_time + lease_duration * 5 / 4 || !GYREFS_GUARD(broken_link_role))
    co_return;
  const cluster::ClusterView& view = context.membership.get_view();
  const std::string metanode_name = view.get_member_name(metanode);
  // Another user of the inode takes the role meanwhile, if there is one.
  co_await context.runtime.sleep_for(lease_duration / 8);
  const std::set<Incarnation> holders =
      co_await context.tokens.list_holders({inode, token::TokenKind::kMetanode}, token::TokenMode::kWrite);
  // The node of `metanode` may have resumed, and taken the role again.
  const auto is_third_node = [&](Incarnation node) {
    return context.is_active(node) && node != context.membership.get_incarnation() &&
           view.get_member_name(node) != metanode_name;
  };
  if (std::ranges::any_of(holders, is_third_node) || holders.contains(context.membership.get_incarnation()) ||
      !GYREFS_GUARD(broken_link_offer))
    co_return;
  // With many users, the failure was that of the metanode, and all of them would make an offer.
  constexpr size_t kMaxUserCount = 8;
  if ((co_await context.holders.list_other_holders({inode, token::TokenKind::kOpen})).size() > kMaxUserCount)
    co_return;
  std::vector<Incarnation> nodes;
  for (const auto& [node, member] : view.members) {
    if (member.role == cluster::MemberRole::kNode && is_third_node(node)) nodes.push_back(node);
  }
  if (nodes.empty()) co_return;
  proto::RoleOffer offer;
  offer.set_inode(inode);
  offer.set_follows_broken_link(true);
  context.count_event("probe_role_offer_after_broken_link");
  // After a refusal, this node takes the role.
  (co_await call_optional_member<proto::RoleOfferReply>(context, nodes[inode % nodes.size()], offer))
      .IgnoreError();
}

Task<> sample_metanode_clock(const NodeContext& context, CachedInode& inode) {
  if (inode.metanode == kNoIncarnation || !context.is_active(inode.metanode))
    inode.metanode = co_await context.tokens.locate_metanode(inode.id);
  const auto remote_wait = context.tokens.begin_remote_wait();
  remote_wait->inode = inode.id;
  remote_wait->is_metanode_call = true;
  remote_wait->peer = inode.metanode;
  co_await context.request_leases.sample_clock(inode.metanode);
}

Task<Status> request_writer_recall(const NodeContext& context, CachedInode& inode) {
  context.count_event("writer_recall_request_count");
  co_return (
      co_await call_metanode<proto::MetanodeAcknowledgement>(context, inode, proto::WriterRecallRequest()))
      .status();
}

Task<Result<proto::Inode>> request_time_update(const NodeContext& context, CachedInode& inode,
                                               proto::UpdateTimesRequest request) {
  const SnapshotGate::Pass pass = co_await context.snapshot_gate.acquire_pass();
  // Without a lease, a delayed attempt cannot take effect after the call has returned.
  const RequestLeases::Request pending_request(context.request_leases, co_await GetCallDeadline());
  request.set_request_id(pending_request.get_id());
  auto reply = co_await call_metanode<proto::GetInodeReply>(context, inode, std::move(request));
  if (has_error(reply, ClusterError::kRequestExpired)) co_return make_error(EIO, "the operation timed out");
  if (!reply.ok()) co_return reply.status();
  co_return std::move(*reply->mutable_inode());
}

Task<> send_write_batch(const NodeContext& context, CachedInode& inode, Incarnation writer,
                        std::vector<proto::WriteRecord> records, std::function<Task<>()> wait_for_space) {
  proto::WriteBatchRequest request;
  request.set_writer(writer);
  std::vector<space::Extent> extents;
  for (proto::WriteRecord& record : records) {
    collect_extents(record, extents);
    *request.add_records() = std::move(record);
  }
  for (Backoff backoff(context.runtime, kSlowRetry);;) {
    const auto reply = co_await call_metanode<proto::MetanodeAcknowledgement>(context, inode, request);
    if (reply.ok()) co_return;
    if (has_error(reply, ESTALE)) break;
    const bool lacks_space = has_error(reply, ENOSPC);
    if (lacks_space) {
      context.count_event("write_batch_space_wait_count");
    } else {
      context.logger.error("inode {}: cannot apply a write batch: {}", inode.id, reply.status().ToString());
    }
    if (lacks_space && wait_for_space) {
      co_await wait_for_space();
    } else {
      co_await backoff.wait_for_retry();
    }
  }
  // An earlier attempt may have been applied. The deletion frees its extents too, and a second free is
  // harmless.
  context.count_event("probe_batch_for_deleted_inode");
  if (!extents.empty()) co_await context.extents.free(std::move(extents));
}

Task<Result<proto::GetAllocationReply>> fetch_allocation(const NodeContext& context, CachedInode& inode,
                                                         Range range, bool is_relative_to_size) {
  proto::GetAllocationRequest request;
  request.set_begin(range.begin);
  request.set_end(range.end);
  request.set_is_relative_to_size(is_relative_to_size);
  return call_metanode<proto::GetAllocationReply>(context, inode, std::move(request));
}

Task<RangeSet> fetch_preallocated_ranges(const NodeContext& context, InodeReference inode, Range range,
                                         bool is_relative_to_size) {
  RangeSet ranges;
  while (!range.is_empty()) {
    const auto allocation = co_await fetch_allocation(context, *inode, range, is_relative_to_size);
    if (!allocation.ok()) break;
    for (const proto::FileMapping& part : allocation->preallocated_ranges())
      ranges.insert(Mapping::parse(part).range);
    // The size may change between two requests.
    range.begin = is_relative_to_size ? range.end : allocation->end();
  }
  co_return ranges;
}

Task<uint64_t> count_preallocated_bytes(const NodeContext& context, InodeReference inode,
                                        std::optional<uint64_t> offset, uint64_t size) {
  const Range range{offset.value_or(0), offset.value_or(0) + size};
  const RangeSet ranges = co_await fetch_preallocated_ranges(context, std::move(inode), range, !offset);
  co_return ranges.get_total_length();
}

}  // namespace gyrefs::fs
