#pragma once

#include <absl/container/flat_hash_map.h>

#include <array>
#include <optional>
#include <string_view>

#include "runtime/environment.h"

namespace gyrefs::fuse {

struct SystemCall {
  // -1 outside a system call, and for a worker thread of io_uring.
  int64_t number = -1;
  std::array<uint64_t, 6> arguments{};
};

// Parses the content of /proc/TID/syscall. Returns nullopt unless it shows a blocked thread.
std::optional<SystemCall> parse_system_call(std::string_view text);

// Finds out, through /proc, what the FUSE protocol does not tell about the thread that waits for a request.
// That needs the permission to trace the thread.
class CallerInspector {
 public:
  explicit CallerInspector(const Environment& environment) : environment_(environment) {}
  CallerInspector(const CallerInspector&) = delete;
  CallerInspector& operator=(const CallerInspector&) = delete;
  ~CallerInspector() { close_descriptors(); }

  // Returns nullopt if the call is unknown.
  Task<std::optional<SystemCall>> get_system_call(uint32_t thread_id);
  // Returns the RWF_ flags of the call that caused a WRITE at `offset`, or 0 if they are unknown.
  Task<uint64_t> get_write_flags(uint32_t thread_id, uint64_t offset);

 private:
  // Returns an empty string on failure.
  std::string read_system_call_file(uint32_t thread_id);
  void close_descriptors();

  Environment environment_;
  // Opening the file costs several times more than reading it.
  absl::flat_hash_map<uint32_t, int> descriptors_;
};

}  // namespace gyrefs::fuse
