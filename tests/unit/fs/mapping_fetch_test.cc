#include "file_system_fixture.h"
#include "fs/client/mapping_window.h"

namespace gyrefs::fs {
namespace {

// A file with one mapping at each even offset.
class MappingFetchTest : public FileSystemFixture {
 protected:
  static constexpr uint64_t kMappingCount = 3000;

  MappingFetchTest() {
    for (uint64_t index = 0; index < kMappingCount; ++index)
      nodes_[0].write(inode_, 2 * index, get_contents(index));
    simulator_.run_for(1s);
  }

  static std::string get_contents(uint64_t index) { return {static_cast<char>(1 + index % 100)}; }

  // Reads every `stride`th mapping on `node`, and returns the number of mappings that this has fetched.
  uint64_t read_with_stride(TestNode& node, uint64_t stride) {
    const uint64_t initial_count = simulator_.get_counter_total("fetched_mapping_count");
    const FileHandle file = node.get_handle(inode_);
    for (uint64_t index = 0; index < kMappingCount; index += stride) {
      const auto data = node.run([&](FileSystem& fs) { return fs.read(file, 2 * index, 1); });
      EXPECT_EQ(concatenate_buffers(data.value()).get_view(), get_contents(index));
    }
    return simulator_.get_counter_total("fetched_mapping_count") - initial_count;
  }

