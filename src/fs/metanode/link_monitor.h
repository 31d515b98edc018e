#pragma once

#include "fs/node_context.h"

namespace gyrefs::fs {

// Detects that the network link of a metanode flaps. See docs/internals/metanode-role.md.
class LinkMonitor {
 public:
  explicit LinkMonitor(const NodeContext& context) : context_(context), tasks_(context.tasks) {}

  // For each request from another node.
  void record_request(Incarnation sender);
  bool is_flapping() const;

 private:
  // Runs until no request has arrived for a lease period.
  Task<> detect_outages();

  NodeContext context_;
  const LeasePeriod lease_period_ = LeaseTiming(context_.config).node;
  Incarnation last_sender_ = kNoIncarnation;
  TimePoint last_request_time_;
  TimePoint last_outage_time_ = TimePoint::min();
  TimePoint previous_outage_time_ = TimePoint::min();
  TaskGroup tasks_;
};

}  // namespace gyrefs::fs
