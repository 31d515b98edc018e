// The writers and the executors of a file exclude each other on all nodes.

#include "file_system_fixture.h"
#include "simulation/kernel_sizes.h"
#include "token/token_message.h"

namespace gyrefs::fs {
namespace {

// Has closed the file of `closed_claim`, and reports that only on request.
class LateReleaseKernel final : public KernelSizes {
 public:
  using KernelSizes::KernelSizes;

  std::shared_ptr<Event> start_receiving_closes() override {
    closed_claim.reset();
    return blocked_drain != nullptr ? blocked_drain : KernelSizes::start_receiving_closes();
  }

  FileClaim closed_claim;
  // If not null, the report ends only when this event is set.
  std::shared_ptr<Event> blocked_drain;
};

class FileClaimTest : public FileSystemFixture {
 protected:
  auto make_claim_operation(FileUse use) const {
    return [inode = inode_, use](FileSystem& fs) { return fs.claim_file(inode, use); };
  }
  Result<FileClaim> request_claim(TestNode& node, FileUse use) { return node.run(make_claim_operation(use)); }
  int get_claim_error(TestNode& node, FileUse use) {
    return get_error_number(request_claim(node, use).status());
  }
  uint64_t count_recalls() { return simulator_.get_counter_total("claim_recall_count"); }
  static uint64_t count_token_requests(TestNode& node) {
    return node.get_process().get_metrics().get_counter("token_request_count");
  }

