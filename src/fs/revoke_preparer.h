#pragma once

#include "fs/client/directory_watches.h"
#include "fs/client/flusher.h"
#include "fs/metanode/inode_owner.h"

namespace gyrefs::fs {

// Commits and discards the state that a token covers, before this node gives the token up (I5, I9).
class RevokePreparer final : public token::RevokeHandler {
 public:
  // Only stores the references, so that it can be constructed before the token client on which they depend.
  RevokePreparer(InodeCache& inodes, Flusher& flusher, DirectoryWatches& watches, InodeOwner& owner)
      : inodes_(inodes), flusher_(flusher), watches_(watches), owner_(owner) {}

  Task<> prepare_revoke(token::TokenKey key, Range range, token::TokenMode retained_mode) override;

 private:
  InodeCache& inodes_;
  Flusher& flusher_;
  DirectoryWatches& watches_;
  InodeOwner& owner_;
};

}  // namespace gyrefs::fs
