#include "fs/inode_format.h"

#include <gmock/gmock.h>
#include <sys/stat.h>

#include "simulator/assertions.h"

namespace gyrefs::fs {
namespace {

proto::Inode make_small_file_record() {
  constexpr WallTime kCreationTime = 1'800'000'000'000'000'000;
  proto::Inode record;
  set_permissions(record, {.mode = S_IFREG | 0644, .user_id = 1000, .group_id = 100});
  record.set_link_count(1);
  record.set_content_epoch(20);
  record.set_access_time(kCreationTime);
  record_modification(record, {.wall_time = kCreationTime + 200'000}, 1500);
  record.set_allocated_bytes(1500);
  return record;
}

TEST(InodeFormatTest, StoredInodeKeepsEveryField) {
  proto::Inode record = make_small_file_record();
  EXPECT_LE(serialize_inode(record).size(), 28);
  EXPECT_EQ(parse_inode(serialize_inode(record))->SerializeAsString(), record.SerializeAsString());
  record.set_modification_time(-5);
  record.set_change_time(INT64_MAX);
  record.set_size(INT64_MAX);
  record.set_user_id(UINT32_MAX);
  record.set_symlink_target("target");
  EXPECT_EQ(parse_inode(serialize_inode(record))->SerializeAsString(), record.SerializeAsString());
}

TEST(InodeFormatTest, ReadsAnInodeOfDiskFormat1) {
  const proto::Inode record = make_small_file_record();
  EXPECT_EQ(parse_inode(record.SerializeAsString())->SerializeAsString(), record.SerializeAsString());
}

TEST(InodeFormatTest, RejectsAWrongNumberOfPackedFields) {
  proto::Inode record;
  record.add_packed_fields(S_IFREG);
  EXPECT_ERROR(EIO, parse_inode(record.SerializeAsString()));
}

}  // namespace
}  // namespace gyrefs::fs
