#include <gmock/gmock.h>
#include <unistd.h>

#include "fuse/entries/authorizer.h"

namespace gyrefs::fuse {
namespace {

TEST(CredentialReaderTest, StatusGivesTheFileSystemIdsAndTheEffectiveCapabilities) {
  const Result<fs::Credentials> credentials = parse_thread_status(
      "Name:\tUid: 0 0 0 0\nUid:\t1\t2\t3\t4\nGid:\t5\t6\t7\t8\nGroups:\t10 4294967294 \nNStgid:\t99\n"
      "CapPrm:\t000001ffffffffff\nCapEff:\t0000010000000012\n");
  ASSERT_TRUE(credentials.ok());
  EXPECT_EQ(credentials->user_id, 4U);
  EXPECT_EQ(credentials->group_id, 8U);
  EXPECT_THAT(credentials->privileges->supplementary_group_ids, testing::ElementsAre(10, 4294967294));
  EXPECT_EQ(credentials->privileges->capabilities, 0x10000000012U);
  EXPECT_EQ(credentials->keeps_set_id_bits, true);
}

TEST(CredentialReaderTest, IncompleteStatusIsAnError) {
  EXPECT_FALSE(parse_thread_status("").ok());
  EXPECT_FALSE(parse_thread_status("Name:\ttest\nUid:\t1\t2\t3\t4\nGid:\t5\t6\t7\t8\nGroups:\n").ok());
}

TEST(CredentialReaderTest, IdMapGivesTheOuterIds) {
  EXPECT_THAT(parse_id_map("         0       1000          1\n         1     100000      65536\n"),
              testing::ElementsAre(Range{1000, 1001}, Range{100000, 165536}));
  EXPECT_THAT(parse_id_map(""), testing::IsEmpty());
}

TEST(CredentialReaderTest, OwnThreadHasItsIdsAndAllIdsMapped) {
  const std::atomic<bool> is_cancelled = false;
  const Result<fs::Credentials> credentials =
      CredentialReader().read_credentials({uint32_t(gettid()), is_cancelled});
  ASSERT_TRUE(credentials.ok());
  EXPECT_EQ(credentials->user_id, geteuid());
  EXPECT_EQ(credentials->group_id, getegid());
  EXPECT_THAT(credentials->privileges->mapped_user_ids, testing::ElementsAre(kWholeRange));
}

}  // namespace
}  // namespace gyrefs::fuse
