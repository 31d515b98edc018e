#pragma once

#include <cstdint>
#include <string>
#include <string_view>
#include <vector>

#include "base/result.h"
#include "base/types.h"

// POSIX access control lists. Inodes and messages hold them in the format of Linux's extended attribute
// system.posix_acl_access, in which an empty string stands for no ACL.
namespace gyrefs::fs {

// The kernel fetches an ACL into one page. This allows 511 entries.
constexpr size_t kMaxAclSize = 4 * kKiB;

struct AclEntry {
  // ACL_USER_OBJ, ACL_USER, ACL_GROUP_OBJ, ACL_GROUP, ACL_MASK or ACL_OTHER.
  uint16_t tag = 0;
  // A combination of R_OK, W_OK and X_OK.
  uint16_t permissions = 0;
  // Only for ACL_USER and ACL_GROUP.
  uint32_t id = UINT32_MAX;
};

class Acl {
 public:
  // Fails with E2BIG beyond kMaxAclSize, and with EINVAL unless `encoded` is a valid, non-empty ACL.
  static Result<Acl> parse(std::string_view encoded);
  // The same for the ACL of an inode. Fails with EIO.
  static Result<Acl> parse_stored(std::string_view encoded);

  // Sorted by tag.
  const std::vector<AclEntry>& get_entries() const { return entries_; }
  // Returns the permissions of the owner, the group class and the others as the low 9 bits of a mode. The
  // group class is the mask entry, or else that of the owning group.
  uint32_t get_mode() const;
  // Returns the encoded access ACL of an inode that has these named entries and `mode`. It is empty if there
  // is no mask entry, because `mode` is then equivalent.
  std::string encode_with_mode(uint32_t mode) const;

 private:
  bool has_mask() const;
  // The index of the entry for the group class.
  size_t get_group_class_index() const { return entries_.size() - 2; }

  std::vector<AclEntry> entries_;
};

std::string encode_acl(const std::vector<AclEntry>& entries);
// Returns the ACL of three entries that permits the same as `mode`.
std::string encode_mode_as_acl(uint32_t mode);

// True if both ACLs of an inode with `mode` are absent or valid, and agree with its type and permission bits.
bool has_consistent_acls(uint32_t mode, std::string_view access_acl, std::string_view default_acl);

}  // namespace gyrefs::fs
