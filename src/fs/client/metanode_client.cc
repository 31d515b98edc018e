#include "fs/client/metanode_client.h"

namespace gyrefs::fs {

Task<> send_write_batch(const NodeContext& context, CachedInode& inode, Incarnation writer,
                        std::vector<proto::WriteRecord> records) {
  proto::WriteBatchRequest request;
  request.set_writer(writer);
  std::vector<space::Extent> extents;
  for (proto::WriteRecord& record : records) {
    collect_extents(record, extents);
    *request.add_records() = std::move(record);
  }
  for (Backoff backoff(context.runtime, kSlowRetry);; co_await backoff.wait_for_retry()) {
    const auto reply = co_await call_metanode<proto::MetanodeAcknowledgement>(context, inode, request);
    if (reply.ok()) co_return;
    if (has_error(reply, ESTALE)) break;
    context.logger.error("inode {}: cannot apply a write batch: {}", inode.id, reply.status().ToString());
  }
  context.count_event("probe_batch_for_deleted_inode");
  if (!extents.empty()) co_await context.extents.free(std::move(extents));
}

Task<Result<proto::GetAllocationReply>> fetch_allocation(const NodeContext& context, CachedInode& inode,
                                                         std::optional<Range> range) {
  proto::GetAllocationRequest request;
  request.set_begin(range ? range->begin : 0);
  request.set_end(range ? range->end : 1);
  request.set_is_relative_to_size(!range);
  return call_metanode<proto::GetAllocationReply>(context, inode, std::move(request));
}

Task<bool> check_preallocation(const NodeContext& context, InodeReference inode, std::optional<Range> range) {
  const auto allocation = co_await fetch_allocation(context, *inode, range);
  co_return allocation.ok() && allocation->has_preallocation();
}

}  // namespace gyrefs::fs
