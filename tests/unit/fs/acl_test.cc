#include "fs/acl.h"

#include <linux/posix_acl.h>
#include <sys/stat.h>
#include <unistd.h>

#include "file_system_fixture.h"
#include "fs/authorization.h"

namespace gyrefs::fs {
namespace {

constexpr uint32_t kAclOwnerId = 1001;
constexpr uint32_t kGuestId = 1002;
constexpr uint32_t kUnlistedUserId = 1003;
constexpr uint32_t kOwningGroupId = 2001;
constexpr uint32_t kNamedGroupId = 2002;

// The owning group may read, and the named group may write.
std::string make_acl(uint16_t guest_permissions, uint16_t mask = 7, uint16_t other_permissions = 0) {
  return encode_acl({{ACL_USER_OBJ, 7},
                     {ACL_USER, guest_permissions, kGuestId},
                     {ACL_GROUP_OBJ, R_OK},
                     {ACL_GROUP, W_OK, kNamedGroupId},
                     {ACL_MASK, mask},
                     {ACL_OTHER, other_permissions}});
}

Attributes make_inode_with_acl(const std::string& acl, uint32_t mode = S_IFREG) {
  return {.mode = mode | Acl::parse(acl)->get_mode(),
          .user_id = kAclOwnerId,
          .group_id = kOwningGroupId,
          .access_acl = acl};
}

Credentials make_user(uint32_t user_id, std::vector<uint32_t> group_ids = {}) {
  return {.user_id = user_id,
          .group_id = user_id,
          .privileges = Privileges{.supplementary_group_ids = std::move(group_ids)}};
}

TEST(AclTest, RejectsMalformedInput) {
  const AclEntry owner{ACL_USER_OBJ, 6};
  const AclEntry group{ACL_GROUP_OBJ, 4};
  const AclEntry mask{ACL_MASK, 4};
  const AclEntry other{ACL_OTHER, 0};
  EXPECT_OK(Acl::parse(encode_acl({owner, group, other})));
  for (const std::string& encoded :
       {std::string(), std::string("\2"), encode_acl({}), make_acl(7) + '\0', '\3' + make_acl(7).substr(1),
        make_acl(8), encode_acl({owner, group}), encode_acl({group, owner, other}),
        encode_acl({owner, group, mask, mask, other}), encode_acl({owner, {ACL_USER, 4, 1}, group, other}),
        encode_acl({owner, {ACL_USER, 4}, group, mask, other}), encode_acl({owner, group, other, {0x40, 0}})})
    EXPECT_TRUE(has_error(Acl::parse(encoded), EINVAL)) << testing::PrintToString(encoded);
  EXPECT_TRUE(has_error(Acl::parse(std::string(kMaxAclSize + 4, 0)), E2BIG));
}

TEST(AclTest, FirstMatchingClassDecides) {
  const Attributes file = make_inode_with_acl(make_acl(R_OK | X_OK, R_OK | W_OK, R_OK));
  const Credentials guest = make_user(kGuestId, {kNamedGroupId});
  EXPECT_OK(check_access(guest, file, R_OK));
  EXPECT_TRUE(has_error(check_access(guest, file, W_OK), EACCES));
  EXPECT_TRUE(has_error(check_access(guest, file, X_OK), EACCES));
  const Credentials member = make_user(kUnlistedUserId, {kOwningGroupId, kNamedGroupId});
  EXPECT_OK(check_access(member, file, R_OK));
  EXPECT_OK(check_access(member, file, W_OK));
  EXPECT_TRUE(has_error(check_access(member, file, R_OK | W_OK), EACCES));
  EXPECT_TRUE(has_error(check_access(make_user(kUnlistedUserId, {kNamedGroupId}), file, R_OK), EACCES));
  EXPECT_OK(check_access(make_user(kUnlistedUserId), file, R_OK));
}

TEST(AclTest, ApprovalEndsWithAChangeThatKeepsTheMode) {
  Credentials guest = make_user(kGuestId);
  guest.approvals[0] = get_permissions(make_inode_with_acl(make_acl(7)));
  guest.privileges.reset();
  EXPECT_FALSE(check_access(guest, make_inode_with_acl(make_acl(0)), W_OK).ok());
}

TEST(AclTest, ChmodSetsTheMask) {
  const Attributes file = make_inode_with_acl(make_acl(7));
  EXPECT_EQ(authorize_attribute_changes(make_user(kAclOwnerId), file, {.mode = 0741})->access_acl,
            make_acl(7, 4, 1));
}

TEST(AclTest, ReplacementSetsTheModeAndClearsSetGroupIdForANonMember) {
  const Attributes file = make_inode_with_acl(make_acl(7), S_IFREG | S_ISGID);
  const AttributeChanges changes{.access_acl = make_acl(7, 5, 4)};
  EXPECT_EQ(authorize_attribute_changes(make_user(kAclOwnerId), file, changes)->mode, S_IFREG | 0754);
  EXPECT_EQ(authorize_attribute_changes(make_user(kAclOwnerId, {kOwningGroupId}), file, changes)->mode,
            S_IFREG | 02754);
}

TEST(AclTest, OnlyTheOwnerMayReplaceIt) {
  const Attributes directory = make_inode_with_acl(make_acl(7), S_IFDIR);
  Credentials guest = make_user(kGuestId);
  guest.approvals[0] = get_permissions(directory);
  EXPECT_TRUE(has_error(authorize_attribute_changes(guest, directory, {.access_acl = ""}), EPERM));
  EXPECT_TRUE(has_error(authorize_attribute_changes(guest, directory, {.default_acl = ""}), EPERM));
}

TEST(AclTest, DefaultAclReplacesTheUmask) {
  Attributes directory{.mode = S_IFDIR | 0777};
  EXPECT_EQ(compute_new_permissions({}, directory, S_IFREG | 0666, 077)->mode, S_IFREG | 0600);
  directory.default_acl = make_acl(7);
  EXPECT_EQ(*compute_new_permissions({}, directory, S_IFREG | 0766, 077),
            (Permissions{S_IFREG | 0760, 0, 0, make_acl(7, 6)}));
  EXPECT_EQ(*compute_new_permissions({}, directory, S_IFLNK | 0777), (Permissions{S_IFLNK | 0777, 0, 0, ""}));
}

using AclClusterTest = FileSystemFixture;

TEST_F(AclClusterTest, AclsSurviveACrashAndApplyToOtherNodes) {
  const auto create_directory = [](TestNode& node, InodeId parent, const Credentials& caller) {
    return node.run([&](FileSystem& fs) { return fs.create(parent, "d", {.mode = S_IFDIR | 0777}, caller); });
  };
  const InodeId parent = create_directory(nodes_[0], kRootInode, {}).value().inode;
  ASSERT_OK(nodes_[0].run([&](FileSystem& fs) {
    return fs.set_attributes(parent, {.access_acl = make_acl(7), .default_acl = make_acl(5)});
  }));
  nodes_[0].get_process().crash();
  const Attributes child = create_directory(nodes_[1], parent, make_user(kGuestId)).value();
  EXPECT_EQ(child.access_acl, make_acl(5));
  EXPECT_EQ(child.default_acl, make_acl(5));
  EXPECT_TRUE(has_error(create_directory(nodes_[2], child.inode, make_user(kUnlistedUserId)), EACCES));
}

}  // namespace
}  // namespace gyrefs::fs
