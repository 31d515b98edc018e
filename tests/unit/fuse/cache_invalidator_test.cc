#include "fuse/supervisor/cache_invalidator.h"

#include <absl/cleanup/cleanup.h>
#include <gtest/gtest.h>
#include <sys/socket.h>
#include <unistd.h>

#include <thread>

#include "simulator/assertions.h"

namespace gyrefs::fuse {
namespace {

TEST(CacheInvalidatorTest, OwnerThatHasNotRunForTheMarginOmitsAReadBeforeFailingIt) {
  constexpr Duration kMargin = 1s;
  const RequestPrefix page_read{
      .header = {.len = sizeof(RequestPrefix), .opcode = FUSE_READ, .unique = 5, .nodeid = 2},
      .read = {.size = 4096}};
  // Each pair has the device and the kernel's end.
  std::array<int, 2> blocking_sockets{};
  std::array<int, 2> reply_sockets{};
  ASSERT_EQ(socketpair(AF_UNIX, SOCK_SEQPACKET, 0, blocking_sockets.data()), 0);
  ASSERT_EQ(socketpair(AF_UNIX, SOCK_SEQPACKET, 0, reply_sockets.data()), 0);
  const absl::Cleanup close_sockets = [&] {
    for (const int socket : {blocking_sockets[0], blocking_sockets[1], reply_sockets[0], reply_sockets[1]})
      close(socket);
  };
  const int device = blocking_sockets[0];

  const std::shared_ptr<SharedState> state = SharedState::create().value();
  state->register_node(page_read.header.nodeid);
  ASSERT_EQ(write(blocking_sockets[1], &page_read, sizeof(page_read)), sizeof(page_read));
  std::array<char, 256> message{};
  std::shared_ptr<RequestSlot> slot;
  ASSERT_OK(state->receive_request(device, message, slot));

  CacheInvalidator invalidator(device, state);
  const auto wait_until_blocked = [&](TimePoint now) {
    while (invalidator.advance(now) != CacheInvalidator::Progress::kBlocked)
      std::this_thread::sleep_for(CacheInvalidator::kPollInterval);
  };
  // The full socket blocks the thread, which has a private descriptor table. Replies go to the other pair.
  size_t message_count = 0;
  while (send(device, "x", 1, MSG_DONTWAIT) == 1) ++message_count;
  invalidator.start(TimePoint(), kMargin);
  wait_until_blocked(TimePoint());
  ASSERT_EQ(dup2(reply_sockets[0], device), device);

  fuse_out_header reply{};
  int poll_count = 0;
  for (; poll_count < 100 && recv(reply_sockets[1], &reply, sizeof(reply), MSG_DONTWAIT) < 0; ++poll_count)
    wait_until_blocked(TimePoint() + kMargin);
  EXPECT_EQ(poll_count, 16);
  EXPECT_EQ(reply.unique, page_read.header.unique);
  EXPECT_EQ(reply.error, -EIO);

  invalidator.cancel();
  for (; message_count > 0; --message_count)
    ASSERT_EQ(read(blocking_sockets[1], message.data(), message.size()), 1);
  while (!invalidator.is_idle()) std::this_thread::sleep_for(CacheInvalidator::kPollInterval);
}

}  // namespace
}  // namespace gyrefs::fuse
