#pragma once

#include "base/result.h"
#include "fs/credentials.h"
#include "fs/types.h"

// The permission rules of Linux, with its errno values, as pure functions. Each fails with
// kIncompleteCredentials if its result depends on a member that `caller` lacks.
namespace gyrefs::fs {

Permissions get_permissions(const Attributes& inode);

// `mask` is a combination of R_OK, W_OK and X_OK.
Status check_access(const Credentials& caller, const Attributes& inode, int mask);
// `flags` are those of open(2), as the kernel passes them on.
Status check_open(const Credentials& caller, const Attributes& inode, uint32_t flags);
// The additional check of O_CREAT on the regular file `inode` that exists in `directory`.
Status check_open_with_create(const Credentials& caller, const Attributes& directory,
                              const Attributes& inode);
Status check_extended_attribute_change(const Credentials& caller, const Attributes& inode);

Status check_entry_creation(const Credentials& caller, const Attributes& directory);
// For unlink, rmdir, and both names of a rename.
Status check_entry_removal(const Credentials& caller, const Attributes& directory, const Attributes& child);
// The check of fs.protected_hardlinks.
Status check_link_source(const Credentials& caller, const Attributes& inode);
// Returns the permissions of an inode that `caller` creates in `directory` with `mode`. The default ACL
// of `directory` restricts `mode`, and `umask` does so only if there is none.
Result<Permissions> compute_new_permissions(const Credentials& caller, const Attributes& directory,
                                            uint32_t mode, uint32_t umask = 0);

// Returns the mode of `inode` after `caller` has changed its contents.
Result<uint32_t> compute_mode_after_write(const Credentials& caller, const Attributes& inode);
// Checks that `caller` may apply `changes`, and returns the resulting permissions of `inode`.
Result<Permissions> authorize_attribute_changes(const Credentials& caller, const Attributes& inode,
                                                const AttributeChanges& changes);

// Fails with kConflict if the writer must clear the set-id bits again, because the file now has `mode`.
Status check_mode_for_write(CheckedMode checked_mode, uint32_t mode);

}  // namespace gyrefs::fs
