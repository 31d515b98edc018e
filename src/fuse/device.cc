#include "fuse/device.h"

#include <absl/container/inlined_vector.h>
#include <sys/uio.h>
#include <unistd.h>

#include <climits>

namespace gyrefs::fuse {

Device::Device(int descriptor, size_t max_write_size)
    : descriptor_(descriptor), buffers_(std::make_shared<ReceiveBufferPool>(max_write_size)) {}

Device::~Device() { close(descriptor_); }

Status Device::send_reply(uint64_t unique, const Reply& reply) const {
  if (reply.ok() && reply->size() >= IOV_MAX) {
    return send_reply(unique, BufferList{concatenate_buffers(*reply)});
  }
  fuse_out_header header{.len = sizeof(header), .error = -get_error_number(reply.status()), .unique = unique};
  absl::InlinedVector<iovec, 8> vectors{{&header, sizeof(header)}};
  if (reply.ok()) {
    for (const Buffer& buffer : *reply) vectors.push_back({buffer.data(), buffer.size()});
    header.len += get_total_size(*reply);
  }
  if (writev(descriptor_, vectors.data(), static_cast<int>(vectors.size())) < 0) return make_error(errno);
  return {};
}

}  // namespace gyrefs::fuse
