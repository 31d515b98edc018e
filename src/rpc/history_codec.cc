#include "rpc/history_codec.h"

#include "proto/stamp.pb.h"

namespace gyrefs::rpc {

proto::DiskStamp encode_history(const TermHistory& history) {
  proto::DiskStamp message;
  message.set_history_id(history.history_id);
  message.set_epoch(history.epoch);
  for (const TermHistory::Term& term : history.terms) {
    proto::DiskStamp::Term& encoded_term = *message.add_terms();
    encoded_term.set_first_epoch(term.first_epoch);
    encoded_term.set_id(term.id);
  }
  return message;
}

TermHistory decode_history(const proto::DiskStamp& message) {
  TermHistory history;
  history.history_id = message.history_id();
  history.epoch = message.epoch();
  for (const proto::DiskStamp::Term& term : message.terms())
    history.terms.push_back({term.first_epoch(), term.id()});
  return history;
}

}  // namespace gyrefs::rpc
