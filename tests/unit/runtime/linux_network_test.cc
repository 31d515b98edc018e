#include <absl/cleanup/cleanup.h>
#include <gmock/gmock.h>
#include <netinet/in.h>
#include <netinet/tcp.h>
#include <sched.h>

#include <random>

#include "runtime/linux/event_loop.h"
#include "runtime/linux/frame_codec.h"
#include "runtime/linux/linux_runtime.h"
#include "runtime/linux/tcp_network.h"
#include "simulator/assertions.h"

namespace gyrefs {
namespace {

// Returns the same frame for the same `index`. Its payload has up to 3 buffers of at most `max_size` bytes.
Frame make_frame(uint64_t index, size_t max_size) {
  std::mt19937_64 generator(index);
  const auto make_bytes = [&] {
    std::string bytes(generator() % (max_size + 1) >> generator() % 16, '\0');
    for (size_t offset = 0; offset < bytes.size(); offset += 7)
      bytes[offset] = static_cast<char>(generator());
    return bytes;
  };
  Frame frame{make_bytes()};
  for (uint64_t count = generator() % 4; count > 0; --count) {
    frame.payload.push_back(Buffer::copy_from(make_bytes()));
  }
  return frame;
}

bool are_frames_equal(const Frame& received, const Frame& sent) {
  return received.header == sent.header && received.payload.size() <= 1 &&
         concatenate_buffers(received.payload).get_view() == concatenate_buffers(sent.payload).get_view();
}

TEST(FrameCodecTest, ToleratesAnySplitOfTheStream) {
  constexpr uint64_t kFrameCount = 500;
  FrameEncoder encoder;
  for (uint64_t index = 0; index < kFrameCount; ++index) encoder.add_frame(make_frame(index, 300));
  FrameDecoder decoder;
  std::list<Frame> frames;
  std::mt19937_64 generator(1);
  while (!encoder.is_empty()) {
    iovec vector{};
    ASSERT_EQ(encoder.fill_vectors({&vector, 1}).vectors.size(), 1);
    const size_t size = 1 + generator() % vector.iov_len;
    if (decoder.get_frame_size() > 0) {
      EXPECT_GE(decoder.get_missing_size(), vector.iov_len);
      EXPECT_LE(decoder.get_missing_size(), decoder.get_frame_size());
    }
    ASSERT_OK(decoder.copy_from({static_cast<uint8_t*>(vector.iov_base), size}, frames));
    encoder.consume(size);
  }
  ASSERT_EQ(frames.size(), kFrameCount);
  for (uint64_t index = 0; const Frame& frame : frames) {
    EXPECT_TRUE(are_frames_equal(frame, make_frame(index++, 300)));
  }
  EXPECT_ERROR(EBADMSG, decoder.copy_from(std::vector<uint8_t>(sizeof(FrameDescriptor), 0xFF), frames));
}

enum class Transport : uint8_t { kControlLane, kBulkLane, kBulkLaneWithOneCpu, kLocal };

// The runtime reads the affinity of its thread only during its construction.
LinuxRuntime create_runtime(bool has_one_cpu) {
  cpu_set_t original_cpus;
  EXPECT_EQ(sched_getaffinity(0, sizeof original_cpus, &original_cpus), 0);
  const absl::Cleanup restore_affinity = [&] { sched_setaffinity(0, sizeof original_cpus, &original_cpus); };
  cpu_set_t one_cpu{};
  CPU_SET(sched_getcpu(), &one_cpu);
  EXPECT_EQ(sched_setaffinity(0, sizeof one_cpu, has_one_cpu ? &one_cpu : &original_cpus), 0);
  return LinuxRuntime();
}

class LinuxNetworkTest : public testing::TestWithParam<Transport> {
 protected:
  void SetUp() override {
    listener = runtime.get_network().listen({"localhost", 0}).value();
    Network& network = GetParam() == Transport::kLocal ? runtime.get_network() : remote_network;
    const Lane lane = GetParam() == Transport::kControlLane || GetParam() == Transport::kLocal
                          ? Lane::kControl
                          : Lane::kBulk;
    client = runtime.run(network.connect({"localhost", listener->get_port()}, lane)).value();
    server = runtime.run(listener->accept());
  }

