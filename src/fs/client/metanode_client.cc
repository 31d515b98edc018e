#include "fs/client/metanode_client.h"

namespace gyrefs {

Task<proto::DirtyState> query_writer(const NodeContext& context, Incarnation holder, InodeId inode,
                                     bool flush_first) {
  proto::DirtyStateRequest request;
  request.set_inode(inode);
  request.set_flush_first(flush_first);
  const auto remote_wait = context.tokens.begin_remote_wait();
  remote_wait->peer = holder;
  remote_wait->inode = inode;
  while (!context.is_recovered(holder)) {
    if (context.is_active(holder)) {
      auto reply = co_await context.membership.call_member<proto::DirtyState>(holder, request);
      if (reply.ok()) co_return *std::move(reply);
      if (!GYREFS_GUARD(silent_holder)) break;
    } else {
      context.count_event("probe_size_waits_for_recovery");
      co_await context.membership.get_view_condition().wait();
    }
  }
  co_return proto::DirtyState();
}

Task<> send_write_batch(const NodeContext& context, CachedInode& inode, Incarnation writer,
                        std::vector<proto::WriteRecord> records) {
  proto::WriteBatchRequest request;
  request.set_writer(writer);
  std::vector<Extent> extents;
  for (proto::WriteRecord& record : records) {
    collect_extents(record.mappings(), extents);
    *request.add_records() = std::move(record);
  }
  while (true) {
    const auto reply = co_await call_metanode<proto::MetanodeAcknowledgement>(context, inode, request);
    if (reply.ok()) co_return;
    if (get_error_number(reply.status()) == ESTALE) break;
    context.logger.error("inode {}: cannot apply a write batch: {}", inode.id, reply.status().ToString());
    co_await context.runtime.sleep_for(1s);
  }
  context.count_event("probe_batch_for_deleted_inode");
  if (!extents.empty()) co_await context.extents.free(std::move(extents));
}

}  // namespace gyrefs
