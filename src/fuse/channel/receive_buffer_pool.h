#pragma once

#include <absl/functional/function_ref.h>

#include <memory>
#include <mutex>
#include <span>
#include <vector>

#include "fuse/channel/request.h"

namespace gyrefs::fuse {

// The memory into which the kernel copies requests. Thread-safe.
//
// Every read of the device must offer room for the largest write, so each region is a mapping of that size,
// resident only as far as it was used. A large write takes its region along, and all else is copied out.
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

}  // namespace gyrefs::fuse
