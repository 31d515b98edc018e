// Repairs of a file that has a row with too few valid sectors.
#include "block/disk_layout.h"
#include "file_system_fixture.h"
#include "simulation/snapshot_commands.h"
#include "space/row_codec.h"

namespace gyrefs::fs {
namespace {

// Rows have 2 + 1 sectors.
class LostRowRepairTest : public FileSystemFixture {
 protected:
  static constexpr uint64_t kPayloadSize = space::kSectorPayloadSize;
  static constexpr uint64_t kRowSize = 2 * kPayloadSize;

  void write_contents(uint64_t size) {
    while (contents_.size() < size) contents_ += static_cast<char>(simulator_.get_random_number());
    writer_.write(file_, 0, contents_);
    flush_file();
  }

  void flush_file() {
    const FileHandle file = writer_.get_handle(file_);
    ASSERT_OK(writer_.run([=](FileSystem& fs) { return fs.flush(file); }));
  }

  void punch_hole(Range range) {
    const FileHandle file = writer_.get_handle(file_);
    ASSERT_OK(writer_.run([=](FileSystem& fs) { return fs.allocate(file, range, true, true); }));
    contents_.replace(range.begin, range.get_length(), range.get_length(), '\0');
  }

  // Returns the layout of the file's first extent, after the compaction if its region is sparse.
  space::RegionLayout unmount_and_get_layout() {
    writer_.shut_down();
    simulator_.run_for(100s);
    // An inspection lists mappings only if the node knows the type of the inode.
    EXPECT_OK(nodes_[1].run([](FileSystem& fs) { return fs.lookup(kRootInode, "file"); }));
    const FileInspection inspection =
        nodes_[1].run([&](FileSystem& fs) { return fs.inspect_file(file_, 0); }).value();
    for (TestNode& node : nodes_) node.shut_down();
    return inspection.layouts.at(inspection.mappings.at(0).region);
  }

  // Corrupts the sectors of `row` other than that of `valid_shard`.
  void corrupt_row(const space::RegionLayout& layout, uint64_t row, size_t valid_shard) {
    for (SimulatedDisk* disk : cluster_.disks) {
      for (const auto& [number, sector] : disk->take_snapshot()) {
        const auto origin = space::find_sector_origin(sector, layout.id, row);
        if (origin && origin->checksum_seed == layout.checksum_seed && origin->shard_index != valid_shard &&
            number * kSectorSize >= block::DiskLayout(disk->get_size()).data_offset) {
          disk->corrupt_sector(number);
        }
      }
    }
  }

  WallTime get_modification_time(TestNode& node) {
    return node.run([&](FileSystem& fs) { return fs.get_attributes(file_); }).value().modification_time;
  }

  void expect_repair_loses(uint64_t expected_byte_count) {
    EXPECT_FALSE(run_checker(simulator_, false).problems.empty());
    const fsck::FsckReport report = run_checker(simulator_, true);
    EXPECT_THAT(report.problems, testing::IsEmpty());
    RangeSet lost_ranges;
    for (const fsck::DamagedFile& file : report.damaged_files) {
      for (const Range& range : file.ranges) lost_ranges.insert(range);
    }
    EXPECT_EQ(lost_ranges.get_total_length(), expected_byte_count);
    TestNode& reader = nodes_.emplace_back(simulator_.add_process("reader"));
    for (const Range& range : lost_ranges.get_ranges()) EXPECT_ERROR(EIO, reader.try_to_read(file_, range));
    for (const Range& range : lost_ranges.get_gaps({0, contents_.size()}))
      EXPECT_TRUE(reader.try_to_read(file_, range).value() ==
                  contents_.substr(range.begin, range.get_length()));
  }

