#pragma once

#include "fuse/channel/receive_buffer_pool.h"
#include "fuse/supervisor/shared_state.h"

namespace gyrefs::fuse {

// Fails only if the kernel no longer waits for request `unique`, or rejects the reply.
Status write_reply(int descriptor, uint64_t unique, const Reply& reply);

// The descriptor of /dev/fuse for one mount. Thread-safe.
class Device {
 public:
  // Takes ownership of `descriptor`.
  Device(int descriptor, size_t max_write_size, std::shared_ptr<SharedState> shared_state);
  Device(const Device&) = delete;
  Device& operator=(const Device&) = delete;
  ~Device();

  // Stores the result of INIT. Must precede the use by other threads.
  void set_protocol(uint32_t minor_version, size_t max_write_size) {
    minor_version_ = minor_version;
    max_write_size_ = max_write_size;
  }
  size_t get_max_write_size() const { return max_write_size_; }
  int get_descriptor() const { return descriptor_; }
  const std::shared_ptr<SharedState>& get_shared_state() const { return shared_state_; }
  size_t get_max_request_size() const { return buffers_->get_max_request_size(); }
  // Fails with EAGAIN if the descriptor is non-blocking and no request waits, and with ENODEV after the end
  // of the connection.
  Result<Request> read_request() const;
  // Returns a request that the supervisor has read, or fails with EAGAIN. Event loop only.
  Result<Request> read_forwarded_request() const;
  void release_memory() const { buffers_->release_memory(); }
  Status send_reply(uint64_t unique, const Reply& reply) const {
    return write_reply(descriptor_, unique, reply);
  }

 private:
  Result<Request> decode_request(ReceiveBufferPool::ReceiveFunction receive) const;

  uint32_t minor_version_ = 0;
  size_t max_write_size_ = 0;
  const int descriptor_;
  const std::shared_ptr<ReceiveBufferPool> buffers_;
  const std::shared_ptr<SharedState> shared_state_;
};

}  // namespace gyrefs::fuse
