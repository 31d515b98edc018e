#include "fsck/fsck.h"

#include <sys/stat.h>

#include "block/client/block_client.h"
#include "block/client/versioned_client.h"
#include "file_system_fixture.h"
#include "fs/inode_format.h"
#include "runtime/combinators.h"

namespace gyrefs::fs {
namespace {

using testing::Contains;
using testing::HasSubstr;

constexpr uint64_t kFileSize = 100'000;
// With the padding: 13 rows of two payloads.
constexpr uint64_t kPaddedFileSize = 106'080;

// Two files with one extent each. Their node has left, so that no metanode has their objects open.
class FsckTest : public FileSystemFixture {
 protected:
  struct Contents {
    proto::Inode record;
    std::map<std::string, std::string> entries;
  };

  FsckTest() {
    for (const InodeId inode : {first_, second_}) nodes_[0].write(inode, 0, std::string(kFileSize, 'f'));
    nodes_[0].shut_down();
    nodes_[1].shut_down();
    simulator_.run_for(1min);
  }

  // Rewrites a stored object, without tokens.
  void edit_inode(InodeId id, const std::function<void(Contents&)>& edit) {
    storage::ObjectStore& store = editor_.get_instance().get_objects();
    const auto rewrite = [&]() -> Task<> {
      storage::Object* object = (co_await store.open(id)).value();
      {
        const Mutex::Permit lock = co_await object->lock();
        Contents contents{parse_inode(object->get_header()).value(), {}};
        storage::Transaction transaction;
        const auto entries = co_await object->scan("", "\xff", 100);
        for (const storage::ObjectEntry& entry : entries.value()) {
          contents.entries[entry.key] = entry.value;
          transaction.erase(*object, entry.key);
        }
        edit(contents);
        transaction.set_header(*object, serialize_inode(contents.record));
        for (const auto& [key, value] : contents.entries) transaction.put(*object, key, value);
        EXPECT_OK(co_await store.apply(std::move(transaction)));
      }
      co_await store.close(object);
    };
    editor_.get_process().run(rewrite());
  }

  void edit_mapping(InodeId id, const std::function<void(proto::FileMapping&)>& edit) {
    edit_inode(id, [&](Contents& contents) {
      std::string& value = contents.entries.at(make_key(KeyPrefix::kMapping, kFileSize));
      proto::FileMapping mapping = parse_stored<proto::FileMapping>(value).value();
      edit(mapping);
      value = mapping.SerializeAsString();
    });
  }

  // A repair must also remove the problem, and say what it changes.
  void expect_problem(const std::string& text) {
    EXPECT_THAT(run_fsck(), Contains(HasSubstr(text)));
    const auto server = create_server(simulator_.get_driver());
    size_t step_count = 0;
    ASSERT_OK(simulator_.run(fsck::repair_file_system(simulator_.get_environment(), *server,
                                                      [&](const std::string&) { ++step_count; })));
    EXPECT_GT(step_count, 0);
    EXPECT_THAT(run_fsck(), testing::IsEmpty());
  }

