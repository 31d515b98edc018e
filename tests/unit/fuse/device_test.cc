#include "fuse/channel/device.h"

#include <gtest/gtest.h>
#include <sys/mman.h>
#include <sys/socket.h>
#include <unistd.h>

#include <array>

#include "base/types.h"
#include "simulator/assertions.h"

namespace gyrefs::fuse {
namespace {

constexpr size_t kLargeSize = ReceiveBufferPool::kLargeWriteSize;

// A packet socket keeps message boundaries, as /dev/fuse does.
class DeviceTest : public testing::Test {
 protected:
  void SetUp() override {
    ASSERT_EQ(socketpair(AF_UNIX, SOCK_SEQPACKET | SOCK_NONBLOCK, 0, sockets_.data()), 0);
    device_.emplace(sockets_[0], 16 * kMiB, SharedState::create().value());
  }
  void TearDown() override { close(sockets_[1]); }

  Result<Request> transfer_message(const std::string& message) {
    EXPECT_EQ(write(sockets_[1], message.data(), message.size()), message.size());
    return device_->read_request();
  }
  Result<Request> transfer_request(uint32_t opcode, const std::string& body) {
    const fuse_in_header header{.len = static_cast<uint32_t>(sizeof(header) + body.size()), .opcode = opcode};
    return transfer_message(std::string(get_structure_bytes(header)) + body);
  }
  Buffer transfer_write(const std::string& data) {
    const fuse_write_in input{};
    return transfer_request(FUSE_WRITE, std::string(get_structure_bytes(input)) + data).value().write_data;
  }
  std::string receive_reply() {
    std::string message(64 * kKiB, '\0');
    return message.substr(0, read(sockets_[1], message.data(), message.size()));
  }

  std::array<int, 2> sockets_{};
  std::optional<Device> device_;
};

TEST_F(DeviceTest, KeepsDataOfConcurrentWritesApart) {
  const std::array<std::string, 4> contents{std::string(kLargeSize, 'a'), "small",
                                            std::string(kLargeSize + 1, 'b'), "other"};
  BufferList buffers;
  for (const std::string& content : contents) buffers.push_back(transfer_write(content));
  device_.reset();
  for (size_t index = 0; index < contents.size(); ++index)
    EXPECT_EQ(buffers[index].get_view(), contents[index]);
  EXPECT_EQ(reinterpret_cast<uintptr_t>(buffers[0].data()) % kSectorSize, 0);
}

TEST_F(DeviceTest, ReusesRegionUntilMemoryIsReleased) {
  uint8_t* const address = transfer_write(std::string(kLargeSize, 'a')).data();
  const Buffer small = transfer_write("small");
  EXPECT_EQ(transfer_write(std::string(kLargeSize, 'b')).data(), address);
  device_->release_memory();
  unsigned char is_resident = 0;
  EXPECT_EQ(mincore(address, 1, &is_resident), -1);
  EXPECT_EQ(small.get_view(), "small");
}

TEST_F(DeviceTest, RejectsMalformedRequests) {
  EXPECT_ERROR(EAGAIN, device_->read_request());
  EXPECT_ERROR(EPROTO, transfer_message("short"));
  EXPECT_ERROR(EPROTO, transfer_message(std::string(100, '\0')));
  EXPECT_ERROR(EPROTO, transfer_request(FUSE_WRITE, "short"));
}

TEST_F(DeviceTest, ReadsMissingArgumentsAsZero) {
  const Request request = transfer_request(FUSE_RENAME, std::string("a\0bc", 4)).value();
  EXPECT_EQ(request.get_string(), "a");
  EXPECT_EQ(request.get_string(2), "bc");
  EXPECT_EQ(request.get_string(100), "");
  EXPECT_EQ(request.get_argument<fuse_rename2_in>().flags, 0);
}

TEST_F(DeviceTest, SendsErrorAsHeaderOnly) {
  ASSERT_OK(device_->send_reply(5, make_error(ENOENT)));
  EXPECT_EQ(receive_reply(), get_structure_bytes(fuse_out_header{sizeof(fuse_out_header), -ENOENT, 5}));
}

TEST_F(DeviceTest, SendsMoreBuffersThanWritevAccepts) {
  ASSERT_OK(device_->send_reply(5, BufferList(3000, Buffer::copy_from("x"))));
  EXPECT_EQ(receive_reply().substr(sizeof(fuse_out_header)), std::string(3000, 'x'));
}

}  // namespace
}  // namespace gyrefs::fuse
