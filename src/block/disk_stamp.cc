#include "block/disk_stamp.h"

#include <algorithm>

#include "base/guard.h"
#include "proto/stamp.pb.h"

namespace gyrefs::block {

bool DiskStamp::descends_from(const StampId& id) const {
  if (id.history_id == 0) return true;
  if (id.history_id != history_id || id.epoch > epoch) return false;
  const auto next_term = std::ranges::upper_bound(terms, id.epoch, {}, &Term::first_epoch);
  return next_term == terms.begin() || std::prev(next_term)->id == id.term_id || !GYREFS_GUARD(stamp_term_id);
}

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
  proto::DiskStamp message;
  message.set_history_id(stamp.history_id);
  message.set_epoch(stamp.epoch);
  for (const DiskStamp::Term& term : stamp.terms) {
    proto::DiskStamp::Term& encoded_term = *message.add_terms();
    encoded_term.set_first_epoch(term.first_epoch);
    encoded_term.set_id(term.id);
  }
  message.mutable_acknowledged_epochs()->Add(stamp.acknowledged_epochs.begin(),
                                             stamp.acknowledged_epochs.end());
  message.mutable_up_disks()->Add(stamp.up_disks.begin(), stamp.up_disks.end());
  message.set_up_group_count(stamp.up_group_count);
  return message;
}

DiskStamp decode_stamp(const proto::DiskStamp& message) {
  DiskStamp stamp;
  stamp.history_id = message.history_id();
  stamp.epoch = message.epoch();
  for (const proto::DiskStamp::Term& term : message.terms())
    stamp.terms.push_back({term.first_epoch(), term.id()});
  stamp.acknowledged_epochs.assign(message.acknowledged_epochs().begin(),
                                   message.acknowledged_epochs().end());
  stamp.up_disks.assign(message.up_disks().begin(), message.up_disks().end());
  stamp.up_group_count = message.up_group_count();
  return stamp;
}

}  // namespace gyrefs::block
