#include "base/key_encoding.h"
#include "storage/tree_node.h"
#include "storage_fixture.h"

namespace gyrefs::storage {
namespace {

struct NodeEncodingTest : testing::Test, StorageFixture {
  using Entries = std::map<std::string, std::string>;

  static TreeNode make_leaf(const Entries& entries) {
    TreeNode node;
    for (const auto& [key, value] : entries) node.insert(node.get_entry_count(), {key, value});
    return node;
  }

  static std::optional<Entries> parse_leaf(const std::string& bytes) {
    const std::optional<TreeNode> node = TreeNode::parse(bytes, kFirstPageNumber);
    if (!node) return std::nullopt;
    Entries entries;
    for (size_t index = 0; index < node->get_entry_count(); ++index)
      entries.emplace(node->get_entry(index).key, node->get_entry(index).value);
    return entries;
  }

  // With few distinct bytes, which include 0, most fields are stored as deltas.
  std::string make_field(size_t max_size, uint64_t byte_value_count) {
    std::string field(simulator.get_random_below(max_size + 1), '\0');
    for (char& byte : field) byte = static_cast<char>(simulator.get_random_below(byte_value_count));
    return field;
  }
};

TEST_F(NodeEncodingTest, RandomEntriesAreRestoredAndNeverGrow) {
  for (int iteration = 0; iteration < 500; ++iteration) {
    const uint64_t byte_value_count = 2 << simulator.get_random_below(8);
    Entries entries;
    for (uint64_t count = simulator.get_random_below(20); count > 0; --count) {
      const size_t max_size = simulator.get_random_bool(0.7) ? 20 : Object::kMaxKeySize;
      entries[make_field(max_size, byte_value_count)] = make_field(2 * max_size, byte_value_count);
    }
    const TreeNode node = make_leaf(entries);
    ASSERT_EQ(parse_leaf(node.serialize()), entries);
    ASSERT_LE(node.serialize().size(), node.get_serialized_size());
  }
}

TEST_F(NodeEncodingTest, SimilarEntriesTakeLessThanAThird) {
  Entries entries;
  for (uint64_t index = 0; index < 500; ++index)
    entries['M' + encode_key_number(index * 1524)] = "region" + encode_key_number(index * 1500);
  const TreeNode node = make_leaf(entries);
  EXPECT_LT(node.serialize().size(), node.get_serialized_size() / 3);
}

TEST_F(NodeEncodingTest, ReadsANodeOfDiskFormat1) {
  std::string bytes(1, '\0');
  append_entry(bytes, {"key", "value"});
  EXPECT_EQ(parse_leaf(bytes), (Entries{{"key", "value"}}));
}

TEST_F(NodeEncodingTest, RejectsATruncatedEntry) {
  const std::string bytes = make_leaf({{encode_key_number(1000), "value"}}).serialize();
  for (size_t size = 2; size < bytes.size(); ++size)
    EXPECT_EQ(parse_leaf(bytes.substr(0, size)), std::nullopt);
}

}  // namespace
}  // namespace gyrefs::storage
