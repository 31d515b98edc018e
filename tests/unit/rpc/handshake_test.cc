#include "rpc/handshake.h"

#include <gmock/gmock.h>
#include <spdlog/sinks/ringbuffer_sink.h>

#include "echo_service.h"
#include "simulator/assertions.h"
#include "simulator/simulator.h"

namespace gyrefs::rpc {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;
using testing::IsEmpty;

// A process with its own configuration and a captured log.
struct Endpoint {
  explicit Endpoint(const Environment& base)
      : environment{base.runtime, base.tasks, config, base.metrics, logger, base.disk_directory} {}

  Config config{.cluster_name = "lab", .cluster_key = {1, 2, 3}};
  std::shared_ptr<spdlog::sinks::ringbuffer_sink_st> log =
      std::make_shared<spdlog::sinks::ringbuffer_sink_st>(100);
  spdlog::logger logger{"test", log};
  Environment environment;
};

class HandshakeTest : public testing::Test {
 protected:
  Result<std::string> run_call() {
    return simulator.run(call_echo(rpc, {address}, make_echo_request("text")));
  }
  std::unique_ptr<Connection> connect() {
    return simulator.run(simulator.get_driver().get_network().connect(address, Lane::kControl)).value();
  }
  // Sends a handshake frame and returns the reply.
  proto::RpcHelloReply exchange_frames(Connection& connection, std::string header) {
    connection.send({std::move(header)});
    proto::RpcHelloReply reply;
    EXPECT_TRUE(parse_frame(simulator.run(connection.receive()).value(), FrameType::kHelloReply, reply));
    return reply;
  }
  std::string encode_hello(uint32_t version, const Address& server_address) const {
    proto::RpcHello hello;
    hello.set_protocol_version(version);
    hello.set_cluster_name(client.config.cluster_name);
    hello.set_server_address(server_address.to_string());
    return encode_message({.type = FrameType::kHello}, hello);
  }
  void expect_logged_refusal(const std::string& reason) {
    for (int attempt = 0; attempt < 20; ++attempt) {
      const auto result = run_call();
      EXPECT_ERROR(ClusterError::kUnreachable, result);
      EXPECT_THAT(result.status().ToString(), HasSubstr(reason));
    }
    EXPECT_THAT(client.log->last_formatted(), ElementsAre(HasSubstr(reason)));
    EXPECT_THAT(server.log->last_formatted(), ElementsAre(HasSubstr(reason)));
    EXPECT_THAT(history.started, IsEmpty());
  }

