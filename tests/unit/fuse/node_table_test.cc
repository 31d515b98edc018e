#include "fuse/node_table.h"

#include <gtest/gtest.h>
#include <sys/stat.h>

#include "fuse/caller/thread_state.h"

namespace gyrefs::fuse {
namespace {

const Location kFileLocation{FUSE_ROOT_ID, "file"};
const fs::Attributes kFileAttributes{.inode = 7, .mode = S_IFREG | 0644, .size = 100};

TEST(NodeTableTest, KeepsIdWhileFileGrowsAndUntilLastForget) {
  Metrics metrics;
  NodeTable nodes(metrics);
  const NodeId id = nodes.add_lookup(kFileAttributes, kFileLocation)->id;
  fs::Attributes grown = kFileAttributes;
  grown.size = 200;
  grown.generation = 1;
  EXPECT_EQ(nodes.add_lookup(grown, kFileLocation)->id, id);
  EXPECT_EQ(nodes.forget_lookups(id, 1), nullptr);
  EXPECT_NE(nodes.forget_lookups(id, 1), nullptr);
  EXPECT_EQ(nodes.find_node(id), nullptr);
  EXPECT_NE(nodes.add_lookup(grown, kFileLocation)->id, id);
}

TEST(NodeTableTest, OlderNoticeOfAnAclIsIgnored) {
  Metrics metrics;
  NodeTable nodes(metrics);
  const NodeReference node = nodes.add_lookup(kFileAttributes, kFileLocation);
  node->record_permissions(2, {.mode = kFileAttributes.mode}, "");
  node->record_permissions(1, {.mode = kFileAttributes.mode, .access_acl = "removed"}, "");
  EXPECT_EQ(node->attributes.access_acl, "");
}

TEST(NodeTableTest, AllIdsOfAnInodeGetTheNewestAcl) {
  Metrics metrics;
  std::vector<NodeId> invalidated_ids;
  NodeTable nodes(metrics, [&](KernelNode& node) { invalidated_ids.push_back(node.id); });
  const NodeReference first_node = nodes.add_private_lookup(kFileAttributes, kFileLocation);
  fs::Attributes changed = kFileAttributes;
  changed.permission_version = 1;
  changed.access_acl = "first";
  const NodeReference second_node = nodes.add_private_lookup(changed, kFileLocation);
  EXPECT_EQ(first_node->attributes.access_acl, "first");
  EXPECT_EQ(invalidated_ids, std::vector{first_node->id});

  changed.permission_version = 2;
  changed.access_acl = "second";
  second_node->record_attributes(changed);
  EXPECT_EQ(first_node->attributes.access_acl, "second");
  EXPECT_EQ(nodes.add_lookup(kFileAttributes, kFileLocation)->attributes.access_acl, "second");
}

TEST(NodeTableTest, GivesNewIdAfterTruncationAndIgnoresLateResult) {
  Metrics metrics;
  NodeTable nodes(metrics);
  const NodeId first_id = nodes.add_lookup(kFileAttributes, kFileLocation)->id;
  fs::Attributes truncated = kFileAttributes;
  truncated.size = 10;
  truncated.generation = 1;
  const NodeReference node = nodes.add_lookup(truncated, kFileLocation);
  EXPECT_NE(node->id, first_id);
  EXPECT_EQ(nodes.add_lookup(kFileAttributes, kFileLocation), node);
  EXPECT_EQ(node->get_attributes().size, 10);
  EXPECT_EQ(nodes.get_nodes(kFileAttributes.inode).size(), 2);
}

TEST(NodeTableTest, GivesNewIdAfterPermissionChangeOnlyToTypesWithoutLocalState) {
  for (const uint32_t type : {S_IFREG, S_IFLNK, S_IFCHR, S_IFDIR, S_IFIFO, S_IFSOCK}) {
    Metrics metrics;
    NodeTable nodes(metrics);
    const fs::Attributes before{.inode = 7, .mode = type | 0644};
    const NodeReference first = nodes.add_lookup(before, kFileLocation);
    const NodeReference second =
        nodes.add_lookup({.inode = 7, .mode = type | 0600, .permission_version = 1}, kFileLocation);
    EXPECT_EQ(first == second, type == S_IFDIR || type == S_IFIFO || type == S_IFSOCK);
    EXPECT_TRUE(first->has_outdated_permissions);
    EXPECT_EQ(nodes.add_lookup(before, kFileLocation)->get_attributes().mode, type | 0600);
  }
}

TEST(NodeTableTest, KeepsLinkCountAboveOneUntilTheKernelHasAppliedARemoval) {
  Metrics metrics;
  NodeTable nodes(metrics);
  const NodeReference node = nodes.add_lookup({.inode = 7, .mode = S_IFREG, .link_count = 2}, kFileLocation);
  const auto record_one_link = [&] {
    node->record_attributes({.inode = 7, .mode = S_IFREG, .link_count = 1});
    return node->get_attributes().link_count;
  };
  node->link_removal = std::make_shared<LinkRemoval>();
  EXPECT_EQ(record_one_link(), 2);
  ThreadState thread;
  UnappliedReply& reply = thread.add_unapplied_reply({}, *node, SizeEffect::kReplace);
  node->link_removal->answered.set();
  EXPECT_EQ(record_one_link(), 2);
  reply.unlink();
  EXPECT_EQ(record_one_link(), 1);
}

TEST(NodeTableTest, GivesNewIdToAnotherNameAfterRemovalOfLastKnownLink) {
  Metrics metrics;
  NodeTable nodes(metrics);
  const NodeReference node = nodes.add_lookup(kFileAttributes, kFileLocation);
  node->link_removal = std::make_shared<LinkRemoval>();
  node->link_removal->location = kFileLocation;
  node->link_removal->is_last_known_link = true;
  EXPECT_EQ(nodes.add_lookup(kFileAttributes, kFileLocation), node);
  EXPECT_NE(nodes.add_lookup(kFileAttributes, {FUSE_ROOT_ID, "other"}), node);
}

TEST(NodeTableTest, FollowsLocalRenames) {
  Metrics metrics;
  NodeTable nodes(metrics);
  const Location other_location{FUSE_ROOT_ID, "other"};
  const NodeReference first = nodes.add_lookup(kFileAttributes, kFileLocation);
  const NodeReference second = nodes.add_lookup({.inode = 8, .mode = S_IFDIR}, other_location);
  nodes.move_entry(kFileLocation, other_location, true);
  EXPECT_EQ(first->location, other_location);
  EXPECT_EQ(second->location, kFileLocation);
  nodes.move_entry(other_location, kFileLocation, false);
  nodes.forget_lookups(second->id, 1);
  nodes.move_entry(kFileLocation, {FUSE_ROOT_ID, "third"}, false);
  EXPECT_EQ(first->location.name, "third");
}

TEST(CachedSizeTest, TreatsWriteThatOverlapsTruncationAsPossiblyEarlier) {
  CachedSize size;
  size.record_extension(0, 100);
  EXPECT_FALSE(size.may_be_too_high());
  size.record_size(1, 10);
  EXPECT_TRUE(size.may_be_too_high());
  size.begin_refresh();
  size.record_extension(0, 50);
  size.finish_refresh(10);
  EXPECT_TRUE(size.may_be_too_high());
  size.begin_refresh();
  size.finish_refresh(10);
  EXPECT_FALSE(size.may_be_too_high());
  EXPECT_EQ(size.get_upper_bound(), 10);
}

TEST(CachedSizeTest, AppliesMinimumSizeToTheLaterAnnouncementOfItsGeneration) {
  CachedSize size;
  size.record_extension(0, 100);
  size.record_minimum_size(1, 10);
  EXPECT_FALSE(size.may_be_too_high());
  size.record_size(1, 0);
  EXPECT_EQ(size.get_size(), 10);
  size.record_size(2, 0);
  size.record_minimum_size(1, 20);
  EXPECT_EQ(size.get_size(), 0);
}

TEST(ThreadStateTest, RetryOfRenameWaitsForPermitIfItsSourceDirectoryWasRemoved) {
  for (const bool is_rename : {false, true}) {
    Request request{.header = {.opcode = FUSE_GETATTR, .nodeid = 2, .pid = 5}};
    request.node = std::make_shared<KernelNode>();
    request.node->attributes.mode = S_IFDIR;
    ThreadState thread;
    thread.record_lookup({{FUSE_ROOT_ID, "source"}, 2});
    if (is_rename) thread.record_lookup({{3, "target"}, 0});
    thread.begin_request(request, TimePoint());
    thread.record_stale_reply(request, TimePoint());
    thread.begin_request(request, TimePoint());
    EXPECT_EQ(thread.retry.take_move_permit_request(), is_rename);
  }
}

TEST(ThreadStateTest, RecognizesRenameByAdjacentLookupsOfTwoNames) {
  const Location target{FUSE_ROOT_ID, "target"};
  Request request{.header = {.opcode = FUSE_LOOKUP, .pid = 5}};
  ThreadState thread;
  thread.record_lookup({kFileLocation, 2});
  EXPECT_EQ(thread.find_rename_source(kFileLocation), nullptr);
  // The kernel repeats a lookup whose result differs from its cached entry.
  for (int count = 0; count < 2; ++count) {
    thread.begin_request(request, TimePoint());
    EXPECT_EQ(thread.find_rename_source(target)->result, 2);
    thread.record_lookup({target, 3});
  }
  request.header.opcode = FUSE_GETATTR;
  thread.begin_request(request, TimePoint());
  EXPECT_EQ(thread.find_rename_source(kFileLocation), nullptr);
}

}  // namespace
}  // namespace gyrefs::fuse