  LinuxRuntime runtime = create_runtime(GetParam() == Transport::kBulkLaneWithOneCpu);
  // It does not know the listener, so it connects through the kernel.
  TcpNetwork remote_network{runtime, runtime.get_event_loop()};
  std::unique_ptr<Listener> listener;
  std::unique_ptr<Connection> client;
  std::unique_ptr<Connection> server;
};
INSTANTIATE_TEST_SUITE_P(Transports, LinuxNetworkTest,
                         testing::Values(Transport::kControlLane, Transport::kBulkLane,
                                         Transport::kBulkLaneWithOneCpu, Transport::kLocal));

TEST_P(LinuxNetworkTest, DeliversBacklogInOrderInBothDirections) {
  constexpr uint64_t kFrameCount = 400;
  for (uint64_t index = 0; index < kFrameCount; ++index) {
    client->send(make_frame(index, kMiB));
    server->send(make_frame(index, kMiB));
  }
  // The other direction meanwhile fills its receive queue.
  EXPECT_TRUE(are_frames_equal(runtime.run(client->receive()).value(), make_frame(0, kMiB)));
  for (Connection* connection : {server.get(), client.get()}) {
    for (uint64_t index = connection == client.get() ? 1 : 0; index < kFrameCount; ++index) {
      ASSERT_TRUE(are_frames_equal(runtime.run(connection->receive()).value(), make_frame(index, kMiB)));
    }
  }
}

TEST_P(LinuxNetworkTest, ZeroCopyPayloadsSurviveReuseOfTheirMemory) {
  // More than the socket buffers hold, so that sends are also partial.
  constexpr int kFrameCount = 100;
  const auto make_numbered_frame = [](int index) {
    const Buffer buffer = Buffer::allocate(256 * kKiB);
    std::mt19937 generator(index);
    std::generate_n(buffer.data(), buffer.size(), std::ref(generator));
    buffer.enable_zero_copy();
    EXPECT_TRUE(buffer.get_slice(1, 1).is_zero_copy());
    return Frame{std::to_string(index),
                 {buffer.get_slice(index, 128 * kKiB), buffer.get_slice(0, 100), buffer}};
  };
  for (int index = 0; index < kFrameCount; ++index) {
    client->send(make_numbered_frame(index));
    runtime.run(run_with_timeout(runtime, 1ms, client->receive()));
  }
  for (int index = 0; index < kFrameCount; ++index) {
    ASSERT_TRUE(are_frames_equal(runtime.run(server->receive()).value(), make_numbered_frame(index)));
  }
}

TEST_P(LinuxNetworkTest, CancelledReceiveLosesNothingAndCloseEndsStream) {
  EXPECT_FALSE(runtime.run(run_with_timeout(runtime, 1ms, server->receive())).has_value());
  client->send({"last"});
  client.reset();
  EXPECT_EQ(runtime.run(server->receive()).value().header, "last");
  EXPECT_FALSE(runtime.run(server->receive()).has_value());
  server->send({"discarded"});
  EXPECT_FALSE(runtime.run(server->receive()).has_value());
}

// The reader of a large frame raises the low watermark of its socket, which must not hide what follows.
TEST_P(LinuxNetworkTest, DeliversEachFrameWithoutAFurtherOne) {
  client->set_frame_keys({{1}, 0}, {{2}, 0});
  server->set_frame_keys({{2}, 0}, {{1}, 0});
  for (uint64_t index = 0; index < 20; ++index) {
    const size_t size = index % 2 == 0 ? (index + 1) * 100'001 : index;
    const Frame frame{std::to_string(index), {Buffer::allocate_zeroed(size)}};
    client->send(frame);
    ASSERT_TRUE(are_frames_equal(runtime.run(server->receive()).value(), frame));
  }
}

TEST_P(LinuxNetworkTest, EachSocketHasNoDelay) {
  constexpr int kMaxDescriptor = 1024;
  int socket_count = 0;
  for (int descriptor = STDERR_FILENO + 1; descriptor < kMaxDescriptor; ++descriptor) {
    int value = 0;
    socklen_t size = sizeof value;
    if (getsockopt(descriptor, IPPROTO_TCP, TCP_NODELAY, &value, &size) == 0 && value != 0) ++socket_count;
  }
  // The listener, and both ends of the connection.
  EXPECT_GE(socket_count, GetParam() == Transport::kLocal ? 1 : 3);
}

TEST_P(LinuxNetworkTest, ClosesDuringLargeTransfer) {
  const Buffer payload = Buffer::allocate_zeroed(8 * kMiB);
  for (int index = 0; index < 16; ++index) client->send({"large", {payload}});
  ASSERT_TRUE(runtime.run(server->receive()).has_value());
  server.reset();
  EXPECT_FALSE(runtime.run(client->receive()).has_value());
}

TEST_P(LinuxNetworkTest, ReportsPortInUseAndRefusedConnection) {
  const Address address{"localhost", listener->get_port()};
  const Status status = remote_network.listen(address).status();
  EXPECT_ERROR(EADDRINUSE, status);
  EXPECT_THAT(status.ToString(), testing::HasSubstr(address.to_string()));
  listener.reset();
  EXPECT_FALSE(runtime.run(remote_network.connect(address, Lane::kControl)).ok());
  EXPECT_OK(remote_network.listen(address));
}

}  // namespace
}  // namespace gyrefs
