#pragma once

#include <memory>

#include "cluster/membership.h"
#include "token/unreplayed_inodes.h"

namespace gyrefs::token {

// Serves the tokens and locks of the shards that ClusterView::token_shards assigns to this incarnation, from
// memory. A new shard is rebuilt from the members (I13). The tokens of a dead node are released as its
// MemberState advances (I12).
class TokenServer {
 public:
  TokenServer(const Environment& environment, cluster::Membership& membership, rpc::RpcServer& server);
  ~TokenServer();

  // Lets a rebuild grant the tokens of all other inodes before those members are recovered.
  void set_unreplayed_inodes(UnreplayedInodes unreplayed);

 private:
  class Implementation;

  std::unique_ptr<Implementation> implementation_;
};

}  // namespace gyrefs::token
