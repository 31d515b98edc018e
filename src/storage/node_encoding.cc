#include "storage/node_encoding.h"

#include <google/protobuf/io/coded_stream.h>

#include <array>
#include <bit>

namespace gyrefs::storage {
namespace {

using google::protobuf::io::CodedInputStream;
using google::protobuf::io::CodedOutputStream;

// The flags below the key's size in the first number of an entry.
constexpr uint32_t kHasValueSize = 1;
constexpr uint32_t kHasValueDelta = 2;
constexpr uint32_t kHasKeyDelta = 4;
constexpr int kFlagBitCount = 3;
// A longer value is file data or an extended attribute, which resembles no other.
constexpr size_t kMaxDeltaFieldSize = Object::kMaxKeySize;
constexpr size_t kBytesPerMask = 8;

char get_byte_or_zero(std::string_view bytes, size_t index) {
  return index < bytes.size() ? bytes[index] : '\0';
}

// The stored form of a key or a value. A delta has a mask for every 8 bytes, followed by those of them that
// differ from the previous field.
class StoredField {
 public:
  // NOLINTNEXTLINE(cppcoreguidelines-pro-type-member-init): only the written part of `delta_` is read.
  StoredField(std::string_view field, std::string_view previous) : field_(field), size_(field.size()) {
    if (field.size() > kMaxDeltaFieldSize) return;
    size_t size = 0;
    for (size_t begin = 0; begin < field.size(); begin += kBytesPerMask) {
      const size_t mask_index = size++;
      unsigned mask = 0;
      for (size_t index = begin; index < std::min(begin + kBytesPerMask, field.size()); ++index) {
        const unsigned is_different = field[index] != get_byte_or_zero(previous, index) ? 1 : 0;
        mask |= is_different << (index - begin);
        delta_[size] = field[index];
        size += is_different;
      }
      delta_[mask_index] = static_cast<char>(mask);
    }
    size_ = std::min(size, size_);
  }

  bool is_delta() const { return size_ < field_.size(); }
  std::string_view get_bytes() const { return {is_delta() ? delta_.data() : field_.data(), size_}; }

 private:
  std::string_view field_;
  size_t size_;
  std::array<char, kMaxDeltaFieldSize + divide_rounding_up(kMaxDeltaFieldSize, kBytesPerMask)> delta_;
};

void append_varint(std::string& bytes, uint32_t number) {
  std::array<uint8_t, 5> buffer{};
  const uint8_t* end = CodedOutputStream::WriteVarint32ToArray(number, buffer.data());
  bytes.append(reinterpret_cast<const char*>(buffer.data()), end - buffer.data());
}

// Replaces `field`, which holds the previous one, by the next one of `size` bytes.
bool read_field(CodedInputStream& input, size_t size, bool is_delta, std::string& field) {
  field.resize(size);
  if (!is_delta) return input.ReadRaw(field.data(), static_cast<int>(size));
  const void* data = nullptr;
  int available_size = 0;
  input.GetDirectBufferPointerInline(&data, &available_size);
  const std::string_view delta(static_cast<const char*>(data), available_size);
  size_t position = 0;
  for (size_t begin = 0; begin < size; begin += kBytesPerMask) {
    if (position == delta.size()) return false;
    for (unsigned mask = static_cast<uint8_t>(delta[position++]); mask != 0; mask &= mask - 1) {
      const size_t index = begin + std::countr_zero(mask);
      if (index >= size || position == delta.size()) return false;
      field[index] = delta[position++];
    }
  }
  return input.Skip(static_cast<int>(position));
}

}  // namespace

void append_delta_entry(std::string& bytes, EntryView entry, EntryView previous) {
  const StoredField key(entry.key, previous.key);
  const StoredField value(entry.value, previous.value);
  const bool has_value_size = entry.value.size() != previous.value.size();
  append_varint(bytes, entry.key.size() << kFlagBitCount | (key.is_delta() ? kHasKeyDelta : 0) |
                           (value.is_delta() ? kHasValueDelta : 0) | (has_value_size ? kHasValueSize : 0));
  if (has_value_size) append_varint(bytes, entry.value.size());
  bytes.append(key.get_bytes()).append(value.get_bytes());
}

bool expand_delta_entries(std::string_view bytes, std::string& output) {
  CodedInputStream input(reinterpret_cast<const uint8_t*>(bytes.data()), static_cast<int>(bytes.size()));
  std::string key;
  std::string value;
  while (std::cmp_less(input.CurrentPosition(), bytes.size())) {
    uint32_t head = 0;
    auto value_size = static_cast<uint32_t>(value.size());
    if (!input.ReadVarint32(&head) || ((head & kHasValueSize) != 0 && !input.ReadVarint32(&value_size)))
      return false;
    const uint32_t key_size = head >> kFlagBitCount;
    if (key_size > Object::kMaxKeySize || value_size > Object::kMaxValueSize ||
        !read_field(input, key_size, (head & kHasKeyDelta) != 0, key) ||
        !read_field(input, value_size, (head & kHasValueDelta) != 0, value)) {
      return false;
    }
    append_entry(output, {key, value});
  }
  return true;
}

}  // namespace gyrefs::storage
