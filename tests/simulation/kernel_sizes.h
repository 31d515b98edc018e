#pragma once

#include <map>

#include "fs/file_system.h"
#include "fs/size_version.h"
#include "fuse/cache/cached_size.h"
#include "simulator/simulator.h"

namespace gyrefs {

// A model of the file sizes that one node's kernel has cached.
class KernelSizes : public fs::KernelCacheListener {
 public:
  KernelSizes(Simulator& simulator, Runtime& runtime) : simulator_(simulator), runtime_(runtime) {}

  fs::SizeVersion get_version(InodeId inode) {
    return {sizes_[inode].get_generation(), sizes_[inode].get_size()};
  }
  // Excludes what the node has recorded for its own calls.
  fs::SizeVersion get_announced_version(InodeId inode) { return announced_versions_[inode]; }
  bool is_suspended(InodeId inode) const { return suspended_inodes_.contains(inode); }
  // Stands for a call that depends on the size of the suspended `inode`.
  void request_exact_size(InodeId inode) { suspended_inodes_.at(inode)->set(); }

  Task<> invalidate_pages(InodeId /*inode*/, Range /*range*/) override { co_return; }
  std::shared_ptr<fs::PageZeroing> find_page_zeroing(InodeId, Range) override { return nullptr; }
  std::shared_ptr<Event> start_directory_update(InodeId, std::vector<std::string>) override {
    auto finished = std::make_shared<Event>();
    finished->set();
    return finished;
  }
  void start_directory_check() override {}
  Task<> update_permissions(InodeId, uint64_t, fs::Permissions) override { co_return; }
  void end_incarnation() override { suspended_inodes_.clear(); }
  void end_session(const std::set<Incarnation>&) override {
    if (on_session_end) on_session_end();
  }
  Task<> suspend_size(InodeId inode) override {
    suspended_inodes_.emplace(inode, std::make_shared<Event>());
    co_return;
  }
  Task<std::shared_ptr<Event>> try_to_suspend_size(InodeId inode) override {
    co_await suspend_size(inode);
    co_return suspended_inodes_.at(inode);
  }
  void resume_size(InodeId inode) override { suspended_inodes_.erase(inode); }
  std::shared_ptr<Event> start_receiving_closes() override {
    auto received = std::make_shared<Event>();
    received->set();
    return received;
  }
  void record_size(InodeId inode, uint64_t generation, uint64_t size) {
    sizes_[inode].record_size(generation, size);
  }
  void record_minimum_size(InodeId inode, uint64_t generation, uint64_t size) override {
    sizes_[inode].record_minimum_size(generation, size);
  }
  Task<> update_minimum_size(InodeId inode, uint64_t generation, uint64_t size) override {
    co_return record_minimum_size(inode, generation, size);
  }
  Task<> update_size(InodeId inode, uint64_t generation, uint64_t size) override {
    announced_versions_[inode] = std::max(announced_versions_[inode], {generation, size});
    co_await runtime_.sleep_for(
        simulator_.get_random_duration(1us, simulator_.get_random_bool(0.1) ? 5ms : 50us));
    record_size(inode, generation, size);
  }

  std::function<void()> on_session_end;

 private:
  Simulator& simulator_;
  Runtime& runtime_;
  std::map<InodeId, fuse::CachedSize> sizes_;
  std::map<InodeId, fs::SizeVersion> announced_versions_;
  std::map<InodeId, std::shared_ptr<Event>> suspended_inodes_;
};

}  // namespace gyrefs
