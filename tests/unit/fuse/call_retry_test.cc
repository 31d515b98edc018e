#include <gtest/gtest.h>
#include <linux/fuse.h>

#include "fuse/caller/thread_state.h"

namespace gyrefs::fuse {
namespace {

class CallRetryTest : public testing::Test {
 protected:
  CallRetryTest() { retry_.begin_request(FUSE_LOOKUP, now_); }

  const TimePoint now_ = TimePoint() + 1h;
  CallRetry retry_;
};

TEST_F(CallRetryTest, EachCallHasOneRetry) {
  EXPECT_TRUE(retry_.use_retry());
  EXPECT_FALSE(retry_.use_retry());
  retry_.end_call();
  EXPECT_TRUE(retry_.use_retry());
  retry_.begin_request(FUSE_OPEN, now_);
  EXPECT_TRUE(retry_.use_retry());
  retry_.begin_request(FUSE_GETATTR, now_ + 1min);
  EXPECT_TRUE(retry_.use_retry());
}

TEST_F(CallRetryTest, RenameTargetIsStaleOnlyInTheFirstAttempt) {
  EXPECT_TRUE(has_error(retry_.refuse_rename_target(true), ESTALE));
  retry_.begin_request(FUSE_LOOKUP, now_);
  EXPECT_TRUE(has_error(retry_.refuse_rename_target(true), ESTALE));
  retry_.begin_request(FUSE_GETATTR, now_);
  EXPECT_TRUE(retry_.take_move_permit_request());
  retry_.begin_request(FUSE_LOOKUP, now_);
  EXPECT_TRUE(has_error(retry_.refuse_rename_target(true), ENOENT));
  EXPECT_FALSE(retry_.take_move_permit_request());
}

TEST_F(CallRetryTest, NoPermitIsAwaitedIfTheLookupAfterARefusedRevalidationSucceeds) {
  EXPECT_TRUE(has_error(retry_.refuse_rename_target(true), ESTALE));
  retry_.begin_request(FUSE_LOOKUP, now_);
  retry_.begin_request(FUSE_GETATTR, now_);
  EXPECT_FALSE(retry_.take_move_permit_request());
}

TEST_F(CallRetryTest, MovedDirectoryUsesTheRetryUnlessTheCallEntersIt) {
  const auto update = std::make_shared<Event>();
  retry_.record_moved_directory(7, update);
  EXPECT_EQ(retry_.take_directory_update(1), update);
  EXPECT_FALSE(retry_.use_retry());
  retry_.record_moved_directory(7, update);
  EXPECT_EQ(retry_.take_directory_update(7), nullptr);
  EXPECT_TRUE(retry_.use_retry());
}

TEST_F(CallRetryTest, PermitEndsWithARequestThatIsNoPartOfARename) {
  retry_.set_move_permit(std::make_shared<fs::MovePermit>());
  for (const uint32_t opcode : {FUSE_GETATTR, FUSE_LOOKUP, FUSE_READLINK, FUSE_RENAME2})
    retry_.begin_request(opcode, now_);
  EXPECT_TRUE(retry_.has_move_permit());
  retry_.begin_request(FUSE_OPEN, now_);
  EXPECT_FALSE(retry_.has_move_permit());
}

}  // namespace
}  // namespace gyrefs::fuse
