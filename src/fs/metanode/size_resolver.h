#pragma once

#include "fs/client/change_admission.h"
#include "fs/metanode/inode_owner.h"
#include "fs/metanode/size_announcer.h"
#include "runtime/batcher.h"

namespace gyrefs::fs {

// Keeps the exact size and times of a file at its metanode, without revoking a token. A writer either reports
// a write before that returns, or holds a delegation, which is recalled when the values are needed.
class SizeResolver {
 public:
  SizeResolver(const NodeContext& context, InodeOwner& owner, SizeNotifier& notifier,
               SizeAnnouncer& announcer, ChangeAdmission& admission);

  // Returns the size at one moment during the call. Waits for no watcher, so the caller may hold a pin.
  Task<Result<SizeVersion>> resolve_size(InodeId id);
  // Returns the record at one moment during the call, once its size is announced. Its allocated bytes are an
  // estimate, but 0 only without data.
  Task<Result<proto::Inode>> resolve_record(InodeId id, Incarnation caller);
  // The same without the announcement, so the caller must not show the record.
  Task<Result<proto::Inode>> query_record(InodeId id);
  Task<Result<proto::ReportWritesReply>> accept_report(const proto::ReportWritesRequest& request,
                                                       Incarnation caller);
  // Returns once no other node can extend the file without an announcement to `caller`.
  Task<Result<proto::WatchReply>> add_watcher(const proto::WatchRequest& request, Incarnation caller);
  // Makes each query that starts from now on include the changes of all current holders of a write token.
  Task<Status> schedule_writer_recall(InodeId id);
  // Like resolve_size, but stores the size in the record of `inode`, which the caller then unlocks durably.
  // Returns false if that would have to wait for another node.
  bool try_to_resolve_size(LockedInode& inode);

 private:
  struct Query {
    bool needs_times = false;
    proto::Inode record;
    // Every later query shows a later time than `record`.
    bool has_unique_time = false;
    std::shared_ptr<SizeState> state;
  };

  // A report with commits_time.
  struct TimeReport {
    Incarnation caller = kNoIncarnation;
    const proto::ReportWritesRequest* request = nullptr;
    Result<proto::ReportWritesReply> reply{};
  };

  // `generation` is the highest one that the senders have seen.
  Task<Result<LockedInode>> lock_for_report(InodeId id, uint64_t generation);
  proto::ReportWritesReply add_report(const LockedInode& inode, const proto::ReportWritesRequest& request,
                                      Incarnation caller);
  Task<Status> commit_time_reports(InodeId id, const Batcher<TimeReport, InodeId>::Batch& reports);
  Task<Result<Query>> run_query(InodeId id, bool needs_times);
  Task<Status> run_round(InodeId id, const Batcher<Query, InodeId>::Batch& queries);
  std::optional<uint64_t> find_size_without_recall(const LockedInode& inode) const;
  Task<Status> answer_during_write(LockedInode& inode, uint64_t size,
                                   const Batcher<Query, InodeId>::Batch& queries);
  Task<Result<proto::DirtyState>> recall_delegations(LockedInode& inode, bool needs_times);
  bool is_writer_recall_due(const SizeState& state) const;
  std::set<Incarnation> select_writers(const LockedInode& inode, bool needs_times) const;
  Task<Status> commit_times(LockedInode& inode);

  NodeContext context_;
  InodeOwner& owner_;
  SizeNotifier& notifier_;
  SizeAnnouncer& announcer_;
  ChangeAdmission& admission_;
  Batcher<Query, InodeId> batcher_;
  Batcher<TimeReport, InodeId> time_report_batcher_;
};

}  // namespace gyrefs::fs
