#include "file_system_fixture.h"
#include "proto/space.pb.h"

namespace gyrefs::fs {
namespace {

// A member that cannot renew its lease does not learn of its expulsion, and keeps its outdated state (I7).
class LeaseCheckTest : public FileSystemFixture {
 protected:
  void partition_from_managers(const std::string& host) {
    for (const SimulatedProcess* manager : cluster_.managers) {
      if (manager->get_host() != host) simulator_.get_network().partition(host, manager->get_host());
    }
  }

  // Returns whether `peer` answers `request` within 5 s. Unlike call_member, it ignores the caller's view.
  template <typename Reply, typename Request>
  bool is_answered(const rpc::Peer& peer, const Request& request) {
    rpc::RpcClient rpc(simulator_.get_environment(), observer_.get_incarnation());
    const auto reply =
        simulator_.run(run_with_timeout(simulator_.get_driver(), 5s, rpc.call<Reply>(peer, request)));
    return reply && reply->ok();
  }

  rpc::Peer get_peer(Incarnation incarnation) const {
    return {get_view().members.at(incarnation).address, incarnation};
  }

  TestNode& expelled_ = nodes_[0];
  TestNode& observer_ = nodes_[2];
  const InodeId inode_ = expelled_.create_file("file");
};

TEST_F(LeaseCheckTest, NodeDoesNotReadFromItsCache) {
  observer_.write(inode_, 0, "old");
  ASSERT_EQ(expelled_.read_file(inode_), "old");
  const FileHandle file = expelled_.get_handle(inode_);
  // No message may make the node drop a part of its cache.
  simulator_.get_network().isolate(expelled_.get_host());
  observer_.write(inode_, 0, "new");
  EXPECT_ERROR(EIO, expelled_.run([=](FileSystem& fs) { return fs.read(file, 0, 3); }));
}

TEST_F(LeaseCheckTest, MetanodeDoesNotAnswer) {
  const rpc::Peer metanode = get_peer(expelled_.get_incarnation());
  proto::GetInodeRequest request;
  request.set_inode(inode_);
  ASSERT_TRUE(is_answered<proto::GetInodeReply>(metanode, request));
  partition_from_managers(expelled_.get_host());
  ASSERT_OK(observer_.run([&](FileSystem& fs) { return fs.set_attributes(inode_, {.mode = 0600}); }));
  EXPECT_FALSE(is_answered<proto::GetInodeReply>(metanode, request));
}

TEST_F(LeaseCheckTest, LeaderDoesNotAnswerFromItsRegionTable) {
  const rpc::Peer leader = get_peer(get_view().leader);
  observer_.write(inode_, 0, "x");
  ASSERT_TRUE(is_answered<proto::SpaceUsageReply>(leader, proto::SpaceUsageRequest()));
  for (const auto& process : simulator_.get_processes()) {
    if (process.get() != &simulator_.get_driver())
      simulator_.get_network().partition(leader.address.host, process->get_host());
  }
  wait_until([&] { return get_view().get_state(leader.incarnation) != cluster::MemberState::kActive; });
  EXPECT_FALSE(is_answered<proto::SpaceUsageReply>(leader, proto::SpaceUsageRequest()));
}

}  // namespace
}  // namespace gyrefs::fs
