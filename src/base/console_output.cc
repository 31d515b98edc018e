#include "base/console_output.h"

#include <atomic>
#include <cstring>

namespace gyrefs::inline base {
namespace {

std::atomic<int> output_error_number = 0;

}  // namespace

void write_text(std::FILE* stream, std::string_view text) {
  if (std::fwrite(text.data(), 1, text.size(), stream) < text.size() && stream == stdout) {
    output_error_number = errno;
  }
}

Status flush_output() {
  if (std::fflush(stdout) != 0) output_error_number = errno;
  const int error_number = output_error_number;
  if (error_number == 0) return {};
  return make_error(error_number, fmt::format("cannot write to stdout: {}", std::strerror(error_number)));
}

}  // namespace gyrefs::inline base
