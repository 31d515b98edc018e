#include "block/lease.h"

#include "base/guard.h"

namespace gyrefs::block {

void Lease::extend(TimePoint request_time, TimePoint end) {
  granted_end_ = std::max(granted_end_, end);
  if (end - get_uncounted_time(request_time) <= get_end()) return;
  start_ = request_time;
  end_ = end;
}

Duration Lease::get_uncounted_time(TimePoint start) const {
  return GYREFS_GUARD(uncounted_time) ? runtime_.get_uncounted_time(start) : 0ns;
}

}  // namespace gyrefs::block
