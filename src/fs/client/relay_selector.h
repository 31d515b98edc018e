#pragma once

#include "fs/node_context.h"
#include "proto/fs.pb.h"

namespace gyrefs::fs {

// Selects the relay for the appends of this node's group. That is the group's first node, until a relay whose
// machine is overloaded names a successor. The nodes of a group learn of that from the messages of their
// appends. Any node can relay, so a disagreement only makes the batches smaller.
class RelaySelector {
 public:
  explicit RelaySelector(const NodeContext& context) : context_(context) {}

  // Returns the relay, and sets the fields of `request` that the selection needs.
  Incarnation prepare_request(proto::RelayAppendRequest& request);
  // On a relay. Returns the choice that `sender` should adopt, if any.
  std::optional<proto::RelayChoice> record_request(Incarnation sender,
                                                   const proto::RelayAppendRequest& request);
  void adopt_choice(const proto::RelayChoice& choice);
  uint64_t count_groups();

 private:
  struct Candidate {
    Incarnation node = kNoIncarnation;
    double idle_core_count = 0;
  };

  void apply_view();
  // Once in each interval, measures the load, and names a successor if this node is an overloaded relay.
  void review_load();

  NodeContext context_;
  Epoch epoch_ = 0;
  Incarnation first_node_ = kNoIncarnation;
  uint64_t group_count_ = 0;
  proto::RelayChoice choice_;
  // An exponential moving average.
  CpuLoad load_;
  // The consecutive intervals in which this node has been an overloaded relay.
  int overload_count_ = 0;
  TimePoint interval_end_ = TimePoint::min();
  // The best sender of the current interval.
  Candidate candidate_;
};

}  // namespace gyrefs::fs
