#include "block/client/block_client.h"
#include "file_system_fixture.h"
#include "fs/client/metanode_client.h"

namespace gyrefs::fs {
namespace {

// `metanode_` creates the file, and `observer_` never fails. Each test ends with a clean fsck.
class RecoveryTest : public FileSystemFixture {
 protected:
  // The metanode commits the append of `writer_`, and its reply is lost.
  void hold_reply_to_next_append() {
    const uint64_t batch_count = simulator_.get_counter_total("append_batch_count");
    wait_until([&] { return simulator_.get_counter_total("append_batch_count") > batch_count; });
    network_.partition_one_way(metanode_.get_host(), writer_.get_host());
  }

  void TearDown() override {
    network_.heal_all();
    EXPECT_THAT(run_fsck(), testing::IsEmpty());
  }

  void wait_for_state(Incarnation incarnation, cluster::MemberState state) {
    wait_until([&] { return get_view().get_state(incarnation) >= state; });
  }

  SimulatedNetwork& network_ = simulator_.get_network();
  TestNode& metanode_ = nodes_[0];
  TestNode& writer_ = nodes_[1];
  TestNode& observer_ = nodes_[2];
  const Incarnation writer_incarnation_ = writer_.get_incarnation();
  const InodeId inode_ = metanode_.create_file("file");
  // Too large for the log.
  const std::string large_data_ = std::string(100'000, 'a');
};

TEST_F(RecoveryTest, DuplicateBatchHasNoEffectAfterOverwriteTruncationAndReuse) {
  writer_.write(inode_, 0, large_data_);
  const InodeReference cached = writer_.get_instance().get_inodes().get(inode_);
  const proto::WriteRecord record = cached->dirty.get_writes().at(0).record;
  const auto resend_batch = [&] {
    writer_.get_process().run(
        send_write_batch(writer_.get_instance().get_context(), *cached, writer_incarnation_, {record}));
  };

  const std::string new_data(large_data_.size(), 'b');
  observer_.write(inode_, 0, new_data);
  EXPECT_EQ(metanode_.read_file(inode_), new_data);
  resend_batch();
  EXPECT_EQ(metanode_.read_file(inode_), new_data);

  ASSERT_OK(observer_.run([&](FileSystem& fs) { return fs.set_attributes(inode_, {.size = 1}); }));
  resend_batch();
  EXPECT_EQ(metanode_.read_file(inode_), "b");

  // Idle regions are released, and then more data than the disks hold passes through another file.
  simulator_.run_for(1min);
  const InodeId other_inode = writer_.create_file("other");
  const std::string other_data(8 * kMiB, 'c');
  for (int count = 0; count < 20; ++count) writer_.write(other_inode, 0, other_data);
  resend_batch();
  EXPECT_EQ(metanode_.read_file(inode_), "b");
  EXPECT_TRUE(metanode_.read_file(other_inode) == other_data);
  EXPECT_EQ(simulator_.get_counter_total("probe_duplicate_write_record"), 3);
}

TEST_F(RecoveryTest, LogOfASilentMetanodeIsReadOnceAndBeforeItsFence) {
  constexpr Duration kRoundTrip = 20ms;
  constexpr int kRecordCount = 1000;
  simulator_.get_config().log_size = 8 * kMiB;
  const Incarnation metanode = metanode_.get_incarnation();
  const FileHandle file = metanode_.get_handle(inode_);
  for (int count = 0; count < kRecordCount; ++count)
    ASSERT_OK(metanode_.run([&](FileSystem& fs) { return fs.append(file, Buffer::copy_from("r")); }));
  network_.get_options() = {.minimum_latency = kRoundTrip / 2, .maximum_latency = kRoundTrip / 2};
  metanode_.get_process().crash(CrashKind::kPowerLoss);
  wait_for_state(metanode, cluster::MemberState::kFenced);
  const TimePoint fence_time = simulator_.get_time();
  wait_for_state(metanode, cluster::MemberState::kRecovered);
  EXPECT_LT((simulator_.get_time() - fence_time) / kRoundTrip, 20);
  EXPECT_EQ(simulator_.get_counter_total("probe_prefetched_log_replayed"), 1);
  EXPECT_EQ(observer_.read_file(inode_), std::string(kRecordCount, 'r'));
}

TEST_F(RecoveryTest, LeaderDiesWhileItFencesAWriter) {
  writer_.write(inode_, 0, large_data_);
  writer_.get_process().crash();
  wait_for_state(writer_incarnation_, cluster::MemberState::kExpelled);
  ASSERT_EQ(get_view().get_state(writer_incarnation_), cluster::MemberState::kExpelled);
  get_leader().crash();
  EXPECT_EQ(observer_.read_file(inode_), large_data_);
}

TEST_F(RecoveryTest, ReplayOfAFullLogIsInterruptedByTheDeathOfTheLeader) {
  const FileHandle file = writer_.get_handle(inode_);
  const InodeId own_inode = writer_.create_file("own");
  writer_.write(own_inode, 0, "own");
  writer_.write(inode_, 0, "x");
  // Without its metanode, the writer continues until its log is full.
  network_.partition(writer_.get_host(), metanode_.get_host());
  std::string expected;
  for (char value = 'a';; ++value) {
    const std::string data(4000, value);
    const auto result = writer_.start([=, offset = expected.size()](FileSystem& fs) {
      return fs.write(file, offset, Buffer::copy_from(data));
    });
    if (!simulator_.run_until([&] { return result->has_value(); }, 1s)) break;
    ASSERT_OK(**result);
    expected += data;
  }
  EXPECT_GT(expected.size(), simulator_.get_config().log_size * 9 / 10);
  writer_.get_process().crash(CrashKind::kPowerLoss);

  wait_until([&] { return simulator_.get_counter_total("probe_replayed_write_batch") > 0; });
  ASSERT_EQ(get_view().get_state(writer_incarnation_), cluster::MemberState::kMetadataReplayed);
  get_leader().crash();
  EXPECT_EQ(observer_.read_file(inode_), expected);
  EXPECT_EQ(observer_.read_file(own_inode), "own");
}

TEST_F(RecoveryTest, FullLogsOfNodesThatAreEachOthersMetanodeDoNotDeadlock) {
  const std::array inodes{writer_.create_file("second"), inode_};
  const std::string data(4 * kMiB, 'd');
  std::vector<std::shared_ptr<std::optional<Status>>> results;
  for (size_t index = 0; index < inodes.size(); ++index) {
    const FileHandle file = nodes_[index].get_handle(inodes[index]);
    for (uint64_t offset = 0; offset < data.size(); offset += 2 * kKiB) {
      results.push_back(nodes_[index].start([&data, file, offset](FileSystem& fs) {
        return fs.write(file, offset, Buffer::copy_from(data.substr(offset, 2 * kKiB)));
      }));
    }
  }
  for (const auto& result : results) {
    wait_until([&] { return result->has_value(); });
    ASSERT_OK(**result);
  }
  for (const InodeId inode : inodes) EXPECT_TRUE(observer_.read_file(inode) == data);
}

TEST_F(RecoveryTest, LogThatFillsTheMetadataAreaDuringARecoveryCausesNoError) {
  simulator_.get_config().log_size = Config().log_size;
  simulator_.get_config().flush_interval = Config().flush_interval;
  const std::string block(16 * kKiB, 'e');
  writer_.write(inode_, 0, block);
  const InodeId other_inode = observer_.create_file("other");
  ASSERT_OK(observer_.run([](FileSystem& fs) { return fs.set_attributes(kRootInode, {.mode = 0777}); }));
  // The log cannot be trimmed before the metanode is replaced.
  network_.partition(writer_.get_host(), metanode_.get_host());
  const FileHandle file = writer_.get_handle(inode_);
  std::string expected = block;
  std::shared_ptr<std::optional<Status>> write;
  do {
    write = writer_.start([&block, file, offset = expected.size()](FileSystem& fs) {
      return fs.write(file, offset, Buffer::copy_from(block));
    });
    expected += block;
  } while (simulator_.run_until([&] { return write->has_value(); }, 1s) && (*write)->ok());
  ASSERT_TRUE(writer_.get_instance().get_context().blocks.is_congested());
  metanode_.get_process().crash();
  observer_.write(other_inode, 0, block);
  observer_.create_file("third");
  wait_until([&] { return write->has_value(); });
  EXPECT_OK(**write);
  EXPECT_TRUE(observer_.read_file(inode_) == expected);
}

TEST_F(RecoveryTest, HolePunchingLeavesTheMetadataReserveToRemovals) {
  writer_.write(inode_, 0, large_data_);
  const FileHandle file = writer_.get_handle(inode_);
  const auto punch_hole = [&](uint64_t offset) {
    return writer_.run([=](FileSystem& fs) { return fs.allocate(file, {offset, offset + 1}, true, true); });
  };
  block::VersionedStore& blocks = writer_.get_instance().get_context().blocks;
  const ObjectId unused_id = inode_ + 1000;
  uint64_t block_count = 0;
  const auto add_block = [&] {
    writer_.get_process().run(blocks.write({block::KeySpace::kObject, unused_id, block_count++}, {1, 1},
                                           std::string(16 * kKiB, 'v')));
  };
  const auto is_refused = [&](block::MetadataUse use) {
    return has_error(writer_.get_process().run(blocks.request_credit(use, {})), ENOSPC);
  };

  while (!is_refused(block::MetadataUse::kGrowth)) add_block();
  add_block();
  EXPECT_ERROR(
      ENOSPC, writer_.run([&](FileSystem& fs) { return fs.write(file, 0, Buffer::copy_from(large_data_)); }));
  EXPECT_OK(punch_hole(1));
  // The pages take the margin of the reserve whenever the logs stay full.
  for (; !is_refused(block::MetadataUse::kDeallocation); simulator_.run_for(5s)) {
    while (!is_refused(block::MetadataUse::kDeallocation)) add_block();
  }
  add_block();
  EXPECT_ERROR(ENOSPC, punch_hole(3));
  EXPECT_OK(writer_.run([&](FileSystem& fs) { return fs.set_attributes(inode_, {.size = 4}); }));
  EXPECT_EQ(observer_.read_file(inode_), std::string("a\0aa", 4));
  EXPECT_OK(observer_.run([](FileSystem& fs) { return fs.unlink(kRootInode, "file"); }));
  writer_.get_process().run(blocks.erase(block::KeySpace::kObject, unused_id, {kWholeRange}));
}

TEST_F(RecoveryTest, DeletionThatIsInterruptedBetweenTwoFreesLeaksNothing) {
  // One more mapping than a step of the cleaner covers: an extent at each end, and inline bytes between them.
  constexpr uint64_t kInlineMappingCount = 4095;
  writer_.write(inode_, 0, large_data_);
  for (uint64_t index = 0; index < kInlineMappingCount; ++index) writer_.write(inode_, kMiB + 2 * index, "x");
  writer_.write(inode_, 2 * kMiB, large_data_);
  writer_.shut_down();
  ASSERT_OK(metanode_.run([](FileSystem& fs) { return fs.set_attributes(kRootInode, {.mode = 0777}); }));
  ASSERT_OK(metanode_.run([](FileSystem& fs) { return fs.unlink(kRootInode, "file"); }));
  wait_until([&] { return simulator_.get_counter_total("freed_mapping_count") > 0; });
  ASSERT_EQ(simulator_.get_counter_total("freed_mapping_count"), kInlineMappingCount + 1);
  metanode_.get_process().crash();
}

TEST_F(RecoveryTest, FenceMissesAReplicaAndSurvivesRestarts) {
  // Only block servers 0 and 1 have the record, and block server 0 misses the fence.
  const FileHandle file = writer_.get_handle(inode_);
  network_.partition(writer_.get_host(), cluster_.block_servers[2]->get_host());
  writer_.write(inode_, 0, "acknowledged");
  for (const SimulatedProcess* manager : cluster_.managers) {
    network_.partition(manager->get_host(), cluster_.block_servers[0]->get_host());
    network_.partition(manager->get_host(), writer_.get_host());
  }
  writer_.get_process().pause();
  wait_for_state(writer_incarnation_, cluster::MemberState::kFenced);
  // Recovery must now read the replica that has missed the fence.
  cluster_.block_servers[1]->crash(CrashKind::kPowerLoss);
  for (const SimulatedProcess* manager : cluster_.managers) {
    network_.heal(manager->get_host(), cluster_.block_servers[0]->get_host());
  }
  EXPECT_EQ(observer_.read_file(inode_), "acknowledged");

  cluster_.block_servers[1]->restart();
  simulator_.run_for(10s);
  rpc::RpcClient rpc(simulator_.get_environment(), writer_incarnation_);
  block::BlockClient zombie(simulator_.get_environment(), rpc);
  for (DiskId disk = 0; disk < cluster_.disks.size(); ++disk) {
    cluster_.block_servers[disk]->crash(CrashKind::kPowerLoss);
    cluster_.block_servers[disk]->restart();
    simulator_.run_for(10s);
    const Buffer sector = Buffer::copy_from(std::string(kSectorSize, 'z'));
    EXPECT_ERROR(EACCES, simulator_.run(zombie.write_rows(disk, {}, 0, sector)));
  }
  network_.heal_all();
  writer_.get_process().resume();
  EXPECT_ERROR(EIO,
               writer_.run([=](FileSystem& fs) { return fs.write(file, 0, Buffer::copy_from("zombie")); }));
  EXPECT_EQ(metanode_.read_file(inode_), "acknowledged");
}

TEST_F(RecoveryTest, AppendThatIsRetriedAcrossAMetanodeFailoverAppearsOnce) {
  // The observer's read would wait for an unreachable watcher.
  const FileHandle file = writer_.get_handle(inode_, OpenMode::kUnreadable);
  ASSERT_OK(writer_.run([=](FileSystem& fs) { return fs.append(file, Buffer::copy_from("first ")); }));
  const auto offset =
      writer_.start([=](FileSystem& fs) { return fs.append(file, Buffer::copy_from("second")); });
  hold_reply_to_next_append();
  simulator_.run_for(100ms);
  ASSERT_EQ(observer_.read_file(inode_), "first second");
  metanode_.get_process().crash();
  wait_until([&] { return offset->has_value(); });
  EXPECT_EQ((*offset)->value(), 6);
  EXPECT_EQ(simulator_.get_counter_total("probe_duplicate_append"), 1);
  EXPECT_EQ(observer_.read_file(inode_), "first second");
}

TEST_F(RecoveryTest, AppendToAnUnreadableInodeFreesItsExtents) {
  // A watcher would load the inode as soon as the metanode has left.
  const FileHandle file = writer_.get_handle(inode_, OpenMode::kUnreadable);
  metanode_.shut_down();
  simulator_.run_for(5s);
  observer_.set_suspect_inodes({inode_});
  EXPECT_ERROR(EIO,
               writer_.run([&](FileSystem& fs) { return fs.append(file, Buffer::copy_from(large_data_)); }));
  observer_.set_suspect_inodes({});
  // The log is trimmed, so that the recovery at the unmount does not free the extents.
  simulator_.run_for(5s);
  EXPECT_EQ(observer_.read_file(inode_), "");
}

TEST_F(RecoveryTest, AppendKeepsItsExtentsIfItFailsAfterAnAttemptThatWasApplied) {
  const FileHandle file = writer_.get_handle(inode_);
  ASSERT_OK(writer_.run([=](FileSystem& fs) { return fs.append(file, Buffer::copy_from("first ")); }));
  const auto offset =
      writer_.start([&](FileSystem& fs) { return fs.append(file, Buffer::copy_from(large_data_)); });
  hold_reply_to_next_append();
  simulator_.run_for(100ms);
  observer_.set_suspect_inodes({inode_});
  writer_.get_process().pause();
  metanode_.shut_down();
  writer_.get_process().resume();
  wait_until([&] { return offset->has_value(); });
  EXPECT_ERROR(EIO, **offset);
  EXPECT_EQ(simulator_.get_counter_total("probe_append_failed_in_doubt"), 1);
  observer_.set_suspect_inodes({});
  EXPECT_TRUE(observer_.read_file(inode_) == "first " + large_data_);
}

TEST_F(RecoveryTest, TokenIsGivenUpIfItsRevokeIsSentBeforeItsGrantArrives) {
  const FileHandle file = writer_.get_handle(inode_);
  const FileHandle other_file = observer_.get_handle(inode_);
  // The writer reserves its space now, so that its next write waits only for the token.
  writer_.write(writer_.create_file("other"), 0, "x");
  for (const SimulatedProcess* manager : cluster_.managers) {
    network_.partition_one_way(manager->get_host(), writer_.get_host());
  }
  const auto first =
      writer_.start([=](FileSystem& fs) { return fs.write(file, 0, Buffer::copy_from("aa")); });
  simulator_.run_for(100ms);
  const auto second =
      observer_.start([=](FileSystem& fs) { return fs.write(other_file, 0, Buffer::copy_from("b")); });
  simulator_.run_for(100ms);
  ASSERT_FALSE(first->has_value() || second->has_value());
  // Both messages are lost, and are sent again.
  network_.reset_connections(writer_.get_process());
  network_.heal_all();
  wait_until([&] { return first->has_value() && second->has_value(); });
  EXPECT_OK(**first);
  EXPECT_OK(**second);
  EXPECT_THAT(metanode_.read_file(inode_), testing::AnyOf("ba", "aa"));
  EXPECT_EQ(simulator_.get_counter_total("expulsion_count"), 0);
}

}  // namespace
}  // namespace gyrefs::fs
