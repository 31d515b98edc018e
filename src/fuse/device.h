#pragma once

#include "fuse/receive_buffer_pool.h"

namespace gyrefs::fuse {

// The descriptor of /dev/fuse for one mount. Thread-safe.
class Device {
 public:
  // Takes ownership of `descriptor`.
  Device(int descriptor, size_t max_write_size);
  Device(const Device&) = delete;
  Device& operator=(const Device&) = delete;
  ~Device();

  int get_descriptor() const { return descriptor_; }
  // Fails with EAGAIN if the descriptor is non-blocking and no request waits, and with ENODEV after the end
  // of the connection.
  Result<Request> read_request() const { return buffers_->read_request(descriptor_); }
  void release_memory() const { buffers_->release_memory(); }
  // Fails only if the kernel no longer waits for request `unique`, or rejects the reply.
  Status send_reply(uint64_t unique, const Reply& reply) const;

 private:
  const int descriptor_;
  const std::shared_ptr<ReceiveBufferPool> buffers_;
};

}  // namespace gyrefs::fuse
