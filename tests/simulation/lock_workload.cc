#include <sys/stat.h>

#include "simulation/workload.h"

namespace gyrefs {
namespace {

class LockWorkload final : public Workload {
 public:
  Task<> set_up(Client& client) override { inode_ = co_await create_in_root(client, "locked", S_IFREG); }

  Task<> run_operation(Client& client) override {
    fs::FileHandle& file = client.files[inode_];
    if (!co_await client.ensure_open(inode_, file)) co_return;
    const uint64_t begin = client.get_random_below(6);
    token::FileLock lock{
        .family = token::LockFamily::kFcntl,
        .owner = ++owner_count_,
        .mode = client.get_random_below(2) == 0 ? token::TokenMode::kRead : token::TokenMode::kWrite,
        .range = {begin, begin + 1 + client.get_random_below(3)}};
    Event* blocking = client.get_random_below(2) == 0 ? &unset_cancellation_ : nullptr;
    const auto set_lock = [&](fs::FileSystem& fs) { return fs.set_lock(file, lock, blocking); };
    const Status status = co_await client.call(set_lock);
    if (status.ok()) co_await hold_lock(client, file, lock);
    lock.mode = token::TokenMode::kNone;
    // A call that fails with EIO may have acquired the lock.
    if (!has_error(status, EAGAIN) && file.incarnation == client.current_incarnation)
      (co_await client.node.run([=](fs::FileSystem& fs) { return fs.set_lock(file, lock, nullptr); },
                                TimePoint::max()))
          .IgnoreError();
  }

  void observe_view(const cluster::ClusterView& view) override {
    if (view.epoch > newest_view_.epoch) newest_view_ = view;
  }

 private:
  Task<> hold_lock(Client& client, fs::FileHandle file, token::FileLock lock) {
    for (const auto& [owner, holder] : holders_) {
      const auto& [incarnation, held] = holder;
      if (is_active(incarnation) && is_active(file.incarnation) && held.range.overlaps(lock.range) &&
          (lock.mode == token::TokenMode::kWrite || held.mode == token::TokenMode::kWrite)) {
        client.report_violation(fmt::format("a lock conflicts with one of incarnation {}", incarnation));
      }
    }
    holders_[lock.owner] = {file.incarnation, lock};
    co_await client.runtime.sleep_for(1ms * client.get_random_below(100));
    holders_.erase(lock.owner);
  }

  bool is_active(Incarnation incarnation) const {
    return newest_view_.get_state(incarnation) == cluster::MemberState::kActive;
  }

  InodeId inode_ = 0;
  Event unset_cancellation_;
  uint64_t owner_count_ = 0;
  std::map<uint64_t, std::pair<Incarnation, token::FileLock>> holders_;
  cluster::ClusterView newest_view_;
};

}  // namespace

std::unique_ptr<Workload> make_lock_workload() { return std::make_unique<LockWorkload>(); }

}  // namespace gyrefs
