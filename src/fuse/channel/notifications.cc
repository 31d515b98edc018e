#include "fuse/channel/notifications.h"

#include <fcntl.h>
#include <linux/fuse.h>
#include <sys/ioctl.h>
#include <sys/uio.h>
#include <unistd.h>

#include <array>

#include "fs/types.h"
#include "runtime/linux/descriptor_table.h"
#include "runtime/linux/event_loop.h"
#include "runtime/linux/raw_calls.h"

namespace gyrefs::fuse {
namespace {

template <typename Body>
void write_notification(int descriptor, fuse_notify_code code, Body body, iovec data = {}) {
  fuse_out_header header{.len = static_cast<uint32_t>(sizeof(header) + sizeof(body) + data.iov_len),
                         .error = code};
  const std::array<iovec, 3> vectors{{{&header, sizeof(header)}, {&body, sizeof(body)}, data}};
  write_raw(descriptor, vectors);
}

}  // namespace

void write_invalidation(int descriptor, uint64_t node_id, Range range) {
  // A length of 0 reaches to the end of the file.
  const int64_t length = range.end > fs::kMaxFileSize ? 0 : static_cast<int64_t>(range.get_length());
  write_notification(descriptor, FUSE_NOTIFY_INVAL_INODE,
                     fuse_notify_inval_inode_out{node_id, static_cast<int64_t>(range.begin), length});
}

void write_minimum_size(int descriptor, uint64_t node_id, uint64_t size) {
  // The kernel raises its cached size to the end of a store before it copies the data, so a store from a null
  // pointer changes the size and no data. It leaves an empty page at its offset, which is therefore the same
  // for all sizes within kStoreAlignment. See journal/fuse-cached-size.md.
  constexpr uint64_t kStoreAlignment = kGiB;
  const uint64_t offset = (size - 1) / kStoreAlignment * kStoreAlignment;
  const auto length = static_cast<uint32_t>(size - offset);
  write_notification(descriptor, FUSE_NOTIFY_STORE,
                     fuse_notify_store_out{.nodeid = node_id, .offset = offset, .size = length},
                     {nullptr, length});
}

Result<int> isolate_thread(int device_descriptor, std::vector<int> retained_descriptors) {
  retained_descriptors.push_back(device_descriptor);
  unshare_descriptor_table(retained_descriptors);
  const int clone = open_raw("/dev/fuse", O_RDWR);
  uint32_t original = device_descriptor;
  if (clone < 0 || send_raw_ioctl(clone, FUSE_DEV_IOC_CLONE, &original) != 0) {
    return make_system_error(errno, "cannot clone the descriptor of /dev/fuse");
  }
  retained_descriptors.back() = clone;
  close_other_descriptors(retained_descriptors);
  return clone;
}

}  // namespace gyrefs::fuse
