#pragma once

#include <set>

#include "fs/client/flusher.h"
#include "fs/client/stall_reporter.h"

namespace gyrefs::fs {

class SizeSuspender;

// Sends and answers the notices of metanodes: announcements of a size, and recalls of a delegation.
class SizeNotifier {
 public:
  using Replies = std::vector<proto::SizeNoticeReply>;

  // This node answers the recalls of an inode that arrive during the life of this object only after its end.
  // A change keeps one until it is dirty or has the inode lock.
  class RecallBlock {
   public:
    explicit RecallBlock(InodeReference inode);
    RecallBlock(const RecallBlock&) = delete;
    RecallBlock& operator=(const RecallBlock&) = delete;
    ~RecallBlock();

   private:
    const InodeReference inode_;
    const std::shared_ptr<Event> ended_ = std::make_shared<Event>();
  };

  SizeNotifier(const NodeContext& context, rpc::RpcServer& server, InodeCache& inodes, Flusher& flusher,
               SizeSuspender& suspender);

  // Returns once each of `nodes` has answered or is dead. A recall also waits for the replay of dead nodes.
  Task<Replies> notify_nodes(const std::set<Incarnation>& nodes, const proto::SizeNotice& notice);
  // Informs the SizeSuspender of each node that has `inode` open, this one first. Does not need the metanode.
  Task<> report_stalled_change(InodeId inode);
  // Like report_stalled_change, for a change that has yet to take effect, and could time out before its
  // announcement. The caller has a write pin, a RecallBlock and no inode lock.
  Task<> report_late_change(InodeId inode);
  // Returns once each other node that has `inode` open for writing has passed the announced `version` to its
  // kernel, or is expelled. Such a node need not watch, but its kernel checks appends against the cached
  // size.
  Task<> report_truncation(InodeId inode, SizeVersion version);
  uint64_t allocate_watch_sequence() { return ++watch_sequence_; }

 private:
  Task<> wait_for_admitted_changes(InodeReference inode);
  Task<Result<proto::SizeNoticeReply>> answer_notice(const proto::SizeNotice& notice, rpc::CallContext&);

  NodeContext context_;
  InodeCache& inodes_;
  Flusher& flusher_;
  SizeSuspender& suspender_;
  StallReporter stall_reporter_;
  uint64_t watch_sequence_ = 0;
  rpc::RpcService service_;
};

}  // namespace gyrefs::fs