  const Address address{"driver", 7000};
  Simulator simulator{1};
  Endpoint server{simulator.get_environment()};
  Endpoint client{simulator.get_environment()};
  EchoService::History history;
  std::unique_ptr<RpcServer> rpc_server = RpcServer::create(server.environment, address).value();
  EchoService service{server.environment, *rpc_server, &history};
  RpcClient rpc{client.environment, 1};
};

TEST_F(HandshakeTest, RefusesOtherKey) {
  client.config.cluster_key.back() ^= 1;
  expect_logged_refusal("different cluster keys");
  simulator.run_for(RateLimitedLog::kInterval);
  EXPECT_ERROR(ClusterError::kUnreachable, run_call());
  EXPECT_THAT(server.log->last_formatted().at(1), HasSubstr("19 more refused connections"));
  client.config = server.config;
  EXPECT_OK(run_call());
}

TEST_F(HandshakeTest, RefusesOtherClusterAndLogsItsNameOnOneLine) {
  client.config.cluster_name = "other\n\xff";
  expect_logged_refusal("belongs to cluster 'other?\?'");
}

TEST_F(HandshakeTest, RefusesOtherVersionsAndBoundsTheLog) {
  for (uint32_t version = 100; version < 150; ++version) {
    EXPECT_THAT(exchange_frames(*connect(), encode_hello(version, address)).refusal_reason(),
                HasSubstr(fmt::format("protocol version {}, but", version)));
  }
  EXPECT_EQ(server.log->last_formatted().size(), RateLimitedLog::kMaxMessageCount);
}

TEST_F(HandshakeTest, RefusesHelloForOtherServer) {
  EXPECT_THAT(exchange_frames(*connect(), encode_hello(kProtocolVersion, {"other", 7000})).refusal_reason(),
              HasSubstr("connected to other:7000"));
}

TEST_F(HandshakeTest, RunsNoRequestBeforeTheProof) {
  const std::string request = encode_message(
      {.type = FrameType::kRequest, .method_id = get_method_id<decltype(make_echo_request(""))>()},
      make_echo_request("early"));
  EXPECT_THAT(exchange_frames(*connect(), request).refusal_reason(), HasSubstr("malformed"));
  const auto connection = connect();
  EXPECT_THAT(exchange_frames(*connection, encode_hello(kProtocolVersion, address)).proof(), IsEmpty());
  EXPECT_THAT(exchange_frames(*connection, request).refusal_reason(), HasSubstr("malformed"));
  connection->send({request});
  EXPECT_FALSE(simulator.run(connection->receive()).has_value());
  EXPECT_THAT(history.started, IsEmpty());
}

TEST_F(HandshakeTest, ClosesAuthenticatedConnectionAfterMalformedFrame) {
  const auto connection = connect();
  ASSERT_OK(simulator.run(authenticate_to_server(client.environment, *connection, address, {})));
  connection->send({"short"});
  EXPECT_FALSE(simulator.run(connection->receive()).has_value());
  EXPECT_OK(run_call());
}

// Forwards the four frames of a handshake, and records them.
Task<> record_handshake(Connection& client_side, Connection& server_side, std::vector<Frame>& frames) {
  for (int index = 0; index < 4; ++index) {
    const bool is_from_client = index % 2 == 0;
    frames.push_back((co_await (is_from_client ? client_side : server_side).receive()).value());
    (is_from_client ? server_side : client_side).send(frames.back());
  }
}

TEST_F(HandshakeTest, BothSidesRefuseRecordedProofs) {
  Network& network = simulator.get_driver().get_network();
  const Address mock_address{"driver", 7001};
  const auto listener = network.listen(mock_address).value();
  const auto first = simulator.run(network.connect(mock_address, Lane::kControl)).value();
  const auto accepted_first = simulator.run(listener->accept());
  const auto upstream = connect();
  std::vector<Frame> frames;
  TaskGroup recorder(simulator.get_driver());
  recorder.spawn(record_handshake(*accepted_first, *upstream, frames));
  ASSERT_OK(simulator.run(authenticate_to_server(client.environment, *first, address, {})));

  const auto connection = connect();
  exchange_frames(*connection, frames[0].header);
  EXPECT_THAT(exchange_frames(*connection, frames[2].header).refusal_reason(), HasSubstr("cluster keys"));

  const auto second = simulator.run(network.connect(mock_address, Lane::kControl)).value();
  const auto accepted_second = simulator.run(listener->accept());
  accepted_second->send(frames[1]);
  accepted_second->send(frames[3]);
  EXPECT_THAT(simulator.run(authenticate_to_server(client.environment, *second, address, {})).ToString(),
              HasSubstr("the server did not prove"));
}

TEST_F(HandshakeTest, IdleConnectionsEvictOnlyThoseOfTheirHostAndExpire) {
  const auto slow_connection = connect();
  const TimePoint start = simulator.get_time();
  constexpr size_t kIdleCount = HandshakeLimiter::kMaxHandshakeCount + 100;
  size_t closed_count = 0;
  const auto hold_connection = [&](Runtime& runtime) -> Task<> {
    const auto connection = (co_await runtime.get_network().connect(address, Lane::kControl)).value();
    co_await connection->receive();
    ++closed_count;
  };
  simulator.add_process("other").start([&](Environment environment) -> Task<> {
    TaskGroup connections(environment.runtime);
    for (size_t index = 0; index < kIdleCount; ++index)
      connections.spawn(hold_connection(environment.runtime));
    co_await connections.join();
  });
  simulator.run_for(1s);
  EXPECT_EQ(closed_count, 101);
  EXPECT_OK(run_call());
  EXPECT_OK(simulator.run(authenticate_to_server(client.environment, *slow_connection, address, {})));
  simulator.run_for(start + HandshakeLimiter::kTimeout + 1s - simulator.get_time());
  EXPECT_EQ(closed_count, kIdleCount);
}

}  // namespace
}  // namespace gyrefs::rpc
