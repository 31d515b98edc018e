#include "fs/client/access_recorder.h"

#include "fs/client/metanode_client.h"

namespace gyrefs::fs {

void AccessRecorder::record_access(InodeId id) {
  const InodeReference inode = inodes_.get(id);
  const WallTime now = context_.runtime.get_wall_time();
  if (!is_access_time_outdated(inode->access.time, now) || std::exchange(inode->access.is_updating, true))
    return;
  tasks_.spawn(send_update(inode, now));
}

Task<> AccessRecorder::send_update(InodeReference inode, WallTime time) {
  proto::RecordAccessRequest request;
  request.set_time(time);
  request.set_access_time_version(inode->access.version);
  context_.count_event("access_time_request_count");
  const auto reply = co_await call_metanode<proto::GetInodeReply>(context_, *inode, request);
  // A failure is not repeated for each read.
  inode->access.time = time;
  if (reply.ok()) inode->access.observe_record(reply->inode());
  inode->access.is_updating = false;
}

}  // namespace gyrefs::fs
