#include "file_system_fixture.h"
#include "fs/client/file_reader.h"
#include "fs/client/metanode_client.h"

namespace gyrefs::fs {
namespace {

// Interleavings that random faults rarely reach. `metanode_` creates the file, and `observer_` never fails.
// Each test ends with a clean fsck.
class InterleavingTest : public FileSystemFixture {
 protected:
  void TearDown() override {
    network_.heal_all();
    EXPECT_THAT(run_fsck(), testing::IsEmpty());
  }

  // The node's changes stay in its memory from now on.
  void partition_from_disks(const TestNode& node) {
    for (const SimulatedProcess* server : cluster_.block_servers)
      network_.partition(node.get_host(), server->get_host());
  }

  void crash_and_recover(TestNode& node) {
    const Incarnation incarnation = node.get_incarnation();
    node.get_process().crash(CrashKind::kPowerLoss);
    wait_until([&] { return get_view().get_state(incarnation) == cluster::MemberState::kRecovered; });
  }

  SimulatedNetwork& network_ = simulator_.get_network();
  TestNode& metanode_ = nodes_[0];
  TestNode& writer_ = nodes_[1];
  TestNode& observer_ = nodes_[2];
  const InodeId inode_ = metanode_.create_file("file");
  // Too large for the log.
  const std::string large_data_ = std::string(100'000, 'a');
};

TEST_F(InterleavingTest, ExtentIsNotFreedBeforeItsTruncationIsDurable) {
  metanode_.write(inode_, 0, large_data_);
  ASSERT_TRUE(observer_.read_file(inode_) == large_data_);
  partition_from_disks(metanode_);
  metanode_.start([&](FileSystem& fs) { return fs.set_attributes(inode_, {.size = 0}); });
  simulator_.run_for(1s);
  crash_and_recover(metanode_);
  EXPECT_TRUE(writer_.read_file(inode_) == large_data_);
}

TEST_F(InterleavingTest, BlockMapReplyOmitsAnAppendThatIsNotDurable) {
  const FileHandle file = metanode_.get_handle(inode_);
  ASSERT_OK(metanode_.run([=](FileSystem& fs) { return fs.append(file, Buffer::copy_from("kept")); }));
  partition_from_disks(metanode_);
  metanode_.start([=](FileSystem& fs) { return fs.append(file, Buffer::copy_from("lost")); });
  simulator_.run_for(100ms);
  const InodeReference cached = observer_.get_instance().get_inodes().get(inode_);
  const auto map = observer_.start([&](FileSystem&) {
    return fetch_committed_map(observer_.get_instance().get_context(), *cached, kWholeRange);
  });
  simulator_.run_for(100ms);
  crash_and_recover(metanode_);
  wait_until([&] { return map->has_value(); });
  EXPECT_EQ(observer_.read_file(inode_), "kept");
  EXPECT_EQ((*map)->value().size(), 4);
}

TEST_F(InterleavingTest, WriteTakesTheTokenOfAnAppendThatIsThenLost) {
  const FileHandle file = metanode_.get_handle(inode_, OpenMode::kUnreadable);
  const FileHandle written_file = writer_.get_handle(inode_, OpenMode::kUnreadable);
  const FileHandle read_file = observer_.get_handle(inode_);
  ASSERT_OK(metanode_.run([=](FileSystem& fs) { return fs.append(file, Buffer::copy_from("kept")); }));
  partition_from_disks(metanode_);
  metanode_.start([=](FileSystem& fs) { return fs.append(file, Buffer::copy_from("lost append")); });
  simulator_.run_for(100ms);
  const auto status =
      writer_.start([=](FileSystem& fs) { return fs.write(written_file, 6, Buffer::copy_from("write")); });
  simulator_.run_for(100ms);
  EXPECT_FALSE(writer_.get_instance().get_inodes().get(inode_)->dirty.is_empty());
  const auto data = observer_.start([=](FileSystem& fs) { return fs.read(read_file, 0, 6); });
  simulator_.run_for(100ms);
  EXPECT_FALSE(data->has_value());
  crash_and_recover(metanode_);
  wait_until([&] { return data->has_value() && status->has_value(); });
  EXPECT_OK(**status);
  const std::string expected("kept\0\0write", 11);
  EXPECT_EQ(concatenate_buffers((*data)->value()).get_view(), expected.substr(0, 6));
  EXPECT_EQ(observer_.read_file(inode_), expected);
}

TEST_F(InterleavingTest, BlockMapReplyThatAFlushHasOvertakenIsNotCached) {
  simulator_.get_config().flush_interval = 200ms;
  const auto open_file = [&] { return writer_.run([&](FileSystem& fs) { return fs.open(inode_); }).value(); };
  // The flush of a closed file drops its cached mappings.
  const auto close_and_flush = [&](FileHandle file) {
    ASSERT_OK(writer_.run([=](FileSystem& fs) { return fs.close(file); }));
    simulator_.run_for(300ms);
  };
  FileHandle file = open_file();
  ASSERT_OK(writer_.run([=](FileSystem& fs) { return fs.write(file, 0, Buffer::copy_from("a old")); }));
  close_and_flush(file);

  file = open_file();
  ASSERT_OK(writer_.run([=](FileSystem& fs) { return fs.write(file, 2, Buffer::copy_from("new")); }));
  network_.partition_one_way(metanode_.get_host(), writer_.get_host());
  const auto data = writer_.start([=](FileSystem& fs) { return fs.read(file, 0, 1); });
  simulator_.run_for(10ms);
  // The writer becomes the metanode, so its flush does not wait for the reply.
  NodeInstance& instance = writer_.get_instance();
  writer_.get_process().run(
      instance.get_context().tokens.acquire({inode_, token::TokenKind::kMetanode}, token::TokenMode::kWrite));
  instance.get_inodes().get(inode_)->metanode = writer_.get_incarnation();
  close_and_flush(file);
  ASSERT_FALSE(data->has_value());
  network_.heal_all();
  wait_until([&] { return data->has_value(); });
  EXPECT_EQ(writer_.read_file(inode_), "a new");
}

TEST_F(InterleavingTest, ReplayAppliesACoalescedRecordInPlaceOfItsOriginals) {
  simulator_.get_config().flush_interval = 200ms;
  // The flush packs this payload into an extent, and logs a record that also names the extent of large_data_.
  const std::string logged_data(8000, 'b');
  writer_.write(inode_, 0, large_data_);
  writer_.write(inode_, large_data_.size(), logged_data);
  network_.partition(writer_.get_host(), metanode_.get_host());
  simulator_.run_for(1s);
  crash_and_recover(writer_);
  ASSERT_EQ(simulator_.get_counter_total("probe_replayed_coalesced_record"), 1);
  simulator_.run_for(1s);
  EXPECT_TRUE(observer_.read_file(inode_) == large_data_ + logged_data);
}

TEST_F(InterleavingTest, LateReplayBatchHasNoEffectOnceTheSenderStateIsGone) {
  const Incarnation incarnation = writer_.get_incarnation();
  writer_.write(inode_, 0, "old");
  const proto::WriteRecord record =
      writer_.get_instance().get_inodes().get(inode_)->dirty.get_writes().at(0).record;
  crash_and_recover(writer_);
  // Each new sender may remove the state of the recovered one.
  for (int index = 0; index < 10; ++index) {
    TestNode sender(simulator_.add_process(fmt::format("sender-{}", index)));
    sender.write(inode_, 0, "new");
    sender.shut_down();
  }
  NodeInstance& replayer = observer_.get_instance();
  const InodeReference cached = replayer.get_inodes().get(inode_);
  observer_.get_process().run(send_write_batch(replayer.get_context(), *cached, incarnation, {record}));
  EXPECT_EQ(observer_.read_file(inode_), "new");
}

TEST_F(InterleavingTest, ConfirmedAppendOfAnExpelledSenderIsRefused) {
  std::optional<RequestLeases::Request> call;
  call.emplace(writer_.get_instance().get_context().request_leases, TimePoint::max());
  const Incarnation sender = writer_.get_incarnation();
  proto::AppendGroupRequest request;
  request.set_inode(inode_);
  auto& entry = *request.add_entries();
  entry.set_sender(sender);
  entry.mutable_append()->set_sequence(1);
  entry.mutable_append()->mutable_lease()->set_request_id(call->get_id());
  Mapping::make_inline(0, Buffer::copy_from("late")).serialize(*entry.mutable_append()->add_mappings());
  // The batch waits until observer_ has refused to confirm this entry.
  auto& delayed_entry = *request.add_entries();
  delayed_entry.set_sender(observer_.get_incarnation());
  delayed_entry.mutable_append()->set_sequence(1);
  network_.partition_one_way(metanode_.get_host(), observer_.get_host());
  const uint64_t confirmation_count = simulator_.get_counter_total("request_confirmation_count");
  cluster::Membership& membership = metanode_.get_instance().get_context().membership;
  const auto reply = metanode_.start([&](FileSystem&) {
    return membership.call_member<proto::AppendGroupReply>(metanode_.get_incarnation(), request);
  });
  simulator_.run_for(50ms);
  ASSERT_EQ(simulator_.get_counter_total("request_confirmation_count"), confirmation_count + 2);
  call.reset();
  writer_.get_process().spawn(writer_.get_node().shut_down());
  wait_until([&] { return !metanode_.get_instance().get_context().is_active(sender); });
  writer_.get_process().crash();
  EXPECT_FALSE(reply->has_value());
  network_.heal_all();
  wait_until([&] { return reply->has_value(); });
  ASSERT_OK(reply->value());
  EXPECT_EQ(observer_.read_file(inode_), "");
}

TEST_F(InterleavingTest, RelayedAppendOfARecoveredSenderIsRefused) {
  proto::AppendGroupRequest request;
  request.set_inode(inode_);
  auto& entry = *request.add_entries();
  entry.set_sender(writer_.get_incarnation());
  proto::AppendRequest& append = *entry.mutable_append();
  append.set_sequence(1);
  Mapping::make_inline(0, Buffer::copy_from("late")).serialize(*append.add_mappings());
  // A node that leaves is recovered at once, while the lease of its request is still valid.
  append.mutable_lease()->set_metanode(metanode_.get_incarnation());
  append.mutable_lease()->set_sample_time(metanode_.get_process().get_time().time_since_epoch().count());
  append.mutable_lease()->set_duration(Duration(10s).count());
  writer_.shut_down();
  wait_until([&] { return get_view().get_state(entry.sender()) == cluster::MemberState::kRecovered; });
  cluster::Membership& relay = observer_.get_instance().get_context().membership;
  ASSERT_OK(observer_.get_process().run(
      relay.call_member<proto::AppendGroupReply>(metanode_.get_incarnation(), request)));
  EXPECT_EQ(observer_.read_file(inode_), "");
}

TEST_F(InterleavingTest, AppendFollowsAWriteBelowTheSizeThatItSawBeforeATruncation) {
  metanode_.write(inode_, 0, "0123456789");
  ASSERT_EQ(writer_.read_file(inode_), "0123456789");
  const FileHandle file = metanode_.get_handle(inode_);
  token::TokenClient& tokens = observer_.get_instance().get_context().tokens;
  // The first pin holds the truncation until the append has read the size. The second then holds the append.
  token::TokenPin attribute_pin = observer_.get_process().run(
      tokens.acquire({inode_, token::TokenKind::kAttributes}, token::TokenMode::kRead));
  const auto truncation =
      metanode_.start([&](FileSystem& fs) { return fs.set_attributes(inode_, {.size = 2}); });
  simulator_.run_for(10ms);
  const auto offset =
      metanode_.start([=](FileSystem& fs) { return fs.append(file, Buffer::copy_from("appended")); });
  simulator_.run_for(10ms);
  std::optional<token::TokenPin> data_pin;
  observer_.get_process().spawn(internal::store_result(
      tokens.acquire({inode_, token::TokenKind::kData}, token::TokenMode::kWrite, {20, 30}), data_pin));
  simulator_.run_for(10ms);
  attribute_pin.reset();
  wait_until([&] { return truncation->has_value() && data_pin.has_value(); });
  writer_.write(inode_, 2, "www");
  EXPECT_FALSE(offset->has_value());
  data_pin.reset();
  wait_until([&] { return offset->has_value(); });
  EXPECT_EQ((*offset)->value(), 5);
  EXPECT_EQ(observer_.read_file(inode_), "01wwwappended");
}

TEST_F(InterleavingTest, SizeIncludesTheUnreportedWriteOfAWriterThatDoesNotAnswer) {
  writer_.write(inode_, 0, "reported");
  const uint64_t report_count = simulator_.get_counter_total("size_report_count");
  writer_.write(inode_, 8, "delegated");
  ASSERT_EQ(simulator_.get_counter_total("size_report_count"), report_count);
  writer_.get_process().crash();
  EXPECT_EQ(observer_.run([&](FileSystem& fs) { return fs.get_attributes(inode_); })->size, 17);
}

TEST_F(InterleavingTest, SizeOmitsAWriteThatIsLostWithItsWriter) {
  const auto get_attributes = [&](FileSystem& fs) { return fs.get_attributes(inode_); };
  writer_.write(inode_, 0, "kept");
  // After a stat, the writer reports each write to the metanode while it logs it.
  ASSERT_EQ(observer_.run(get_attributes)->size, 4);
  partition_from_disks(writer_);
  const FileHandle file = writer_.get_handle(inode_);
  writer_.start([=](FileSystem& fs) { return fs.write(file, 4, Buffer::copy_from("lost")); });
  simulator_.run_for(100ms);
  const auto attributes = observer_.start(get_attributes);
  simulator_.run_for(100ms);
  crash_and_recover(writer_);
  wait_until([&] { return attributes->has_value(); });
  EXPECT_EQ((*attributes)->value().size, 4);
  EXPECT_EQ(observer_.read_file(inode_), "kept");
}

}  // namespace
}  // namespace gyrefs::fs
