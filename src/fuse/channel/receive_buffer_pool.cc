#include "fuse/channel/receive_buffer_pool.h"

#include <sys/mman.h>
#include <unistd.h>

#include "base/check.h"
#include "base/range.h"
#include "base/types.h"

namespace gyrefs::fuse {
namespace {

constexpr size_t kWriteHeaderSize = sizeof(fuse_in_header) + sizeof(fuse_write_in);
constexpr size_t kMaxFreeRegionCount = 16;
// A buffer keeps at most this multiple of its size resident, plus one huge page.
constexpr size_t kMaxResidentFactor = 4;

size_t round_up_to_pages(size_t size) {
  const size_t page_size = getpagesize();
  return divide_rounding_up(size, page_size) * page_size;
}

}  // namespace

// One page that ends with the headers of a WRITE, followed by its data.
class ReceiveBufferPool::Region {
 public:
  explicit Region(size_t data_capacity) : data_capacity_(data_capacity) {
    void* mapping = mmap(nullptr, getpagesize() + data_capacity, PROT_READ | PROT_WRITE,
                         MAP_PRIVATE | MAP_ANONYMOUS | MAP_NORESERVE, -1, 0);
    GYREFS_CHECK(mapping != MAP_FAILED);
    data_ = static_cast<uint8_t*>(mapping) + getpagesize();
    // Small requests must not make a huge page resident.
    const size_t small_size = std::min<size_t>(data_capacity, kMiB);
    madvise(mapping, getpagesize() + small_size, MADV_NOHUGEPAGE);
    madvise(data_ + small_size, data_capacity - small_size, MADV_HUGEPAGE);
  }
  Region(const Region&) = delete;
  Region& operator=(const Region&) = delete;
  ~Region() { munmap(data_ - getpagesize(), getpagesize() + data_capacity_); }

  uint8_t* get_data() const { return data_; }
  bool is_large() const { return used_size_ > 0; }

  // Records that the region holds a large write of `size` bytes.
  void fit_to_write(size_t size) {
    size = round_up_to_pages(size);
    if (used_size_ > kMaxResidentFactor * size) {
      madvise(data_ + size, data_capacity_ - size, MADV_DONTNEED);
      used_size_ = 0;
    }
    used_size_ = std::max(used_size_, size);
  }

 private:
  const size_t data_capacity_;
  uint8_t* data_ = nullptr;
  size_t used_size_ = 0;
};

ReceiveBufferPool::ReceiveBufferPool(size_t max_write_size)
    : data_capacity_(round_up_to_pages(std::max(max_write_size, kLargeWriteSize))) {}

ReceiveBufferPool::~ReceiveBufferPool() = default;

size_t ReceiveBufferPool::get_max_request_size() const { return kWriteHeaderSize + data_capacity_; }

Result<Request> ReceiveBufferPool::read_request(ReceiveFunction receive) {
  const std::shared_ptr<Region> region(acquire_region().release(), [pool = shared_from_this()](Region* used) {
    pool->release_region(std::unique_ptr<Region>(used));
  });
  char* const message = reinterpret_cast<char*>(region->get_data()) - kWriteHeaderSize;
  Request request;
  ASSIGN_OR_RETURN(const size_t size, receive({message, get_max_request_size()}, request.slot));
  std::memcpy(&request.header, message, sizeof(request.header));
  const bool is_write = request.header.opcode == FUSE_WRITE;
  if (size != request.header.len || size < (is_write ? kWriteHeaderSize : sizeof(request.header))) {
    return make_error(EPROTO, "malformed FUSE request");
  }
  const size_t data_size = is_write ? size - kWriteHeaderSize : 0;
  request.arguments.assign(message + sizeof(request.header), message + size - data_size);
  if (data_size < kLargeWriteSize) {
    request.write_data = Buffer::copy_from({message + kWriteHeaderSize, data_size});
    return request;
  }
  region->fit_to_write(data_size);
  request.write_data = Buffer(std::shared_ptr<uint8_t>(region, region->get_data()), data_size);
  const std::lock_guard lock(mutex_);
  retains_large_regions_ = true;
  return request;
}

void ReceiveBufferPool::release_memory() {
  std::vector<std::unique_ptr<Region>> regions;
  const std::lock_guard lock(mutex_);
  retains_large_regions_ = false;
  regions.swap(free_regions_);
}

std::unique_ptr<ReceiveBufferPool::Region> ReceiveBufferPool::acquire_region() {
  std::unique_lock lock(mutex_);
  if (free_regions_.empty()) {
    lock.unlock();
    return std::make_unique<Region>(data_capacity_);
  }
  std::unique_ptr<Region> region = std::move(free_regions_.back());
  free_regions_.pop_back();
  return region;
}

void ReceiveBufferPool::release_region(std::unique_ptr<Region> region) {
  const std::lock_guard lock(mutex_);
  if (free_regions_.size() < kMaxFreeRegionCount && (retains_large_regions_ || !region->is_large())) {
    free_regions_.push_back(std::move(region));
  }
}

}  // namespace gyrefs::fuse
