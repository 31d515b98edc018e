#include "runtime/linux/descriptor_table.h"

#include <absl/strings/numbers.h>
#include <dirent.h>
#include <fcntl.h>
#include <sched.h>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <csignal>

#include "base/check.h"
#include "runtime/linux/proc_directory.h"
#include "runtime/linux/raw_calls.h"

namespace gyrefs::inline runtime {
namespace {

// Returns the names in the open `directory` that are decimal numbers, and closes it.
std::vector<int> read_numbered_entries(int directory) {
  std::vector<int> numbers;
  std::array<dirent64, 32> entries{};
  const std::span<std::byte> bytes = std::as_writable_bytes(std::span(entries));
  for (long size = 0; (size = read_raw_directory(directory, bytes)) > 0;) {
    for (long offset = 0; offset < size;) {
      const auto* const entry = reinterpret_cast<const dirent64*>(&bytes[offset]);
      if (int number = 0; absl::SimpleAtoi(entry->d_name, &number)) numbers.push_back(number);
      offset += entry->d_reclen;
    }
  }
  close_raw(directory);
  return numbers;
}

}  // namespace

Result<std::vector<int>> list_numbered_entries(const std::string& path) {
  const int directory = open_raw(path.c_str(), O_RDONLY);
  if (directory < 0) return make_error(errno);
  return read_numbered_entries(directory);
}

std::vector<int> list_open_descriptors() {
  const int directory = open_raw("/proc/thread-self/fd", O_RDONLY);
  GYREFS_CHECK(directory >= 0);
  std::vector<int> descriptors = read_numbered_entries(directory);
  std::erase_if(descriptors,
                [&](int descriptor) { return descriptor <= STDERR_FILENO || descriptor == directory; });
  return descriptors;
}

void close_other_descriptors(const std::vector<int>& retained_descriptors) {
  const auto close_unless_retained = [&](int descriptor) {
    const bool is_retained = std::ranges::count(retained_descriptors, descriptor) > 0;
    if (!is_retained) close_raw(descriptor);
    return !is_retained;
  };
  // The listing needs a free descriptor.
  for (int descriptor = STDERR_FILENO + 1; !close_unless_retained(descriptor);) ++descriptor;
  std::ranges::for_each(list_open_descriptors(), close_unless_retained);
}

void unshare_descriptor_table(const std::vector<int>& retained_descriptors) {
  // A signal handler would write to a descriptor that this thread does not have.
  sigset_t signals;
  sigfillset(&signals);
  pthread_sigmask(SIG_BLOCK, &signals, nullptr);
  // Its descriptor must be in the table of the process.
  get_proc_directory();
  GYREFS_CHECK(unshare(CLONE_FILES) == 0);
  close_other_descriptors(retained_descriptors);
}

}  // namespace gyrefs::inline runtime
