#pragma once

#include "fs/client/inode_cache.h"

namespace gyrefs {

// Tells the nodes that watch a directory of its rename or removal. A watch pins the directory's location
// token, which is never revoked: its holders are the list of watchers.
class DirectoryWatches {
 public:
  DirectoryWatches(const NodeContext& context, RpcServer& server, InodeCache& inodes);

  Task<FileHandle> add_watch(InodeId directory);
  Task<> remove_watch(FileHandle handle);
  // Returns once each other watcher of the directories that `change` has moved or removed has updated its
  // kernel, or is expelled. `names` include their new names.
  Task<> notify_watchers(const proto::DirectoryChangeReply& change, std::vector<std::string> names);

 private:
  struct Watch {
    size_t handle_count = 0;
    TokenPin pin;
  };

  Task<Result<proto::DirectoryNoticeReply>> answer_notice(const proto::DirectoryNotice& notice,
                                                          CallContext& call);

  NodeContext context_;
  InodeCache& inodes_;
  std::map<InodeId, Watch> watches_;
  // The number of notify_watchers calls that wait for other nodes.
  size_t pending_notice_count_ = 0;
  RpcService service_;
};

}  // namespace gyrefs
