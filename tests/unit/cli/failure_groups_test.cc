#include "cli/failure_groups.h"

#include <gtest/gtest.h>

namespace gyrefs::cli {
namespace {

class GroupSplitTest : public testing::Test {
 protected:
  // An empty `group` selects the default.
  void add_disk(const std::string& machine_id, const std::string& host, const std::string& group = "") {
    disks_.push_back({.name = "disk" + std::to_string(disks_.size()),
                      .address = {host, 7100},
                      .failure_group = group.empty() ? host : group});
    machines_.emplace_back().set_machine_id(machine_id);
  }
  FailureGroupSplits find_splits(size_t tolerance) const {
    return find_group_splits(disks_, machines_, tolerance);
  }

  std::vector<DiskEntry> disks_;
  std::vector<Machine> machines_;
};

TEST(GroupNameTest, SpellingsOfOneNameAreEqual) {
  for (const char* name : {"Rack 1", "rack 1 ", " rack  1", "rack\u00a01", "RACK-1", "rack_1", "rack1."})
    EXPECT_EQ(normalize_group_name(name), "rack1") << name;
}

TEST(GroupNameTest, DifferentNumbersStayDifferent) {
  EXPECT_NE(normalize_group_name("rack-1-11"), normalize_group_name("rack-11-1"));
  EXPECT_NE(normalize_group_name("10.1.11.1"), normalize_group_name("10.11.1.1"));
}

TEST_F(GroupSplitTest, TwoAddressesOnEachMachineHalveTheTolerance) {
  for (const std::string machine : {"a", "b", "c", "d", "e"}) {
    add_disk(machine, machine + "-first");
    add_disk(machine, machine + "-second");
  }
  EXPECT_EQ(find_splits(2).descriptions.size(), 5);
  EXPECT_EQ(find_splits(4).fault_tolerance, 2);
  EXPECT_EQ(find_splits(2).fault_tolerance, 1);
  EXPECT_EQ(find_splits(1).fault_tolerance, 0);
  EXPECT_TRUE(find_splits(0).descriptions.empty());
}

TEST_F(GroupSplitTest, ExplicitGroupsMayShareAMachineButNotWithADefaultGroup) {
  for (const char* group : {"first", "second", "third"}) add_disk("a", "host", group);
  EXPECT_TRUE(find_splits(1).descriptions.empty());
  EXPECT_EQ(find_splits(1).fault_tolerance, 1);
  add_disk("a", "host");
  EXPECT_EQ(find_splits(1).fault_tolerance, 0);
  disks_.back().phase = DiskPhase::kRemoved;
  EXPECT_EQ(find_splits(1).fault_tolerance, 1);
}

TEST_F(GroupSplitTest, UnknownMachinesDiffer) {
  for (const char* host : {"first", "second", "third"}) add_disk("", host);
  EXPECT_TRUE(find_splits(1).descriptions.empty());
}

TEST_F(GroupSplitTest, SpellingAndMachineSplitsCombine) {
  add_disk("a", "first", "rack 1");
  add_disk("b", "second", "Rack 1");
  add_disk("b", "third");
  add_disk("c", "fourth");
  EXPECT_EQ(find_splits(2).fault_tolerance, 0);
  EXPECT_EQ(find_splits(3).fault_tolerance, 1);
}

}  // namespace
}  // namespace gyrefs::cli
