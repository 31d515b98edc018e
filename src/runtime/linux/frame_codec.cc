#include "runtime/linux/frame_codec.h"

#include <algorithm>

namespace gyrefs {

size_t get_encoded_size(const Frame& frame) {
  return sizeof(FrameSizes) + frame.header.size() + get_total_size(frame.payload);
}

void FrameEncoder::add_frame(Frame frame) {
  const FrameSizes sizes{static_cast<uint32_t>(frame.header.size()),
                         static_cast<uint32_t>(get_total_size(frame.payload))};
  entries_.push_back({sizes, std::move(frame)});
}

SendVectors FrameEncoder::fill_vectors(std::span<iovec> storage) {
  // A copy of fewer bytes is cheaper than the additional system calls.
  constexpr size_t kMinZeroCopySize = 96 * kKiB;
  SendVectors result;
  size_t size_to_skip = sent_size_;
  // Returns whether further bytes can be added.
  const auto add_bytes = [&](void* data, size_t size, bool is_zero_copy) {
    const size_t skipped_size = std::min(size, size_to_skip);
    size_to_skip -= skipped_size;
    if (skipped_size == size) return true;
    const size_t count = result.vectors.size();
    result.has_more = count == storage.size() || (is_zero_copy && count > 0);
    if (result.has_more) return false;
    storage[count] = {static_cast<char*>(data) + skipped_size, size - skipped_size};
    result = {.vectors = storage.first(count + 1), .is_zero_copy = is_zero_copy};
    return !is_zero_copy;
  };
  for (Entry& entry : entries_) {
    if (!add_bytes(&entry.sizes, sizeof entry.sizes, false) ||
        !add_bytes(entry.frame.header.data(), entry.frame.header.size(), false)) {
      return result;
    }
    for (const Buffer& buffer : entry.frame.payload) {
      const bool is_zero_copy = buffer.size() >= kMinZeroCopySize && buffer.is_zero_copy();
      if (!add_bytes(buffer.data(), buffer.size(), is_zero_copy)) return result;
    }
  }
  return result;
}

void FrameEncoder::consume(size_t byte_count) {
  sent_size_ += byte_count;
  while (!entries_.empty()) {
    const size_t frame_size = get_encoded_size(entries_.front().frame);
    if (sent_size_ < frame_size) return;
    sent_size_ -= frame_size;
    entries_.pop_front();
  }
}

std::span<uint8_t> FrameDecoder::get_target() {
  std::span<uint8_t> part(reinterpret_cast<uint8_t*>(&sizes_), sizeof sizes_);
  if (part_ == Part::kHeader) part = {reinterpret_cast<uint8_t*>(frame_.header.data()), frame_.header.size()};
  if (part_ == Part::kPayload) part = {frame_.payload.front().data(), frame_.payload.front().size()};
  return part.subspan(filled_size_);
}

bool FrameDecoder::advance(size_t byte_count, std::list<Frame>& frames) {
  filled_size_ += byte_count;
  if (!get_target().empty()) return true;
  filled_size_ = 0;
  if (part_ == Part::kSizes && std::max(sizes_.header_size, sizes_.payload_size) > max_part_size_) {
    return false;
  }
  if (part_ == Part::kSizes && sizes_.header_size > 0) {
    part_ = Part::kHeader;
    frame_.header.resize(sizes_.header_size);
  } else if (part_ != Part::kPayload && sizes_.payload_size > 0) {
    part_ = Part::kPayload;
    frame_.payload = {Buffer::allocate(sizes_.payload_size)};
  } else {
    part_ = Part::kSizes;
    frames.push_back(std::exchange(frame_, {}));
  }
  return true;
}

bool FrameDecoder::copy_from(std::span<const uint8_t> bytes, std::list<Frame>& frames) {
  while (!bytes.empty()) {
    const std::span<uint8_t> target = get_target();
    const size_t size = std::min(target.size(), bytes.size());
    std::copy_n(bytes.data(), size, target.data());
    bytes = bytes.subspan(size);
    if (!advance(size, frames)) return false;
  }
  return true;
}

}  // namespace gyrefs
