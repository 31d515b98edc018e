// Changes on a file system whose data and metadata areas are full (I11).
#include <gtest/gtest-spi.h>
#include <sys/stat.h>

#include "file_system_fixture.h"
#include "fs/metanode/block_map.h"
#include "runtime/combinators.h"
#include "simulation/quota_commands.h"
#include "simulation/snapshot_commands.h"
#include "simulator/disabled_guard.h"

namespace gyrefs::fs {
namespace {

class FullFileSystemTest : public testing::Test {
 protected:
  static constexpr uint64_t kExtentSize = kInlineDataLimit + 2;
  static constexpr uint64_t kStride = 200;
  static constexpr uint64_t kExtentCount = 80'000;
  static constexpr int64_t kFragmentedByteCount = kExtentCount * kExtentSize;
  static constexpr uint64_t kAccountCount = 50'000;

  ~FullFileSystemTest() override {
    for (const auto& process : simulator_.get_processes()) {
      if (!process->is_crashed()) process->crash();
    }
  }

  // Like TestNode::run, and records the usage meanwhile.
  template <typename Operation>
  auto run_operation(Operation operation) {
    const auto result = node_.start(std::move(operation));
    run_until([&] { return result->has_value(); }, TestNode::kTimeLimit);
    return result->value();
  }

  void run_until(const std::function<bool()>& predicate, Duration timeout) {
    simulator_.run_until(
        [&] {
          was_exhausted_ |= get_context().metadata_admission.is_exhausted();
          peak_used_bytes_ = std::max(peak_used_bytes_, get_context().blocks.get_page_space().used_bytes);
          return predicate();
        },
        timeout);
  }

  void finish_background_work() {
    run_until([] { return false; }, 30s);
  }

  const NodeContext& get_context() const { return node_.get_instance().get_context(); }

  // Returns a file with kExtentCount extents, which are kStride bytes apart.
  InodeId create_fragmented_file() {
    constexpr uint64_t kConcurrentWriteCount = 100;
    const InodeId inode = node_.create_file("file");
    const Buffer data = Buffer::copy_from(std::string(kExtentSize, 'e'));
    for (uint64_t first_index = 0; first_index < kExtentCount; first_index += kConcurrentWriteCount) {
      EXPECT_OK(node_.run([&](FileSystem& fs) -> Task<Status> {
        CO_ASSIGN_OR_RETURN(const FileHandle file, co_await fs.open(inode, OpenMode::kUnreadable));
        std::vector<Task<Status>> writes;
        for (uint64_t index = first_index; index < first_index + kConcurrentWriteCount; ++index)
          writes.emplace_back(fs.write(file, index * kStride, data)).set_call_deadline(TimePoint::max());
        Status status;
        for (const Status& result : co_await collect_all(get_context().runtime, std::move(writes)))
          status.Update(result);
        status.Update(co_await fs.close(file));
        co_return status;
      }));
    }
    return inode;
  }

  // Gives the bytes of new extents to the two `files` in turn. Each step gives each file 2,048 mappings.
  Task<Status> interleave_files(std::array<InodeId, 2> files, uint64_t step_count) {
    constexpr uint64_t kPieceSize = 8;
    constexpr uint64_t kStepSize = 4096 * kPieceSize;
    InodeOwner& owner = node_.get_instance().get_owner();
    for (uint64_t offset = 0; offset < step_count * kStepSize; offset += kStepSize) {
      CO_ASSIGN_OR_RETURN(const auto extents,
                          co_await get_context().extents.write(Buffer::allocate_zeroed(kStepSize)));
      get_context().extents.commit(extents);
      std::array<std::vector<Mapping>, 2> pieces;
      for (const Mapping& mapping : map_extents(offset, extents)) {
        for (uint64_t begin = mapping.range.begin; begin < mapping.range.end; begin += kPieceSize) {
          pieces.at(begin / kPieceSize % 2)
              .push_back(mapping.get_slice(mapping.range.intersect({begin, begin + kPieceSize})));
        }
      }
      for (size_t index = 0; index < files.size(); ++index) {
        CO_ASSIGN_OR_RETURN(LockedInode inode, co_await owner.take_over_live(files.at(index)));
        InodeChange change{.kind = ChangeKind::kCommitted};
        CO_RETURN_IF_ERROR(co_await overwrite_block_map(inode, change, pieces.at(index)));
        inode.record.set_size(offset + kStepSize);
        CO_RETURN_IF_ERROR(co_await owner.commit(std::move(change), inode));
      }
    }
    co_return Status();
  }