  TestNode& editor_ = nodes_[2];
  const InodeId first_ = nodes_[0].create_file("first");
  const InodeId second_ = nodes_[0].create_file("second");
};

TEST_F(FsckTest, AcceptsAnObjectThatIsRewrittenUnchanged) {
  edit_mapping(first_, [](proto::FileMapping&) {});
  EXPECT_THAT(run_fsck(), testing::IsEmpty());
}

TEST_F(FsckTest, DetectsLeakedExtent) {
  edit_inode(first_, [](Contents& contents) {
    contents.entries.clear();
    contents.record.set_allocated_bytes(0);
  });
  expect_problem(fmt::format("{} bytes are leaked", kPaddedFileSize));
}

TEST_F(FsckTest, DetectsExtentThatIsOwnedTwice) {
  proto::FileMapping first_mapping;
  edit_mapping(first_, [&](proto::FileMapping& mapping) { first_mapping = mapping; });
  edit_mapping(second_, [&](proto::FileMapping& mapping) { mapping = first_mapping; });
  expect_problem("is owned twice");
}

TEST_F(FsckTest, DetectsReferenceToUnallocatedSpace) {
  edit_mapping(first_, [](proto::FileMapping& mapping) { mapping.set_region_offset(kGiB); });
  expect_problem(fmt::format("{} bytes are in a block map, but not allocated", kPaddedFileSize));
}

TEST_F(FsckTest, DetectsWrongChecksum) {
  block::BlockClient blocks(editor_.get_instance().get_context(),
                            editor_.get_instance().get_context().membership.get_rpc_client());
  const Buffer garbage = Buffer::copy_from(std::string(kSectorSize, 'g'));
  const block::ShardList list = editor_.get_process().run(blocks.list_shards(0, {})).value();
  for (const block::ShardRows& shard : list.shards) {
    const uint64_t first_row = shard.rows.find_next_range(0).value().begin;
    ASSERT_OK(editor_.get_process().run(blocks.write_rows(0, shard.id, first_row, garbage)));
  }
  expect_problem("on disk 0 has a wrong checksum");
}

TEST_F(FsckTest, DetectsDanglingEntry) {
  block::VersionedStore& blocks = editor_.get_instance().get_context().blocks;
  editor_.get_process().run(blocks.erase(block::KeySpace::kObject, first_, {{0, 1}}));
  expect_problem(fmt::format("an entry refers to the missing inode {}", first_));
}

TEST_F(FsckTest, DetectsWrongLinkCount) {
  edit_inode(first_, [](Contents& contents) { contents.record.set_link_count(2); });
  expect_problem("the link count is 2, but there are 1 links");
}

TEST_F(FsckTest, DetectsMalformedAcl) {
  edit_inode(first_, [](Contents& contents) { contents.record.set_access_acl("malformed"); });
  expect_problem("/first has an ACL that is malformed or contradicts its mode");
}

TEST_F(FsckTest, DetectsUnreachableInode) {
  edit_inode(kRootInode, [](Contents& contents) { contents.entries.clear(); });
  expect_problem(fmt::format("inode {}: unreachable from the root", first_));
}

TEST_F(FsckTest, DetectsEntryThatOneIndexLacks) {
  edit_inode(kRootInode,
             [](Contents& contents) { contents.entries.erase(make_key(KeyPrefix::kName, "first")); });
  expect_problem("the name index and the listing differ");
}

TEST_F(FsckTest, DetectsWrongParentAndType) {
  edit_inode(first_, [](Contents& contents) {
    contents = {};
    contents.record.set_mode(S_IFDIR);
    contents.record.set_link_count(2);
    contents.record.set_parent(77);
  });
  expect_problem("the parent is 77, not 1");
}

TEST_F(FsckTest, DetectsCycleOfDirectories) {
  edit_inode(kRootInode, [](Contents& contents) { contents.entries.clear(); });
  for (const auto& [id, other] : {std::pair(first_, second_), std::pair(second_, first_)}) {
    edit_inode(id, [other](Contents& contents) {
      contents = {};
      contents.record.set_mode(S_IFDIR);
      contents.record.set_link_count(3);
      contents.record.set_parent(other);
      proto::DirectoryRecord entry;
      entry.set_inode(other);
      entry.set_type(S_IFDIR);
      entry.set_cookie(kParentCookie + 1);
      contents.entries[make_key(KeyPrefix::kName, "other")] = entry.SerializeAsString();
    });
  }
  expect_problem("a directory with several names");
}

TEST_F(FsckTest, DetectsMalformedEntries) {
  edit_inode(first_, [](Contents& contents) {
    for (auto& [key, value] : contents.entries) value = "\xff";
    contents.record.set_is_truncating(true);
    contents.record.set_size(10);
  });
  expect_problem("malformed block map entry");
}

TEST_F(FsckTest, DetectsOrphanThatNoCleanupSetHas) {
  edit_inode(kRootInode, [](Contents& contents) { contents.entries.clear(); });
  edit_inode(first_, [](Contents& contents) { contents.record.set_link_count(0); });
  expect_problem("without a link");
}

TEST_F(FsckTest, DetectsMappingBeyondTheSize) {
  edit_inode(first_, [](Contents& contents) { contents.record.set_size(10); });
  expect_problem("the block map ends at 100000, beyond the size 10");
}

TEST_F(FsckTest, DetectsLeakedPage) {
  block::VersionedStore& blocks = editor_.get_instance().get_context().blocks;
  editor_.get_process().run(
      blocks.write({block::KeySpace::kObject, first_, kGiB}, {get_view().epoch, 1}, "page"));
  expect_problem(fmt::format("is a leaked page of object {}", first_));
}

// The test writes the page, as a checkpoint does before its root block.
TEST_F(FsckTest, PageOfARegionTableCheckpointInProgressIsNoLeak) {
  SimulatedNetwork& network = simulator_.get_network();
  const SimulatedProcess& server = *cluster_.block_servers[0];
  // The trims of this disk change the table when it returns.
  for (const SimulatedProcess* manager : cluster_.managers)
    network.partition(manager->get_host(), server.get_host());
  simulator_.run_for(10s);
  ASSERT_OK(editor_.run([](FileSystem& fs) { return fs.unlink(kRootInode, "first"); }));
  simulator_.run_for(10s);
  SimulatedProcess& writer = simulator_.add_process("writer");
  rpc::RpcClient rpc(writer.get_environment(), get_view().leader);
  block::VersionedClient blocks(writer.get_environment(), rpc);
  editor_.shut_down();
  const block::BlockKey page{block::KeySpace::kObject, kRegionTableObject, 1'000'000};

  const auto rpc_server = create_server(simulator_.get_driver());
  std::optional<Result<fsck::FsckReport>> report;
  TaskGroup check(simulator_.get_driver());
  check.spawn(runtime::internal::store_result(
      fsck::check_file_system(simulator_.get_environment(), *rpc_server), report));
  // The check waits three base periods for the disk, and then for its first listing.
  const Duration base_period = LeaseTiming(simulator_.get_config()).base_period;
  simulator_.run_for(2 * base_period);
  for (const SimulatedProcess* process : cluster_.block_servers)
    network.partition("driver", process->get_host());
  simulator_.run_for(base_period + 2s);
  for (const SimulatedProcess* manager : cluster_.managers)
    network.heal(manager->get_host(), server.get_host());
  simulator_.run_for(5s);
  writer.run(blocks.write(page, {1, 1}, "page"));
  network.heal_all();
  wait_until([&] { return report || simulator_.get_counter_total("probe_fsck_repeated") > 0; });
  writer.run(blocks.erase(page.space, page.owner, {{page.index, page.index + 1}}));
  wait_until([&] { return report.has_value(); });
  EXPECT_THAT(report.value_or(Result<fsck::FsckReport>()).value().problems, testing::IsEmpty());
}

// The election can need a merge, and the check for mounted nodes before it takes up to 0.6 base_period.
TEST(FsckTimeoutTest, RepairWaitsForALeaderLongerThanALongLease) {
  Simulator simulator;
  simulator.get_config().lease_duration = 150s;
  const SimulatedCluster cluster(simulator, 3, 64 * kMiB, 1);
  cluster.managers[0]->crash();
  const Environment environment = simulator.get_environment();
  const auto server = create_server(simulator.get_driver());
  const TimePoint start_time = environment.runtime.get_time();
  EXPECT_ERROR(ETIMEDOUT,
               simulator.run(fsck::repair_file_system(environment, *server, [](const std::string&) {}), 1h));
  EXPECT_GT(environment.runtime.get_time() - start_time, 150s);
}

}  // namespace
}  // namespace gyrefs::fs
