#pragma once

#include "base/term_history.h"

namespace gyrefs::proto {
class DiskStamp;
}  // namespace gyrefs::proto

namespace gyrefs::rpc {

// Leaves the fields about disks empty.
proto::DiskStamp encode_history(const TermHistory& history);
TermHistory decode_history(const proto::DiskStamp& message);

}  // namespace gyrefs::rpc
