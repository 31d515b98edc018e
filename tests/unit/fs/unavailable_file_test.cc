// More than fault_tolerance data-only disks are down, and a node reads a file that has no shard on them.

#include <gtest/gtest-spi.h>

#include "file_system_fixture.h"

namespace gyrefs::fs {
namespace {

class UnavailableFileTest : public testing::Test {
 protected:
  // Exceeds ExtentReader::bytes_in_flight_, so the last extents are requested seconds after their mappings.
  static constexpr uint64_t kFileSize = 96 * kMiB;
  static constexpr uint64_t kWriteSize = 8 * kMiB;

  UnavailableFileTest() {
    for (int index = 0; index < 8; ++index) {
      unavailable_inodes_.push_back(writer_.create_file(fmt::format("unavailable-{}", index)));
      write_and_flush(unavailable_inodes_.back(), 0, 2 * kMiB);
    }
    simulator_.run_for(20s);
    for (const DiskId disk : {3, 4, 5}) cluster_.block_servers[disk]->crash();
    simulator_.run_for(20s);
  }
  ~UnavailableFileTest() override {
    for (const auto& process : simulator_.get_processes()) {
      if (!process->is_crashed()) process->crash();
    }
  }

  void write_and_flush(InodeId inode, uint64_t offset, uint64_t length) {
    writer_.write(inode, offset, std::string(length, 'a'));
    const FileHandle file = writer_.get_handle(inode);
    EXPECT_OK(writer_.run([=](FileSystem& fs) { return fs.flush(file); }));
  }
  void start_unavailable_reads() {
    for (const InodeId inode : unavailable_inodes_) {
      const FileHandle file = reader_.get_handle(inode);
      reader_.start([=](FileSystem& fs) { return fs.read(file, 0, 2 * kMiB); });
    }
  }
  // Returns the byte count of one read of a new file whose last kWriteSize bytes are overwritten
  // continuously, or 0 if the read fails or exceeds TestNode::kTimeLimit.
  uint64_t read_during_overwrites() {
    const InodeId inode = writer_.create_file("intact");
    for (uint64_t offset = 0; offset < kFileSize; offset += kWriteSize)
      write_and_flush(inode, offset, kWriteSize);
    simulator_.get_network().get_options().bytes_per_second = 4 * kMiB;
    const FileHandle file = reader_.get_handle(inode);
    const TimePoint deadline = simulator_.get_time() + TestNode::kTimeLimit;
    const auto data = reader_.start([=](FileSystem& fs) { return fs.read(file, 0, kFileSize); });
    while (!data->has_value() && simulator_.get_time() < deadline) {
      write_and_flush(inode, kFileSize - kWriteSize, kWriteSize);
      simulator_.run_for(100ms);
    }
    EXPECT_GT(simulator_.get_counter_total("probe_read_of_freed_extent"), 0);
    return data->has_value() && (*data)->ok() ? concatenate_buffers(***data).size() : 0;
  }

  // With data_cache_size far below kFileSize, each attempt reads the file from the disks.
  Simulator simulator_{1, {.fault_tolerance = 1, .data_cache_size = 8 * kMiB}};
  SimulatedCluster cluster_{simulator_, 6, 512 * kMiB, 1, 6, 3};
  TestNode writer_{simulator_.add_process("writer")};
  TestNode reader_{simulator_.add_process("reader")};
  std::vector<InodeId> unavailable_inodes_;
};

TEST_F(UnavailableFileTest, ReadOfAnOverwrittenFileSucceeds) {
  EXPECT_EQ(read_during_overwrites(), kFileSize);
}

// An expected failure; see journal/bugs/stalled-reads-starve-another-read.md.
TEST_F(UnavailableFileTest, ReadOfAnOverwrittenFileSucceedsDuringStalledReads) {
  start_unavailable_reads();
  const uint64_t byte_count = read_during_overwrites();
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(byte_count, kFileSize), "byte_count");
}

}  // namespace
}  // namespace gyrefs::fs
