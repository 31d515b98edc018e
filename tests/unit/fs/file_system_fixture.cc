#include "file_system_fixture.h"

#include <sys/stat.h>

#include "cluster/damage_reporting.h"

namespace gyrefs::fs {

TestNode::TestNode(SimulatedProcess& process) : process_(process) {
  process.start([this](Environment environment) -> Task<> {
    const auto server = create_server(process_);
    Node node(environment, *server, get_host(), cluster::MemberRole::kNode,
              [this](NodeInstance& instance) -> Task<> {
                instance_ = &instance;
                co_return;
              });
    co_await node.wait_until_ready();
    node_ = &node;
    co_await wait_forever();
  });
  process.run(
      [](TestNode& self) -> Task<> {
        while (self.node_ == nullptr) co_await self.process_.sleep_for(10ms);
      }(*this),
      kTimeLimit);
}

InodeId TestNode::create_file(const std::string& name) {
  return run([=](FileSystem& fs) { return fs.create(kRootInode, name, {.mode = S_IFREG | 0644}); })
      .value()
      .inode;
}

void TestNode::write(InodeId inode, uint64_t offset, const std::string& data) {
  const FileHandle file = get_handle(inode);
  const Status status = run([=](FileSystem& fs) { return fs.write(file, offset, Buffer::copy_from(data)); });
  if (!status.ok()) throw std::runtime_error(status.ToString());
}

std::string TestNode::read_file(InodeId inode) {
  const FileHandle file = get_handle(inode);
  const BufferList data = run([=](FileSystem& fs) { return fs.read(file, 0, 8 * kMiB); }).value();
  return std::string(concatenate_buffers(data).get_view());
}

Result<std::string> TestNode::try_to_read(InodeId inode, Range range) {
  return run([=](FileSystem& fs) -> Task<Result<std::string>> {
    CO_ASSIGN_OR_RETURN(const FileHandle file, co_await fs.open(inode));
    const Result<BufferList> data = co_await fs.read(file, range.begin, range.get_length());
    CO_RETURN_IF_ERROR(co_await fs.close(file));
    if (!data.ok()) co_return data.status();
    co_return std::string(concatenate_buffers(*data).get_view());
  });
}

Status TestNode::truncate_file(InodeId inode, uint64_t size) {
  return run([=](FileSystem& fs) { return fs.set_attributes(inode, {.size = size}); }).status();
}

FileHandle TestNode::get_handle(InodeId inode, OpenMode mode) {
  if (!handles_.contains(inode))
    handles_[inode] = run([=](FileSystem& fs) { return fs.open(inode, mode); }).value();
  return handles_[inode];
}

std::string TestNode::exchange_root_block(InodeId inode, const std::string& value) {
  return exchange_block({block::KeySpace::kObject, inode, 0}, value);
}

std::vector<block::BlockKey> TestNode::list_blocks(block::KeySpace space, uint64_t owner) {
  block::VersionedStore& blocks = instance_->get_context().blocks;
  std::vector<block::BlockKey> keys = process_.run(blocks.list_keys(space));
  std::erase_if(
      keys, [&](block::BlockKey key) { return key.owner != owner || !process_.run(blocks.read(key)).value; });
  return keys;
}

void TestNode::erase_block(block::BlockKey key) {
  process_.run(instance_->get_context().blocks.erase(key.space, key.owner, {{key.index, key.index + 1}}));
}

std::string TestNode::exchange_block(block::BlockKey key, const std::string& value) {
  block::VersionedStore& blocks = instance_->get_context().blocks;
  const block::VersionedValue previous = process_.run(blocks.read(key));
  process_.run(blocks.write(key, {previous.version.epoch, previous.version.counter + 1}, value));
  return previous.value.value_or("");
}

void TestNode::set_suspect_inodes(std::set<InodeId> inodes) {
  const cluster::DamageReport damage{.suspect_epoch = inodes.empty() ? 0 : kInfinity,
                                     .suspect_inodes = std::move(inodes)};
  process_.run(cluster::update_damage_report(process_, instance_->get_context().membership, damage,
                                             cluster::DamageUpdate::kReplace));
  process_.run([](Runtime& runtime) -> Task<> { co_await runtime.sleep_for(20ms); }(process_));
}

void TestNode::shut_down() {
  if (process_.is_crashed()) return;
  process_.run(node_->shut_down(), kTimeLimit);
  process_.crash();
}

fsck::FsckReport run_checker(Simulator& simulator, bool repairs) {
  const auto server = create_server(simulator.get_driver());
  const Environment environment = simulator.get_environment();
  return simulator
      .run(repairs ? fsck::repair_file_system(environment, *server, [](const std::string&) {})
                   : fsck::check_file_system(environment, *server))
      .value();
}

FileSystemFixture::FileSystemFixture(Duration expulsion_timeout)
    : simulator_(1, {.fault_tolerance = 1, .flush_interval = 1h, .log_size = 64 * kKiB}),
      cluster_(simulator_, 3, 64 * kMiB, 2) {
  simulator_.get_config().expulsion_timeout = expulsion_timeout;
  for (int index = 0; index < 3; ++index) {
    nodes_.emplace_back(simulator_.add_process(fmt::format("node-{}", index)));
  }
}

FileSystemFixture::~FileSystemFixture() {
  for (const auto& process : simulator_.get_processes()) {
    if (!process->is_crashed()) process->crash();
  }
}

void FileSystemFixture::wait_until(const std::function<bool()>& predicate) {
  if (!simulator_.run_until(predicate, TestNode::kTimeLimit))
    throw std::runtime_error("the condition is still false after 60 s");
}

const cluster::ClusterView& FileSystemFixture::get_view() const {
  return nodes_.back().get_instance().get_context().membership.get_view();
}

SimulatedProcess& FileSystemFixture::get_leader() const {
  const std::string& name = get_view().members.at(get_view().leader).name;
  return **std::ranges::find(cluster_.managers, name, &SimulatedProcess::get_host);
}

std::vector<std::string> FileSystemFixture::run_fsck() {
  for (TestNode& node : nodes_) node.shut_down();
  const auto server = create_server(simulator_.get_driver());
  return simulator_.run(fsck::check_file_system(simulator_.get_environment(), *server), 10min)
      .value()
      .problems;
}

}  // namespace gyrefs::fs
