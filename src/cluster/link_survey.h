#pragma once

#include <functional>
#include <set>

#include "cluster/lease_table.h"
#include "rpc/rpc_client.h"

namespace gyrefs::cluster {

// The working links that one round of probes has found.
class LinkSurvey {
 public:
  void add_link(Incarnation source, Incarnation target) { links_.insert({source, target}); }
  bool has_link(Incarnation source, Incarnation target) const { return links_.contains({source, target}); }
  // Counts each direction.
  size_t count_links(Incarnation member) const;
  // Returns `start` and the members that it is connected to, in either direction, through those for which
  // `is_included` holds.
  std::set<Incarnation> find_component(Incarnation start,
                                       const std::function<bool(Incarnation)>& is_included) const;

 private:
  std::set<std::pair<Incarnation, Incarnation>> links_;
};

// Returns up to `count` different elements of `members`, at random.
std::vector<Incarnation> sample_members(Runtime& runtime, const std::vector<Incarnation>& members,
                                        size_t count);

// Every renewing member probes `first` and `second`, and two random nodes. These two probe each other and one
// common sample of members, so their link counts are comparable.
Task<LinkSurvey> survey_links(Environment environment, rpc::RpcClient& rpc, const ClusterView& view,
                              const LeaseTable& leases, Incarnation first, Incarnation second);

}  // namespace gyrefs::cluster