  TestNode& writer_ = nodes_[0];
  const InodeId file_ = writer_.create_file("file");
  std::string contents_;
};

TEST_F(LostRowRepairTest, KeepsTheValidSectorOfACompactedRow) {
  write_contents(40 * kRowSize);
  for (uint64_t offset = 0; offset + 5000 < contents_.size(); offset += 10'000)
    punch_hole({offset, offset + 5000});
  const space::RegionLayout layout = unmount_and_get_layout();
  ASSERT_NE(layout.packing, nullptr);
  corrupt_row(layout, 3, 0);
  corrupt_row(layout, 10, 1);
  expect_repair_loses(2 * kPayloadSize);
}

TEST_F(LostRowRepairTest, KeepsTheValidSectorInASnapshot) {
  write_contents(40 * kRowSize);
  ASSERT_OK(writer_.run([](FileSystem& fs) { return create_snapshot(fs, kRootInode, "first"); }));
  corrupt_row(unmount_and_get_layout(), 3, 0);
  expect_repair_loses(kPayloadSize);
  TestNode& reader = nodes_.back();
  const InodeId file =
      reader.run([](FileSystem& fs) { return resolve_path(fs, kRootInode, ".snapshots/first/file"); })
          .value();
  const Range lost{3 * kRowSize + kPayloadSize, 4 * kRowSize};
  EXPECT_ERROR(EIO, reader.try_to_read(file, lost));
  EXPECT_TRUE(reader.try_to_read(file, {0, lost.begin}).value() == contents_.substr(0, lost.begin));
  EXPECT_TRUE(reader.try_to_read(file, {lost.end, kGiB}).value() == contents_.substr(lost.end));
}

// The parameter is what happens to the file after the snapshot.
enum class LaterChange : uint8_t { kNone, kTruncation, kUnlink };
class SharedRowRepairTest : public LostRowRepairTest, public testing::WithParamInterface<LaterChange> {};

TEST_P(SharedRowRepairTest, StoresOneCopyInExtents) {
  constexpr uint64_t kRowCount = 40;
  write_contents(kRowCount * kRowSize);
  ASSERT_EQ(nodes_[1].read_file(file_), contents_);
  ASSERT_OK(nodes_[1].run([](FileSystem& fs) { return fs.lookup(kRootInode, "file"); }));
  const FileInspection inspection =
      nodes_[1].run([&](FileSystem& fs) { return fs.inspect_file(file_, 0); }).value();
  ASSERT_OK(writer_.run([](FileSystem& fs) { return create_snapshot(fs, kRootInode, "first"); }));
  if (GetParam() == LaterChange::kTruncation) ASSERT_OK(writer_.truncate_file(file_, 0));
  if (GetParam() == LaterChange::kUnlink)
    ASSERT_OK(writer_.run([](FileSystem& fs) { return fs.unlink(kRootInode, "file"); }));
  EXPECT_THAT(run_fsck(), testing::IsEmpty());
  for (uint64_t row = 0; row < kRowCount; ++row)
    corrupt_row(inspection.layouts.at(inspection.mappings.at(0).region), row, 0);

  const uint64_t packed_bytes = simulator_.get_counter_total("packed_bytes");
  const fsck::FsckReport report = run_checker(simulator_, true);
  EXPECT_THAT(report.problems, testing::IsEmpty());
  EXPECT_THAT(report.damaged_files, testing::Contains(testing::Field(
                                        &fsck::DamagedFile::kind, fsck::DamagedFile::Kind::kLostInSnapshot)));
  EXPECT_EQ(simulator_.get_counter_total("packed_bytes") - packed_bytes, kRowCount * kPayloadSize);
  TestNode& reader = nodes_.emplace_back(simulator_.add_process("reader"));
  const InodeId file =
      reader.run([](FileSystem& fs) { return resolve_path(fs, kRootInode, ".snapshots/first/file"); })
          .value();
  for (uint64_t offset = 0; offset < contents_.size(); offset += kRowSize) {
    EXPECT_TRUE(reader.try_to_read(file, {offset, offset + kPayloadSize}).value() ==
                contents_.substr(offset, kPayloadSize));
    EXPECT_ERROR(EIO, reader.try_to_read(file, {offset + kPayloadSize, offset + kRowSize}));
  }
  EXPECT_LT(reader.get_instance().get_context().blocks.get_page_space().used_bytes,
            kRowCount * kPayloadSize / 2);
}

INSTANTIATE_TEST_SUITE_P(LaterChanges, SharedRowRepairTest,
                         testing::Values(LaterChange::kNone, LaterChange::kTruncation, LaterChange::kUnlink));

TEST_F(LostRowRepairTest, KeepsTheModificationTime) {
  write_contents(40 * kRowSize);
  const WallTime expected_time = get_modification_time(writer_);
  corrupt_row(unmount_and_get_layout(), 3, 0);
  expect_repair_loses(kPayloadSize);
  EXPECT_EQ(get_modification_time(nodes_.back()), expected_time);
}

TEST_F(LostRowRepairTest, KeepsTheModificationTimeIfItIsKilled) {
  write_contents(40 * kRowSize);
  const WallTime expected_time = get_modification_time(writer_);
  corrupt_row(unmount_and_get_layout(), 3, 0);
  const uint64_t write_count = simulator_.get_counter_total("write_count");
  SimulatedProcess& repair = simulator_.add_process("repair");
  repair.start([&](Environment environment) -> Task<> {
    const auto server = create_server(repair);
    std::ignore = co_await fsck::repair_file_system(environment, *server, [](const std::string&) {});
  });
  wait_until([&] { return simulator_.get_counter_total("write_count") > write_count; });
  repair.crash();
  simulator_.run_for(1min);
  EXPECT_THAT(run_checker(simulator_, true).problems, testing::IsEmpty());
  EXPECT_EQ(get_modification_time(nodes_.emplace_back(simulator_.add_process("reader"))), expected_time);
}

TEST_F(LostRowRepairTest, FreesACompactedRowThatHasOnlyPadding) {
  write_contents(40 * kRowSize - 1000);
  // 20 rows and 500 bytes stay live, of which the last 1000 bytes are padding.
  for (uint64_t row = 0; row < 40; ++row)
    punch_hole({row * kRowSize + (row == 0 ? 500 : 0), row * kRowSize + kPayloadSize});
  const space::RegionLayout layout = unmount_and_get_layout();
  ASSERT_EQ(layout.row_count, 21);
  corrupt_row(layout, 20, 1);
  expect_repair_loses(0);
}

TEST_F(LostRowRepairTest, NeedsNoFreeRow) {
  write_contents(40 * kRowSize);
  // Each node takes the rows that the unmount of the previous one has returned.
  for (TestNode* node : {&writer_, &nodes_[2], &nodes_[1]}) {
    const FileHandle filler = node->get_handle(node->create_file(node->get_host()));
    uint64_t offset = 0;
    for (const uint64_t payload_count : {256, 6, 2, 1}) {
      const Buffer data = Buffer::allocate_zeroed(payload_count * kPayloadSize);
      while (node->run([&](FileSystem& fs) { return fs.write(filler, offset, data); }).ok())
        offset += data.size();
    }
    if (node != &nodes_[1]) node->shut_down();
    simulator_.run_for(100s);
  }
  corrupt_row(unmount_and_get_layout(), 10, 0);
  expect_repair_loses(kPayloadSize);
}

}  // namespace
}  // namespace gyrefs::fs
