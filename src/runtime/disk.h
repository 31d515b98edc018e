#pragma once

#include "base/buffer.h"
#include "base/result.h"
#include "base/types.h"
#include "runtime/task.h"

namespace gyrefs::inline runtime {

// A disk file or raw device. Offsets, sizes and buffer addresses are multiples of kSectorSize.
// An operation whose Task is cancelled may still complete. After a power loss, each sector that was
// written since the last sync holds its old contents, its new contents, or a mixture.
class Disk {
 public:
  virtual ~Disk() = default;

  virtual uint64_t get_size() const = 0;
  virtual Task<Result<Buffer>> read(uint64_t offset, size_t size) = 0;
  virtual Task<Status> write(uint64_t offset, Buffer data) = 0;
  // Makes durable every write that completed before the call.
  virtual Task<Status> sync() = 0;
  // Writes `data` and makes it durable, but not necessarily any other write.
  virtual Task<Status> write_durably(uint64_t offset, Buffer data) {
    CO_RETURN_IF_ERROR(co_await write(offset, std::move(data)));
    co_return co_await sync();
  }

 protected:
  Status check_range(uint64_t offset, size_t size) const {
    const bool is_aligned = offset % kSectorSize == 0 && size % kSectorSize == 0;
    if (is_aligned && offset <= get_size() && size <= get_size() - offset) return {};
    return make_error(EINVAL, "the offset or size is misaligned or beyond the end of the disk");
  }
};

}  // namespace gyrefs::inline runtime
