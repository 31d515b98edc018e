#pragma once

#include <spdlog/fmt/fmt.h>

#include <cstdio>

#include "base/result.h"

// Output that, unlike fmt::print, does not throw after a failed write. An exception in a coroutine or a
// thread would terminate the process. Thread-safe.
namespace gyrefs::inline base {

// Records an error of stdout for flush_output, and ignores one of another stream.
void write_text(std::FILE* stream, std::string_view text);

// Flushes stdout. Returns the error of the last failed write to it, also of an earlier one.
Status flush_output();

template <typename... Arguments>
void print_output(fmt::format_string<Arguments...> format, Arguments&&... arguments) {
  write_text(stdout, fmt::format(format, std::forward<Arguments>(arguments)...));
}

// Writes to stderr.
template <typename... Arguments>
void print_diagnostic(fmt::format_string<Arguments...> format, Arguments&&... arguments) {
  write_text(stderr, fmt::format(format, std::forward<Arguments>(arguments)...));
}

}  // namespace gyrefs::inline base
