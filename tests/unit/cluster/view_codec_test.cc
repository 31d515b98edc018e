#include "cluster/view_codec.h"

#include "cluster/token_shards.h"
#include "simulator/assertions.h"

namespace gyrefs::cluster {
namespace {

ClusterView make_view() {
  ClusterView view{.epoch = 7,
                   .leader = 1,
                   .next_incarnation = 5,
                   .disks = {{DiskHealth::kSlow, 11, false, true, 5, 21}, {DiskHealth::kHung, 12, true}}};
  view.members[1] = {"manager-0", MemberRole::kManager, {"a", 1}, MemberState::kActive, 21};
  view.members[2] = {"manager-1", MemberRole::kManager, {"b", 2}, MemberState::kActive, 22};
  view.members[4] = {"node-0", MemberRole::kNode, {"c", 3}, MemberState::kRecovered, 23};
  assign_token_shards(view);
  return view;
}

size_t count_shards(const ClusterView& view, Incarnation server) {
  return std::ranges::count(view.token_shards, server, &TokenShard::server);
}

TEST(ViewCodecTest, CompleteViewRoundTrips) {
  const Result<ClusterView> view = decode_view(encode_view(make_view()));
  ASSERT_OK(view);
  EXPECT_EQ(*view, make_view());
}

TEST(ViewCodecTest, DeltaHoldsOnlyTheChanges) {
  ClusterView view = make_view();
  ClusterView next = view;
  next.epoch = 9;
  next.members.erase(4);
  next.members[next.next_incarnation++] = {.name = "node-1"};
  next.disks[1].health = DiskHealth::kDown;
  const proto::ClusterViewDelta delta = encode_view_delta(view, next);
  EXPECT_EQ(delta.changed_disks_size(), 1);
  EXPECT_EQ(delta.changed_members_size(), 1);
  EXPECT_EQ(delta.token_shards_size() + delta.disks_size(), 0);
  ASSERT_OK(apply_view_delta(delta, view));
  EXPECT_EQ(view, next);
}

TEST(ViewCodecTest, WriteCounterTakesAtMostTenBytesOfADelta) {
  constexpr size_t kDiskCount = 700;
  ClusterView view = make_view();
  view.disks.resize(kDiskCount, {.boot_id = UINT64_MAX, .content_id = UINT64_MAX});
  ClusterView next = view;
  ++next.epoch;
  for (uint64_t counter = uint64_t{1} << 40; DiskState & disk : next.disks) disk.write_counter = ++counter;
  next.disks[5].boot_id = 1;
  const proto::ClusterViewDelta delta = encode_view_delta(view, next);
  EXPECT_LE(delta.ByteSizeLong(), 10 * kDiskCount);
  ASSERT_OK(apply_view_delta(delta, view));
  EXPECT_EQ(view, next);
}

TEST(ViewCodecTest, MalformedDeltaLeavesTheViewUnchanged) {
  ClusterView next = make_view();
  ++next.epoch;
  next.members[2].state = MemberState::kExpelled;
  const std::vector<std::function<void(proto::ClusterViewDelta&)>> corruptions{
      [](auto& delta) { delta.set_base_epoch(6); },
      [](auto& delta) { delta.set_epoch(7); },
      [](auto& delta) { delta.add_changed_disks()->set_disk(2); },
      [](auto& delta) { delta.add_advanced_disks(0); },
      [](auto& delta) {
        delta.add_advanced_disks(2);
        delta.add_write_counters(1);
      },
      [](auto& delta) { delta.set_next_incarnation(2); },
      [](auto& delta) { delta.mutable_changed_members(0)->set_state(5); },
      [](auto& delta) { delta.mutable_changed_members(0)->set_role(2); },
      [](auto& delta) { delta.mutable_changed_members(0)->set_port(65536); },
      [](auto& delta) { delta.mutable_changed_members(0)->set_name(std::string(1000, 'x')); }};
  for (const auto& corrupt : corruptions) {
    ClusterView view = make_view();
    proto::ClusterViewDelta delta = encode_view_delta(view, next);
    corrupt(delta);
    EXPECT_ERROR(EINVAL, apply_view_delta(delta, view));
    EXPECT_EQ(view, make_view());
  }
}

TEST(TokenShardsTest, OnlyTheShardsOfAnExpelledServerMove) {
  ClusterView view = make_view();
  EXPECT_EQ(count_shards(view, 1), kTokenShardCount / 2);
  const std::vector<TokenShard> previous_shards = view.token_shards;
  view.epoch = 8;
  view.members[view.next_incarnation++] = {.name = "manager-2", .role = MemberRole::kManager};
  assign_token_shards(view);
  EXPECT_EQ(view.token_shards, previous_shards);

  view.members[2].state = MemberState::kExpelled;
  assign_token_shards(view);
  for (size_t index = 0; index < kTokenShardCount; ++index) {
    const TokenShard expected =
        previous_shards[index].server == 2 ? TokenShard{5, 8} : previous_shards[index];
    EXPECT_EQ(view.token_shards[index], expected);
  }
}

TEST(TokenShardsTest, ShardsHaveNoServerWithoutAnActiveManager) {
  ClusterView view = make_view();
  view.members[1].state = view.members[2].state = MemberState::kExpelled;
  assign_token_shards(view);
  EXPECT_EQ(count_shards(view, kNoIncarnation), kTokenShardCount);
}

}  // namespace
}  // namespace gyrefs::cluster
