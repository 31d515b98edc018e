// Decodes a byte stream into frames, and sends them to a simulated server before or after the handshake.

#include "fuzz_input.h"
#include "rpc/handshake.h"
#include "rpc/rpc_client.h"
#include "rpc/rpc_server.h"
#include "simulator/frame_bytes.h"
#include "simulator/simulator.h"

namespace gyrefs {
namespace {

struct CountingService {
  Task<Result<proto::RpcHello>> handle_request(const proto::RpcHello& request, rpc::CallContext&) {
    ++call_count;
    co_return request;
  }

  int call_count = 0;
};

// Checks that the frames do not depend on how the stream is split, and that they respect the limit.
std::list<Frame> decode_stream(FuzzInput& input) {
  // Random bytes would not pass the first checksum.
  std::vector<Frame> sent_frames(input.consume_count(4));
  for (Frame& frame : sent_frames) {
    frame = {input.consume_string(), {Buffer::copy_from(input.consume_string())}};
    if (input.ConsumeBool()) frame.payload_check = {PayloadCheck::Kind::kNone};
  }
  const std::vector<uint8_t> encoded = encode_frames(std::move(sent_frames));
  const std::string text = input.damage(std::string(encoded.begin(), encoded.end()));
  const std::vector<uint8_t> stream(text.begin(), text.end());
  std::array<FrameDecoder, 2> decoders;
  for (FrameDecoder& decoder : decoders) decoder.set_max_part_size(rpc::kMaxHandshakeFrameSize);
  std::list<Frame> frames;
  std::list<Frame> split_frames;
  const bool is_valid = decoders[0].copy_from(stream, frames).ok();
  bool is_split_valid = true;
  for (std::span rest(stream); is_split_valid && !rest.empty();) {
    const size_t size = std::min(rest.size(), 1 + input.consume_count(255));
    is_split_valid = decoders[1].copy_from(rest.first(size), split_frames).ok();
    rest = rest.subspan(size);
  }
  GYREFS_CHECK(is_valid == is_split_valid);
  GYREFS_CHECK(std::ranges::equal(frames, split_frames, [](const Frame& first, const Frame& second) {
    return first.header == second.header && first.header.size() <= rpc::kMaxHandshakeFrameSize &&
           concatenate_buffers(first.payload).get_view() == concatenate_buffers(second.payload).get_view();
  }));
  return frames;
}

Frame make_frame(FuzzInput& input, const Address& address) {
  proto::RpcHello body;
  body.set_protocol_version(input.consume_number());
  body.set_server_address(address.to_string());
  const rpc::FramePrefix prefix{.type = static_cast<rpc::FrameType>(input.consume_number()),
                                .method_id = rpc::get_method_id<proto::RpcHello>(),
                                .incarnation = static_cast<Incarnation>(input.consume_number())};
  return {input.damage(encode_message(prefix, body))};
}

Task<> send_frames(Simulator& simulator, FuzzInput& input) {
  const Environment environment = simulator.get_environment();
  const Address address{"driver", 7000};
  const auto server = rpc::RpcServer::create(environment, address).value();
  CountingService counter;
  rpc::RpcService service(environment, *server);
  service.add_method(&counter, &CountingService::handle_request);

  const auto connection =
      (co_await environment.runtime.get_network().connect(address, Lane::kControl)).value();
  const bool is_authenticated = input.ConsumeBool();
  if (is_authenticated)
    GYREFS_CHECK((co_await rpc::authenticate_to_server(environment, *connection, address, {})).ok());
  for (size_t count = input.consume_count(4); count > 0; --count)
    connection->send(make_frame(input, address));
  for (Frame& frame : decode_stream(input)) connection->send(std::move(frame));
  co_await simulator.sleep_for(1s);
  GYREFS_CHECK(is_authenticated || counter.call_count == 0);

  rpc::RpcClient client(environment, 1);
  GYREFS_CHECK((co_await client.call<proto::RpcHello>({address}, proto::RpcHello())).ok());
}

}  // namespace

void run_fuzz_case(FuzzInput& input) {
  Simulator simulator;
  simulator.run(send_frames(simulator, input));
}

}  // namespace gyrefs
