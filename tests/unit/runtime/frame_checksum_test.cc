#include <gmock/gmock.h>
#include <sodium.h>

#include <numeric>

#include "base/checksum.h"
#include "simulator/assertions.h"
#include "simulator/frame_bytes.h"

namespace gyrefs {
namespace {

using PayloadKind = PayloadCheck::Kind;

constexpr uint32_t kSectorSeed = 77;

// The payload is two different valid sectors.
Frame make_sector_frame(PayloadKind kind) {
  Frame frame{"header", {}, {kind, kSectorSeed}};
  for (const uint8_t first_byte : {1, 2}) {
    const Buffer sector = Buffer::allocate(kSectorSize);
    std::iota(sector.data(), sector.data() + kSectorSize, first_byte);
    write_sector_checksum(sector.data(), kSectorSeed);
    frame.payload.push_back(sector);
  }
  return frame;
}

// Returns the number of frames in `bytes`, which the decoder gets in parts that are not sector-aligned.
Result<size_t> count_decoded_frames(std::span<const uint8_t> bytes, const FrameKey& key = {}) {
  FrameDecoder decoder;
  decoder.set_key(key);
  std::list<Frame> frames;
  for (size_t offset = 0; offset < bytes.size(); offset += 1500) {
    RETURN_IF_ERROR(
        decoder.copy_from(bytes.subspan(offset, std::min<size_t>(1500, bytes.size() - offset)), frames));
  }
  return frames.size();
}

class FrameChecksumTest : public testing::TestWithParam<PayloadKind> {
 protected:
  std::vector<uint8_t> bytes_ = encode_frames({make_sector_frame(GetParam())});
  const size_t payload_offset_ = bytes_.size() - 2 * kSectorSize;
  const int payload_error_number_ = GetParam() == PayloadKind::kNone ? 0 : EBADMSG;
};
INSTANTIATE_TEST_SUITE_P(PayloadChecks, FrameChecksumTest,
                         testing::Values(PayloadKind::kFrameChecksum, PayloadKind::kSectorChecksums,
                                         PayloadKind::kNone));

TEST_P(FrameChecksumTest, DetectsEveryFlippedBit) {
  EXPECT_EQ(count_decoded_frames(bytes_).value(), 1);
  for (size_t bit = 0; bit < 8 * bytes_.size(); ++bit) {
    bytes_[bit / 8] ^= 1 << bit % 8;
    ASSERT_EQ(get_error_number(count_decoded_frames(bytes_).status()),
              bit / 8 < payload_offset_ ? EBADMSG : payload_error_number_)
        << "bit " << bit;
    bytes_[bit / 8] ^= 1 << bit % 8;
  }
}

TEST_P(FrameChecksumTest, RejectsCorruptSizesBeforeItAwaitsTheirBytes) {
  for (const size_t offset :
       {offsetof(FrameDescriptor, header_size), offsetof(FrameDescriptor, payload_size)}) {
    bytes_[offset + 2] ^= 1;
    EXPECT_ERROR(EBADMSG, count_decoded_frames(std::span(bytes_).first(sizeof(FrameDescriptor))));
    bytes_[offset + 2] ^= 1;
  }
}

TEST_P(FrameChecksumTest, DetectsExchangedValidSectors) {
  uint8_t* const payload = &bytes_[payload_offset_];
  std::swap_ranges(payload, payload + kSectorSize, payload + kSectorSize);
  EXPECT_ERROR(payload_error_number_, count_decoded_frames(bytes_));
}

TEST_P(FrameChecksumTest, DetectsMissingAndRepeatedFrames) {
  const Frame frame = make_sector_frame(GetParam());
  std::vector<uint8_t> stream = encode_frames({frame, frame});
  EXPECT_EQ(count_decoded_frames(stream).value(), 2);
  EXPECT_ERROR(EBADMSG, count_decoded_frames(std::span(stream).last(bytes_.size())));
  std::ranges::copy(bytes_, &stream[bytes_.size()]);
  EXPECT_ERROR(EBADMSG, count_decoded_frames(stream));
}

TEST_P(FrameChecksumTest, DetectsEveryChangedByteOfAnAuthenticatedFrame) {
  const FrameKey key{{1}, 0};
  std::vector<uint8_t> stream = encode_frames({make_sector_frame(GetParam())}, key);
  EXPECT_EQ(count_decoded_frames(stream, key).value(), 1);
  for (uint8_t& byte : stream) {
    byte ^= 1;
    ASSERT_EQ(get_error_number(count_decoded_frames(stream, key).status()), EBADMSG);
    byte ^= 1;
  }
}

TEST_P(FrameChecksumTest, AuthenticationCodeDependsOnTheKeyAndTheFrameIndex) {
  const FrameKey key{{1}, 1};
  const Frame frame = make_sector_frame(GetParam());
  std::vector<uint8_t> stream = encode_frames({frame, frame, frame}, key);
  ASSERT_EQ(stream.size(), 3 * bytes_.size() + 2 * sizeof(AuthenticationCode));
  EXPECT_EQ(count_decoded_frames(stream, key).value(), 3);
  EXPECT_ERROR(EBADMSG, count_decoded_frames(stream, {{2}, 1}));
  std::ranges::copy(std::span(stream).subspan(2 * bytes_.size(), sizeof(AuthenticationCode)),
                    std::span(stream).last(sizeof(AuthenticationCode)).begin());
  EXPECT_ERROR(EBADMSG, count_decoded_frames(stream, key));
}

TEST(AuthenticationCodeTest, EqualsThePoly1305OfLibsodium) {
  const FrameKey key{{1, 2, 3}, 0};
  const std::array<uint8_t, crypto_stream_chacha20_NONCEBYTES> nonce{5};
  std::array<uint8_t, crypto_onetimeauth_KEYBYTES> one_time_key{};
  crypto_stream_chacha20(one_time_key.data(), one_time_key.size(), nonce.data(), key.bytes.data());
  for (const size_t size : {2, 17, 255, 4096, 300001}) {
    const Buffer bytes = Buffer::allocate(size);
    std::iota(bytes.data(), bytes.data() + size, 0);
    AuthenticationCode expected{};
    crypto_onetimeauth(expected.data(), bytes.data(), size, one_time_key.data());
    const Frame frame{std::string(bytes.get_view().substr(1, 1)), {bytes.get_slice(2, size - 2)}};
    EXPECT_EQ(compute_authentication_code(key, 5, std::as_bytes(std::span(bytes.data(), 1)), frame),
              expected);
  }
}

TEST(SectorChecksumTest, RejectsSectorThatChangedBeforeItWasSent) {
  const Frame frame = make_sector_frame(PayloadKind::kSectorChecksums);
  frame.payload[1].data()[100] ^= 1;
  EXPECT_ERROR(EBADMSG, count_decoded_frames(encode_frames({frame})));
}

}  // namespace
}  // namespace gyrefs
