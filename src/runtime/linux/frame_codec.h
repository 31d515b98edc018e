#pragma once

#include <sys/uio.h>

#include <boost/endian/arithmetic.hpp>
#include <list>
#include <span>
#include <vector>

#include "runtime/linux/frame_authentication.h"
#include "runtime/linux/socket_send.h"
#include "runtime/network.h"

// A frame on a byte stream is a FrameDescriptor, the header, the payload, and an AuthenticationCode if the
// stream's FrameKey covers the frame.
namespace gyrefs::inline runtime {

struct FrameDescriptor {
  boost::endian::little_uint32_t header_size;
  boost::endian::little_uint32_t payload_size;
  PayloadCheck::Kind payload_check_kind;
  boost::endian::little_uint32_t sector_seed;
  // The CRC-64 of the header and of the payload bytes that payload_check_kind selects. A CRC32C would have
  // the same value for all contents that end with their own CRC32C.
  boost::endian::little_uint64_t frame_checksum;
  // The CRC32C of the other fields, so that the sizes are verified before they are used. Its seed is the
  // frame's index in the stream, which exposes a missing or repeated frame.
  boost::endian::little_uint32_t descriptor_checksum;
};

// Returns the number of bytes of `frame` on the stream, without an authentication code.
size_t get_encoded_size(const Frame& frame);

// Turns frames into iovecs, without copying their bytes.
class FrameEncoder {
 public:
  // Computes the checksums and the authentication code. Returns the size of that code, which may be 0.
  size_t add_frame(Frame frame);
  void set_key(const FrameKey& key) { key_ = key; }
  bool is_empty() const { return entries_.empty(); }
  // Fills `storage` with the next unsent bytes, up to the start or the end of a large zero-copy buffer.
  SendVectors fill_vectors(std::span<iovec> storage);
  void consume(size_t byte_count);

 private:
  struct Entry {
    FrameDescriptor descriptor;
    Frame frame;
    AuthenticationCode code{};
    size_t code_size = 0;
  };

  std::list<Entry> entries_;
  // Within the first entry.
  size_t sent_size_ = 0;
  uint64_t frame_count_ = 0;
  FrameKey key_;
};

// Assembles frames. The caller writes into get_target() and calls advance, or calls copy_from.
class FrameDecoder {
 public:
  // The unfilled rest of the current part of a frame. Never empty.
  std::span<uint8_t> get_target();
  // These two append verified frames to `frames`. They fail with EBADMSG if a checksum or code is wrong, and
  // with EMSGSIZE if a size exceeds the limit. The decoder is unusable after that.
  Status advance(size_t byte_count, std::list<Frame>& frames);
  Status copy_from(std::span<const uint8_t> bytes, std::list<Frame>& frames);
  void set_max_part_size(size_t size) { max_part_size_ = size; }
  void set_key(const FrameKey& key) { key_ = key; }
  // The size of the header and payload of the current frame, and how many bytes of that frame have not
  // arrived. Both are 0 until its descriptor is complete.
  size_t get_frame_size() const;
  size_t get_missing_size() const;

 private:
  enum class Part : uint8_t { kDescriptor, kHeader, kPayload, kCode };

  Status verify_descriptor() const;
  // Verifies the sectors that the last `byte_count` bytes have completed, while they are in the CPU cache.
  Status verify_sectors(size_t byte_count) const;

  size_t max_part_size_ = Frame::kMaxPartSize;
  Part part_ = Part::kDescriptor;
  size_t filled_size_ = 0;
  uint64_t frame_count_ = 0;
  FrameKey key_;
  FrameDescriptor descriptor_{};
  Frame frame_;
  AuthenticationCode code_{};
};

}  // namespace gyrefs::inline runtime
