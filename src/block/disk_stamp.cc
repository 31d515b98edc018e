#include "block/disk_stamp.h"

#include "proto/stamp.pb.h"
#include "rpc/history_codec.h"

namespace gyrefs::block {

proto::StampId encode_stamp_id(const StampId& id) {
  proto::StampId message;
  message.set_history_id(id.history_id);
  message.set_term_id(id.term_id);
  message.set_epoch(id.epoch);
  return message;
}

StampId decode_stamp_id(const proto::StampId& message) {
  return {message.history_id(), message.term_id(), message.epoch()};
}

proto::DiskStamp encode_stamp(const DiskStamp& stamp) {
  proto::DiskStamp message = rpc::encode_history(stamp);
  message.mutable_acknowledged_epochs()->Add(stamp.acknowledged_epochs.begin(),
                                             stamp.acknowledged_epochs.end());
  message.mutable_up_disks()->Add(stamp.up_disks.begin(), stamp.up_disks.end());
  message.set_up_group_count(stamp.up_group_count);
  return message;
}

DiskStamp decode_stamp(const proto::DiskStamp& message) {
  DiskStamp stamp;
  static_cast<TermHistory&>(stamp) = rpc::decode_history(message);
  stamp.acknowledged_epochs.assign(message.acknowledged_epochs().begin(),
                                   message.acknowledged_epochs().end());
  stamp.up_disks.assign(message.up_disks().begin(), message.up_disks().end());
  stamp.up_group_count = message.up_group_count();
  return stamp;
}

}  // namespace gyrefs::block
