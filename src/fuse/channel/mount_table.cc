#include "fuse/channel/mount_table.h"

#include <absl/strings/escaping.h>
#include <absl/strings/str_cat.h>
#include <absl/strings/str_split.h>
#include <fcntl.h>
#include <poll.h>
#include <sys/stat.h>
#include <unistd.h>

#include <algorithm>
#include <fstream>

#include "runtime/combinators.h"

namespace gyrefs::fuse {
namespace {

constexpr const char* kMountTablePath = "/proc/self/mountinfo";
// Also bounds how often each daemon of a machine reads the table while hundreds of them mount.
constexpr Duration kMountTablePollInterval = 250ms;

// The kernel reports each change of the table once to each descriptor, as POLLPRI.
class MountTableObserver {
 public:
  MountTableObserver() = default;
  MountTableObserver(const MountTableObserver&) = delete;
  MountTableObserver& operator=(const MountTableObserver&) = delete;
  ~MountTableObserver() { close(descriptor_); }

  // Returns false if the table is unchanged since the construction or the previous call.
  bool poll_for_change() const {
    pollfd table{.fd = descriptor_, .events = POLLPRI};
    return !is_open() || poll(&table, 1, 0) != 0;
  }
  bool is_open() const { return descriptor_ >= 0; }

 private:
  const int descriptor_ = open(kMountTablePath, O_RDONLY | O_CLOEXEC);
};

// Calls visit(path, entry, is_root) for each line of `table`. With `is_root`, the mount shows the root
// directory of its file system.
void visit_mounts(std::istream& table, const auto& visit) {
  for (std::string line; std::getline(table, line);) {
    const std::vector<std::string> fields = absl::StrSplit(line, ' ');
    const auto separator = std::ranges::find(fields, "-");
    std::string path;
    if (separator - fields.begin() < 6 || fields.end() - separator < 2 || !absl::CUnescape(fields[4], &path))
      continue;
    const bool is_protective =
        fields.end() - separator >= 3 && separator[1] == "tmpfs" && separator[2] == kProtectiveMountSource;
    visit(path, MountTableEntry{fields[2], separator[1], is_protective}, fields[3] == "/");
  }
}

}  // namespace

std::optional<MountTableEntry> find_mount(std::istream& table, const std::string& path) {
  std::optional<MountTableEntry> result;
  visit_mounts(table, [&](const std::string& mount_path, const MountTableEntry& entry, bool /*is_root*/) {
    if (mount_path == path) result = entry;
  });
  return result;
}

std::optional<MountTableEntry> find_current_mount(const std::string& path) {
  std::ifstream table(kMountTablePath);
  return find_mount(table, path);
}

Result<std::vector<std::string>> list_root_mount_paths(const std::string& device) {
  const MountTableObserver observer;
  std::vector<std::string> paths;
  // A read that overlaps a change of the table can skip lines.
  do {
    std::ifstream table(kMountTablePath);
    visit_mounts(table, [&](const std::string& path, const MountTableEntry& entry, bool is_root) {
      if (entry.device == device && is_root) paths.push_back(path);
    });
    if (!table.eof() || !observer.is_open()) return make_error(EIO, "cannot read the mount table");
  } while (paths.empty() && observer.poll_for_change());
  return paths;
}

Task<> wait_for_last_unmount(Runtime& runtime, std::string device) {
  const MountTableObserver observer;
  const auto list_paths = [device] { return list_root_mount_paths(device); };
  while (true) {
    const Result<std::vector<std::string>> paths = co_await run_on_worker(runtime, list_paths);
    if (paths.ok() && paths->empty()) break;
    do co_await runtime.sleep_for(kMountTablePollInterval);
    while (paths.ok() && !observer.poll_for_change());
  }
  // The kernel ends an unused connection shortly after it has removed the mount from the table.
  co_await runtime.sleep_for(kMountTablePollInterval);
}

std::string read_cached_device(const std::string& path) {
  struct statx status{};
  if (statx(AT_FDCWD, path.c_str(), AT_STATX_DONT_SYNC | AT_NO_AUTOMOUNT, 0, &status) != 0) return {};
  return absl::StrCat(status.stx_dev_major, ":", status.stx_dev_minor);
}

}  // namespace gyrefs::fuse
