#pragma once

#include <cerrno>
#include <cstdint>
#include <iosfwd>
#include <string>

namespace gyrefs::inline base {

// The failures that only the cluster's own processes handle. Each has one meaning, and none is an errno
// value. The numbers are sent in replies and stored in inodes.
enum class ClusterError : uint16_t {
  // The call got no reply, so it may or may not have taken effect.
  kUnreachable = 1000,
  // The receiver is not the leader or the metanode of the request. It has changed nothing.
  kNotLeader = 1001,
  kNotMetanode = 1002,
  // The receiver cannot serve the request yet, for example without a lease. It has changed nothing.
  kUnavailable = 1003,
  // A concurrent change has invalidated the attempt, which has changed nothing and can be repeated.
  kConflict = 1004,
  // A later attempt, boot, ballot or epoch has replaced that of the request.
  kSuperseded = 1005,
  // The sender's call had failed before the request could take effect (I14).
  kRequestExpired = 1006,
  // Part of the extent is no longer live, so the mapping that named it is out of date.
  kExtentFreed = 1007,
  kDiskRemoved = 1008,
  // The file handle belongs to an incarnation that has been expelled.
  kHandleExpired = 1009,
  // An earlier attempt may have taken effect, and its result can no longer be determined.
  kResultLost = 1010,
  // The result depends on a member that the caller's fs::Credentials lack. Nothing has changed.
  kIncompleteCredentials = 1011,
  // The rename would move a directory that the caller's fs::MovePermit does not cover. Nothing has changed.
  kMissingMovePermit = 1075,
};

// An errno value with its POSIX meaning, a ClusterError, or 0 for success. ESTALE means that the inode is
// deleted, and EAGAIN that a non-blocking operation would block.
class ErrorCode {
 public:
  // NOLINTBEGIN(google-explicit-constructor): both kinds of constant are error codes.
  constexpr ErrorCode(int value = 0) : value_(value) {}
  constexpr ErrorCode(ClusterError error) : value_(static_cast<int>(error)) {}
  // NOLINTEND(google-explicit-constructor)

  // Returns the number for messages and records, which the constructor accepts.
  constexpr int get_value() const { return value_; }
  // Returns the errno value for an application: EIO for every ClusterError.
  constexpr int get_error_number() const { return is_cluster_error() ? EIO : value_; }
  std::string get_description() const;

  friend constexpr bool operator==(ErrorCode, ErrorCode) = default;
  friend std::ostream& operator<<(std::ostream& stream, ErrorCode code);

 private:
  constexpr bool is_cluster_error() const { return value_ >= static_cast<int>(ClusterError::kUnreachable); }

  int value_;
};

}  // namespace gyrefs::inline base
