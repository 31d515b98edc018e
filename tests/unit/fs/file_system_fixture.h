#pragma once

#include <gmock/gmock.h>

#include <deque>

#include "fs/node.h"
#include "fs/node_instance.h"
#include "fsck/fsck.h"
#include "simulation/simulated_cluster.h"
#include "simulator/assertions.h"

namespace gyrefs::fs {

// A node process. Its methods run the simulation, and throw if an operation fails or takes over 60 s.
class TestNode {
 public:
  static constexpr Duration kTimeLimit = 60s;

  explicit TestNode(SimulatedProcess& process);

  SimulatedProcess& get_process() const { return process_; }
  const std::string& get_host() const { return process_.get_host(); }
  Node& get_node() const { return *node_; }
  NodeInstance& get_instance() const { return *instance_; }
  Incarnation get_incarnation() const { return instance_->get_context().membership.get_incarnation(); }

  // Calls Node::run.
  template <typename Operation>
  auto run(Operation operation) {
    return process_.run(node_->run(std::move(operation)), kTimeLimit);
  }
  // Like run, without waiting. The result is empty until the operation returns.
  template <typename Operation>
  auto start(Operation operation) {
    using Value = typename std::invoke_result_t<Operation, FileSystem&>::Value;
    auto result = std::make_shared<std::optional<Value>>();
    process_.spawn([](Task<Value> task, decltype(result) output) -> Task<> {
      output->emplace(co_await task);
    }(node_->run(std::move(operation)), result));
    return result;
  }

  // Creates a regular file in the root directory.
  InodeId create_file(const std::string& name);
  void write(InodeId inode, uint64_t offset, const std::string& data);
  std::string read_file(InodeId inode);
  // Opens, reads and closes the file.
  Result<std::string> try_to_read(InodeId inode, Range range = {0, 8 * kMiB});
  Status truncate_file(InodeId inode, uint64_t size);
  // The file stays open, in the mode of the first call.
  FileHandle get_handle(InodeId inode, OpenMode mode = OpenMode::kReadable);
  // Replaces the root block of `inode`, which no node may have open, and returns the previous value.
  std::string exchange_root_block(InodeId inode, const std::string& value);
  // Returns the present blocks of (space, owner), in index order.
  std::vector<block::BlockKey> list_blocks(block::KeySpace space, uint64_t owner);
  // Replaces a block on every replica, and returns the previous value.
  std::string exchange_block(block::BlockKey key, const std::string& value);
  void erase_block(block::BlockKey key);
  // Replaces the damage report, so that exactly the contents of `inodes` give EIO.
  void set_suspect_inodes(std::set<InodeId> inodes);
  // Leaves the cluster, and ends the process.
  void shut_down();

 private:
  SimulatedProcess& process_;
  Node* node_ = nullptr;
  NodeInstance* instance_ = nullptr;
  std::map<InodeId, FileHandle> handles_;
};

// Checks or repairs the file system of `simulator`, on which no node is mounted.
fsck::FsckReport run_checker(Simulator& simulator, bool repairs);

// Three block servers, two managers and three nodes. Only a revoke or log pressure flushes.
class FileSystemFixture : public testing::Test {
 protected:
  explicit FileSystemFixture(Duration expulsion_timeout = 0s);
  ~FileSystemFixture() override;

  // Throws if `predicate` is still false after 60 s.
  void wait_until(const std::function<bool()>& predicate);
  // Returns the view of the last node, which no test crashes.
  const cluster::ClusterView& get_view() const;
  SimulatedProcess& get_leader() const;
  // Shuts the nodes down, and returns the problems that fsck finds.
  std::vector<std::string> run_fsck();

  Simulator simulator_;
  SimulatedCluster cluster_;
  std::deque<TestNode> nodes_;
};

}  // namespace gyrefs::fs
