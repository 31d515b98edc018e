#pragma once

#include <map>
#include <optional>

#include "fuse/caller/caller_thread.h"

namespace gyrefs::fuse {

// A mapping of an io_uring instance in the caller's process.
struct RingMapping {
  uint64_t address = 0;
  uint64_t size = 0;
  // IORING_OFF_SQ_RING or IORING_OFF_SQES.
  uint64_t offset = 0;
  uint64_t inode_number = 0;
};

// Reads the io_uring queues of one process. process_vm_readv fails on them in most kernels before Linux 6.10,
// so it then maps a queue itself, through a copy of the ring's descriptor. Blocks like CallerThread.
class RingReader {
 public:
  explicit RingReader(const CallerThread& thread) : thread_(thread) {}
  RingReader(const RingReader&) = delete;
  RingReader& operator=(const RingReader&) = delete;
  ~RingReader();

  // Returns the first `count` elements of `mapping`, or none if it is unreadable.
  template <typename Element>
  Result<std::vector<Element>> read_elements(const RingMapping& mapping, size_t count) {
    ASSIGN_OR_RETURN(std::vector<Element> elements, thread_.read_array<Element>(mapping.address, count));
    if (!elements.empty()) return elements;
    elements.resize(count);
    if (!read_through_descriptor(mapping, std::as_writable_bytes(std::span(elements)))) elements.clear();
    return elements;
  }

 private:
  bool read_through_descriptor(const RingMapping& mapping, std::span<std::byte> target);
  // Returns nullopt if the process has closed the descriptor of that ring.
  std::optional<int> copy_ring_descriptor(uint64_t inode_number) const;

  const CallerThread& thread_;
  // By the inode number of the ring.
  std::map<uint64_t, std::optional<int>> copies_;
};

}  // namespace gyrefs::fuse
