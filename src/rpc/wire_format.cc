#include "rpc/wire_format.h"

#include <fmt/core.h>

#include <boost/endian/arithmetic.hpp>
#include <boost/endian/conversion.hpp>
#include <cstring>

#include "base/checksum.h"

namespace gyrefs::rpc {
namespace {

struct EncodedPrefix {
  boost::endian::little_uint64_t call_id;
  boost::endian::little_uint64_t method_id;
  boost::endian::little_uint32_t incarnation;
  boost::endian::little_uint16_t error_code;
  FrameType type;
};

std::string allocate_header(const FramePrefix& prefix, size_t body_size) {
  const EncodedPrefix encoded{prefix.call_id, prefix.method_id, prefix.incarnation, prefix.error_code,
                              prefix.type};
  std::string header(sizeof encoded + body_size, '\0');
  std::memcpy(header.data(), &encoded, sizeof encoded);
  return header;
}

}  // namespace

std::string encode_header(const FramePrefix& prefix, std::string_view body) {
  return allocate_header(prefix, 0).append(body);
}

std::string encode_message(const FramePrefix& prefix, const google::protobuf::MessageLite& message) {
  std::string header = allocate_header(prefix, message.ByteSizeLong());
  message.SerializeWithCachedSizesToArray(reinterpret_cast<uint8_t*>(header.data()) + sizeof(EncodedPrefix));
  return header;
}

void set_call_id(std::string& header, uint64_t call_id) {
  boost::endian::store_little_u64(reinterpret_cast<uint8_t*>(header.data()), call_id);
}

std::optional<FramePrefix> decode_prefix(std::string_view header) {
  EncodedPrefix encoded{};
  if (header.size() < sizeof encoded) return std::nullopt;
  std::memcpy(&encoded, header.data(), sizeof encoded);
  return FramePrefix{encoded.type, encoded.call_id, encoded.method_id, encoded.incarnation,
                     encoded.error_code};
}

std::string_view get_body(std::string_view header) { return header.substr(sizeof(EncodedPrefix)); }

bool parse_message(std::string_view header, google::protobuf::MessageLite& message) {
  const std::string_view body = get_body(header);
  return message.ParseFromArray(body.data(), static_cast<int>(body.size()));
}

bool parse_frame(const Frame& frame, FrameType type, google::protobuf::MessageLite& message) {
  const auto prefix = decode_prefix(frame.header);
  return prefix && prefix->type == type && parse_message(frame.header, message);
}

Status check_frame_size(const Frame& frame) {
  const size_t size = std::max(frame.header.size(), get_total_size(frame.payload));
  if (size <= Frame::kMaxPartSize) return {};
  return make_error(EMSGSIZE, fmt::format("a message or payload of {} bytes exceeds the limit of {} bytes",
                                          size, Frame::kMaxPartSize));
}

uint64_t hash_type_name(const google::protobuf::MessageLite& message) {
  const std::string name = message.GetTypeName();
  return compute_crc64(name.data(), name.size());
}

}  // namespace gyrefs::rpc
