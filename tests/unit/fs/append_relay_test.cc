#include "file_system_fixture.h"

namespace gyrefs::fs {
namespace {

// `relay_` and `sender_` form a group, and `sender_` has been told that the file is congested.
class AppendRelayTest : public FileSystemFixture {
 protected:
  AppendRelayTest() {
    simulator_.get_config().append_group_size = 2;
    simulator_.get_config().append_relay_threshold = 1;
    // A change of the mode moves the metanode role.
    EXPECT_OK(metanode_.run([&](FileSystem& fs) { return fs.set_attributes(inode_, {.mode = 0600}); }));
    const auto offset = start_append(sender_, contents_);
    wait_until([&] { return offset->has_value(); });
  }

  void TearDown() override { EXPECT_THAT(run_fsck(), testing::IsEmpty()); }

  std::shared_ptr<std::optional<Result<uint64_t>>> start_append(TestNode& node,
                                                                const std::string& data) const {
    const FileHandle file = node.get_handle(inode_);
    return node.start([=](FileSystem& fs) { return fs.append(file, Buffer::copy_from(data)); });
  }

  TestNode& relay_ = nodes_[0];
  TestNode& sender_ = nodes_[1];
  TestNode& metanode_ = nodes_[2];
  const InodeId inode_ = metanode_.create_file("log");
  const std::string contents_ = "direct ";
};

TEST_F(AppendRelayTest, RelayedAppendReturnsItsOffset) {
  const auto offset = start_append(sender_, "record");
  wait_until([&] { return offset->has_value(); });
  EXPECT_EQ((*offset)->value(), contents_.size());
  EXPECT_EQ(simulator_.get_counter_total("relayed_append_count"), 1);
  EXPECT_EQ(relay_.read_file(inode_), contents_ + "record");
}

TEST_F(AppendRelayTest, RelayForwardsAnAppendBeforeTheReplyToAnEarlierOne) {
  const auto congested = start_append(relay_, "congested ");
  wait_until([&] { return congested->has_value(); });
  simulator_.get_network().partition_one_way(metanode_.get_host(), relay_.get_host());
  const auto first = start_append(sender_, "first ");
  simulator_.run_for(50ms);
  const auto second = start_append(relay_, "second");
  simulator_.run_for(50ms);
  EXPECT_EQ(simulator_.get_counter_total("append_batch_count"), 4);
  simulator_.get_network().heal_all();
  wait_until([&] { return first->has_value() && second->has_value(); });
  EXPECT_EQ(relay_.read_file(inode_), contents_ + "congested first second");
}

TEST_F(AppendRelayTest, SenderKeepsItsRelayAfterAMoveOfTheRole) {
  EXPECT_OK(relay_.run([&](FileSystem& fs) { return fs.set_attributes(inode_, {.mode = 0644}); }));
  for (int count = 0; count < 2; ++count) {
    const auto offset = start_append(sender_, "record");
    wait_until([&] { return offset->has_value(); });
  }
  EXPECT_EQ(simulator_.get_counter_total("relayed_append_count"), 1);
}

TEST_F(AppendRelayTest, BitFlipsChangeNoRelayedAppend) {
  std::string expected = contents_;
  simulator_.get_network().get_options().bit_flip_probability = 0.02;
  // How many appends take the relay depends on when it fails.
  const auto has_coverage = [&] {
    return simulator_.get_counter_total("relayed_append_count") > 20 &&
           simulator_.get_counter_total("probe_append_relay_failed") > 0;
  };
  for (int index = 0; index < 200 || (index < 1000 && !has_coverage()); ++index) {
    const std::string record = std::to_string(index) + std::string(1000, 'r');
    const auto offset = start_append(sender_, record);
    wait_until([&] { return offset->has_value(); });
    EXPECT_EQ((*offset)->value(), expected.size());
    expected += record;
    // After a failure, the sender avoids the relay for one lease period.
    simulator_.run_for(200ms);
  }
  simulator_.get_network().get_options() = {};
  EXPECT_TRUE(has_coverage());
  EXPECT_TRUE(relay_.read_file(inode_) == expected);
}

TEST_F(AppendRelayTest, PausedRelayDelaysOneAppendAndItsLateDuplicateHasNoEffect) {
  relay_.get_process().pause();
  const auto first = start_append(sender_, "first ");
  const auto second = start_append(sender_, "second");
  simulator_.run_for(1500ms);
  relay_.get_process().resume();
  ASSERT_TRUE(first->has_value() && second->has_value());
  EXPECT_EQ(simulator_.get_counter_total("probe_append_relay_failed"), 1);
  wait_until([&] { return simulator_.get_counter_total("probe_duplicate_append") == 1; });
  EXPECT_EQ(relay_.read_file(inode_), contents_ + "first second");
}

TEST_F(AppendRelayTest, AppendKeepsItsExtentsIfItFailsAfterTheRelayHasDeliveredIt) {
  const std::string large_data(100'000, 'a');
  simulator_.get_network().partition_one_way(relay_.get_host(), sender_.get_host());
  const auto offset = start_append(sender_, large_data);
  simulator_.run_for(200ms);
  relay_.set_suspect_inodes({inode_});
  sender_.get_process().pause();
  metanode_.shut_down();
  sender_.get_process().resume();
  wait_until([&] { return offset->has_value(); });
  EXPECT_ERROR(EIO, **offset);
  EXPECT_EQ(simulator_.get_counter_total("probe_append_failed_in_doubt"), 1);
  simulator_.get_network().heal_all();
  relay_.set_suspect_inodes({});
  EXPECT_TRUE(relay_.read_file(inode_) == contents_ + large_data);
}

TEST_F(AppendRelayTest, RelayedAppendOfAnExpelledSenderIsRefused) {
  const Incarnation sender = sender_.get_incarnation();
  sender_.get_process().crash();
  wait_until([&] { return get_view().get_state(sender) == cluster::MemberState::kRecovered; });
  proto::AppendGroupRequest request;
  request.set_inode(inode_);
  proto::AppendGroupRequest::Entry& entry = *request.add_entries();
  entry.set_sender(sender);
  entry.mutable_append()->set_sequence(1000);
  Mapping::make_inline(0, Buffer::copy_from("late")).serialize(*entry.mutable_append()->add_mappings());
  const auto reply = relay_.get_process().run(
      relay_.get_instance().get_context().membership.call_member<proto::AppendGroupReply>(
          metanode_.get_incarnation(), request),
      TestNode::kTimeLimit);
  ASSERT_OK(reply);
  ASSERT_EQ(reply->outcomes_size(), 1);
  EXPECT_FALSE(reply->outcomes(0).has_reply());
  EXPECT_EQ(relay_.read_file(inode_), contents_);
}

}  // namespace
}  // namespace gyrefs::fs
