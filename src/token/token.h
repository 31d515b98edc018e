#pragma once

#include <array>
#include <compare>

#include "base/types.h"

namespace gyrefs::token {

// Tokens are acquired in the order of their kinds, and within a kind in object order.
enum class TokenKind : uint8_t {
  kOpen,        // Read: the file is open. Write: the right to delete an unlinked inode.
  kWriter,      // Read only: the node may have the file open for writing. See fs::claim_file.
  kExecutor,    // Read only: the node may be executing the file.
  kLocation,    // The kernel has an entry for the directory. See fs::DirectoryWatches.
  kData,        // Byte ranges of a file. Of a directory: the right to retry a change that has lost a race.
  kRename,      // Of kRootInode: moving a directory to another parent. Otherwise excludes an rmdir.
  kAttributes,  // Attributes that writes do not change, extended attributes and directory entries.
  kMetanode,    // Write only: the metanode role.
};

// Read tokens are shared, and a write token is exclusive and includes the right to read.
enum class TokenMode : uint8_t { kNone, kRead, kWrite };

// Indexed by the enumerators, for commands.
constexpr std::array kTokenKindNames{"open", "writer", "executor",   "location",
                                     "data", "rename", "attributes", "metanode"};
constexpr std::array kTokenModeNames{"none", "read", "write"};

// The tokens of one inode are in one shard.
struct TokenKey {
  InodeId inode = 0;
  TokenKind kind{};

  auto operator<=>(const TokenKey&) const = default;
};

// fcntl locks (POSIX and OFD) and flock locks do not conflict with each other.
enum class LockFamily : uint8_t { kFcntl, kFlock };

inline bool are_conflicting(TokenMode first, TokenMode second) {
  return first == TokenMode::kWrite || second == TokenMode::kWrite;
}

// Returns the highest mode that other holders may keep when `requested` is granted.
inline TokenMode get_compatible_mode(TokenMode requested) {
  return requested == TokenMode::kWrite ? TokenMode::kNone : TokenMode::kRead;
}

}  // namespace gyrefs::token
