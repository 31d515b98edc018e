#include "fs/authorization.h"

#include <fcntl.h>
#include <linux/capability.h>
#include <linux/posix_acl.h>
#include <sys/stat.h>
#include <unistd.h>

#include <algorithm>

#include "base/guard.h"
#include "fs/acl.h"

namespace gyrefs::fs {
namespace {

// __FMODE_EXEC: the kernel opens the file in order to execute it.
constexpr uint32_t kExecuteOpenFlag = 0x20;
constexpr uint32_t kExecutableSetGroupId = S_ISGID | S_IXGRP;

bool has_bits(uint32_t value, uint32_t bits) { return (value & bits) == bits; }

bool contains_id(const std::vector<Range>& ranges, uint64_t id) {
  return std::ranges::any_of(ranges, [id](Range range) { return range.contains({id, id + 1}); });
}

bool is_approved(const Credentials& caller, const Attributes& inode) {
  const auto approval = caller.approvals.find(inode.inode);
  if (approval == caller.approvals.end()) return false;
  Permissions permissions = get_permissions(inode);
  if (!GYREFS_GUARD(acl_approval)) permissions.access_acl = approval->second.access_acl;
  return approval->second == permissions;
}

Result<const Privileges*> get_privileges(const Credentials& caller) {
  if (!caller.privileges) return make_error(ClusterError::kIncompleteCredentials);
  return &*caller.privileges;
}

Result<bool> is_group_member(const Credentials& caller, uint32_t group_id) {
  if (caller.group_id == group_id) return true;
  ASSIGN_OR_RETURN(const Privileges* privileges, get_privileges(caller));
  return std::ranges::count(privileges->supplementary_group_ids, group_id) > 0;
}

Result<bool> has_capability(const Credentials& caller, const Attributes& inode, int capability) {
  ASSIGN_OR_RETURN(const Privileges* privileges, get_privileges(caller));
  return (privileges->capabilities >> capability & 1) != 0 &&
         contains_id(privileges->mapped_user_ids, inode.user_id) &&
         contains_id(privileges->mapped_group_ids, inode.group_id);
}

Status require_capability(const Credentials& caller, const Attributes& inode, int capability,
                          int error_number) {
  ASSIGN_OR_RETURN(const bool is_capable, has_capability(caller, inode, capability));
  return is_capable ? Status() : make_error(error_number);
}

Status check_ownership(const Credentials& caller, const Attributes& inode) {
  if (caller.user_id == inode.user_id) return {};
  ASSIGN_OR_RETURN(const Privileges* privileges, get_privileges(caller));
  // This use of CAP_FOWNER does not require a mapped group.
  const bool is_capable = has_bits(privileges->capabilities, 1U << CAP_FOWNER) &&
                          contains_id(privileges->mapped_user_ids, inode.user_id);
  return is_capable ? Status() : make_error(EPERM);
}

// Returns `mode` without S_ISGID, unless `caller` is a member of `group_id` or has CAP_FSETID for `inode`.
Result<uint32_t> restrict_set_group_id(const Credentials& caller, const Attributes& inode, uint32_t group_id,
                                       uint32_t mode) {
  if (!has_bits(mode, S_ISGID)) return mode;
  ASSIGN_OR_RETURN(const bool is_member, is_group_member(caller, group_id));
  if (is_member) return mode;
  ASSIGN_OR_RETURN(const bool is_capable, has_capability(caller, inode, CAP_FSETID));
  return is_capable ? mode : mode & ~S_ISGID;
}

Result<uint32_t> clear_set_id_bits(const Credentials& caller, const Attributes& inode) {
  if (has_bits(inode.mode, kExecutableSetGroupId)) return inode.mode & ~(S_ISUID | S_ISGID);
  return restrict_set_group_id(caller, inode, inode.group_id, inode.mode & ~S_ISUID);
}

// For a `caller` that does not own `inode`. The group bits of the mode equal the ACL's mask entry.
Result<bool> is_permitted_by_acl(const Credentials& caller, const Attributes& inode, int mask) {
  ASSIGN_OR_RETURN(const Acl acl, Acl::parse_stored(inode.access_acl));
  bool has_matching_group = false;
  for (const AclEntry& entry : acl.get_entries()) {
    const bool is_permitted = has_bits(entry.permissions & inode.mode >> 3, mask);
    if (entry.tag == ACL_USER && entry.id == caller.user_id) return is_permitted;
    if (entry.tag != ACL_GROUP_OBJ && entry.tag != ACL_GROUP) continue;
    ASSIGN_OR_RETURN(const bool is_member,
                     is_group_member(caller, entry.tag == ACL_GROUP ? entry.id : inode.group_id));
    if (is_member && is_permitted) return true;
    has_matching_group |= is_member;
  }
  return !has_matching_group && has_bits(inode.mode, mask);
}

Result<bool> is_permitted_by_mode(const Credentials& caller, const Attributes& inode, int mask) {
  if (caller.user_id == inode.user_id) return has_bits(inode.mode >> 6, mask);
  // Linux ignores an ACL whose mask is empty.
  if (!inode.access_acl.empty() && (inode.mode & S_IRWXG) != 0 && GYREFS_GUARD(acl_evaluation))
    return is_permitted_by_acl(caller, inode, mask);
  const bool is_permitted_to_group = has_bits(inode.mode >> 3, mask);
  const bool is_permitted_to_others = has_bits(inode.mode, mask);
  if (is_permitted_to_group == is_permitted_to_others) return is_permitted_to_others;
  ASSIGN_OR_RETURN(const bool is_member, is_group_member(caller, inode.group_id));
  return is_member ? is_permitted_to_group : is_permitted_to_others;
}

Status check_group_change(const Credentials& caller, const Attributes& inode, uint32_t group_id) {
  if (caller.user_id == inode.user_id) {
    if (group_id == inode.group_id) return {};
    ASSIGN_OR_RETURN(const bool is_member, is_group_member(caller, group_id));
    if (is_member) return {};
  }
  return require_capability(caller, inode, CAP_CHOWN, EPERM);
}

Status check_time_change(const Credentials& caller, const Attributes& inode,
                         const AttributeChanges& changes) {
  if (!changes.access_time && !changes.modification_time) return {};
  const bool sets_current_times = changes.access_time == AttributeChanges::kCurrentTime &&
                                  changes.modification_time == AttributeChanges::kCurrentTime;
  const Status status = check_ownership(caller, inode);
  // Without Privileges, check_access either succeeds or fails with the same error as check_ownership.
  return status.ok() || !sets_current_times ? status : check_access(caller, inode, W_OK);
}

// The checks that the kernel makes too.
Status check_attribute_changes(const Credentials& caller, const Attributes& inode,
                               const AttributeChanges& changes) {
  if (changes.size) return changes.has_write_access ? Status() : check_access(caller, inode, W_OK);
  if (changes.user_id && (caller.user_id != inode.user_id || *changes.user_id != inode.user_id))
    RETURN_IF_ERROR(require_capability(caller, inode, CAP_CHOWN, EPERM));
  if (changes.group_id) RETURN_IF_ERROR(check_group_change(caller, inode, *changes.group_id));
  if (changes.mode || changes.is_buffered) RETURN_IF_ERROR(check_ownership(caller, inode));
  return check_time_change(caller, inode, changes);
}

Result<uint32_t> compute_changed_mode(const Credentials& caller, const Attributes& inode,
                                      const AttributeChanges& changes) {
  const uint32_t group_id = changes.group_id.value_or(inode.group_id);
  if (changes.mode) {
    const uint32_t mode = (inode.mode & S_IFMT) | (*changes.mode & ALLPERMS);
    return is_approved(caller, inode) ? mode : restrict_set_group_id(caller, inode, group_id, mode);
  }
  if (changes.size || changes.is_write) return compute_mode_after_write(caller, inode);
  if (!(changes.is_chown || changes.user_id || changes.group_id) || S_ISDIR(inode.mode)) return inode.mode;
  ASSIGN_OR_RETURN(const uint32_t mode, clear_set_id_bits(caller, inode));
  if (mode == inode.mode) return mode;
  // Linux treats the clearing of a bit by chown as a chmod, except on FUSE, so an approval does not cover it.
  RETURN_IF_ERROR(check_ownership(caller, inode));
  return restrict_set_group_id(caller, inode, group_id, mode);
}

// The kernel checks the owner without fetching it, so an approval does not count.
Status check_acl_changes(const Credentials& caller, const Attributes& inode,
                         const AttributeChanges& changes) {
  if (!changes.access_acl && !changes.default_acl) return {};
  if (S_ISLNK(inode.mode)) return make_error(EOPNOTSUPP);
  if (changes.access_acl && changes.mode) return make_error(EINVAL);
  if (changes.default_acl && !changes.default_acl->empty()) {
    if (!S_ISDIR(inode.mode)) return make_error(EACCES);
    RETURN_IF_ERROR(Acl::parse(*changes.default_acl).status());
  }
  return GYREFS_GUARD(acl_ownership) ? check_ownership(caller, inode) : Status();
}

// Returns `permissions` with the access ACL `encoded`, and the mode that follows from it.
Result<Permissions> replace_access_acl(const Credentials& caller, const Attributes& inode,
                                       Permissions permissions, std::string_view encoded) {
  permissions.access_acl.clear();
  if (encoded.empty()) return permissions;
  ASSIGN_OR_RETURN(const Acl acl, Acl::parse(encoded));
  if (GYREFS_GUARD(acl_sets_mode)) permissions.mode = (permissions.mode & ~ACCESSPERMS) | acl.get_mode();
  if (GYREFS_GUARD(acl_set_group_id)) {
    ASSIGN_OR_RETURN(permissions.mode,
                     restrict_set_group_id(caller, inode, permissions.group_id, permissions.mode));
  }
  permissions.access_acl = acl.encode_with_mode(permissions.mode);
  return permissions;
}

}  // namespace

Permissions get_permissions(const Attributes& inode) {
  return {inode.mode, inode.user_id, inode.group_id, inode.access_acl};
}

Status check_access(const Credentials& caller, const Attributes& inode, int mask) {
  if (is_approved(caller, inode)) return {};
  ASSIGN_OR_RETURN(const bool is_permitted, is_permitted_by_mode(caller, inode, mask));
  if (is_permitted) return {};
  if (S_ISDIR(inode.mode) ? !has_bits(mask, W_OK) : mask == R_OK) {
    ASSIGN_OR_RETURN(const bool is_capable, has_capability(caller, inode, CAP_DAC_READ_SEARCH));
    if (is_capable) return {};
  }
  const bool is_executable = S_ISDIR(inode.mode) || (inode.mode & (S_IXUSR | S_IXGRP | S_IXOTH)) != 0;
  if (has_bits(mask, X_OK) && !is_executable) return make_error(EACCES);
  return require_capability(caller, inode, CAP_DAC_OVERRIDE, EACCES);
}

Status check_open(const Credentials& caller, const Attributes& inode, uint32_t flags) {
  if (is_approved(caller, inode)) return {};
  int mask = (flags & O_ACCMODE) == O_WRONLY ? 0 : R_OK;
  if ((flags & O_ACCMODE) != O_RDONLY || has_bits(flags, O_TRUNC)) mask |= W_OK;
  RETURN_IF_ERROR(check_access(caller, inode, has_bits(flags, kExecuteOpenFlag) ? X_OK : mask));
  return has_bits(flags, O_NOATIME) ? check_ownership(caller, inode) : Status();
}

Status check_open_with_create(const Credentials& caller, const Attributes& directory,
                              const Attributes& inode) {
  if (!has_bits(directory.mode, S_ISVTX) || inode.user_id == directory.user_id ||
      inode.user_id == caller.user_id)
    return {};
  ASSIGN_OR_RETURN(const Privileges* privileges, get_privileges(caller));
  const uint32_t level = privileges->regular_file_protection_level;
  const bool is_protected =
      (level >= 1 && has_bits(directory.mode, S_IWOTH)) || (level >= 2 && has_bits(directory.mode, S_IWGRP));
  return is_protected ? make_error(EACCES) : Status();
}

Status check_extended_attribute_change(const Credentials& caller, const Attributes& inode) {
  if (is_approved(caller, inode)) return {};
  if (S_ISDIR(inode.mode) && has_bits(inode.mode, S_ISVTX)) RETURN_IF_ERROR(check_ownership(caller, inode));
  return check_access(caller, inode, W_OK);
}

Status check_entry_creation(const Credentials& caller, const Attributes& directory) {
  return check_access(caller, directory, W_OK | X_OK);
}

Status check_entry_removal(const Credentials& caller, const Attributes& directory, const Attributes& child) {
  RETURN_IF_ERROR(check_entry_creation(caller, directory));
  if (!has_bits(directory.mode, S_ISVTX) || caller.user_id == child.user_id ||
      caller.user_id == directory.user_id || (is_approved(caller, directory) && is_approved(caller, child))) {
    return {};
  }
  return require_capability(caller, child, CAP_FOWNER, EPERM);
}

Status check_link_source(const Credentials& caller, const Attributes& inode) {
  if (is_approved(caller, inode) || (caller.privileges && !caller.privileges->protects_hard_links)) return {};
  const bool is_ordinary_file =
      S_ISREG(inode.mode) && !has_bits(inode.mode, S_ISUID) && !has_bits(inode.mode, kExecutableSetGroupId);
  if (is_ordinary_file && check_access(caller, inode, R_OK | W_OK).ok()) return {};
  return check_ownership(caller, inode);
}

Result<Permissions> compute_new_permissions(const Credentials& caller, const Attributes& directory,
                                            uint32_t mode, uint32_t umask) {
  const bool inherits_group = has_bits(directory.mode, S_ISGID);
  if (inherits_group && S_ISDIR(mode)) {
    mode |= S_ISGID;
  } else if (inherits_group && has_bits(mode, kExecutableSetGroupId) && !is_approved(caller, directory)) {
    ASSIGN_OR_RETURN(mode, restrict_set_group_id(caller, directory, directory.group_id, mode));
  }
  Permissions permissions{mode, caller.user_id, inherits_group ? directory.group_id : caller.group_id, {}};
  if (S_ISLNK(mode)) return permissions;
  if (directory.default_acl.empty() || !GYREFS_GUARD(acl_inheritance)) {
    if (GYREFS_GUARD(creation_umask)) permissions.mode &= ~(umask & ACCESSPERMS);
    return permissions;
  }
  ASSIGN_OR_RETURN(const Acl acl, Acl::parse_stored(directory.default_acl));
  permissions.mode &= ~ACCESSPERMS | acl.get_mode();
  permissions.access_acl = acl.encode_with_mode(permissions.mode);
  return permissions;
}

Result<uint32_t> compute_mode_after_write(const Credentials& caller, const Attributes& inode) {
  if ((inode.mode & (S_ISUID | S_ISGID)) == 0) return inode.mode;
  if (!caller.keeps_set_id_bits) return make_error(ClusterError::kIncompleteCredentials);
  return *caller.keeps_set_id_bits ? inode.mode : clear_set_id_bits(caller, inode);
}

Status check_mode_for_write(CheckedMode checked_mode, uint32_t mode) {
  if ((mode & (S_ISUID | S_ISGID)) == 0 || checked_mode.value_or(mode) == mode) return {};
  return make_error(ClusterError::kConflict);
}

Result<Permissions> authorize_attribute_changes(const Credentials& caller, const Attributes& inode,
                                                const AttributeChanges& changes) {
  // The kernel does not check a change of the write mode.
  if (!is_approved(caller, inode) || changes.is_buffered)
    RETURN_IF_ERROR(check_attribute_changes(caller, inode, changes));
  RETURN_IF_ERROR(check_acl_changes(caller, inode, changes));
  ASSIGN_OR_RETURN(const uint32_t mode, compute_changed_mode(caller, inode, changes));
  Permissions permissions{mode, changes.user_id.value_or(inode.user_id),
                          changes.group_id.value_or(inode.group_id), inode.access_acl};
  if (changes.access_acl)
    return replace_access_acl(caller, inode, std::move(permissions), *changes.access_acl);
  if (changes.mode && !inode.access_acl.empty() && GYREFS_GUARD(chmod_sets_acl_mask)) {
    ASSIGN_OR_RETURN(const Acl acl, Acl::parse_stored(inode.access_acl));
    permissions.access_acl = acl.encode_with_mode(mode);
  }
  return permissions;
}

}  // namespace gyrefs::fs
