#pragma once

#include <google/protobuf/message_lite.h>

#include <optional>
#include <string>

#include "runtime/network.h"

namespace gyrefs::rpc {

constexpr uint32_t kProtocolVersion = 7;

enum class FrameType : uint8_t {
  kHello = 1,       // Body: RpcHello.
  kHelloReply = 2,  // Body: RpcHelloReply.
  kRequest = 3,     // Body: the request message.
  kReply = 4,       // Body: the reply message, or the error text if error_code is not 0.
  kDrain = 5,       // Answered by kReply once the earlier calls of the session have finished.
  kPing = 6,
  kPong = 7,
  kClientProof = 8,  // Body: RpcClientProof.
};

// The start of Frame::header. The body follows it.
struct FramePrefix {
  FrameType type{};
  uint64_t call_id = 0;
  uint64_t method_id = 0;
  // Peer::incarnation.
  Incarnation incarnation = kNoIncarnation;
  uint16_t error_code = 0;
};

std::string encode_header(const FramePrefix& prefix, std::string_view body = {});
std::string encode_message(const FramePrefix& prefix, const google::protobuf::MessageLite& message);
void set_call_id(std::string& header, uint64_t call_id);

// Returns nullopt if `header` is too short. The two functions after it require a complete prefix.
std::optional<FramePrefix> decode_prefix(std::string_view header);
std::string_view get_body(std::string_view header);
bool parse_message(std::string_view header, google::protobuf::MessageLite& message);
// Returns false unless `frame` has the type `type` and a well-formed `message`.
bool parse_frame(const Frame& frame, FrameType type, google::protobuf::MessageLite& message);

// Fails with EMSGSIZE if `frame` is too large for a Connection.
Status check_frame_size(const Frame& frame);

uint64_t hash_type_name(const google::protobuf::MessageLite& message);

template <typename Request>
uint64_t get_method_id() {
  static const uint64_t method_id = hash_type_name(Request());
  return method_id;
}

}  // namespace gyrefs::rpc
