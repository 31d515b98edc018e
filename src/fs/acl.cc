#include "fs/acl.h"

#include <endian.h>
#include <linux/posix_acl.h>
#include <linux/posix_acl_xattr.h>
#include <sys/stat.h>

#include <algorithm>
#include <bit>
#include <cstring>

namespace gyrefs::fs {
namespace {

constexpr size_t kAclHeaderSize = sizeof(posix_acl_xattr_header);
constexpr uint32_t kNamedTags = ACL_USER | ACL_GROUP;
constexpr uint32_t kRequiredTags = ACL_USER_OBJ | ACL_GROUP_OBJ | ACL_OTHER;

// Each tag is one bit, and the required order of the entries is that of the values.
bool has_valid_entries(const std::vector<AclEntry>& entries) {
  uint32_t previous_tags = 0;
  for (const AclEntry& entry : entries) {
    const bool is_named = (entry.tag & kNamedTags) != 0;
    if (!std::has_single_bit(entry.tag) || entry.tag > ACL_OTHER || entry.permissions > S_IRWXO ||
        previous_tags >= (is_named ? 2U * entry.tag : entry.tag) || (is_named && entry.id == UINT32_MAX))
      return false;
    previous_tags |= entry.tag;
  }
  return (previous_tags & kRequiredTags) == kRequiredTags &&
         ((previous_tags & kNamedTags) == 0 || (previous_tags & ACL_MASK) != 0);
}

}  // namespace

std::string encode_acl(const std::vector<AclEntry>& entries) {
  const posix_acl_xattr_header header{htole32(POSIX_ACL_XATTR_VERSION)};
  std::string encoded(reinterpret_cast<const char*>(&header), sizeof(header));
  for (const AclEntry& entry : entries) {
    const posix_acl_xattr_entry output{htole16(entry.tag), htole16(entry.permissions), htole32(entry.id)};
    encoded.append(reinterpret_cast<const char*>(&output), sizeof(output));
  }
  return encoded;
}

std::string encode_mode_as_acl(uint32_t mode) {
  const auto get_bits = [mode](int shift) { return static_cast<uint16_t>(mode >> shift & S_IRWXO); };
  return encode_acl({{ACL_USER_OBJ, get_bits(6)}, {ACL_GROUP_OBJ, get_bits(3)}, {ACL_OTHER, get_bits(0)}});
}

Result<Acl> Acl::parse(std::string_view encoded) {
  if (encoded.size() > kMaxAclSize) return make_error(E2BIG);
  if (!encoded.starts_with(encode_acl({})) ||
      (encoded.size() - kAclHeaderSize) % sizeof(posix_acl_xattr_entry) != 0)
    return make_error(EINVAL);
  Acl acl;
  for (size_t offset = kAclHeaderSize; offset < encoded.size(); offset += sizeof(posix_acl_xattr_entry)) {
    posix_acl_xattr_entry input{};
    std::memcpy(&input, encoded.data() + offset, sizeof(input));
    acl.entries_.push_back({le16toh(input.e_tag), le16toh(input.e_perm), le32toh(input.e_id)});
  }
  if (!has_valid_entries(acl.entries_)) return make_error(EINVAL);
  return acl;
}

Result<Acl> Acl::parse_stored(std::string_view encoded) {
  Result<Acl> acl = parse(encoded);
  if (!acl.ok()) return make_error(EIO, "a stored ACL is malformed");
  return acl;
}

bool Acl::has_mask() const { return entries_[get_group_class_index()].tag == ACL_MASK; }

uint32_t Acl::get_mode() const {
  return entries_.front().permissions << 6 | entries_[get_group_class_index()].permissions << 3 |
         entries_.back().permissions;
}

std::string Acl::encode_with_mode(uint32_t mode) const {
  if (!has_mask()) return {};
  std::vector<AclEntry> entries = entries_;
  entries.front().permissions = mode >> 6 & S_IRWXO;
  entries[get_group_class_index()].permissions = mode >> 3 & S_IRWXO;
  entries.back().permissions = mode & S_IRWXO;
  return encode_acl(entries);
}

bool has_consistent_acls(uint32_t mode, std::string_view access_acl, std::string_view default_acl) {
  if (!default_acl.empty() && !(S_ISDIR(mode) && Acl::parse(default_acl).ok())) return false;
  if (access_acl.empty()) return true;
  const Result<Acl> acl = Acl::parse(access_acl);
  return acl.ok() && !S_ISLNK(mode) && acl->encode_with_mode(mode) == access_acl;
}

}  // namespace gyrefs::fs
