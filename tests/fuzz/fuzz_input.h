#pragma once

#include <fuzzer/FuzzedDataProvider.h>
#include <google/protobuf/message_lite.h>

#include <set>

#include "base/check.h"
#include "base/key_encoding.h"
#include "storage/entry_encoding.h"

namespace gyrefs {

// Derives nearly valid encodings from a fuzzer's input, so that mutations reach the checks behind the
// parsers.
class FuzzInput : public FuzzedDataProvider {
 public:
  FuzzInput(const uint8_t* data, size_t size)
      : FuzzedDataProvider(data, size), all_bytes_(reinterpret_cast<const char*>(data), size) {}

  // Includes the consumed ones.
  std::string_view get_all_bytes() const { return all_bytes_; }
  bool has_bytes() { return remaining_bytes() > 0; }
  size_t consume_count(uint8_t maximum) { return ConsumeIntegralInRange<uint8_t>(0, maximum); }
  std::string consume_string() { return ConsumeRandomLengthString(); }

  // Mostly below 16; otherwise near 2^63 or 2^64, or arbitrary.
  uint64_t consume_number() {
    const auto selector = ConsumeIntegral<uint8_t>();
    const uint64_t small_number = selector % 16;
    switch (selector / 16) {
      case 13:
        return (uint64_t{1} << 63) - 8 + small_number;
      case 14:
        return ~small_number;
      case 15:
        return ConsumeIntegral<uint64_t>();
      default:
        return small_number;
    }
  }

  // Returns `bytes`, sometimes with a changed byte, truncated, or replaced by arbitrary ones.
  std::string damage(std::string bytes) {
    const auto selector = ConsumeIntegral<uint8_t>();
    if (selector == 255) return consume_string();
    if (selector < 240 || bytes.empty()) return bytes;
    const size_t index = ConsumeIntegralInRange<size_t>(0, bytes.size() - 1);
    if (selector < 248) return bytes.substr(0, index);
    bytes[index] = ConsumeIntegral<char>();
    return bytes;
  }
  std::string damage(const google::protobuf::MessageLite& message) {
    return damage(message.SerializeAsString());
  }

  std::string consume_tree_page() {
    const size_t level = consume_count(2);
    std::string page(1, static_cast<char>(level));
    std::set<std::string> keys{level > 0 ? "" : consume_key()};
    for (size_t count = consume_count(5); count > 0; --count) keys.insert(consume_key());
    for (const std::string& key : keys) {
      storage::append_entry(page, {key, level > 0 ? encode_key_number(1 + consume_number())
                                                  : std::string(consume_count(64), 'v')});
    }
    return damage(page);
  }

  // One of 27 keys, which include the empty one.
  std::string consume_key() {
    const size_t index = consume_count(26);
    return index == 0 ? "" : std::string(1, static_cast<char>('a' + index - 1));
  }

 private:
  std::string_view all_bytes_;
};

// Each fuzzer defines this.
void run_fuzz_case(FuzzInput& input);

}  // namespace gyrefs
