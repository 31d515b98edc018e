#pragma once

#include <set>

#include "fs/client/report_batcher.h"
#include "fs/node_context.h"
#include "proto/size.pb.h"

namespace gyrefs::fs {

// Sends the notice of a stalled change to the holders of a file's open token. See docs/internals/sizes.md.
//
// All writers of a file stall together. So their reports go to a coordinator, which sends one notice for all
// of them. That is the holder with the lowest incarnation, because the metanode may be the cause of the
// stall.
class StallReporter {
 public:
  StallReporter(const NodeContext& context, rpc::RpcServer& server);

  // Returns once each other holder has answered a notice that was sent after this call, or is expelled.
  Task<> report_to_holders(InodeId inode);

 private:
  Task<> send_report(InodeId inode, std::set<Incarnation> reporters);
  // Sets `finished` if `coordinator` has notified all holders. Notifies `call_ended` in any case.
  Task<> call_coordinator(InodeId inode, Incarnation coordinator, Event& finished, Condition& call_ended);
  Task<Result<proto::StallReportReply>> accept_report(const proto::StallReportRequest& request,
                                                      rpc::CallContext& call);
  Task<> notify_holders(InodeId inode, std::set<Incarnation> reporters);
  Task<> send_notices(InodeId inode, std::set<Incarnation> nodes);

  NodeContext context_;
  // The reports of this node.
  ReportBatcher local_batcher_;
  // The reports for which this node is the coordinator.
  ReportBatcher coordinator_batcher_;
  rpc::RpcService service_;
};

}  // namespace gyrefs::fs
