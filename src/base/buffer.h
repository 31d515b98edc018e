#pragma once

#include <cstddef>
#include <cstdint>
#include <deque>
#include <memory>
#include <string_view>
#include <vector>

namespace gyrefs::inline base {

// A slice of reference-counted memory. Copies share the bytes and may cross threads.
// Only the allocator of a buffer writes to it, and only before it shares the buffer.
class Buffer {
 public:
  Buffer() = default;
  // `data` keeps the memory alive; use shared_ptr's aliasing constructor or a deleter.
  Buffer(std::shared_ptr<uint8_t> data, size_t size) : data_(std::move(data)), size_(size) {}

  // Returns uninitialized memory, aligned for O_DIRECT if `size` is a multiple of kSectorSize.
  static Buffer allocate(size_t size);
  static Buffer allocate_zeroed(size_t size);
  static Buffer copy_from(std::string_view bytes);

  uint8_t* data() const { return data_.get(); }
  size_t size() const { return size_; }
  bool is_empty() const { return size_ == 0; }
  std::string_view get_view() const { return {reinterpret_cast<const char*>(data()), size_}; }
  Buffer get_slice(size_t offset, size_t length) const;

  // Lets the kernel refer to the pages of this buffer and its slices beyond their lifetime: the pages are
  // then never reused, so the next allocation of the memory costs page faults. Has no effect unless the
  // buffer is an allocation of whole pages.
  void enable_zero_copy() const;
  // Allows the reuse of the pages again. Requires that every peer has received what was sent from them.
  void disable_zero_copy() const;
  bool is_zero_copy() const;

 private:
  std::shared_ptr<uint8_t> data_;
  size_t size_ = 0;
};

// A byte sequence in several buffers.
using BufferList = std::vector<Buffer>;

size_t get_total_size(const BufferList& buffers);
// Returns the bytes in one buffer. Copies only if there are several.
Buffer concatenate_buffers(const BufferList& buffers);
// Moves the first `size` bytes of `source`, or all that it has, to the end of `target`, without a copy.
void move_leading_bytes(std::deque<Buffer>& source, uint64_t size, BufferList& target);

}  // namespace gyrefs::inline base
