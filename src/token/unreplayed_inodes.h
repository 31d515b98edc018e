#pragma once

#include <set>

#include "base/types.h"

namespace gyrefs::token {

// The inodes whose tokens some dead members still need, while their replay waits for metadata space.
struct UnreplayedInodes {
  // Returns true if `member` is known to have no write of `inode` that awaits its replay.
  bool is_replayed(Incarnation member, InodeId inode) const {
    return members.contains(member) && !inodes.contains(inode);
  }

  std::set<Incarnation> members;
  std::set<InodeId> inodes;
};

}  // namespace gyrefs::token
