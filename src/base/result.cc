#include "base/result.h"

namespace gyrefs::inline base {
namespace {

// absl::Status keeps any integer as its code. Ours follow the canonical ones, which Abseil itself may return.
constexpr int kStatusCodeOffset = 100;

}  // namespace

Status make_error(ErrorCode code, std::string_view message) {
  return {static_cast<absl::StatusCode>(kStatusCodeOffset + code.get_value()),
          message.empty() ? code.get_description() : std::string(message)};
}

ErrorCode get_error_code(const Status& status) {
  if (status.ok()) return 0;
  return status.raw_code() > kStatusCodeOffset ? status.raw_code() - kStatusCodeOffset : EIO;
}

}  // namespace gyrefs::inline base
