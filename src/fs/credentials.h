#pragma once

#include <cerrno>
#include <map>
#include <optional>
#include <set>
#include <string>
#include <vector>

#include "base/range.h"
#include "base/types.h"

namespace gyrefs::proto {
class Credentials;
}  // namespace gyrefs::proto

namespace gyrefs::fs {

// The attributes of an inode on which permission checks depend.
struct Permissions {
  uint32_t mode = 0;
  uint32_t user_id = 0;
  uint32_t group_id = 0;
  // Encoded as in fs/acl.h.
  std::string access_acl;

  bool operator==(const Permissions&) const = default;
};

// The properties of a caller that are expensive to obtain.
struct Privileges {
  std::vector<uint32_t> supplementary_group_ids;
  // Bit N is set if capability N is effective.
  uint64_t capabilities = 0;
  // The ids that the caller's user namespace maps. Capabilities apply only to inodes with such ids.
  std::vector<Range> mapped_user_ids{kWholeRange};
  std::vector<Range> mapped_group_ids{kWholeRange};
  // fs.protected_hardlinks and fs.protected_regular on the caller's host.
  bool protects_hard_links = true;
  uint32_t regular_file_protection_level = 0;
};

// The directories that a rename may move or replace. nullopt stands for all.
using MovableDirectories = std::optional<std::set<InodeId>>;

// The caller of an operation. The default is the superuser.
struct Credentials {
  uint32_t user_id = 0;
  uint32_t group_id = 0;
  std::optional<Privileges> privileges = Privileges{.capabilities = UINT64_MAX};
  // The caller has CAP_FSETID in the initial user namespace, so a change of the contents clears no bit.
  std::optional<bool> keeps_set_id_bits = true;
  // The caller's kernel has permitted the operation on these inodes with these permissions. Its checks are
  // not repeated for an inode that still has them.
  std::map<InodeId, Permissions> approvals;
  // Those of the caller's MovePermit. A rename or removal of another directory fails with
  // kMissingMovePermit.
  MovableDirectories movable_directories;
};

proto::Credentials serialize_credentials(const Credentials& credentials);
Credentials parse_credentials(const proto::Credentials& message);

}  // namespace gyrefs::fs
