#pragma once

#include "fs/metanode/inode_owner.h"
#include "fs/snapshot/version_format.h"

// Keeps what a change replaces as versions, if a snapshot contains it. See docs/internals/snapshots.md.
namespace gyrefs::fs {

void store_version(LockedInode& inode, InodeChange& change, const Version& version);

// Removes the mappings that it preserves from `displaced`. The caller frees the others.
void preserve_mappings(LockedInode& inode, InodeChange& change, std::vector<Mapping>& displaced);
// `entry` is being removed.
void preserve_directory_entry(LockedInode& directory, InodeChange& change, const std::string& name,
                              proto::DirectoryRecord entry);
// The attribute `name`, which has `old_value`, is being set, or removed if `is_removal`.
Task<Status> preserve_extended_attribute(LockedInode& inode, InodeChange& change, std::string name,
                                         std::optional<std::string> old_value, bool is_removal);
// The stored header is being replaced by `inode.record`, which gets its birth.
void preserve_header(LockedInode& inode, InodeChange& change);

// Both estimate the bytes that the replacement of the stored `mappings`, or of the header,
// adds as versions.
uint64_t estimate_mapping_versions(const LockedInode& inode, const std::vector<Mapping>& mappings);
uint64_t estimate_header_version(const LockedInode& inode);

// Returns the birth of the live extended attribute `name`.
Task<Result<Epoch>> read_attribute_birth(const LockedInode& inode, std::string name);

}  // namespace gyrefs::fs
