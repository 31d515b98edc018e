#include "base/error_code.h"

#include <ostream>
#include <system_error>

namespace gyrefs::inline base {

std::string ErrorCode::get_description() const {
  if (!is_cluster_error()) return std::generic_category().message(value_);
  switch (static_cast<ClusterError>(value_)) {
    case ClusterError::kUnreachable:
      return "the peer is unreachable";
    case ClusterError::kNotLeader:
      return "this manager is not the cluster manager";
    case ClusterError::kNotMetanode:
      return "this node is not the metanode";
    case ClusterError::kUnavailable:
      return "the service is temporarily unavailable";
    case ClusterError::kConflict:
      return "the attempt conflicts with a concurrent change";
    case ClusterError::kSuperseded:
      return "the request is superseded";
    case ClusterError::kRequestExpired:
      return "the call has failed at the sender";
    case ClusterError::kExtentFreed:
      return "the extent is freed";
    case ClusterError::kDiskRemoved:
      return "the disk has been removed from the cluster";
    case ClusterError::kHandleExpired:
      return "the file was opened before the node was expelled";
    case ClusterError::kResultLost:
      return "the result of an earlier attempt is lost";
    case ClusterError::kIncompleteCredentials:
      return "the credentials of the caller are incomplete";
    case ClusterError::kMissingMovePermit:
      return "the rename needs the move permit";
  }
  return "unknown cluster error " + std::to_string(value_);
}

std::ostream& operator<<(std::ostream& stream, ErrorCode code) { return stream << code.get_description(); }

}  // namespace gyrefs::inline base
