#include "fuse/entries/mount_namespaces.h"

#include <absl/strings/str_cat.h>
#include <fcntl.h>
#include <linux/nsfs.h>
#include <sys/ioctl.h>
#include <unistd.h>

#include <array>
#include <cerrno>
#include <climits>
#include <utility>

#include "runtime/linux/raw_calls.h"

namespace gyrefs::fuse {
namespace {

// The kernel headers of the supported distributions lack these interfaces.
struct MountNamespaceInfo {
  uint64_t unused = 0;
  uint64_t id = 0;
};

struct MountQuery {
  uint32_t size = sizeof(MountQuery);
  uint32_t unused = 0;
  uint64_t mount_id = 0;
  // The fields for statmount, or the last id of the previous result for listmount.
  uint64_t parameter = 0;
  uint64_t namespace_id = 0;
};

struct MountStatus {
  std::array<char, 8> unused_header;
  uint64_t field_mask;
  uint32_t major_number;
  uint32_t minor_number;
  std::array<char, 24> unused_superblock_fields;
  uint64_t unused_unique_parent_id;
  // These two ids are those of /proc/PID/mountinfo.
  uint32_t id;
  uint32_t parent_id;
  std::array<char, 40> unused_mount_fields;
  // In `strings`.
  uint32_t root_offset;
  uint32_t path_offset;
  std::array<char, 400> unused_extensions;
  std::array<char, size_t{4} * PATH_MAX> strings;
};
static_assert(offsetof(MountStatus, strings) == 512);

constexpr int kStatmountCall = 457;
constexpr int kListmountCall = 458;
// NS_MNT_GET_NEXT and NS_MNT_GET_PREV.
constexpr std::array kAdjacentNamespaceCommands{_IOR(NSIO, 11, MountNamespaceInfo),
                                                _IOR(NSIO, 12, MountNamespaceInfo)};
// STATMOUNT_SB_BASIC, STATMOUNT_MNT_BASIC, STATMOUNT_MNT_ROOT and STATMOUNT_MNT_POINT.
constexpr uint64_t kMountFieldMask = 0x1 | 0x2 | 0x8 | 0x10;

void add_mount_record(uint64_t namespace_id, uint64_t mount_id, MountRecords& records) {
  const MountQuery query{.mount_id = mount_id, .parameter = kMountFieldMask, .namespace_id = namespace_id};
  MountStatus status{};
  if (syscall(kStatmountCall, &query, &status, sizeof(status), 0) != 0 ||
      (status.field_mask & kMountFieldMask) != kMountFieldMask) {
    return;
  }
  records[absl::StrCat(status.id)] = {.parent_id = absl::StrCat(status.parent_id),
                                      .device = absl::StrCat(status.major_number, ":", status.minor_number),
                                      .root = &status.strings.at(status.root_offset),
                                      .path = &status.strings.at(status.path_offset)};
}

MountRecords read_mount_records(uint64_t namespace_id) {
  MountRecords records;
  // This mount_id means the root of the namespace.
  MountQuery query{.mount_id = UINT64_MAX, .namespace_id = namespace_id};
  while (true) {
    std::array<uint64_t, 256> mount_ids{};
    const int64_t mount_count = syscall(kListmountCall, &query, mount_ids.data(), mount_ids.size(), 0);
    if (mount_count <= 0) return records;
    for (int64_t index = 0; index < mount_count; ++index)
      add_mount_record(namespace_id, mount_ids[index], records);
    query.parameter = mount_ids[mount_count - 1];
  }
}

}  // namespace

MountNamespaces read_mount_namespaces() {
  MountNamespaces namespaces{.is_complete = true};
  for (const auto command : kAdjacentNamespaceCommands) {
    int descriptor = open_raw("/proc/self/ns/mnt", O_RDONLY);
    namespaces.is_complete &= descriptor >= 0;
    while (descriptor >= 0) {
      MountNamespaceInfo info;
      const int next_descriptor = static_cast<int>(send_raw_ioctl(descriptor, command, &info));
      namespaces.is_complete &= next_descriptor >= 0 || errno == ENOENT;
      close_raw(std::exchange(descriptor, next_descriptor));
      if (descriptor >= 0) {
        namespaces.is_complete &= !namespaces.tables.emplace_back(read_mount_records(info.id)).empty();
      }
    }
  }
  return namespaces;
}

}  // namespace gyrefs::fuse
