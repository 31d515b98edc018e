#include "space/row_codec.h"

#include <gtest/gtest.h>

#include <iostream>

#include "test_data.h"

namespace gyrefs::space {
namespace {

constexpr uint64_t kFirstRow = 3;

Range get_all_bytes(const RowBatch& batch) { return batch.layout.get_bytes(batch.rows); }

// The parameters are the numbers of data and parity shards.
class RowCodecTest : public testing::TestWithParam<std::pair<uint32_t, uint32_t>> {
 protected:
  RowBatch encode() const { return encode_rows(layout_, kFirstRow, data_); }
  bool matches_data(const DecodedBytes& decoded) const {
    return decoded.data.get_view().starts_with(data_.get_view());
  }

  const uint32_t parity_count_ = GetParam().second;
  const RegionLayout layout_ = make_layout(GetParam().first, parity_count_);
  const Buffer data_ = make_random_data(1, 5 * layout_.get_row_size() - 17);
};

TEST_P(RowCodecTest, DecodesWithoutAnyParityCountShards) {
  for (uint64_t mask = 0; mask < (uint64_t{1} << layout_.shards.size()); ++mask) {
    const ShardSet absent(mask);
    RowBatch batch = encode();
    for (size_t shard = 0; shard < layout_.shards.size(); ++shard) {
      if (absent[shard]) batch.shards[shard] = {};
    }
    const DecodedBytes decoded = decode_rows(batch, get_all_bytes(batch));
    EXPECT_EQ(matches_data(decoded), absent.count() <= parity_count_) << "absent shards " << mask;
    EXPECT_TRUE(decoded.invalid_shards.none());
    EXPECT_FALSE(decoded.is_lost);
  }
}

TEST_P(RowCodecTest, DecodesEachSectorFromItsOwnShard) {
  const RowBatch encoded = encode();
  for (uint64_t offset = 0; offset + kSectorPayloadSize <= data_.size(); offset += kSectorPayloadSize) {
    const uint64_t begin = get_all_bytes(encoded).begin + offset;
    const Range bytes{begin, begin + kSectorPayloadSize};
    RowBatch batch{layout_, layout_.get_rows(bytes), BufferList(layout_.shards.size())};
    const size_t shard = offset / kSectorPayloadSize % layout_.data_shard_count;
    ASSERT_EQ(get_data_shards(layout_, bytes), ShardSet().set(shard));
    batch.shards[shard] =
        encoded.shards[shard].get_slice((batch.rows.begin - kFirstRow) * kSectorSize, kSectorSize);
    EXPECT_TRUE(decode_rows(batch, bytes).data.get_view() ==
                data_.get_view().substr(offset, kSectorPayloadSize));
  }
}

TEST_P(RowCodecTest, RebuildsDifferentShardsInEachRow) {
  const RowBatch expected = encode();
  const RowBatch batch = encode();
  std::mt19937_64 generator(2);
  for (uint64_t row = 0; row < batch.rows.get_length(); ++row) {
    for (size_t count = 0; count < parity_count_; ++count) {
      batch.shards[(row + count) % layout_.shards.size()]
          .data()[row * kSectorSize + generator() % kSectorSize] ^= 1;
    }
  }
  EXPECT_TRUE(matches_data(decode_rows(batch, get_all_bytes(batch))));
  const RebuiltRows rebuilt = rebuild_rows(batch);
  EXPECT_TRUE(rebuilt.unrecovered_rows.is_empty());
  EXPECT_EQ(rebuilt.rebuilt_rows, find_invalid_rows(batch));
  uint64_t rebuilt_count = 0;
  for (size_t shard = 0; shard < layout_.shards.size(); ++shard) {
    for (const Range& rows : rebuilt.rebuilt_rows[shard].get_ranges()) {
      const uint64_t offset = (rows.begin - kFirstRow) * kSectorSize;
      const uint64_t size = rows.get_length() * kSectorSize;
      EXPECT_TRUE(rebuilt.shards[shard].get_view().substr(offset, size) ==
                  expected.shards[shard].get_view().substr(offset, size));
      rebuilt_count += rows.get_length();
    }
  }
  EXPECT_EQ(rebuilt_count, parity_count_ * batch.rows.get_length());
}

TEST_P(RowCodecTest, ReportsLossBeyondTheParityCount) {
  const RowBatch batch = encode();
  for (size_t shard = 0; shard <= parity_count_; ++shard) batch.shards[shard].data()[kSectorSize] ^= 1;
  const DecodedBytes decoded = decode_rows(batch, get_all_bytes(batch));
  EXPECT_TRUE(decoded.data.is_empty());
  EXPECT_TRUE(decoded.is_lost);
  EXPECT_EQ(rebuild_rows(batch).lost_rows.get_ranges(), (std::vector{Range{kFirstRow + 1, kFirstRow + 2}}));
}

INSTANTIATE_TEST_SUITE_P(Widths, RowCodecTest,
                         testing::ValuesIn(std::vector<std::pair<uint32_t, uint32_t>>{
                             {1, 0}, {3, 0}, {1, 1}, {1, 2}, {2, 1}, {4, 2}, {8, 3}}));

TEST(SectorIdentityTest, RejectsSectorsOfAnotherPosition) {
  const RegionLayout layout = make_layout(1, 1);
  const Buffer data = make_random_data(1, kSectorPayloadSize);
  RegionLayout reformatted = layout;
  ++reformatted.checksum_seed;
  RowBatch batch = encode_rows(layout, kFirstRow, data);
  for (const Buffer& sector : {Buffer::allocate_zeroed(kSectorSize), batch.shards[1],
                               encode_rows(layout, kFirstRow + 1, data).shards[0],
                               encode_rows(make_layout(1, 1, layout.id + 1), kFirstRow, data).shards[0],
                               encode_rows(reformatted, kFirstRow, data).shards[0]}) {
    batch.shards[0] = sector;
    EXPECT_FALSE(find_invalid_rows(batch)[0].is_empty());
    EXPECT_TRUE(find_invalid_rows(batch)[1].is_empty());
  }
}

TEST(ParityTest, FindsValidSectorsOfDifferentData) {
  const RegionLayout layout = make_layout(4, 2);
  RowBatch batch = encode_rows(layout, 0, make_random_data(1, layout.get_row_size()));
  EXPECT_TRUE(find_parity_mismatches(batch).is_empty());
  batch.shards[2] = encode_rows(layout, 0, make_random_data(2, layout.get_row_size())).shards[2];
  EXPECT_EQ(find_parity_mismatches(batch).get_total_length(), 1);
}

// Prints the throughput of `process_piece`, which takes the index of a piece.
void print_throughput(std::string_view name, size_t piece_count, uint64_t piece_size, auto process_piece) {
  constexpr size_t kIterationCount = 4096;
  const auto start_time = std::chrono::steady_clock::now();
  for (size_t index = 0; index < kIterationCount; ++index) process_piece(index % piece_count);
  const Duration duration = std::chrono::steady_clock::now() - start_time;
  std::cout << name << ": " << static_cast<double>(kIterationCount * piece_size) / duration.count()
            << " GB/s\n";
}

// A measurement: run it with --gtest_also_run_disabled_tests. The inputs exceed the CPU caches.
TEST(CodecThroughputTest, DISABLED_MeasuresOneCore) {
  constexpr size_t kPieceCount = 512;
  for (const RegionLayout& layout : {make_layout(4, 2), make_layout(1, 2)}) {
    const uint64_t size = kMiB / layout.get_row_size() * layout.get_row_size();
    BufferList pieces;
    std::vector<RowBatch> batches;
    for (size_t index = 0; index < kPieceCount; ++index) {
      pieces.push_back(make_random_data(index, size));
      batches.push_back(encode_rows(layout, 0, pieces.back()));
    }
    const std::string width = std::to_string(layout.data_shard_count) + "+2 ";
    print_throughput(width + "copy", kPieceCount, size,
                     [&](size_t index) { Buffer::copy_from(pieces[index].get_view()); });
    print_throughput(width + "encode", kPieceCount, size,
                     [&](size_t index) { encode_rows(layout, 0, pieces[index]); });
    const auto decode_piece = [&](size_t index) {
      EXPECT_EQ(decode_rows(batches[index], {0, size}).data.size(), size);
    };
    print_throughput(width + "decode", kPieceCount, size, decode_piece);
    for (RowBatch& batch : batches) batch.shards[0] = batch.shards[1] = {};
    print_throughput(width + "decode without 2 shards", kPieceCount, size, decode_piece);
  }
}

}  // namespace
}  // namespace gyrefs::space
