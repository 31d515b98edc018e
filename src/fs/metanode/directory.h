#pragma once

#include "fs/metanode/inode_owner.h"

// The entries of a locked directory.
namespace gyrefs::fs {

constexpr size_t kMaxEntryReplyCount = 16384;

using OptionalEntry = std::optional<proto::DirectoryRecord>;

// Fails with ENOTDIR, or with ENOENT if the directory has been removed.
Task<Result<OptionalEntry>> find_entry(const LockedInode& directory, std::string name);
Task<Result<bool>> is_directory_empty(const LockedInode& directory);
// The absence of a name, or the end of a listing, is no answer if entries may be lost. It then fails with
// EIO.
Status check_entry_reply(const cluster::DamageReport& damage, const LockedInode& inode,
                         const proto::ReadEntriesRequest& request, const proto::ReadEntriesReply& reply);

// Both update the times, and the link count of the directory for a subdirectory. They leave the link count of
// the child to the caller. A `cookie` of 0 places the entry at the end of the listing.
void add_entry(LockedInode& directory, InodeChange& change, const std::string& name, LockedInode& child,
               ClockReading clock, uint64_t cookie = 0);
void remove_entry(LockedInode& directory, InodeChange& change, const std::string& name,
                  const proto::DirectoryRecord& entry, ClockReading clock);

}  // namespace gyrefs::fs