  Status create_inode(InodeId directory, const NewInode& properties, std::vector<InodeId>* inodes = nullptr) {
    const std::string name = std::to_string(inode_count_++);
    ASSIGN_OR_RETURN(const Attributes attributes,
                     node_.run([&](FileSystem& fs) { return fs.create(directory, name, properties); }));
    if (inodes != nullptr) inodes->push_back(attributes.inode);
    return {};
  }

  void fill_data_area() {
    const FileHandle filler = node_.get_handle(node_.create_file("filler"));
    uint64_t offset = 0;
    for (const uint64_t size : {kMiB, 64 * kKiB}) {
      const Buffer data = Buffer::allocate_zeroed(size);
      while (node_.run([&](FileSystem& fs) { return fs.write(filler, offset, data); }).ok()) offset += size;
    }
  }

  // Adds data, and then symbolic links, until ENOSPC.
  void fill_file_system() {
    fill_data_area();
    Status status;
    while (status.ok())
      status = create_inode(kRootInode, {.mode = S_IFLNK | 0777, .symlink_target = std::string(3000, 'x')});
    EXPECT_ERROR(ENOSPC, status);
    simulator_.run_for(10s);
    full_used_bytes_ = get_context().blocks.get_page_space().used_bytes;
  }

  // Changes the totals of `node` like the creation or deletion of one file for each of kAccountCount users.
  static Status add_usage_totals(TestNode& node, int64_t inode_count, uint64_t id_offset = 0) {
    constexpr uint64_t kStepCount = 1000;
    const uint64_t begin_id = 1'000'000'000 + id_offset;
    for (uint64_t first_id = begin_id; first_id < begin_id + kAccountCount; first_id += kStepCount) {
      RETURN_IF_ERROR(node.run([&](FileSystem&) -> Task<Status> {
        storage::Transaction transaction;
        for (uint64_t id = first_id; id < first_id + kStepCount; ++id)
          transaction.get_usage_changes().add({AccountKind::kUser, id}, {.inode_count = inode_count});
        storage::ObjectStore& objects = node.get_instance().get_objects();
        CO_RETURN_IF_ERROR(co_await objects.apply(std::move(transaction)));
        co_await objects.wait_until_durable();
        co_return Status();
      }));
    }
    return {};
  }

  // Exceeds the levels of all calls.
  void add_metadata_until(const std::function<bool()>& predicate) {
    for (uint64_t index = 0; !predicate(); ++index) {
      ASSERT_OK(node_.run([&](FileSystem&) -> Task<Status> {
        InodeOwner& owner = node_.get_instance().get_owner();
        CO_ASSIGN_OR_RETURN(LockedInode root, co_await owner.take_over_live(kRootInode));
        InodeChange change{.kind = ChangeKind::kCommitted};
        change.transaction.put(*root.object, make_key(KeyPrefix::kExtendedAttribute, index),
                               std::string(48 * kKiB, 'v'));
        co_return co_await owner.commit(std::move(change), root);
      }));
      simulator_.run_for(10s);
    }
  }

