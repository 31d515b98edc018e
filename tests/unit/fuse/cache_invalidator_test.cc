#include "fuse/supervisor/cache_invalidator.h"

#include <gtest/gtest.h>
#include <sys/socket.h>
#include <unistd.h>

#include <thread>

#include "simulator/assertions.h"

namespace gyrefs::fuse {
namespace {

constexpr uint64_t kInvalidatedNodeId = 2;

// A socket replaces the device. While it is full, it blocks the threads as a locked page does.
class CacheInvalidatorTest : public testing::Test {
 protected:
  // Has the device and the kernel's end.
  struct SocketPair {
    SocketPair() { EXPECT_EQ(socketpair(AF_UNIX, SOCK_SEQPACKET, 0, descriptors.data()), 0); }
    SocketPair(const SocketPair&) = delete;
    SocketPair& operator=(const SocketPair&) = delete;
    ~SocketPair() {
      for (const int descriptor : descriptors) close(descriptor);
    }

    std::array<int, 2> descriptors{};
  };

  struct Message {
    fuse_out_header header;
    fuse_notify_inval_inode_out invalidation;
  };

  CacheInvalidatorTest() { state_->register_node(kInvalidatedNodeId); }

  std::shared_ptr<RequestSlot> receive_page_read(uint64_t unique, uint64_t offset) {
    const RequestPrefix page_read{.header = {.len = sizeof(RequestPrefix),
                                             .opcode = FUSE_READ,
                                             .unique = unique,
                                             .nodeid = kInvalidatedNodeId},
                                  .read = {.offset = offset, .size = 4096}};
    EXPECT_EQ(write(sockets_.descriptors[1], &page_read, sizeof(page_read)), sizeof(page_read));
    std::array<char, 256> message{};
    std::shared_ptr<RequestSlot> slot;
    EXPECT_OK(state_->receive_request(device_, message, slot));
    return slot;
  }

  void fill_socket() const {
    while (send(device_, "x", 1, MSG_DONTWAIT) == 1) continue;
  }

  void wait_until_blocked() {
    while (invalidator_.advance(TimePoint::max()) != CacheInvalidator::Progress::kBlocked)
      std::this_thread::sleep_for(CacheInvalidator::kPollInterval);
  }

  // Returns the messages, except those of fill_socket, until all threads have ended.
  std::vector<Message> receive_messages() {
    std::vector<Message> messages;
    for (bool is_idle = false; !is_idle; std::this_thread::sleep_for(CacheInvalidator::kPollInterval)) {
      invalidator_.advance(TimePoint::max());
      is_idle = invalidator_.is_idle();
      Message message{};
      for (ssize_t size = 0;
           (size = recv(sockets_.descriptors[1], &message, sizeof(message), MSG_DONTWAIT)) > 0;) {
        if (size > 1) messages.push_back(message);
      }
    }
    return messages;
  }

  // Returns the invalidated ranges, and expects that no request is answered.
  RangeSet receive_invalidations() {
    RangeSet ranges;
    for (const auto& [header, invalidation] : receive_messages()) {
      EXPECT_EQ(header.unique, 0);
      const auto begin = static_cast<uint64_t>(invalidation.off);
      if (header.error == FUSE_NOTIFY_INVAL_INODE)
        ranges.insert({begin, invalidation.len == 0 ? kInfinity : begin + invalidation.len});
    }
    return ranges;
  }

  SocketPair sockets_;
  const int device_ = sockets_.descriptors[0];
  const std::shared_ptr<SharedState> state_ = SharedState::create().value();
  CacheInvalidator invalidator_{device_, state_};
};

TEST_F(CacheInvalidatorTest, StepsCoverAllPagesExceptThoseOfAWaitingRead) {
  state_->record_cached_pages(kInvalidatedNodeId, kGiB, 3 * kGiB + 4096);
  const std::shared_ptr<RequestSlot> slot = receive_page_read(5, kGiB);
  invalidator_.start();
  EXPECT_EQ(receive_invalidations().get_gaps(kWholeRange), std::vector({Range{kGiB, kGiB + 4096}}));
}

// A reply would block the test on the full socket.
TEST_F(CacheInvalidatorTest, ReadsThatAwaitALeaseCheckAreNeverFailed) {
  constexpr uint64_t kReadCount = 128;
  fill_socket();
  invalidator_.start();
  std::vector<std::shared_ptr<RequestSlot>> slots;
  for (uint64_t index = 0; index < kReadCount; ++index) {
    slots.push_back(receive_page_read(index + 1, index * 4096));
    wait_until_blocked();
  }
  EXPECT_TRUE(receive_invalidations().contains({kReadCount * 4096, kInfinity}));
}

TEST_F(CacheInvalidatorTest, ReadPastItsLeaseCheckIsFailedOnceItHasBlockedSeveralPolls) {
  const std::shared_ptr<RequestSlot> slot = receive_page_read(5, 0);
  slot->set_replying(true);
  fill_socket();
  invalidator_.start();
  wait_until_blocked();
  // The blocked thread has a private descriptor table, so only the replies go to the other pair.
  const SocketPair reply_sockets;
  ASSERT_EQ(dup2(reply_sockets.descriptors[0], device_), device_);
  fuse_out_header reply{};
  int poll_count = 1;
  for (; poll_count < 100 && recv(reply_sockets.descriptors[1], &reply, sizeof(reply), MSG_DONTWAIT) < 0;
       ++poll_count)
    wait_until_blocked();
  EXPECT_EQ(poll_count, CacheInvalidator::kMaxBlockingPollCount);
  EXPECT_EQ(reply.unique, 5);
  EXPECT_EQ(reply.error, -EIO);
  invalidator_.cancel();
  receive_messages();
}

}  // namespace
}  // namespace gyrefs::fuse
