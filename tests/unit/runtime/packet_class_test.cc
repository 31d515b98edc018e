#include "runtime/linux/packet_class.h"

#include <gtest/gtest.h>
#include <linux/pkt_sched.h>

#include <boost/asio/ip/tcp.hpp>

#include "runtime/linux/linux_runtime.h"
#include "runtime/linux/tcp_connection.h"

namespace gyrefs {
namespace {

// The DSCP and the SO_PRIORITY of a socket.
using Marking = std::pair<int, int>;
constexpr Marking kDataMarking{0, TC_PRIO_BESTEFFORT};
constexpr Marking kMessageMarking{20, TC_PRIO_INTERACTIVE};
constexpr Marking kLeaseMarking{36, TC_PRIO_INTERACTIVE};

// The parameter is a loopback address.
class PacketClassTest : public testing::TestWithParam<const char*> {
 protected:
  void SetUp() override {
    using asio::ip::tcp;
    const tcp::endpoint endpoint(asio::ip::make_address(GetParam()), 0);
    is_ipv6 = endpoint.address().is_v6();
    tcp::acceptor acceptor(get_io_context(runtime));
    boost::system::error_code error;
    if (acceptor.open(endpoint.protocol(), error) || acceptor.bind(endpoint, error))
      GTEST_SKIP() << "cannot bind " << GetParam() << ": " << error.message();
    acceptor.listen();
    tcp::socket connecting(get_io_context(runtime));
    connecting.connect(acceptor.local_endpoint());
    tcp::socket accepted = acceptor.accept();
    connecting.non_blocking(true);
    accepted.non_blocking(true);
    client_socket = connecting.release();
    server_socket = accepted.release();
    client = create_tcp_connection(runtime.get_event_loop(), client_socket, Lane::kBulk, "");
    server = create_tcp_connection(runtime.get_event_loop(), server_socket, Lane::kBulk, "");
  }

  Marking get_marking(int socket) const {
    const auto get_option = [socket](int level, int name) {
      int value = -1;
      socklen_t size = sizeof value;
      EXPECT_EQ(getsockopt(socket, level, name, &value, &size), 0);
      return value;
    };
    const int type_of_service =
        is_ipv6 ? get_option(IPPROTO_IPV6, IPV6_TCLASS) : get_option(IPPROTO_IP, IP_TOS);
    return {type_of_service >> 2, get_option(SOL_SOCKET, SO_PRIORITY)};
  }

  // The reply acknowledges all bytes of the requests.
  void answer_requests(int request_count) {
    for (int index = 0; index < request_count; ++index) ASSERT_TRUE(runtime.run(server->receive()));
    server->send({"reply"});
    ASSERT_TRUE(runtime.run(client->receive()));
  }

  LinuxRuntime runtime;
  bool is_ipv6 = false;
  int client_socket = -1;
  int server_socket = -1;
  std::unique_ptr<Connection> client;
  std::unique_ptr<Connection> server;
};
INSTANTIATE_TEST_SUITE_P(Families, PacketClassTest, testing::Values("127.0.0.1", "::1"));

TEST_P(PacketClassTest, OnlyTheDirectionWithDataInFlightHasTheDefaultClass) {
  EXPECT_EQ(get_marking(client_socket), kMessageMarking);
  client->send({"write", {Buffer::allocate_zeroed(16 * kKiB)}});
  client->send({"read"});
  EXPECT_EQ(get_marking(client_socket), kDataMarking);
  answer_requests(2);
  EXPECT_EQ(get_marking(server_socket), kMessageMarking);
  client->send({"read"});
  EXPECT_EQ(get_marking(client_socket), kMessageMarking);
}

TEST_P(PacketClassTest, LeaseConnectionKeepsItsClass) {
  client->raise_priority();
  client->send({"view", {Buffer::allocate_zeroed(kMiB)}});
  EXPECT_EQ(get_marking(client_socket), kLeaseMarking);
  answer_requests(1);
  client->send({"renewal"});
  EXPECT_EQ(get_marking(client_socket), kLeaseMarking);
}

TEST(FrameClassTest, SmallShardIsDataAndLogRecordIsAMessage) {
  Frame frame{"", {Buffer::allocate_zeroed(16 * kKiB)}};
  EXPECT_EQ(classify_frame(frame, Lane::kControl), PacketClass::kMessage);
  frame.payload_check.kind = PayloadCheck::Kind::kSectorChecksums;
  EXPECT_EQ(classify_frame(frame, Lane::kControl), PacketClass::kData);
  EXPECT_EQ(classify_frame({std::string(kMiB, 'x')}, Lane::kControl), PacketClass::kData);
}

}  // namespace
}  // namespace gyrefs
