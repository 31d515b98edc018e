#pragma once

#include "base/types.h"
#include "proto/quota.pb.h"

namespace gyrefs::fs {

constexpr Duration kDefaultGracePeriod = 7 * 24h;

inline Duration get_grace_period(const proto::QuotaLimits& limits) {
  return limits.has_grace_period() ? Duration(limits.grace_period()) : kDefaultGracePeriod;
}

}  // namespace gyrefs::fs
