#include "file_system_fixture.h"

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
  // Of ten reads, the first four get full replies.
  EXPECT_EQ(read_with_stride(nodes_[1], 300), 4 * 256 + 6);
  // Each reply serves three of thirty reads.
  EXPECT_EQ(read_with_stride(nodes_[2], 100), 10 * 256);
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