  Status truncate_file(InodeId inode) {
    return run_operation([=](FileSystem& fs) { return fs.set_attributes(inode, {.size = 0}); }).status();
  }
  Status punch_file(InodeId inode) {
    const FileHandle file = node_.get_handle(inode);
    return run_operation([=](FileSystem& fs) { return fs.allocate(file, {0, kGiB}, true, true); });
  }
  Status unlink_name(const std::string& name) {
    return run_operation([=](FileSystem& fs) { return fs.unlink(kRootInode, name); });
  }
  void take_snapshot() {
    ASSERT_OK(node_.run([](FileSystem& fs) { return create_snapshot(fs, kRootInode, "first"); }));
  }
  void remove_snapshot() {
    ASSERT_OK(run_operation([](FileSystem& fs) { return delete_snapshot(fs, "first"); }));
    const auto is_removed = [&] { return get_context().membership.get_view().snapshots.entries.empty(); };
    run_until(is_removed, TestNode::kTimeLimit);
    ASSERT_TRUE(is_removed());
  }
  void expect_last_extent(const std::string& path) {
    const InodeId inode =
        node_.run([&](FileSystem& fs) { return resolve_path(fs, kRootInode, path); }).value();
    EXPECT_EQ(node_.try_to_read(inode, {(kExtentCount - 1) * kStride, kGiB}).value(),
              std::string(kExtentSize, 'e'));
  }

  // The metadata has grown by at most `unit_count` units since the fill, and the file system is consistent.
  void expect_bounded_growth(uint64_t unit_count) {
    finish_background_work();
    EXPECT_FALSE(was_exhausted_);
    EXPECT_LE(peak_used_bytes_, full_used_bytes_ + unit_count * get_context().blocks.get_step_size());
    node_.shut_down();
    EXPECT_THAT(run_checker(simulator_, false).problems, testing::IsEmpty());
  }

  // Only a removal can make space for this.
  void expect_space_for_creation() {
    finish_background_work();
    EXPECT_OK(create_inode(kRootInode, {.mode = S_IFREG}));
  }

  // Returns the number of `inodes` that `change` succeeds for, before it fails with ENOSPC.
  size_t count_successful_changes(const std::vector<InodeId>& inodes, const AttributeChanges& changes) {
    for (size_t index = 0; index < inodes.size(); ++index) {
      const auto result =
          run_operation([&](FileSystem& fs) { return fs.set_attributes(inodes[index], changes); });
      if (result.ok()) continue;
      EXPECT_ERROR(ENOSPC, result);
      return index;
    }
    return inodes.size();
  }

  std::vector<InodeId> create_inodes(InodeId directory, size_t count, const NewInode& properties) {
    std::vector<InodeId> inodes;
    while (inodes.size() < count && create_inode(directory, properties, &inodes).ok()) {
    }
    EXPECT_EQ(inodes.size(), count);
    return inodes;
  }

  // Truncates a fragmented file that fills the quota of its user, on slow disks. Returns another file of that
  // user.
  FileHandle start_truncation_at_quota_limit() {
    const InodeId file = create_fragmented_file();
    const InodeId other = node_.create_file("other");
    EXPECT_EQ(count_successful_changes({file, other}, {.user_id = 1000}), 2);
    EXPECT_OK(node_.run([](FileSystem& fs) {
      return set_hard_limits(fs, {AccountKind::kUser, 1000}, {.byte_count = kFragmentedByteCount});
    }));
    const FileHandle handle = node_.get_handle(other);
    for (SimulatedDisk* disk : cluster_.disks) disk->get_options().maximum_latency = 100ms;
    EXPECT_OK(truncate_file(file));
    return handle;
  }

  Status allocate_bytes(FileHandle file, uint64_t length) {
    return run_operation([=](FileSystem& fs) { return fs.allocate(file, {0, length}, false, false); });
  }

  // The writes to these files stay dirty for a minute.
  std::vector<InodeId> create_files_with_large_headers(size_t count, size_t header_size) {
    const InodeId directory = create_inodes(kRootInode, 1, {.mode = S_IFDIR | 0755}).at(0);
    simulator_.get_config().flush_interval = 1min;
    const std::vector<InodeId> files = create_inodes(directory, count, {.mode = S_IFREG});
    // The header of a regular file is this large only with an ACL, which the test replaces by padding.
    for (const InodeId file : files) {
      EXPECT_OK(node_.run([&](FileSystem&) -> Task<Status> {
        InodeOwner& owner = node_.get_instance().get_owner();
        CO_ASSIGN_OR_RETURN(LockedInode inode, co_await owner.take_over_live(file));
        inode.record.set_symlink_target(std::string(header_size, 'x'));
        InodeChange change;
        change.update(inode);
        co_return co_await owner.commit(std::move(change), inode);
      }));
    }
    return files;
  }

