#pragma once

#include "fs/metanode/inode_owner.h"

// The rules that keep each inode in the project of its directories. See docs/internals/quotas.md.
namespace gyrefs::fs {

// Returns the project that a directory must have to contain `inode`.
inline InodeId get_enclosing_project(const LockedInode& inode) {
  return inode.record.project() == inode.get_id() ? 0 : inode.record.project();
}

// Returns true if a ProjectScanner needs no further visit of `inode` as an entry of `directory`.
inline bool is_project_final(const LockedInode& inode, const LockedInode& directory) {
  return get_enclosing_project(inode) == directory.record.project() && !inode.record.is_project_pending();
}

// For a link, or a rename from another directory.
inline Status check_project_boundary(const LockedInode& inode, const LockedInode& target_directory) {
  return is_project_final(inode, target_directory) || !GYREFS_GUARD(project_boundary) ? Status()
                                                                                      : make_error(EXDEV);
}

// Returns the cookie for a renamed entry that would get `cookie`. An entry that a scan has to visit moves to
// the end of the listing.
inline uint64_t select_cookie(const LockedInode& inode, const LockedInode& directory, uint64_t cookie) {
  const bool awaits_scan = directory.record.is_project_pending() && !is_project_final(inode, directory);
  return awaits_scan && GYREFS_GUARD(project_scan_cookie) ? 0 : cookie;
}

}  // namespace gyrefs::fs
