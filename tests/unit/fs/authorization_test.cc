#include "fs/authorization.h"

#include <fcntl.h>
#include <linux/capability.h>
#include <sys/stat.h>

#include "file_system_fixture.h"

namespace gyrefs::fs {
namespace {

constexpr uint32_t kOwnerId = 1001;
constexpr uint32_t kOtherUserId = 1002;
constexpr uint32_t kGroupId = 2001;
constexpr uint32_t kOtherGroupId = 2002;
constexpr WallTime kNow = AttributeChanges::kCurrentTime;

Attributes make_file(uint32_t mode, uint32_t user_id = kOwnerId) {
  return {.inode = 10, .mode = S_IFREG | mode, .user_id = user_id, .group_id = kGroupId};
}

Attributes make_directory(uint32_t mode, uint32_t user_id = kOwnerId) {
  return {.inode = 11, .mode = S_IFDIR | mode, .user_id = user_id, .group_id = kGroupId};
}

// The primary group has the id of the user.
Credentials make_caller(uint32_t user_id, std::vector<uint32_t> group_ids = {}, uint64_t capabilities = 0) {
  return {
      .user_id = user_id,
      .group_id = user_id,
      .privileges = Privileges{.supplementary_group_ids = std::move(group_ids), .capabilities = capabilities},
      .keeps_set_id_bits = false};
}

Credentials make_capable_caller(int capability) { return make_caller(kOtherUserId, {}, 1U << capability); }

Credentials remove_privileges(Credentials caller) {
  caller.privileges.reset();
  caller.keeps_set_id_bits.reset();
  return caller;
}

MATCHER_P(HasError, code, "") { return has_error(arg, code); }
MATCHER_P(HasMode, mode, "") { return arg.ok() && (arg->mode & ALLPERMS) == static_cast<uint32_t>(mode); }

class AuthorizationTest : public testing::Test {
 protected:
  const Credentials owner_ = make_caller(kOwnerId);
  const Credentials member_ = make_caller(kOtherUserId, {kGroupId});
  const Credentials other_ = make_caller(kOtherUserId);
};

TEST_F(AuthorizationTest, OnlyTheFirstMatchingClassOfTheModeApplies) {
  EXPECT_THAT(check_access(owner_, make_file(0066), R_OK), HasError(EACCES));
  EXPECT_THAT(check_access(member_, make_file(0606), R_OK), HasError(EACCES));
  EXPECT_THAT(check_access(other_, make_file(0660), R_OK), HasError(EACCES));
  EXPECT_THAT(check_access(member_, make_file(0646), R_OK | W_OK), HasError(EACCES));
  EXPECT_OK(check_access(owner_, make_file(0400), R_OK));
  EXPECT_OK(check_access(member_, make_file(0040), R_OK));
  EXPECT_OK(check_access(other_, make_file(0004), R_OK));
}

TEST_F(AuthorizationTest, CapabilitiesOverrideTheMode) {
  const Credentials reader = make_capable_caller(CAP_DAC_READ_SEARCH);
  EXPECT_OK(check_access(reader, make_file(0), R_OK));
  EXPECT_OK(check_access(reader, make_directory(0), R_OK | X_OK));
  EXPECT_THAT(check_access(reader, make_file(0002), R_OK | W_OK), HasError(EACCES));
  EXPECT_THAT(check_entry_creation(reader, make_directory(0002)), HasError(EACCES));
  const Credentials overrider = make_capable_caller(CAP_DAC_OVERRIDE);
  EXPECT_OK(check_entry_creation(overrider, make_directory(0)));
  EXPECT_OK(check_access(overrider, make_file(0100), X_OK));
  EXPECT_THAT(check_access(overrider, make_file(0666), X_OK), HasError(EACCES));
  EXPECT_THAT(check_access(make_caller(0), make_file(0600), R_OK), HasError(EACCES));
}

TEST_F(AuthorizationTest, CapabilitiesApplyOnlyToIdsThatTheUserNamespaceMaps) {
  Credentials caller = make_caller(kOtherUserId, {}, UINT64_MAX);
  caller.privileges->mapped_group_ids = {{0, kGroupId}};
  EXPECT_THAT(check_access(caller, make_file(0600), R_OK), HasError(EACCES));
  EXPECT_OK(authorize_attribute_changes(caller, make_file(0600), {.mode = 0644}));
  caller.privileges->mapped_user_ids = {{kOtherUserId, kOtherUserId + 1}};
  EXPECT_THAT(authorize_attribute_changes(caller, make_file(0600), {.mode = 0644}), HasError(EPERM));
}

TEST_F(AuthorizationTest, OpenNeedsTheAccessOfItsFlags) {
  constexpr uint32_t kExecuteFlag = 0x20;
  EXPECT_OK(check_open(other_, make_file(0002), O_WRONLY));
  EXPECT_OK(check_open(other_, make_file(0001), O_RDONLY | kExecuteFlag));
  EXPECT_THAT(check_open(other_, make_file(0006), O_RDONLY | kExecuteFlag), HasError(EACCES));
  EXPECT_THAT(check_open(other_, make_file(0002), O_RDWR), HasError(EACCES));
  EXPECT_THAT(check_open(other_, make_file(0004), O_RDONLY | O_TRUNC), HasError(EACCES));
  EXPECT_THAT(check_open(other_, make_file(0004), O_RDONLY | O_NOATIME), HasError(EPERM));
}

TEST_F(AuthorizationTest, OpenWithCreateFollowsProtectedRegular) {
  Credentials caller = other_;
  EXPECT_OK(check_open_with_create(caller, make_directory(01777, 0), make_file(0666)));
  caller.privileges->regular_file_protection_level = 1;
  EXPECT_THAT(check_open_with_create(caller, make_directory(01777, 0), make_file(0666)), HasError(EACCES));
  EXPECT_OK(check_open_with_create(caller, make_directory(01777), make_file(0666)));
  EXPECT_OK(check_open_with_create(caller, make_directory(01770, 0), make_file(0666)));
  caller.privileges->regular_file_protection_level = 2;
  EXPECT_THAT(check_open_with_create(caller, make_directory(01770, 0), make_file(0666)), HasError(EACCES));
}

TEST_F(AuthorizationTest, StickyDirectoryRestrictsRemovalsAndExtendedAttributes) {
  const Attributes directory = make_directory(01777, 0);
  EXPECT_OK(check_entry_removal(owner_, directory, make_file(0)));
  EXPECT_OK(check_entry_removal(other_, make_directory(01777, kOtherUserId), make_file(0)));
  EXPECT_OK(check_entry_removal(make_capable_caller(CAP_FOWNER), directory, make_file(0)));
  EXPECT_THAT(check_entry_removal(other_, directory, make_file(0666)), HasError(EPERM));
  EXPECT_THAT(check_entry_removal(other_, make_directory(01755, 0), make_file(0666)), HasError(EACCES));
  EXPECT_THAT(check_extended_attribute_change(other_, directory), HasError(EPERM));
  EXPECT_THAT(check_extended_attribute_change(owner_, make_file(0444)), HasError(EACCES));
  EXPECT_OK(check_extended_attribute_change(other_, make_file(01666)));
}

TEST_F(AuthorizationTest, LinkSourceFollowsProtectedHardlinks) {
  EXPECT_OK(check_link_source(owner_, make_file(04000)));
  EXPECT_OK(check_link_source(member_, make_file(02660)));
  Credentials unprotected = other_;
  unprotected.privileges->protects_hard_links = false;
  for (const Attributes& source :
       {make_file(0664), make_file(04666), make_file(02676), make_directory(0777)}) {
    EXPECT_THAT(check_link_source(other_, source), HasError(EPERM));
    EXPECT_OK(check_link_source(unprotected, source));
  }
}

TEST_F(AuthorizationTest, NewInodeInheritsFromASetGroupIdDirectory) {
  const Attributes directory = make_directory(02777);
  EXPECT_EQ(*compute_new_permissions(other_, make_directory(0777), S_IFREG | 02755),
            (Permissions{S_IFREG | 02755, kOtherUserId, kOtherUserId, ""}));
  EXPECT_EQ(*compute_new_permissions(other_, directory, S_IFDIR | 0755),
            (Permissions{S_IFDIR | 02755, kOtherUserId, kGroupId, ""}));
  EXPECT_THAT(compute_new_permissions(other_, directory, S_IFREG | 02755), HasMode(0755));
  EXPECT_THAT(compute_new_permissions(other_, directory, S_IFREG | 02644), HasMode(02644));
  EXPECT_THAT(compute_new_permissions(member_, directory, S_IFREG | 02755), HasMode(02755));
}

TEST_F(AuthorizationTest, ChmodNeedsOwnershipAndSetGroupIdNeedsMembership) {
  const AttributeChanges changes{.mode = 06755};
  EXPECT_THAT(authorize_attribute_changes(member_, make_file(0777), changes), HasError(EPERM));
  EXPECT_THAT(authorize_attribute_changes(owner_, make_file(0), changes), HasMode(04755));
  EXPECT_THAT(authorize_attribute_changes(make_caller(kOwnerId, {kGroupId}), make_file(0), changes),
              HasMode(06755));
  EXPECT_THAT(authorize_attribute_changes({}, make_file(0), changes), HasMode(06755));
}

TEST_F(AuthorizationTest, ChownNeedsTheCapabilityExceptForTheGroupsOfTheOwner) {
  const Attributes file = make_file(0666);
  EXPECT_OK(authorize_attribute_changes(owner_, file, {.user_id = kOwnerId, .group_id = kGroupId}));
  EXPECT_OK(
      authorize_attribute_changes(make_caller(kOwnerId, {kOtherGroupId}), file, {.group_id = kOtherGroupId}));
  EXPECT_THAT(authorize_attribute_changes(owner_, file, {.user_id = kOtherUserId}), HasError(EPERM));
  EXPECT_THAT(authorize_attribute_changes(owner_, file, {.group_id = kOtherGroupId}), HasError(EPERM));
  EXPECT_THAT(authorize_attribute_changes(member_, file, {.user_id = kOwnerId}), HasError(EPERM));
  EXPECT_THAT(authorize_attribute_changes(member_, file, {.group_id = kGroupId}), HasError(EPERM));
  EXPECT_EQ(*authorize_attribute_changes(make_capable_caller(CAP_CHOWN), file, {.user_id = 1, .group_id = 2}),
            (Permissions{file.mode, 1, 2, ""}));
}

TEST_F(AuthorizationTest, ChownClearsTheSetIdBitsOfAFile) {
  EXPECT_THAT(authorize_attribute_changes({}, make_file(06755), {.user_id = 0}), HasMode(0755));
  EXPECT_THAT(authorize_attribute_changes({}, make_file(06644), {.user_id = 0}), HasMode(02644));
  EXPECT_THAT(authorize_attribute_changes({}, make_directory(06755), {.user_id = 0}), HasMode(06755));
  EXPECT_THAT(authorize_attribute_changes(owner_, make_file(02644), {.is_chown = true}), HasMode(0644));
  EXPECT_THAT(authorize_attribute_changes(other_, make_file(0755), {.is_chown = true}), HasMode(0755));
  EXPECT_THAT(authorize_attribute_changes(other_, make_file(04755), {.is_chown = true}), HasError(EPERM));
}

TEST_F(AuthorizationTest, WriteAndTruncationClearTheSetIdBits) {
  EXPECT_EQ(*compute_mode_after_write(member_, make_file(06777)), S_IFREG | 0777);
  EXPECT_EQ(*compute_mode_after_write(member_, make_file(06666)), S_IFREG | 02666);
  EXPECT_EQ(*compute_mode_after_write(other_, make_file(02666)), S_IFREG | 0666);
  EXPECT_EQ(*compute_mode_after_write({}, make_file(06777)), S_IFREG | 06777);
  EXPECT_THAT(authorize_attribute_changes(other_, make_file(04755), {.size = 0}), HasError(EACCES));
  EXPECT_THAT(authorize_attribute_changes(other_, make_file(04755), {.size = 0, .has_write_access = true}),
              HasMode(0755));
}

TEST_F(AuthorizationTest, OnlyCurrentTimesMayBeSetWithWriteAccess) {
  const AttributeChanges current_times{.access_time = kNow, .modification_time = kNow};
  EXPECT_OK(authorize_attribute_changes(other_, make_file(0666), current_times));
  EXPECT_OK(authorize_attribute_changes(owner_, make_file(0), current_times));
  EXPECT_OK(authorize_attribute_changes(owner_, make_file(0), {.modification_time = 1}));
  EXPECT_THAT(authorize_attribute_changes(other_, make_file(0644), current_times), HasError(EACCES));
  EXPECT_THAT(authorize_attribute_changes(other_, make_file(0666), {.modification_time = kNow}),
              HasError(EPERM));
  EXPECT_THAT(authorize_attribute_changes(other_, make_file(0666), {.access_time = 1}), HasError(EPERM));
}

TEST_F(AuthorizationTest, ApprovalHoldsOnlyForTheApprovedPermissions) {
  const Attributes directory = make_directory(01770);
  const Attributes file = make_file(0600);
  Credentials caller = remove_privileges(other_);
  caller.approvals[directory.inode] = get_permissions(directory);
  EXPECT_OK(check_entry_creation(caller, directory));
  EXPECT_THAT(check_entry_creation(caller, make_directory(01750)),
              HasError(ClusterError::kIncompleteCredentials));
  EXPECT_THAT(check_entry_removal(caller, directory, file), HasError(ClusterError::kIncompleteCredentials));
  caller.approvals[file.inode] = get_permissions(file);
  EXPECT_OK(check_entry_removal(caller, directory, file));
  EXPECT_OK(authorize_attribute_changes(caller, file, {.mode = 0}));
  EXPECT_THAT(authorize_attribute_changes(caller, make_file(0600, 0), {.mode = 0}),
              HasError(ClusterError::kIncompleteCredentials));
}

// Returns the error number or the negated mode of each kind of operation.
std::vector<int> evaluate_operations(const Credentials& caller, uint32_t mode) {
  const Attributes file = make_file(mode);
  const Attributes directory = make_directory(mode);
  std::vector<int> results;
  for (const Status& status :
       {check_open(caller, file, O_RDONLY), check_open(caller, file, O_RDWR), check_link_source(caller, file),
        check_entry_removal(caller, directory, file), check_extended_attribute_change(caller, directory)}) {
    results.push_back(get_error_code(status).get_value());
  }
  const auto add_result = [&](const Result<Permissions>& result) {
    results.push_back(result.ok() ? -static_cast<int>(result->mode)
                                  : get_error_code(result.status()).get_value());
  };
  add_result(compute_new_permissions(caller, directory, S_IFREG | 02755));
  for (const AttributeChanges& changes : {AttributeChanges{.mode = 02755},
                                          {.group_id = kOtherGroupId},
                                          {.size = 0},
                                          {.access_time = kNow, .modification_time = kNow},
                                          {.is_chown = true}}) {
    add_result(authorize_attribute_changes(caller, file, changes));
  }
  return results;
}

TEST_F(AuthorizationTest, ResultWithoutPrivilegesHoldsForAllPrivileges) {
  int complete_result_count = 0;
  for (const uint32_t user_id : {kOwnerId, kOtherUserId}) {
    for (uint32_t mode = 0; mode <= ALLPERMS; mode += 5) {
      const std::vector<int> results = evaluate_operations(remove_privileges(make_caller(user_id)), mode);
      for (const Credentials& caller : {make_caller(user_id), make_caller(user_id, {kGroupId, kOtherGroupId}),
                                        Credentials{.user_id = user_id, .group_id = user_id}}) {
        const std::vector<int> expected = evaluate_operations(caller, mode);
        for (size_t index = 0; index < results.size(); ++index) {
          ASSERT_NE(ErrorCode(expected[index]), ClusterError::kIncompleteCredentials);
          if (ErrorCode(results[index]) == ClusterError::kIncompleteCredentials) continue;
          ASSERT_EQ(results[index], expected[index])
              << "operation " << index << ", mode " << std::oct << mode;
          ++complete_result_count;
        }
      }
    }
  }
  EXPECT_GT(complete_result_count, 10000);
}

// Node 0 is the metanode of the root directory, and node 1 makes the calls.
class MetanodeAuthorizationTest : public FileSystemFixture {
 protected:
  MetanodeAuthorizationTest() { change_attributes(kRootInode, {.mode = 01777}); }

