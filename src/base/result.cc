#include "base/result.h"

#include <absl/strings/cord.h>

#include <string>
#include <system_error>

namespace gyrefs {
namespace {
constexpr std::string_view kErrorNumberPayload = "errno";
absl::string_view to_absl_view(std::string_view text) { return {text.data(), text.size()}; }
}  // namespace

Status make_error(int error_number, std::string_view message) {
  Status status(absl::ErrnoToStatusCode(error_number),
                message.empty() ? std::generic_category().message(error_number) : std::string(message));
  status.SetPayload(to_absl_view(kErrorNumberPayload),
                    absl::Cord(to_absl_view(std::to_string(error_number))));
  return status;
}

int get_error_number(const Status& status) {
  if (status.ok()) return 0;
  const auto payload = status.GetPayload(to_absl_view(kErrorNumberPayload));
  return payload ? std::stoi(std::string(*payload)) : EIO;
}

}  // namespace gyrefs
