#pragma once

#include <absl/functional/function_ref.h>

#include <memory>
#include <mutex>
#include <span>
#include <vector>

#include "base/range.h"
#include "fuse/channel/request.h"
#include "fuse/supervisor/shared_state.h"

namespace gyrefs::fuse {

// The memory into which the kernel copies requests. Thread-safe.
//
// Every read of the device needs a buffer for the largest write, so each region is a mapping of that size,
// resident only as far as it was used. A large write keeps its region, and other requests are copied out.
class ReceiveBufferPool : public std::enable_shared_from_this<ReceiveBufferPool> {
 public:
  // The data of a write of at least this size is not copied.
  static constexpr size_t kLargeWriteSize = 128 * 1024;

  // Stores one request in `message`, sets Request::slot, and returns the size of the request.
  using ReceiveFunction =
      absl::FunctionRef<Result<size_t>(std::span<char> message, std::shared_ptr<RequestSlot>& slot)>;

  explicit ReceiveBufferPool(size_t max_write_size);
  ~ReceiveBufferPool();

  size_t get_max_request_size() const;
  // Fails with the error of `receive`, or with EPROTO.
  Result<Request> read_request(ReceiveFunction receive);
  // Frees the memory of large writes, now or when their buffers are released, until the next large write.
  void release_memory();

 private:
  class Region;

  std::unique_ptr<Region> acquire_region();
  void release_region(std::unique_ptr<Region> region);

  const size_t data_capacity_;
  std::mutex mutex_;
  std::vector<std::unique_ptr<Region>> free_regions_;
  bool retains_large_regions_ = false;
};

// Changes to the kernel's cache of one node id.
struct Notification {
  uint64_t node_id = 0;
  // Each drops the cached attributes, and the pages of the range.
  std::vector<Range> outdated_ranges;
  // The cached size is raised to this value.
  uint64_t minimum_size = 0;
};

// Blocks while an affected page is locked, and skips the remaining ranges once `is_cancelled` is set. Ignores
// errors, which mean that the kernel has forgotten the node id.
void write_notification(int descriptor, const Notification& notification,
                        const std::atomic<bool>& is_cancelled);

// Drops the cached attributes, and waits for no page or inode lock. Returns false if the kernel lacks
// `node_id`.
bool write_attribute_invalidation(int descriptor, uint64_t node_id);

// Gives the calling thread a private descriptor table with only the standard streams, `retained_descriptors`
// and `device_descriptor`, which becomes a clone of the device if the kernel allows that. If the process is
// killed while the thread waits for a page, its other descriptors are then closed, so its peers see the exit.
void isolate_thread(int device_descriptor, std::vector<int> retained_descriptors = {});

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
  uint32_t get_minor_version() const { return minor_version_; }
  size_t get_max_write_size() const { return max_write_size_; }
  // True if an invalidation makes the kernel drop the attributes in the replies to its earlier requests.
  bool can_drop_attribute_replies() const { return minor_version_ >= 32; }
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
