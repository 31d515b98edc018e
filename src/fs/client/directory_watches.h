#pragma once

#include "fs/client/inode_cache.h"

namespace gyrefs::fs {

// Tells the nodes that watch a directory of its rename or removal. A watch pins the directory's location
// token, which is never revoked: its holders are the list of watchers. The root cannot move, and its token is
// the MovePermit.
class DirectoryWatches {
 public:
  DirectoryWatches(const NodeContext& context, rpc::RpcServer& server, InodeCache& inodes);

  Task<FileHandle> add_watch(InodeId directory);
  Task<> remove_watch(FileHandle handle);
  // As in FileSystem.
  Task<Result<std::shared_ptr<MovePermit>>> get_move_permit();
  Task<Result<std::shared_ptr<MovePermit>>> try_to_get_move_permit(std::vector<InodeId> directories);
  // Returns once each other watcher of the directories that `change` has moved or removed has updated its
  // kernel, or is expelled. `names` include their new names.
  Task<> notify_watchers(const proto::DirectoryChangeReply& change, std::vector<std::string> names);

 private:
  struct Watch {
    size_t handle_count = 0;
    token::TokenPin pin;
  };

  Task<std::set<Incarnation>> list_other_watchers(InodeId directory);
  std::shared_ptr<MovePermit> make_permit(token::TokenPin pin);
  Task<> hold_permit(std::shared_ptr<token::TokenPin> pin, std::weak_ptr<MovePermit> permit);
  Task<Result<proto::DirectoryNoticeReply>> answer_notice(const proto::DirectoryNotice& notice,
                                                          rpc::CallContext& call);

  NodeContext context_;
  InodeCache& inodes_;
  std::map<InodeId, Watch> watches_;
  // The number of notify_watchers calls that wait for other nodes.
  size_t pending_notice_count_ = 0;
  // Shared by the permit, and by each notify_watchers call for a rename under it.
  std::weak_ptr<token::TokenPin> move_pin_;
  rpc::RpcService service_;
  TaskGroup tasks_;
};

}  // namespace gyrefs::fs
