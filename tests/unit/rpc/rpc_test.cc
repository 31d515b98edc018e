#include <gmock/gmock.h>

#include "echo_service.h"
#include "simulator/assertions.h"
#include "simulator/disabled_guard.h"
#include "simulator/simulator.h"

namespace gyrefs::rpc {
namespace {

constexpr Duration kDefaultPeerTimeout = LeaseTiming(kDefaultLeaseDuration).peer_timeout;

using testing::ElementsAre;

class RpcFixture {
 public:
  explicit RpcFixture(uint64_t seed = 1) : simulator(seed) {
    server_process.start([this](Environment environment) -> Task<> {
      const auto server = RpcServer::create(environment, address).value();
      server->set_incarnation(7, [](Incarnation caller) { return caller == 13; });
      const EchoService service(environment, *server, &history);
      co_await wait_forever();
    });
    simulator.run_for(1ms);
  }

  Task<Result<std::string>> start_call(std::string text, Duration delay = {}, CallOptions options = {}) {
    return call_echo(client, {address}, make_echo_request(std::move(text), delay), std::move(options));
  }
  Result<std::string> run_call(std::string text, Duration delay = {}, CallOptions options = {}) {
    return simulator.run(start_call(std::move(text), delay, std::move(options)));
  }
  // Returns the virtual time that a call takes to fail with kUnreachable.
  Duration measure_failure(Lane lane) {
    const TimePoint start = simulator.get_time();
    EXPECT_ERROR(ClusterError::kUnreachable, run_call("unanswered", 1h, {.lane = lane}));
    return simulator.get_time() - start;
  }