  // Leaves dirty writes whose versions exceed the disk logs, as 0.5.0 does. Returns their files.
  std::vector<InodeId> write_without_version_space() {
    const std::vector<InodeId> files = create_files_with_large_headers(400, 16'000);
    node_.write(node_.create_file("kept"), 0, "contents");
    take_snapshot();
    fill_data_area();
    finish_background_work();
    const DisabledGuard guard("version_reservation");
    for (const InodeId file : files) node_.write(file, 0, "x");
    return files;
  }

  void wait_for_refused_batch() {
    const auto is_refused = [&] { return simulator_.get_counter_total("write_batch_space_wait_count") > 0; };
    for (int count = 0; count < 120 && !is_refused(); ++count) simulator_.run_for(1s);
    ASSERT_TRUE(is_refused());
    simulator_.run_for(3s);
  }

  Simulator simulator_{1, {.fault_tolerance = 1, .log_size = 256 * kKiB}};
  SimulatedCluster cluster_{simulator_, 3, 16 * kMiB, 1};
  TestNode node_{simulator_.add_process("node")};
  size_t inode_count_ = 0;
  bool was_exhausted_ = false;
  // The metadata of one disk, after the fill and at its maximum.
  uint64_t full_used_bytes_ = 0;
  uint64_t peak_used_bytes_ = 0;
};

TEST_F(FullFileSystemTest, TruncationFreesItsEarlierSteps) {
  const InodeId file = create_fragmented_file();
  fill_file_system();
  EXPECT_OK(truncate_file(file));
  expect_space_for_creation();
  expect_bounded_growth(2);
}

TEST_F(FullFileSystemTest, SlowTruncationReturnsBeforeItsLastStep) {
  const InodeId file = create_fragmented_file();
  fill_file_system();
  for (SimulatedDisk* disk : cluster_.disks) disk->get_options().maximum_latency = 100ms;
  TestNode observer(simulator_.add_process("observer"));
  EXPECT_OK(truncate_file(file));
  EXPECT_EQ(observer.read_file(file), "");
  const uint64_t step_count = simulator_.get_counter_total("truncation_step_count");
  for (SimulatedDisk* disk : cluster_.disks) disk->get_options() = {};
  expect_space_for_creation();
  EXPECT_GT(simulator_.get_counter_total("truncation_step_count"), 2 * step_count);
  observer.shut_down();
  // On slow disks, the copies of checkpoints take up to 7 units, also in a truncation within the call.
  expect_bounded_growth(7);
}

TEST_F(FullFileSystemTest, WriteAtAQuotaLimitWaitsForAnUnfinishedTruncation) {
  const FileHandle other = start_truncation_at_quota_limit();
  // No truncation can make space for this length.
  EXPECT_ERROR(EDQUOT, allocate_bytes(other, kFragmentedByteCount + 1));
  EXPECT_EQ(simulator_.get_counter_total("probe_quota_truncation_wait"), 0);
  EXPECT_OK(allocate_bytes(other, kFragmentedByteCount));
  EXPECT_GT(simulator_.get_counter_total("probe_quota_truncation_wait"), 0);
}

// An expected failure: the wait ends once half of the timeout of the call has passed.
TEST_F(FullFileSystemTest, WriteAtAQuotaLimitWaitsForALongTruncation) {
  const FileHandle other = start_truncation_at_quota_limit();
  simulator_.get_config().operation_timeout = 24s;
  for (SimulatedDisk* disk : cluster_.disks) disk->get_options().maximum_latency = 400ms;
  const Status status = allocate_bytes(other, kFragmentedByteCount);
  EXPECT_NONFATAL_FAILURE(EXPECT_FALSE(has_error(status, EDQUOT)), "has_error");
  EXPECT_GT(simulator_.get_counter_total("probe_quota_truncation_wait"), 0);
}

TEST_F(FullFileSystemTest, ReadOfManyExtentsProceedsInSteps) {
  const InodeId file = create_fragmented_file();
  std::string expected;
  for (uint64_t index = 0; index < kExtentCount; ++index)
    expected.append(index * kStride - expected.size(), '\0').append(kExtentSize, 'e');
  TestNode reader(simulator_.add_process("reader"));
  EXPECT_TRUE(reader.try_to_read(file, {0, kGiB}).value() == expected);
  // The extents and the holes between them, in steps of 8,192.
  EXPECT_EQ(simulator_.get_counter_total("read_step_count"), 20);
}

TEST_F(FullFileSystemTest, HolePunchFreesItsEarlierSteps) {
  const InodeId file = create_fragmented_file();
  fill_file_system();
  EXPECT_OK(punch_file(file));
  expect_space_for_creation();
  expect_bounded_growth(2);
}

TEST_F(FullFileSystemTest, PurgeFreesItsEarlierSteps) {
  const InodeId file = create_fragmented_file();
  take_snapshot();
  ASSERT_OK(node_.truncate_file(file, 0));
  fill_file_system();
  remove_snapshot();
  expect_space_for_creation();
  expect_bounded_growth(2);
}

// Each free splits a live range of the region table.
TEST_F(FullFileSystemTest, DeletionErasesTheMappingsThatItHasFreed) {
  const std::array files{node_.create_file("file"), node_.create_file("other")};
  ASSERT_OK(node_.run([&](FileSystem&) { return interleave_files(files, 30); }));
  fill_file_system();
  EXPECT_OK(unlink_name("file"));
  finish_background_work();
  EXPECT_OK(unlink_name("other"));
  finish_background_work();
  // Both block maps and their ranges in the region table are gone.
  EXPECT_LT(get_context().blocks.get_page_space().used_bytes,
            full_used_bytes_ - 16 * get_context().blocks.get_step_size());
  expect_bounded_growth(8);
}

// An expected failure: a live range of the region table is larger than the mapping whose free adds it.
TEST_F(FullFileSystemTest, DeletionOfManyInterleavedExtentsDoesNotExhaustTheMetadataSpace) {
  const std::array files{node_.create_file("file"), node_.create_file("other")};
  ASSERT_OK(node_.run([&](FileSystem&) { return interleave_files(files, 100); }));
  fill_file_system();
  EXPECT_OK(unlink_name("file"));
  run_until([&] { return was_exhausted_; }, TestNode::kTimeLimit);
  EXPECT_NONFATAL_FAILURE(EXPECT_FALSE(was_exhausted_), "was_exhausted_");
}

TEST_F(FullFileSystemTest, DeletedFileKeepsItsBlockMapForASnapshot) {
  create_fragmented_file();
  take_snapshot();
  fill_file_system();
  EXPECT_OK(unlink_name("file"));
  finish_background_work();
  // Two headers and the two entries of the name.
  EXPECT_LE(simulator_.get_counter_total("stored_version_count"), 4);
  expect_last_extent(".snapshots/first/file");
  remove_snapshot();
  expect_space_for_creation();
  expect_bounded_growth(2);
}

TEST_F(FullFileSystemTest, CallWhoseVersionsDoNotFitIsRefusedBeforeItsCommit) {
  const InodeId file = create_fragmented_file();
  take_snapshot();
  fill_file_system();
  EXPECT_ERROR(ENOSPC, truncate_file(file));
  EXPECT_ERROR(ENOSPC, punch_file(file));
  expect_last_extent("file");
  remove_snapshot();
  EXPECT_OK(truncate_file(file));
  expect_space_for_creation();
  expect_bounded_growth(2);
}

// The first size that is admitted leaves no space for a second reservation.
TEST_F(FullFileSystemTest, TruncationWhoseVersionsBarelyFitDoesNotWaitForItsOwnReservation) {
  const InodeId file = create_fragmented_file();
  take_snapshot();
  fill_file_system();
  Status status = make_error(ENOSPC);
  for (uint64_t size = kExtentCount / 2 * kStride; has_error(status, ENOSPC); size += 250 * kStride)
    status = node_.truncate_file(file, size);
  EXPECT_OK(status);
  EXPECT_GT(simulator_.get_counter_total("stored_version_count"), 1000);
  expect_last_extent(".snapshots/first/file");
  expect_bounded_growth(8);
}

TEST_F(FullFileSystemTest, StepOfAHolePunchUnderASnapshotHasManyExtents) {
  const InodeId file = create_fragmented_file();
  take_snapshot();
  fill_file_system();
  const FileHandle handle = node_.get_handle(file);
  EXPECT_OK(
      run_operation([=](FileSystem& fs) { return fs.allocate(handle, {0, 3000 * kStride}, true, true); }));
  expect_bounded_growth(2);
  EXPECT_GE(simulator_.get_counter_total("stored_version_count"), 3000);
  EXPECT_LE(simulator_.get_counter_total("overwrite_step_count"), 20);
}

TEST_F(FullFileSystemTest, IdleNodeRefusesATruncationWhoseVersionsDoNotFit) {
  const std::array files{node_.create_file("file"), node_.create_file("other")};
  ASSERT_OK(node_.run([&](FileSystem&) { return interleave_files(files, 40); }));
  take_snapshot();
  TestNode idle_node(simulator_.add_process("idle-node"));
  fill_file_system();
  EXPECT_ERROR(ENOSPC, idle_node.truncate_file(files[0], 0));
}

TEST_F(FullFileSystemTest, HolePunchDoesNotCountOnPreallocatedSectors) {
  const std::array files{node_.create_file("file"), node_.create_file("other")};
  ASSERT_OK(node_.run([&](FileSystem&) { return interleave_files(files, 100); }));
  take_snapshot();
  const FileHandle filler = node_.get_handle(node_.create_file("filler"));
  for (Range range{0, 64 * kKiB};
       node_.run([&](FileSystem& fs) { return fs.allocate(filler, range, false, false); }).ok();)
    range = {range.end, range.end + 64 * kKiB};
  EXPECT_ERROR(ENOSPC, punch_file(files[0]));
}

TEST_F(FullFileSystemTest, EachDirtyWriteReservesTheVersionOfItsHeader) {
  const std::vector<InodeId> files = create_files_with_large_headers(1200, 4000);
  take_snapshot();
  node_.write(node_.create_file("spare"), 0, std::string(512 * kKiB, 's'));
  fill_data_area();
  ASSERT_OK(node_.truncate_file(
      node_.run([](FileSystem& fs) { return fs.lookup(kRootInode, "spare"); })->inode, 0));
  finish_background_work();
  size_t write_count = 0;
  for (const InodeId file : files) {
    const FileHandle handle = node_.get_handle(file);
    if (!run_operation([&](FileSystem& fs) { return fs.write(handle, 0, Buffer::copy_from("x")); }).ok())
      break;
    ++write_count;
  }
  EXPECT_GT(write_count, 0);
  finish_background_work();
  EXPECT_FALSE(was_exhausted_);
  remove_snapshot();
}

TEST_F(FullFileSystemTest, CompactionReservesTheVersionsOfItsHeaders) {
  const std::vector<InodeId> files = create_files_with_large_headers(1200, 4000);
  const InodeId spare = node_.create_file("spare");
  node_.write(spare, 0, std::string(512 * kKiB, 's'));
  std::vector<Mapping> runs{Mapping::make_inline(0, Buffer::copy_from(std::string(100, 'i')))};
  proto::AdoptBacklogRequest backlog;
  backlog.add_ranges()->set_end(100);
  for (const InodeId file : files) {
    ASSERT_OK(node_.run([&](FileSystem&) -> Task<Status> {
      InodeOwner& owner = node_.get_instance().get_owner();
      CO_ASSIGN_OR_RETURN(LockedInode inode, co_await owner.take_over_live(file));
      InodeChange change;
      CO_RETURN_IF_ERROR(co_await overwrite_block_map(inode, change, runs));
      inode.record.set_size(100);
      co_return co_await owner.commit(std::move(change), inode);
    }));
  }
  fill_data_area();
  ASSERT_OK(node_.truncate_file(spare, 0));
  take_snapshot();
  finish_background_work();
  ASSERT_OK(node_.run([&](FileSystem&) -> Task<Status> {
    for (const InodeId file : files) {
      backlog.set_inode(file);
      node_.get_instance().get_compactor().adopt_backlog(backlog);
    }
    co_return Status();
  }));
  finish_background_work();
  EXPECT_GT(simulator_.get_counter_total("inline_compaction_count"), 0);
  EXPECT_FALSE(was_exhausted_);
  EXPECT_EQ(node_.read_file(files.back()), std::string(100, 'i'));
  remove_snapshot();
}

TEST_F(FullFileSystemTest, FlushWhoseVersionsDoNotFitWaitsForTheDeletionOfTheSnapshot) {
  const std::vector<InodeId> files = write_without_version_space();
  wait_for_refused_batch();
  // The space for flushes without versions remains.
  const std::array demands{block::SpaceDemand{block::KeySpace::kObject, kRootInode, 100}};
  const Status status = node_.run(
      [&](FileSystem&) { return get_context().blocks.request_credit(block::MetadataUse::kFlush, demands); });
  EXPECT_FALSE(has_error(status, ENOSPC));
  remove_snapshot();
  TestNode reader(simulator_.add_process("reader"));
  for (const InodeId file : files) EXPECT_EQ(reader.read_file(file), "x");
}

TEST_F(FullFileSystemTest, ReplayWhoseVersionsDoNotFitWaitsForTheDeletionOfAnotherFile) {
  const std::vector<InodeId> files = write_without_version_space();
  node_.get_process().crash();
  cluster_.managers[0]->crash();
  cluster_.managers[0]->restart();
  wait_for_refused_batch();
  TestNode node(simulator_.add_process("new-node"));
  const auto resolve = [&](const std::string& path) {
    return node.run([&](FileSystem& fs) { return resolve_path(fs, kRootInode, path); }).value();
  };
  EXPECT_EQ(node.read_file(resolve("kept")), "contents");
  const auto start_read = [&](InodeId inode) {
    return node.start([inode](FileSystem& fs) -> Task<Result<BufferList>> {
      CO_ASSIGN_OR_RETURN(const FileHandle file, co_await fs.open(inode, OpenMode::kReadable));
      co_return co_await fs.read(file, 0, 1);
    });
  };
  std::vector<decltype(start_read(0))> reads;
  std::ranges::transform(files, std::back_inserter(reads), start_read);
  const auto are_reads_finished = [&] {
    return std::ranges::all_of(reads, [](const auto& read) { return read->has_value(); });
  };
  simulator_.run_for(5s);
  EXPECT_FALSE(are_reads_finished());

  ASSERT_OK(node.run([](FileSystem& fs) { return fs.unlink(kRootInode, "filler"); }));
  ASSERT_TRUE(simulator_.run_until(are_reads_finished, TestNode::kTimeLimit));
  for (const auto& read : reads) EXPECT_EQ(concatenate_buffers(read->value().value()).get_view(), "x");
  EXPECT_EQ(node.read_file(resolve(".snapshots/first/0/" + std::to_string(files.size()))), "");
  node.shut_down();
  EXPECT_THAT(run_checker(simulator_, false).problems, testing::IsEmpty());
}

TEST_F(FullFileSystemTest, TruncationUnderASnapshotSucceedsIfItsVersionsFitIntoFreeSectors) {
  const InodeId file = create_fragmented_file();
  take_snapshot();
  const InodeId spare = node_.create_file("spare");
  for (uint64_t offset = 0; offset < 3 * kMiB; offset += kMiB)
    node_.write(spare, offset, std::string(kMiB, 's'));
  fill_data_area();
  ASSERT_OK(node_.truncate_file(spare, kMiB / 2));
  finish_background_work();
  EXPECT_OK(truncate_file(file));
  EXPECT_FALSE(was_exhausted_);
  expect_last_extent(".snapshots/first/file");
}

// Such a truncation adds more metadata than it removes.
TEST_F(FullFileSystemTest, TruncationOfAFewBytesSucceedsAtTheLastLevel) {
  const InodeId file = node_.create_file("file");
  node_.write(file, 0, std::string(100'000, 'f'));
  fill_file_system();
  add_metadata_until([&] { return get_context().metadata_admission.is_exhausted(); });
  for (uint64_t size = 99'990; size > 99'000; size -= 10) EXPECT_OK(node_.truncate_file(file, size));
  EXPECT_OK(node_.truncate_file(file, 200'000));
  EXPECT_OK(node_.truncate_file(file, 0));
}

// An expected failure: no space is kept for the growth of every header.
TEST_F(FullFileSystemTest, TruncationOfAFewBytesSucceedsInAnOverfullArea) {
  const InodeId file = node_.create_file("file");
  node_.write(file, 0, std::string(100'000, 'f'));
  fill_file_system();
  Status status;
  uint64_t size = 100'000;
  add_metadata_until([&] { return !(status = node_.truncate_file(file, --size)).ok(); });
  EXPECT_NONFATAL_FAILURE(EXPECT_FALSE(has_error(status, ENOSPC)), "has_error");
  EXPECT_OK(node_.truncate_file(file, 0));
}

TEST_F(FullFileSystemTest, TotalsOfManyAccountsLeadToEnospcAndAreRetiredOnce) {
  ASSERT_OK(add_usage_totals(node_, 1));
  fill_file_system();
  node_.get_process().crash();
  for (int count = 0; count < 3000 && simulator_.get_counter_total("retirement_step_count") < 2; ++count)
    simulator_.run_for(10ms);
  cluster_.managers[0]->crash();
  cluster_.managers[0]->restart();
  simulator_.run_for(30s);
  ASSERT_EQ(simulator_.get_counter_total("probe_metadata_area_full"), 0);
  TestNode node(simulator_.add_process("new-node"));
  ASSERT_OK(node.run([](FileSystem& fs) { return fs.unlink(kRootInode, "filler"); }));
  simulator_.run_for(60s);
  ASSERT_OK(add_usage_totals(node, -1));
  node.shut_down();
  EXPECT_THAT(run_checker(simulator_, false).problems, testing::IsEmpty());
}

// With the default log_size, the header of the log has 512 KiB of the totals.
TEST_F(FullFileSystemTest, TotalsInTheLogHeaderLeadToEnospc) {
  simulator_.get_config().log_size = Config().log_size;
  TestNode node(simulator_.add_process("new-node"));
  ASSERT_OK(add_usage_totals(node, 1));
  fill_file_system();
  EXPECT_OK(unlink_name("0"));
}

// An expected failure: the totals of a running member have no bound, and cannot leave the disk logs.
TEST_F(FullFileSystemTest, TotalsOfManyAccountsFitIntoAnEmptyFileSystem) {
  Status status;
  for (uint64_t step = 0; step < 4 && status.ok(); ++step)
    status = add_usage_totals(node_, 1, step * kAccountCount);
  EXPECT_NONFATAL_FAILURE(EXPECT_TRUE(status.ok()), "status.ok()");
}

TEST_F(FullFileSystemTest, LargerHeadersEndWithEnospc) {
  const std::vector<InodeId> files = create_inodes(kRootInode, 12'000, {.mode = S_IFREG});
  fill_file_system();
  const size_t changed_count = count_successful_changes(
      files, {.user_id = 20001, .group_id = 20001, .access_time = 1, .modification_time = 2});
  EXPECT_GT(changed_count, 0);
  EXPECT_LT(changed_count, files.size());
  EXPECT_OK(truncate_file(files.back()));
  EXPECT_OK(unlink_name("0"));
  expect_bounded_growth(8);
}

TEST_F(FullFileSystemTest, ProjectScanUnderASnapshotEndsWithEnospc) {
  const InodeId directory = create_inodes(kRootInode, 1, {.mode = S_IFDIR | 0755}).at(0);
  create_inodes(directory, 500, {.mode = S_IFLNK | 0777, .symlink_target = std::string(2000, 'x')});
  take_snapshot();
  fill_file_system();
  const auto create_project = [&] {
    return run_operation(
        [=](FileSystem& fs) { return run_scan(fs, directory, proto::QuotaCommand::CREATE_PROJECT); });
  };
  EXPECT_ERROR(ENOSPC, create_project());
  remove_snapshot();
  EXPECT_OK(create_project());
  expect_bounded_growth(8);
}

}  // namespace
}  // namespace gyrefs::fs
