#pragma once

#include <absl/status/status.h>
#include <absl/status/statusor.h>

#include <cerrno>
#include <string_view>

namespace gyrefs {

using Status = absl::Status;
template <typename T>
using Result = absl::StatusOr<T>;

// Returns a failed status that carries an errno value.
Status make_error(int error_number, std::string_view message = {});

// Returns 0 for success, the value given to make_error, or EIO for any other failure.
int get_error_number(const Status& status);

// NOLINTNEXTLINE(bugprone-return-const-ref-from-parameter): used within one expression.
inline const Status& get_status(const Status& status) { return status; }
template <typename T>
const Status& get_status(const Result<T>& result) {
  return result.status();
}

}  // namespace gyrefs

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
