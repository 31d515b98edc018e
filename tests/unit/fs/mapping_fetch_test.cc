#include "file_system_fixture.h"

namespace gyrefs {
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
  EXPECT_LT(read_with_stride(nodes_[1], 300), kMappingCount / 2);
  EXPECT_GT(read_with_stride(nodes_[2], 100), kMappingCount * 9 / 10);
}

}  // namespace
}  // namespace gyrefs