  const InodeId inode_ = nodes_[0].create_file("file");
};

TEST_F(MappingFetchTest, OnlyLongStridesFetchSingleMappings) {
  // Of ten reads, the first four get short replies.
  EXPECT_EQ(read_with_stride(nodes_[1], 300), 4 * 32 + 6);
  // After a short reply, each one serves three of thirty reads. The last one ends with the file.
  EXPECT_EQ(read_with_stride(nodes_[2], 100), 32 + 9 * 256 + 200);
}

// The ranks of a mount read adjacent mappings in each step, all at once or one after another.
class AdjacentReaderTest : public MappingFetchTest, public testing::WithParamInterface<bool> {};

TEST_P(AdjacentReaderTest, RanksOfAMountShareTheirFetches) {
  constexpr uint64_t kRankCount = 8;
  constexpr uint64_t kStride = 300;
  constexpr uint64_t kStepCount = 40;
  constexpr uint64_t kWarmUpStepCount = 10;
  for (uint64_t index = kMappingCount; index < kStepCount * kStride; ++index)
    nodes_[0].write(inode_, 2 * index, get_contents(index));
  TestNode& node = nodes_[1];
  std::vector<FileHandle> files;
  while (files.size() < kRankCount)
    files.push_back(node.run([&](FileSystem& fs) { return fs.open(inode_, OpenMode::kReadable); }).value());
  const auto read_steps = [&](uint64_t begin, uint64_t end) {
    for (uint64_t step = begin; step < end; ++step) {
      std::map<uint64_t, std::shared_ptr<std::optional<Result<BufferList>>>> results;
      for (uint64_t position = 0; position < kRankCount; ++position) {
        // Each step has another order.
        const uint64_t rank = (3 * position + step) % kRankCount;
        const uint64_t index = step * kStride + rank;
        results[index] = node.start([=](FileSystem& fs) { return fs.read(files[rank], 2 * index, 2); });
        if (!GetParam()) wait_until([&] { return results[index]->has_value(); });
      }
      for (const auto& [index, result] : results) {
        wait_until([&] { return result->has_value(); });
        EXPECT_EQ(concatenate_buffers(result->value().value()).get_view(), get_contents(index) + '\0');
      }
    }
    return std::pair(simulator_.get_counter_total("mapping_fetch_count"),
                     simulator_.get_counter_total("fetched_mapping_count"));
  };
  const auto [initial_fetch_count, initial_mapping_count] = read_steps(0, kWarmUpStepCount);
  const auto [fetch_count, mapping_count] = read_steps(kWarmUpStepCount, kStepCount);
  EXPECT_LE(fetch_count - initial_fetch_count, (kStepCount - kWarmUpStepCount) * 5 / 4);
  EXPECT_LT(mapping_count - initial_mapping_count, (kStepCount - kWarmUpStepCount) * kStride / 2);
}

INSTANTIATE_TEST_SUITE_P(IsConcurrent, AdjacentReaderTest, testing::Bool());

TEST_F(MappingFetchTest, NewMetanodeReadsThePagesOfWaitingRequestsTogether) {
  constexpr uint64_t kReaderCount = 24;
  constexpr uint64_t kStride = 500;
  for (uint64_t index = kMappingCount; index < kReaderCount * kStride; ++index)
    nodes_[0].write(inode_, 2 * index, std::string(1, 'x'));
  nodes_[0].shut_down();
  TestNode& node = nodes_[1];
  std::vector<FileHandle> files;
  while (files.size() < kReaderCount)
    files.push_back(node.run([&](FileSystem& fs) { return fs.open(inode_, OpenMode::kReadable); }).value());
  const auto measure_reads = [&](uint64_t begin, uint64_t end) {
    const TimePoint start_time = simulator_.get_time();
    std::vector<std::shared_ptr<std::optional<Result<BufferList>>>> results;
    for (uint64_t reader = begin; reader < end; ++reader)
      results.push_back(
          node.start([=](FileSystem& fs) { return fs.read(files[reader], 2 * reader * kStride, 1); }));
    for (const auto& result : results) {
      wait_until([&] { return result->has_value(); });
      EXPECT_EQ(get_total_size(result->value().value()), 1);
    }
    return simulator_.get_time() - start_time;
  };
  measure_reads(0, 1);
  const Duration single_read_duration = measure_reads(1, 2);
  const uint64_t initial_page_count = simulator_.get_counter_total("page_read_count");
  const Duration duration = measure_reads(2, kReaderCount);
  EXPECT_GE(simulator_.get_counter_total("page_read_count") - initial_page_count, kReaderCount - 2);
  EXPECT_LT(duration, 6 * single_read_duration);
}

TEST_F(MappingFetchTest, FirstLargeReadFetchesTheMappingsOfTheRanksOnBothSides) {
  const InodeId inode = nodes_[0].create_file("large");
  for (uint64_t index = 0; index < 100; ++index) nodes_[0].write(inode, index * kMiB, get_contents(index));
  nodes_[0].shut_down();
  const uint64_t initial_count = simulator_.get_counter_total("mapping_fetch_count");
  for (const uint64_t index : {40, 0, 20, 60}) {
    const FileHandle file =
        nodes_[1].run([&](FileSystem& fs) { return fs.open(inode, OpenMode::kReadable); }).value();
    const auto data = nodes_[1].run([&](FileSystem& fs) { return fs.read(file, index * kMiB, kMiB); });
    EXPECT_TRUE(concatenate_buffers(data.value()).get_view() ==
                get_contents(index) + std::string(kMiB - 1, '\0'));
  }
  EXPECT_EQ(simulator_.get_counter_total("mapping_fetch_count"), initial_count + 1);
}

TEST_F(MappingFetchTest, FirstLargeReadBehindDenseMappingsNeedsOneMoreFetch) {
  nodes_[0].write(inode_, 2 * kMiB, "x");
  nodes_[0].shut_down();
  const uint64_t initial_count = simulator_.get_counter_total("mapping_fetch_count");
  const FileHandle file = nodes_[1].get_handle(inode_);
  const auto data = nodes_[1].run([&](FileSystem& fs) { return fs.read(file, kMiB + 1, kMiB); });
  EXPECT_TRUE(concatenate_buffers(data.value()).get_view() == std::string(kMiB - 1, '\0') + "x");
  EXPECT_EQ(simulator_.get_counter_total("mapping_fetch_count"), initial_count + 2);
}

TEST(MappingWindowTest, MarginVanishesWithoutNeighbors) {
  MappingWindow window;
  window.record_full_reply(256'000, 256);
  MappingSet mappings;
  mappings.fill({.range = {0, 1000}});
  EXPECT_EQ(window.plan_fetch({1000, 2000}, mappings, 4).range, (Range{1000, 3000}));
  const Range gap{1'000'000, 1'001'000};
  for (int count = 0; count < 200; ++count) window.plan_fetch(gap, mappings, 4);
  EXPECT_EQ(window.plan_fetch(gap, mappings, 4).range, gap);
}

TEST(MappingWindowTest, MarginShrinksIfItAloneFillsAReply) {
  MappingWindow window;
  window.record_full_reply(256'000, 256);
  MappingSet mappings;
  mappings.fill({.range = {1'001'000, 1'002'000}});
  const Range gap{1'000'000, 1'001'000};
  for (int count = 0; count < 20; ++count) window.plan_fetch(gap, mappings, 4);
  window.record_full_reply(512, 256);
  EXPECT_GT(window.plan_fetch(gap, mappings, 4).range.begin + 512, gap.begin);
}

TEST_F(MappingFetchTest, ReadOfMoreMappingsThanTheCacheKeepsMakesProgress) {
  TestNode& node = nodes_[1];
  const FileHandle file = node.get_handle(inode_);
  const InodeReference inode = node.get_instance().get_inodes().get(inode_);
  const auto data = node.start([=](FileSystem& fs) { return fs.read(file, 0, 2 * kMappingCount); });
  wait_until([&] {
    // As each concurrent read does, with a higher limit.
    inode->contents.trim_mappings(1000 * sizeof(Mapping), inode->dirty, 0);
    return data->has_value();
  });
  std::string expected(2 * kMappingCount - 1, '\0');
  for (uint64_t index = 0; index < kMappingCount; ++index)
    expected.replace(2 * index, 1, get_contents(index));
  EXPECT_EQ(concatenate_buffers(data->value().value()).get_view(), expected);
  EXPECT_GT(inode->contents.trim_count, 1);
  // A trim discards only the reply in flight.
  EXPECT_LE(simulator_.get_counter_total("fetched_mapping_count"),
            kMappingCount + 256 * inode->contents.trim_count);
}

}  // namespace
}  // namespace gyrefs::fs