  void change_attributes(InodeId inode, AttributeChanges changes) {
    EXPECT_OK(nodes_[0].run([=](FileSystem& fs) { return fs.set_attributes(inode, changes); }));
  }
  template <typename Method, typename... Arguments>
  auto call(Method method, Arguments... arguments) {
    return nodes_[1].run([=](FileSystem& fs) { return (fs.*method)(arguments...); });
  }
  Result<Attributes> create(InodeId directory, const char* name, uint32_t mode, const Credentials& caller) {
    return call(&FileSystem::create, directory, name, NewInode{.mode = mode}, caller);
  }

  const Credentials owner_ = make_caller(kOwnerId);
  const Credentials other_ = make_caller(kOtherUserId);
};

TEST_F(MetanodeAuthorizationTest, FormerOwnerChangesNothing) {
  const Attributes file = *create(kRootInode, "file", S_IFREG | 0644, owner_);
  Credentials caller = owner_;
  caller.approvals[file.inode] = get_permissions(file);
  change_attributes(file.inode, {.user_id = 0});
  EXPECT_THAT(call(&FileSystem::set_attributes, file.inode, AttributeChanges{.mode = 04777}, caller),
              HasError(EPERM));
  EXPECT_THAT(call(&FileSystem::set_extended_attribute, file.inode, "user.name", "value",
                   ExtendedAttributeMode::kCreate, caller),
              HasError(EACCES));
  EXPECT_THAT(call(&FileSystem::link, file.inode, kRootInode, "link", caller), HasError(EPERM));
  EXPECT_THAT(call(&FileSystem::unlink, kRootInode, "file", caller), HasError(EPERM));
  EXPECT_THAT(call(&FileSystem::rename, kRootInode, "file", kRootInode, "new", RenameMode::kReplace, caller),
              HasError(EPERM));
  ASSERT_OK(create(kRootInode, "own", S_IFREG, owner_));
  for (const RenameMode mode : {RenameMode::kReplace, RenameMode::kExchange})
    EXPECT_THAT(call(&FileSystem::rename, kRootInode, "own", kRootInode, "file", mode, caller),
                HasError(EPERM));
  EXPECT_THAT(call(&FileSystem::lookup, kRootInode, "file"), HasMode(0644));
  EXPECT_THAT(run_fsck(), testing::IsEmpty());
}

TEST_F(MetanodeAuthorizationTest, DirectoryNeedsWriteAccessOnlyToMoveToAnotherParent) {
  const InodeId parent = create(kRootInode, "parent", S_IFDIR | 0777, other_)->inode;
  ASSERT_OK(create(kRootInode, "source", S_IFDIR | 0555, owner_));
  ASSERT_OK(create(parent, "file", S_IFREG, owner_));
  EXPECT_THAT(call(&FileSystem::rename, kRootInode, "source", parent, "new", RenameMode::kReplace, owner_),
              HasError(EACCES));
  EXPECT_THAT(call(&FileSystem::rename, parent, "file", kRootInode, "source", RenameMode::kExchange, owner_),
              HasError(EACCES));
  EXPECT_OK(call(&FileSystem::rename, kRootInode, "source", kRootInode, "new", RenameMode::kReplace, owner_));
}

TEST_F(MetanodeAuthorizationTest, RequestIsRepeatedWithThePrivilegesThatItLacked) {
  change_attributes(kRootInode, {.mode = 0770, .group_id = kGroupId});
  const Credentials member = make_caller(kOwnerId, {kGroupId});
  EXPECT_THAT(create(kRootInode, "file", S_IFREG, remove_privileges(member)),
              HasError(ClusterError::kIncompleteCredentials));
  EXPECT_THAT(create(kRootInode, "file", S_IFREG, other_), HasError(EACCES));
  EXPECT_OK(create(kRootInode, "file", S_IFREG, member));
  EXPECT_THAT(create(kRootInode, "file", S_IFREG, other_), HasError(EEXIST));
}

TEST_F(MetanodeAuthorizationTest, ChangeIsRefusedIfASetIdBitFollowsItsCheck) {
  const InodeId inode = create(kRootInode, "file", S_IFREG | 0777, owner_)->inode;
  const FileHandle file = nodes_[1].get_handle(inode);
  nodes_[1].write(inode, 0, "old");
  const CheckedMode old_mode = *call(&FileSystem::clear_privileges, file, other_);
  change_attributes(inode, {.mode = 04777});
  const auto has_conflict = HasError(ClusterError::kConflict);
  for (const size_t size : {3, 100'000}) {
    const Buffer data = Buffer::copy_from(std::string(size, 'n'));
    EXPECT_THAT(call(&FileSystem::write, file, 0, data, WriteMode::kOverwrite, old_mode), has_conflict);
    EXPECT_THAT(call(&FileSystem::append, file, data, old_mode), has_conflict);
  }
  EXPECT_THAT(call(&FileSystem::allocate, file, Range{0, 1}, true, true, old_mode), has_conflict);
  EXPECT_THAT(call(&FileSystem::allocate, file, Range{0, 9}, false, false, old_mode), has_conflict);
  EXPECT_EQ(nodes_[0].read_file(inode), "old");

  const CheckedMode new_mode = *call(&FileSystem::clear_privileges, file, other_);
  EXPECT_OK(call(&FileSystem::append, file, Buffer::copy_from("new"), new_mode));
  EXPECT_THAT(call(&FileSystem::get_attributes, inode), HasMode(0777));
  EXPECT_THAT(run_fsck(), testing::IsEmpty());
}

TEST_F(MetanodeAuthorizationTest, SetIdBitWaitsForAWriteThatHasPassedItsCheck) {
  const InodeId inode = create(kRootInode, "file", S_IFREG | 0777, owner_)->inode;
  Result<token::TokenPin> pin = nodes_[1].run([&](FileSystem&) -> Task<Result<token::TokenPin>> {
    co_return co_await nodes_[1].get_instance().get_context().tokens.acquire(
        {inode, token::TokenKind::kData}, token::TokenMode::kWrite, Range{5, 6});
  });
  const auto result =
      nodes_[0].start([=](FileSystem& fs) { return fs.set_attributes(inode, {.mode = 04777}); });
  simulator_.run_for(1s);
  EXPECT_FALSE(result->has_value());
  pin->reset();
  wait_until([&] { return result->has_value(); });
  EXPECT_THAT(**result, HasMode(04777));
}

}  // namespace
}  // namespace gyrefs::fs
