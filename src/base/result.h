#pragma once

#include <absl/status/status.h>
#include <absl/status/statusor.h>

#include <string_view>

#include "base/error_code.h"

namespace gyrefs::inline base {

using Status = absl::Status;
template <typename T>
using Result = absl::StatusOr<T>;

// Returns a failed status. The default `message` is the description of `code`.
Status make_error(ErrorCode code, std::string_view message = {});

// Returns 0 for success, the code given to make_error, or EIO for any other failure.
ErrorCode get_error_code(const Status& status);

// Returns the errno value that an application gets for `status`.
inline int get_error_number(const Status& status) { return get_error_code(status).get_error_number(); }

// NOLINTNEXTLINE(bugprone-return-const-ref-from-parameter): used within one expression.
inline const Status& get_status(const Status& status) { return status; }
template <typename T>
const Status& get_status(const Result<T>& result) {
  return result.status();
}

// `result` is a Status or a Result.
bool has_error(const auto& result, ErrorCode code) { return get_error_code(get_status(result)) == code; }

}  // namespace gyrefs::inline base

#define GYREFS_CONCATENATE_TOKENS(a, b) a##b
#define GYREFS_CONCATENATE(a, b) GYREFS_CONCATENATE_TOKENS(a, b)

// NOLINTBEGIN(bugprone-macro-parentheses): the arguments are keywords and declarations.
#define GYREFS_PROPAGATE(keyword, ...)                                            \
  do {                                                                            \
    const auto propagated_result = (__VA_ARGS__);                                 \
    if (!propagated_result.ok()) keyword ::gyrefs::get_status(propagated_result); \
  } while (false)
#define GYREFS_ASSIGN(keyword, temporary, target, ...) \
  auto temporary = (__VA_ARGS__);                      \
  if (!temporary.ok()) keyword temporary.status();     \
  target = *std::move(temporary)
// NOLINTEND(bugprone-macro-parentheses)

// Return from a function (or, with CO_, a coroutine) if a Status or Result is a failure.
#define RETURN_IF_ERROR(...) GYREFS_PROPAGATE(return, __VA_ARGS__)
#define CO_RETURN_IF_ERROR(...) GYREFS_PROPAGATE(co_return, __VA_ARGS__)
#define ASSIGN_OR_RETURN(target, ...) \
  GYREFS_ASSIGN(return, GYREFS_CONCATENATE(result_, __LINE__), target, __VA_ARGS__)
#define CO_ASSIGN_OR_RETURN(target, ...) \
  GYREFS_ASSIGN(co_return, GYREFS_CONCATENATE(result_, __LINE__), target, __VA_ARGS__)
