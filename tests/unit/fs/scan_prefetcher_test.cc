#include "file_system_fixture.h"

namespace gyrefs::fs {
namespace {

class ScanPrefetcherTest : public FileSystemFixture {
 protected:
  static constexpr size_t kFileCount = 100;

  ScanPrefetcherTest() {
    for (size_t index = 0; index < kFileCount; ++index) {
      files_.push_back(writer_.create_file(std::to_string(index)));
      writer_.write(files_.back(), index, "x");
    }
    simulator_.run_for(1s);
    EXPECT_OK(scanner_.run([](FileSystem& fs) { return fs.read_directory(kRootInode, 0, 2 * kFileCount); }));
  }

  Result<Attributes> look_up_file(size_t index) {
    return scanner_.run([index](FileSystem& fs) { return fs.lookup(kRootInode, std::to_string(index)); });
  }
  uint64_t count_prefetches() { return simulator_.get_counter_total("prefetched_entry_count"); }

  TestNode& writer_ = nodes_[0];
  TestNode& scanner_ = nodes_[1];
  std::vector<InodeId> files_;
};

TEST_F(ScanPrefetcherTest, ScanCachesEachFileOnce) {
  for (size_t index = 0; index < kFileCount; ++index) EXPECT_EQ(look_up_file(index).value().size, index + 1);
  EXPECT_EQ(count_prefetches(), kFileCount);
  simulator_.get_network().partition(scanner_.get_host(), writer_.get_host());
  // The first two lookups have committed the times of dirty writes, so those files were not stable.
  for (size_t index = 2; index < kFileCount; ++index) EXPECT_EQ(look_up_file(index).value().size, index + 1);
}

TEST_F(ScanPrefetcherTest, LookupsSeeChangesDuringAndAfterThePrefetch) {
  ASSERT_OK(look_up_file(0));
  ASSERT_OK(look_up_file(1));
  for (size_t index = 2; index < kFileCount; index += 2) {
    writer_.write(files_[index], kKiB, "x");
    EXPECT_EQ(look_up_file(index).value().size, kKiB + 1);
  }
  ASSERT_OK(writer_.run([](FileSystem& fs) { return fs.unlink(kRootInode, "3"); }));
  EXPECT_ERROR(ENOENT, look_up_file(3));
  EXPECT_GT(count_prefetches(), 0);
}

TEST_F(ScanPrefetcherTest, RemovalOfTheListedNamesPrefetchesNothing) {
  for (size_t index = 0; index < 3; ++index) {
    ASSERT_OK(look_up_file(index));
    ASSERT_OK(look_up_file(index));
    ASSERT_OK(scanner_.run([index](FileSystem& fs) { return fs.unlink(kRootInode, std::to_string(index)); }));
  }
  EXPECT_EQ(count_prefetches(), 0);
}

}  // namespace
}  // namespace gyrefs::fs
