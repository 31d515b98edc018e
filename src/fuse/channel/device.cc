#include "fuse/channel/device.h"

#include <absl/container/inlined_vector.h>
#include <sys/uio.h>
#include <unistd.h>

#include <climits>
#include <functional>

namespace gyrefs::fuse {

Device::Device(int descriptor, size_t max_write_size, std::shared_ptr<SharedState> shared_state)
    : descriptor_(descriptor),
      buffers_(std::make_shared<ReceiveBufferPool>(max_write_size)),
      shared_state_(std::move(shared_state)) {}

Device::~Device() { close(descriptor_); }

Result<Request> Device::read_request() const {
  return decode_request(std::bind_front(&SharedState::receive_request, shared_state_.get(), descriptor_));
}

Result<Request> Device::read_forwarded_request() const {
  return decode_request(std::bind_front(&SharedState::receive_forwarded_request, shared_state_.get()));
}

Result<Request> Device::decode_request(ReceiveBufferPool::ReceiveFunction receive) const {
  // FUSE_WRITE_KILL_SUIDGID came with Linux 5.2.
  constexpr uint32_t kKillFlagMinorVersion = 31;
  ASSIGN_OR_RETURN(Request request, buffers_->read_request(receive));
  if (request.header.opcode == FUSE_WRITE && minor_version_ >= kKillFlagMinorVersion)
    request.keeps_set_id_bits =
        (request.get_argument<fuse_write_in>().write_flags & FUSE_WRITE_KILL_SUIDGID) == 0;
  return request;
}

Status write_reply(int descriptor, uint64_t unique, const Reply& reply) {
  if (reply.ok() && reply->size() >= IOV_MAX) {
    return write_reply(descriptor, unique, BufferList{concatenate_buffers(*reply)});
  }
  fuse_out_header header{.len = sizeof(header), .error = -get_error_number(reply.status()), .unique = unique};
  absl::InlinedVector<iovec, 8> vectors{{&header, sizeof(header)}};
  if (reply.ok()) {
    for (const Buffer& buffer : *reply) vectors.push_back({buffer.data(), buffer.size()});
    header.len += get_total_size(*reply);
  }
  if (writev(descriptor, vectors.data(), static_cast<int>(vectors.size())) < 0) return make_error(errno);
  return {};
}

}  // namespace gyrefs::fuse
