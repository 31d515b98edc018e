#include "space/region_table_format.h"

#include <gmock/gmock.h>

#include "base/key_encoding.h"
#include "simulator/assertions.h"
#include "space/space_checker.h"
#include "test_data.h"

namespace gyrefs::space {
namespace {

using testing::Contains;
using testing::HasSubstr;

class RegionTableFormatTest : public testing::Test {
 protected:
  RegionTableFormatTest() {
    for (const char* group : {"a", "b", "c"})
      disks_.entries.push_back({.failure_group = group, .size = 16 * kMiB});
  }

  void add_region(const RegionLayout& layout, const std::vector<Range>& live_bytes) {
    entries_.push_back({make_region_key(layout.id), encode_region_record({layout, kNoIncarnation, {}})});
    for (const Range& bytes : live_bytes) {
      entries_.push_back({make_live_range_key(layout.id, bytes.end), encode_key_number(bytes.begin)});
    }
  }
  Result<RegionTableContents> parse() const {
    return parse_region_table(disks_, encode_table_header(10), entries_);
  }
  std::vector<std::string> check() const { return check_region_table(disks_, parse().value()); }

  DiskTable disks_;
  std::vector<storage::ObjectEntry> entries_;
};

TEST_F(RegionTableFormatTest, ParsesRegionsAndQuarantines) {
  const Quarantine quarantine{5, 7, 2, {10, 20}};
  entries_.push_back({make_quarantine_key(quarantine), ""});
  add_region(make_layout(2, 1), {{0, 10}, {20000, 30000}});
  const Result<RegionTableContents> table = parse();
  ASSERT_OK(table);
  EXPECT_EQ(table->quarantines, std::vector{quarantine});
  EXPECT_EQ(table->regions.at(7).layout, make_layout(2, 1));
  EXPECT_EQ(table->regions.at(7).get_live_rows().get_ranges(), (std::vector<Range>{{0, 1}, {2, 4}}));
  EXPECT_TRUE(check().empty());
}

TEST_F(RegionTableFormatTest, LostBytesMustBeLive) {
  add_region(make_layout(2, 1), {{0, 10}, {20, 30}});
  entries_.push_back({make_lost_range_key(7, 10), encode_key_number(5)});
  EXPECT_EQ(parse().value().regions.at(7).lost_bytes.get_ranges(), (std::vector<Range>{{5, 10}}));
  entries_.push_back({make_lost_range_key(7, 31), encode_key_number(25)});
  EXPECT_ERROR(EIO, parse());
}

TEST_F(RegionTableFormatTest, RejectsMalformedEntries) {
  const std::vector<std::pair<RegionLayout, std::vector<Range>>> regions = {
      {make_layout(0, 1), {}},       {make_layout(3, 1), {}},
      {make_layout(2, 1, 10), {}},   {make_layout(2, 1), {{0, kGiB}}},
      {make_layout(2, 1), {{5, 5}}}, {make_layout(2, 1), {{0, 10}, {5, 20}}}};
  for (const auto& [layout, live_bytes] : regions) {
    entries_.clear();
    add_region(layout, live_bytes);
    EXPECT_ERROR(EIO, parse());
  }
  for (const storage::ObjectEntry& entry :
       std::vector<storage::ObjectEntry>{{"", ""},
                                         {make_region_key(1), "\xff"},
                                         {make_live_range_key(1, 5), encode_key_number(0)},
                                         {make_quarantine_key({1, 1, 3, {0, 1}}), ""}}) {
    entries_ = {entry};
    EXPECT_ERROR(EIO, parse());
  }
  EXPECT_ERROR(EIO, parse_region_table(disks_, "", {}));
}

TEST_F(RegionTableFormatTest, DetectsSectorsThatTwoRegionsClaim) {
  add_region(make_layout(2, 1, 1), {{0, 10}});
  add_region(make_layout(2, 1, 2), {{10000, 10010}});
  EXPECT_TRUE(check().empty());
  add_region(make_layout(2, 1, 3, 1), {{0, 10}});
  EXPECT_THAT(check(), Contains(HasSubstr("another region claims")));
}

TEST_F(RegionTableFormatTest, DetectsInvalidPlacement) {
  add_region(make_layout(2, 1, 1, 1 << 20), {{0, 10}});
  add_region(make_layout(2, 1, 2), {});
  disks_.entries[1].failure_group = "a";
  EXPECT_THAT(check(), Contains(HasSubstr("outside of disk")));
  EXPECT_THAT(check(), Contains(HasSubstr("has no live bytes")));
  EXPECT_THAT(check(), Contains(HasSubstr("two shards in failure group a")));
}

}  // namespace
}  // namespace gyrefs::space
