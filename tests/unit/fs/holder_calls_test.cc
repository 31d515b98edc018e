// The requests for the holders of a token pass through relays, and reach every holder even if a relay fails.

#include "file_system_fixture.h"
#include "simulation/kernel_sizes.h"

namespace gyrefs::fs {
namespace {

struct OwnerRecorder final : KernelSizes {
  using KernelSizes::KernelSizes;
  Task<> update_permissions(InodeId, uint64_t, Permissions permissions) override {
    user_id = permissions.user_id;
    co_return;
  }
  uint32_t user_id = 0;
};

// The six holders form three groups.
class HolderCallsTest : public FileSystemFixture {
 protected:
  HolderCallsTest() {
    simulator_.get_config().append_group_size = 2;
    for (int index = 0; index < 6; ++index) {
      TestNode& node = nodes_.emplace_back(simulator_.add_process("holder-" + std::to_string(index)));
      node.get_node().set_kernel_cache_listener(&kernels_.emplace_back(simulator_, node.get_process()));
      node.get_handle(inode_);
      holders_.push_back(&node);
    }
    // A relay calls only the members of its view.
    simulator_.run_for(2s);
  }
  void TearDown() override {
    for (TestNode* node : holders_) node->get_process().crash();
  }

  Status change_owner(uint32_t user_id) {
    return sender_.run([&](FileSystem& fs) { return fs.set_attributes(inode_, {.user_id = user_id}); })
        .status();
  }
  Result<FileClaim> request_claim(TestNode& node, FileUse use) {
    return node.run([&](FileSystem& fs) { return fs.claim_file(inode_, use); });
  }

  TestNode& sender_ = nodes_[0];
  const InodeId inode_ = sender_.create_file("file");
  std::vector<TestNode*> holders_;
  std::deque<OwnerRecorder> kernels_;
};

TEST_F(HolderCallsTest, OwnerNoticeCostsItsSenderOneMessageForEachGroup) {
  ASSERT_OK(change_owner(7));
  EXPECT_THAT(kernels_, testing::Each(testing::Field(&OwnerRecorder::user_id, 7)));
  EXPECT_EQ(simulator_.get_counter_total("owner_notice_count"), 3);
  EXPECT_EQ(simulator_.get_counter_total("relayed_owner_notice_count"), 6);
}

TEST_F(HolderCallsTest, SenderCallsTheHoldersThatTheirRelayCannotReach) {
  simulator_.get_network().partition(holders_[0]->get_host(), holders_[1]->get_host());
  ASSERT_OK(change_owner(7));
  EXPECT_THAT(kernels_, testing::Each(testing::Field(&OwnerRecorder::user_id, 7)));
  EXPECT_EQ(simulator_.get_counter_total("probe_holder_call_not_relayed"), 1);
}

TEST_F(HolderCallsTest, RelayedRecallFindsTheClaimOfAnyHolder) {
  for (TestNode* executor : holders_) {
    for (TestNode* node : holders_) ASSERT_OK(request_claim(*node, FileUse::kExecute));
    const FileClaim claim = request_claim(*executor, FileUse::kExecute).value();
    EXPECT_ERROR(ETXTBSY, request_claim(sender_, FileUse::kWrite));
  }
  EXPECT_OK(request_claim(sender_, FileUse::kWrite));
  EXPECT_GT(simulator_.get_counter_total("relayed_claim_recall_count"), 0);
}

}  // namespace
}  // namespace gyrefs::fs