  const Address address{"server", 7000};
  EchoService::History history;
  Simulator simulator;
  SimulatedNetwork& network = simulator.get_network();
  SimulatedProcess& server_process = simulator.add_process("server");
  RpcClient client{simulator.get_environment(), 5};
};

class RpcTest : public testing::Test, public RpcFixture {};
class RpcLaneTest : public testing::TestWithParam<Lane>, public RpcFixture {};
INSTANTIATE_TEST_SUITE_P(Lanes, RpcLaneTest, testing::Values(Lane::kControl, Lane::kBulk));

TEST_P(RpcLaneTest, ReturnsReplyAndPayload) {
  Buffer reply_payload;
  const BufferList payload{Buffer::copy_from("ab"), Buffer::copy_from("cd")};
  EXPECT_EQ(*run_call("text", {}, {.lane = GetParam(), .payload = payload, .reply_payload = &reply_payload}),
            "text");
  EXPECT_EQ(reply_payload.get_view(), "abcd");
  EXPECT_EQ(history.last_caller, 5);
}

TEST_P(RpcLaneTest, WaitsForSlowHandler) { EXPECT_OK(run_call("slow", 10min, {.lane = GetParam()})); }

TEST_P(RpcLaneTest, DetectsPausedPeer) {
  ASSERT_OK(run_call("first", {}, {.lane = GetParam()}));
  server_process.pause();
  const Duration delay = measure_failure(GetParam());
  EXPECT_GE(delay, kDefaultPeerTimeout);
  EXPECT_LE(delay, kDefaultPeerTimeout + 1s);
  server_process.resume();
  EXPECT_OK(run_call("again", {}, {.lane = GetParam()}));
}

TEST_P(RpcLaneTest, DetectsPowerLossAndReconnects) {
  simulator.schedule_after(10s, [&] { server_process.crash(CrashKind::kPowerLoss); });
  EXPECT_LE(measure_failure(GetParam()), 11s + kDefaultPeerTimeout);
  EXPECT_LE(measure_failure(GetParam()), kDefaultPeerTimeout);
  server_process.restart();
  EXPECT_OK(run_call("again", {}, {.lane = GetParam()}));
}

TEST_P(RpcLaneTest, SurvivesPausesOfTheCaller) {
  for (int index = 0; index < 10; ++index) {
    simulator.schedule_after(index * 20s + 1500ms, [&] { simulator.get_driver().pause(); });
    simulator.schedule_after(index * 20s + 21s, [&] { simulator.get_driver().resume(); });
  }
  EXPECT_OK(run_call("slow", 5min, {.lane = GetParam()}));
}

TEST_F(RpcTest, SurvivesBusyBulkLane) {
  network.get_options().bytes_per_second = 100 * kKiB;
  EXPECT_OK(run_call("large", {}, {.lane = Lane::kBulk, .payload = {Buffer::allocate_zeroed(kMiB)}}));
  EXPECT_GT(simulator.get_time(), TimePoint(20s));
}

TEST_F(RpcTest, FailsAtOnceIfPeerIsKilled) {
  simulator.schedule_after(100ms, [&] { server_process.crash(); });
  EXPECT_LT(measure_failure(Lane::kControl), 110ms);
  EXPECT_LT(measure_failure(Lane::kControl), 10ms);
}

TEST_F(RpcTest, ReturnsHandlerError) {
  const auto result = simulator.run(call_echo(client, {address}, make_echo_request("full", {}, ENOSPC)));
  EXPECT_ERROR(ENOSPC, result);
  EXPECT_EQ(result.status().message(), "full");
}

TEST_F(RpcTest, RefusesOversizedPayload) {
  EXPECT_ERROR(EMSGSIZE, run_call("large", {}, {.payload = {Buffer::allocate(Frame::kMaxPartSize + 1)}}));
}

TEST_F(RpcTest, ChecksMethodIncarnationAndFence) {
  RpcClient fenced_client(simulator.get_environment(), 13);
  EXPECT_ERROR(ClusterError::kUnreachable, simulator.run(client.call<EchoReply>({address}, EchoReply())));
  EXPECT_ERROR(ClusterError::kUnreachable,
               simulator.run(call_echo(client, {address, 8}, make_echo_request("other"))));
  EXPECT_ERROR(ClusterError::kUnreachable,
               simulator.run(call_echo(fenced_client, {address, 7}, make_echo_request("fenced"))));
  EXPECT_OK(simulator.run(call_echo(fenced_client, {address}, make_echo_request("any"))));
  EXPECT_OK(simulator.run(call_echo(client, {address, 7}, make_echo_request("match"))));
  EXPECT_THAT(history.started, ElementsAre("any", "match"));
}

TEST_F(RpcTest, CancelledServiceFailsItsCalls) {
  TaskGroup group(simulator.get_environment().tasks);
  const auto server = RpcServer::create(simulator.get_environment(), {"driver", 0}).value();
  const EchoService service(simulator.get_environment().with_tasks(group), *server, &history);
  simulator.schedule_after(1s, [&] { group.cancel(); });
  for (const char* text : {"running", "withdrawn"}) {
    EXPECT_ERROR(ClusterError::kUnreachable,
                 simulator.run(call_echo(client, {server->get_address()}, make_echo_request(text, 1min))));
  }
  EXPECT_THAT(history.started, ElementsAre("running"));
  EXPECT_ERROR(EADDRINUSE, RpcServer::create(simulator.get_environment(), server->get_address()));
}

TEST_F(RpcTest, DrainWaitsForHandlerOfBrokenConnection) {
  EXPECT_ERROR(ETIMEDOUT, run_call("slow", 1min, {.timeout = 1s}));
  network.reset_connections(server_process);
  simulator.run_for(1s);
  EXPECT_OK(simulator.run(client.drain(address, Lane::kControl)));
  EXPECT_THAT(history.finished, ElementsAre("slow"));
}

TEST_F(RpcTest, PingWaitsForTheDeliveryOfEarlierRequestsButNotForTheirHandlers) {
  network.get_options().bytes_per_second = kMiB;
  const Buffer payload = Buffer::allocate_zeroed(kMiB);
  EXPECT_ERROR(ETIMEDOUT,
               run_call("large", 1min, {.lane = Lane::kBulk, .timeout = 100ms, .payload = {payload}}));
  EXPECT_OK(simulator.run(client.ping(address, Lane::kControl, 100ms)));
  EXPECT_ERROR(ETIMEDOUT, simulator.run(client.ping(address, Lane::kBulk, 100ms)));
  EXPECT_OK(simulator.run(client.ping(address, Lane::kBulk)));
  EXPECT_THAT(history.started, ElementsAre("large"));
  EXPECT_TRUE(history.finished.empty());
}

TEST_F(RpcTest, BoundsPayloadsOfUnfinishedCalls) {
  const Buffer payload = Buffer::allocate_zeroed(Frame::kMaxPartSize);
  for (int index = 0; index < 5; ++index) {
    EXPECT_ERROR(ETIMEDOUT,
                 run_call("large", 10s, {.lane = Lane::kBulk, .timeout = 1s, .payload = {payload}}));
  }
  EXPECT_EQ(history.started.size(), 4);
  EXPECT_OK(simulator.run(client.drain(address, Lane::kBulk)));
  EXPECT_EQ(history.finished.size(), 5);
}

TEST_F(RpcTest, IdleClientHasNoEvents) {
  ASSERT_OK(run_call("text"));
  simulator.run_for(2min);
  const uint64_t event_count = simulator.get_event_count();
  simulator.run_for(1h);
  EXPECT_EQ(simulator.get_event_count(), event_count);
  EXPECT_OK(run_call("again"));
}

// Returns whether a request that a partition held started after a successful drain.
bool starts_after_drain(uint64_t seed) {
  RpcFixture fixture(seed);
  EXPECT_OK(fixture.run_call("first"));
  fixture.network.partition_one_way("driver", "server");
  EXPECT_ERROR(ClusterError::kUnreachable, fixture.run_call("held"));
  fixture.network.heal_all();
  EXPECT_OK(fixture.simulator.run(fixture.client.drain(fixture.address, Lane::kControl)));
  const size_t start_count = fixture.history.started.size();
  fixture.simulator.run_for(1min);
  return fixture.history.started.size() != start_count;
}

TEST(RpcDrainTest, NewConnectionSupersedesHeldFrames) {
  int detection_count = 0;
  for (uint64_t seed = 0; seed < 50; ++seed) {
    EXPECT_FALSE(starts_after_drain(seed)) << "seed " << seed;
    const DisabledGuard guard("superseded_connection");
    detection_count += starts_after_drain(seed) ? 1 : 0;
  }
  EXPECT_GT(detection_count, 0);
}

TEST_P(RpcLaneTest, CorruptFramesFailCallsAtOnceAndReachNoHandler) {
  const std::string text(100, 't');
  const Buffer payload = Buffer::copy_from(std::string(100, 'p'));
  network.get_options().bit_flip_probability = 0.1;
  uint64_t failure_count = 0;
  for (int index = 0; index < 1000; ++index) {
    Buffer reply_payload;
    const auto result = run_call(
        text, {}, {.lane = GetParam(), .timeout = 1s, .payload = {payload}, .reply_payload = &reply_payload});
    if (result.ok()) {
      EXPECT_EQ(*result, text);
      EXPECT_EQ(reply_payload.get_view(), payload.get_view());
    } else {
      EXPECT_ERROR(ClusterError::kUnreachable, result);
      ++failure_count;
    }
  }
  simulator.run_for(1ms);
  EXPECT_THAT(history.started, testing::Each(text));
  EXPECT_GT(failure_count, 100);
  EXPECT_EQ(simulator.get_counter_total("rpc_corrupt_frames"), failure_count);
  EXPECT_EQ(simulator.get_counter_total("rpc_refused_connections"), 0);
}

TEST(RpcOrderTest, HandlersStartOnceAndInOrderUnderFaults) {
  for (uint64_t seed = 0; seed < 100; ++seed) {
    RpcFixture fixture(seed);
    fixture.network.get_options() = {.long_delay_probability = 0.01,
                                     .maximum_long_delay = 8s,
                                     .reset_probability = 0.01,
                                     .refusal_probability = 0.1};
    const auto check_call = [&](std::string text) -> Task<> {
      const auto result = co_await fixture.start_call(text, fixture.simulator.get_random_duration({}, 1s));
      result.ok() ? [&] { EXPECT_EQ(*result, text); }()
                  : [&] { EXPECT_ERROR(ClusterError::kUnreachable, result); }();
    };
    fixture.simulator.run([&]() -> Task<> {
      TaskGroup calls(fixture.simulator.get_driver());
      for (int index = 1000; index < 1300; ++index) {
        calls.spawn(check_call(std::to_string(index)));
        co_await fixture.simulator.sleep_for(100ms);
      }
      co_await calls.join();
    });
    const std::vector<std::string>& started = fixture.history.started;
    EXPECT_GT(started.size(), 50);
    EXPECT_EQ(std::ranges::adjacent_find(started, std::greater_equal()), started.end()) << "seed " << seed;
  }
}

}  // namespace
}  // namespace gyrefs::rpc
