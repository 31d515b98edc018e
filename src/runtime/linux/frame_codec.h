#pragma once

#include <sys/uio.h>

#include <boost/endian/arithmetic.hpp>
#include <list>
#include <span>
#include <vector>

#include "runtime/linux/socket_send.h"
#include "runtime/network.h"

// A frame on a byte stream is FrameSizes, the header, and the payload.
namespace gyrefs {

struct FrameSizes {
  boost::endian::little_uint32_t header_size;
  boost::endian::little_uint32_t payload_size;
};

// Returns the number of bytes of `frame` on the stream.
size_t get_encoded_size(const Frame& frame);

// Turns frames into iovecs, without copying their bytes.
class FrameEncoder {
 public:
  void add_frame(Frame frame);
  bool is_empty() const { return entries_.empty(); }
  // Fills `storage` with the next unsent bytes, up to the start or the end of a large zero-copy buffer.
  SendVectors fill_vectors(std::span<iovec> storage);
  void consume(size_t byte_count);

 private:
  struct Entry {
    FrameSizes sizes;
    Frame frame;
  };

  std::list<Entry> entries_;
  // Within the first entry.
  size_t sent_size_ = 0;
};

// Assembles frames. The caller writes into get_target() and calls advance, or calls copy_from.
class FrameDecoder {
 public:
  // The unfilled rest of the current part of a frame. Never empty.
  std::span<uint8_t> get_target();
  // These two append complete frames to `frames`. They return false if a size exceeds the limit.
  bool advance(size_t byte_count, std::list<Frame>& frames);
  bool copy_from(std::span<const uint8_t> bytes, std::list<Frame>& frames);
  void set_max_part_size(size_t size) { max_part_size_ = size; }
  bool is_inside_frame() const { return part_ != Part::kSizes; }

 private:
  enum class Part : uint8_t { kSizes, kHeader, kPayload };

  size_t max_part_size_ = Frame::kMaxPartSize;
  Part part_ = Part::kSizes;
  size_t filled_size_ = 0;
  FrameSizes sizes_{};
  Frame frame_;
};

}  // namespace gyrefs
