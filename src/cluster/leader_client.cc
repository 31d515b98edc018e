#include "cluster/leader_client.h"

namespace gyrefs::cluster {

Duration LeaderClient::get_retry_interval(const Status& failure, TimePoint start_time) const {
  const ErrorCode error = get_error_code(failure);
  if (error != ClusterError::kNotLeader && error != ClusterError::kUnreachable) {
    environment_.logger.error("the cluster manager refused a request: {}", std::string(failure.message()));
    return environment_.config.lease_duration;
  }
  const Duration minimum = LeaseTiming(environment_.config).retry_interval;
  return std::clamp((environment_.runtime.get_time() - start_time) / 4, minimum, 10 * minimum);
}

}  // namespace gyrefs::cluster