  const InodeId inode_ = nodes_[0].create_file("file");
};

TEST_F(FileClaimTest, UsesExcludeEachOtherUntilTheLastClaimEnds) {
  for (const auto& [use, other_use] :
       {std::pair(FileUse::kWrite, FileUse::kExecute), std::pair(FileUse::kExecute, FileUse::kWrite)}) {
    std::vector<FileClaim> claims;
    for (const int index : {0, 1, 1}) claims.push_back(request_claim(nodes_[index], use).value());
    for (; !claims.empty(); claims.pop_back()) {
      for (TestNode& node : nodes_) EXPECT_EQ(get_claim_error(node, other_use), ETXTBSY);
    }
    for (TestNode& node : nodes_) EXPECT_EQ(get_claim_error(node, other_use), 0);
  }
}

TEST_F(FileClaimTest, ClosedFileIsNoConflictBeforeItsRelease) {
  LateReleaseKernel kernel(simulator_, nodes_[1].get_process());
  nodes_[1].get_node().set_kernel_cache_listener(&kernel);
  kernel.closed_claim = request_claim(nodes_[1], FileUse::kWrite).value();
  EXPECT_EQ(get_claim_error(nodes_[2], FileUse::kExecute), 0);
  kernel.closed_claim = request_claim(nodes_[1], FileUse::kExecute).value();
  EXPECT_EQ(get_claim_error(nodes_[2], FileUse::kWrite), 0);
  nodes_[1].get_node().set_kernel_cache_listener(nullptr);
}

TEST_F(FileClaimTest, ExactlyOneOfTwoConcurrentUsesSucceeds) {
  simulator_.enable_random_delays();
  for (int round = 0; round < 200; ++round) {
    const auto writing = nodes_[round % 3].start(make_claim_operation(FileUse::kWrite));
    const auto execution = nodes_[round / 3 % 3].start(make_claim_operation(FileUse::kExecute));
    wait_until([&] { return writing->has_value() && execution->has_value(); });
    EXPECT_THAT(
        (std::array{get_error_number((*writing)->status()), get_error_number((*execution)->status())}),
        testing::UnorderedElementsAre(0, ETXTBSY));
    writing->reset();
    execution->reset();
  }
}

TEST_F(FileClaimTest, FailingRequestIsNoConflict) {
  for (const auto& [use, other_use] :
       {std::pair(FileUse::kWrite, FileUse::kExecute), std::pair(FileUse::kExecute, FileUse::kWrite)}) {
    const FileClaim claim = request_claim(nodes_[0], use).value();
    for (int round = 0; round < 50; ++round) {
      nodes_[2].get_process().run(nodes_[2].get_instance().get_inodes().evict_all());
      const auto refused = nodes_[1].start(make_claim_operation(other_use));
      simulator_.run_for(round * 10us);
      EXPECT_EQ(get_claim_error(nodes_[2], use), 0);
      wait_until([&] { return refused->has_value(); });
      EXPECT_EQ(get_error_number((*refused)->status()), ETXTBSY);
    }
  }
}

TEST_F(FileClaimTest, EqualUsesNeedNoRecallAndAreCached) {
  for (const FileUse use : {FileUse::kWrite, FileUse::kExecute}) {
    for (TestNode& node : nodes_) EXPECT_EQ(get_claim_error(node, use), 0);
    // The first executor recalls the token of each writer.
    EXPECT_EQ(count_recalls(), use == FileUse::kWrite ? 0 : nodes_.size());
    const uint64_t request_count = count_token_requests(nodes_[1]);
    EXPECT_EQ(get_claim_error(nodes_[1], use), 0);
    EXPECT_EQ(count_token_requests(nodes_[1]), request_count);
  }
}

TEST_F(FileClaimTest, ClaimAddsNoRoundTripToAnOpen) {
  constexpr Duration kLatency = 10ms;
  NetworkOptions& network = simulator_.get_network().get_options();
  network.minimum_latency = network.maximum_latency = kLatency;
  TestNode& node = nodes_[1];
  const auto count_round_trips = [&](const std::string& name, std::optional<FileUse> use) {
    const InodeId inode = nodes_[0].create_file(name);
    nodes_[0].get_process().run(
        nodes_[0].get_instance().get_context().tokens.release({inode, token::TokenKind::kWriter}));
    EXPECT_OK(node.run([&](FileSystem& fs) { return fs.lookup(kRootInode, name); }));
    simulator_.run_for(1s);
    const TimePoint start_time = node.get_process().get_time();
    if (use) EXPECT_OK(node.run([&](FileSystem& fs) { return fs.claim_file(inode, *use); }));
    node.get_handle(inode);
    return (node.get_process().get_time() - start_time + kLatency) / (2 * kLatency);
  };
  // The first open also connects to the servers.
  count_round_trips("first", std::nullopt);
  const auto expected_count = count_round_trips("read", std::nullopt);
  EXPECT_GT(expected_count, 0);
  EXPECT_EQ(count_round_trips("written", FileUse::kWrite), expected_count);
  EXPECT_EQ(count_round_trips("executed", FileUse::kExecute), expected_count);
}

TEST_F(FileClaimTest, CreationAtTheMetanodePrefetchesTheClaim) {
  simulator_.run_for(1s);
  const InodeId inode = nodes_[0].create_file("second");
  const uint64_t request_count = count_token_requests(nodes_[0]);
  ASSERT_OK(nodes_[0].run([&](FileSystem& fs) { return fs.claim_file(inode, FileUse::kWrite); }));
  EXPECT_EQ(count_token_requests(nodes_[0]), request_count);
}

TEST_F(FileClaimTest, ExecutorThatWaitsForAWriterIsNotExpelled) {
  // The leader ignores reports at the start of its term.
  simulator_.run_for(20s);
  LateReleaseKernel kernel(simulator_, nodes_[0].get_process());
  kernel.blocked_drain = std::make_shared<Event>();
  nodes_[0].get_node().set_kernel_cache_listener(&kernel);
  FileClaim claim = request_claim(nodes_[0], FileUse::kWrite).value();
  const auto execution = nodes_[1].start(make_claim_operation(FileUse::kExecute));
  simulator_.run_for(1s);
  const auto writing = nodes_[2].start(make_claim_operation(FileUse::kWrite));
  simulator_.run_for(45s);
  EXPECT_FALSE(writing->has_value());
  claim.reset();
  kernel.blocked_drain->set();
  wait_until([&] { return writing->has_value() && execution->has_value(); });
  EXPECT_OK(**execution);
  EXPECT_EQ(get_error_number((*writing)->status()), ETXTBSY);
  EXPECT_EQ(simulator_.get_counter_total("probe_expel_stalled_member"), 0);
  nodes_[0].get_node().set_kernel_cache_listener(nullptr);
}

TEST_F(FileClaimTest, ClaimPreventsEviction) {
  const FileClaim claim = request_claim(nodes_[1], FileUse::kExecute).value();
  nodes_[1].get_process().run(nodes_[1].get_instance().get_inodes().evict_all());
  EXPECT_EQ(get_claim_error(nodes_[2], FileUse::kWrite), ETXTBSY);
}

TEST_F(FileClaimTest, ClaimEndsWithItsNode) {
  const FileClaim claim = request_claim(nodes_[1], FileUse::kExecute).value();
  nodes_[1].get_process().crash();
  EXPECT_EQ(get_claim_error(nodes_[2], FileUse::kWrite), 0);
}

TEST_F(FileClaimTest, ClaimSurvivesAChangeOfTokenServer) {
  const FileClaim claim = request_claim(nodes_[1], FileUse::kExecute).value();
  const auto get_server = [&] {
    return get_view().token_shards[token::get_shard_index(inode_, get_view().token_shards.size())].server;
  };
  const Incarnation server = get_server();
  (*std::ranges::find(cluster_.managers, get_view().members.at(server).name, &SimulatedProcess::get_host))
      ->crash();
  EXPECT_EQ(get_claim_error(nodes_[2], FileUse::kWrite), ETXTBSY);
  EXPECT_NE(get_server(), server);
}

}  // namespace
}  // namespace gyrefs::fs
