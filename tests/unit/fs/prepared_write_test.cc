// A prepared payload is used only by a write with the same bytes, and otherwise leaves no trace.

#include "file_system_fixture.h"

namespace gyrefs::fs {
namespace {

class PreparedWriteTest : public FileSystemFixture {
 protected:
  static constexpr uint64_t kOffset = 1000;

  void TearDown() override {
    is_obsolete_->set();
    EXPECT_THAT(run_fsck(), testing::IsEmpty());
  }

  auto make_preparation() {
    return [this, file = writer_.get_handle(inode_)](FileSystem& fs) {
      return fs.prepare_write(file, kOffset, Buffer::copy_from(data_), is_obsolete_);
    };
  }
  // Returns the number of payloads that no write has taken.
  uint64_t discard_payloads() {
    is_obsolete_->set();
    simulator_.run_for(10ms);
    return simulator_.get_counter_total("unused_prepared_write_count");
  }
  std::string read_file() { return reader_.read_file(inode_); }

  TestNode& writer_ = nodes_[0];
  TestNode& reader_ = nodes_[2];
  const InodeId inode_ = reader_.create_file("file");
  const std::string data_ = std::string(300'001, 'p');
  const std::shared_ptr<Event> is_obsolete_ = std::make_shared<Event>();
};

TEST_F(PreparedWriteTest, HasNoEffectUntilAWriteTakesIt) {
  ASSERT_OK(writer_.run(make_preparation()));
  EXPECT_ERROR(EEXIST, writer_.run(make_preparation()));
  EXPECT_EQ(read_file(), "");
  writer_.write(inode_, kOffset, data_);
  EXPECT_EQ(discard_payloads(), 0);
  EXPECT_EQ(read_file(), std::string(kOffset, '\0') + data_);
}

TEST_F(PreparedWriteTest, WriteWaitsForAPayloadInFlight) {
  const auto preparation = writer_.start(make_preparation());
  writer_.write(inode_, kOffset, data_);
  EXPECT_OK(preparation->value());
  EXPECT_EQ(discard_payloads(), 0);
  EXPECT_EQ(read_file(), std::string(kOffset, '\0') + data_);
}

TEST_F(PreparedWriteTest, WriteWithOtherBytesStoresItsOwn) {
  ASSERT_OK(writer_.run(make_preparation()));
  for (const std::string& data : {data_.substr(1), data_.substr(1) + 'q'}) {
    writer_.write(inode_, kOffset, data);
    EXPECT_TRUE(read_file() == std::string(kOffset, '\0') + data);
  }
  EXPECT_EQ(discard_payloads(), 1);
}

TEST_F(PreparedWriteTest, OnlyOneWriteTakesThePayload) {
  ASSERT_OK(writer_.run(make_preparation()));
  writer_.write(inode_, kOffset, data_);
  // This frees the prepared extents.
  ASSERT_OK(reader_.truncate_file(inode_, 0));
  simulator_.run_for(5s);
  writer_.write(inode_, kOffset, data_);
  EXPECT_EQ(read_file(), std::string(kOffset, '\0') + data_);
}

TEST_F(PreparedWriteTest, CrashOfTheWriterLeaksNoSpace) {
  ASSERT_OK(writer_.run(make_preparation()));
  writer_.get_process().crash(CrashKind::kPowerLoss);
  reader_.write(inode_, kOffset, "r");
  EXPECT_EQ(read_file(), std::string(kOffset, '\0') + 'r');
}

}  // namespace
}  // namespace gyrefs::fs
