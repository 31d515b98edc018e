#pragma once

#include <absl/container/flat_hash_map.h>

#include "fs/client/inode_cache.h"

namespace gyrefs::fs {

// Tells the nodes that watch a directory of its rename or removal.
//
// The holders of a directory's location token are its watchers. The write mode is granted only while there is
// no other holder, so the read mode is never revoked, and a node with the write mode has nobody to tell. The
// root cannot move, and its token is the MovePermit for all directories.
//
// The rename token of a watched directory is pinned for writing by its rename, and for reading by its rmdir.
class DirectoryWatches {
 public:
  DirectoryWatches(const NodeContext& context, rpc::RpcServer& server, InodeCache& inodes);

  // As in FileSystem.
  Task<DirectoryWatch> add_watch(InodeId directory);
  Task<Result<std::shared_ptr<MovePermit>>> get_move_permit(KernelLocks locks);
  Task<Result<std::shared_ptr<MovePermit>>> try_to_get_move_permit(MovableDirectories directories);
  Task<Result<std::shared_ptr<MovePermit>>> try_to_get_removal_permit(InodeId directory);
  Task<Result<std::shared_ptr<MovePermit>>> delay_removal(std::set<InodeId> directories);
  // Returns once each other watcher of the directories that `change` has moved or removed has updated its
  // kernel, or is expelled. `names` include their new names, and are empty for rmdir.
  Task<> notify_watchers(const proto::DirectoryChangeReply& change, std::vector<std::string> names);

  // Acquires the token of a new `directory` in the background, if this node is its metanode. Watching,
  // renaming and removing it then need no message.
  void start_token_prefetch(InodeId directory);
  // Releases the token of `inode` in the background, unless it is watched.
  void start_token_release(InodeId inode);

 private:
  Task<> prefetch_token(InodeId directory);
  Task<> release_token(InodeId inode);
  void remove_watch(InodeId directory);
  Task<std::set<Incarnation>> list_other_watchers(InodeId directory);
  Task<Result<std::shared_ptr<MovePermit>>> wait_for_move_permit();
  Task<Result<std::shared_ptr<MovePermit>>> wait_for_local_permit();
  Task<Result<std::shared_ptr<MovePermit>>> wait_for_stalled_notice();
  std::shared_ptr<MovePermit> make_permit(std::vector<token::TokenPin> pins, MovableDirectories directories);
  Task<> hold_permit(std::vector<token::TokenPin> pins, std::weak_ptr<MovePermit> permit);
  Task<Result<proto::DirectoryNoticeReply>> answer_notice(const proto::DirectoryNotice& notice,
                                                          rpc::CallContext& call);
  Task<> report_recovered_members();

  NodeContext context_;
  InodeCache& inodes_;
  absl::flat_hash_map<InodeId, size_t> watch_counts_;
  // The latest permit for all directories.
  std::weak_ptr<MovePermit> move_permit_;
  // Rises repeatedly while the notice of a rename waits for this node's kernel.
  uint64_t blocked_notice_count_ = 0;
  // The same, for notices that have been blocked for 1.5 lease periods.
  uint64_t stalled_notice_count_ = 0;
  // Notified when one of these three members changes.
  Condition changed_;
  rpc::RpcService service_;
  TaskGroup tasks_;
  // Tells a DirectoryWatch whether this object still exists.
  const std::shared_ptr<DirectoryWatches*> self_ = std::make_shared<DirectoryWatches*>(this);
};

}  // namespace gyrefs::fs
