#include <sys/stat.h>

#include "simulation/workload.h"
#include "token/mode_ranges.h"

namespace gyrefs {
namespace {

// A node that is shutting down fails each attempt at once.
constexpr int kMaxReclaimAttemptCount = 4;

class LockWorkload final : public Workload {
 public:
  LockWorkload(std::string name, uint64_t offset_count, Duration hold_unit)
      : name_(std::move(name)), offset_count_(offset_count), hold_unit_(hold_unit) {}

  Task<> set_up(Client& client) override { inode_ = co_await create_in_root(client, name_, S_IFREG); }

  Task<> run_operation(Client& client) override {
    fs::FileHandle& file = client.files[inode_];
    if (!co_await client.ensure_open(inode_, file)) co_return;
    const uint64_t begin = client.get_random_below(offset_count_);
    token::FileLock lock{
        .family = token::LockFamily::kFcntl,
        .owner = ++owner_count_,
        .mode = client.get_random_below(2) == 0 ? token::TokenMode::kRead : token::TokenMode::kWrite,
        .range = {begin, begin + 1 + client.get_random_below(3)}};
    Event* blocking = client.get_random_below(2) == 0 ? &unset_cancellation_ : nullptr;
    const auto set_lock = [&](fs::FileSystem& fs) { return fs.set_lock(file, lock, blocking); };
    const Status status = co_await client.call(set_lock);
    const Incarnation holder = client.node.get_incarnation();
    if (status.ok()) co_await hold_lock(client, file.incarnation, lock);
    token::FileLock unlock = lock;
    unlock.mode = token::TokenMode::kNone;
    const Incarnation incarnation = file.incarnation;
    // A call that fails with EIO may have acquired the lock.
    if (!has_error(status, EAGAIN) && incarnation == client.current_incarnation)
      (co_await client.node.call(TimePoint::max(), &fs::FileSystem::set_lock, file, unlock, nullptr))
          .IgnoreError();
    if (status.ok() && incarnation != client.current_incarnation) co_await reclaim_lock(client, holder, lock);
    grants_.erase(lock.owner);
  }

  void observe_view(const cluster::ClusterView& view) override {
    if (view.epoch > newest_view_.epoch) newest_view_ = view;
  }

 private:
  struct Grant {
    token::FileLock lock;
    // kNoIncarnation once the unlock has started.
    Incarnation incarnation = kNoIncarnation;
    bool has_later_conflict = false;
  };

  Task<> hold_lock(Client& client, Incarnation session, token::FileLock lock) {
    const Incarnation incarnation =
        client.node.get_session() == session ? client.node.get_incarnation() : kNoIncarnation;
    grants_.erase(lock.owner);
    for (auto& [owner, grant] : grants_) {
      if (!is_active(incarnation) || !grant.lock.range.overlaps(lock.range) ||
          !token::are_conflicting(grant.lock.mode, lock.mode))
        continue;
      grant.has_later_conflict = true;
      if (grant.incarnation != kNoIncarnation && is_active(grant.incarnation))
        client.report_violation(
            fmt::format("a lock conflicts with one of incarnation {}", grant.incarnation));
    }
    grants_[lock.owner] = {lock, incarnation};
    co_await client.runtime.sleep_for(hold_unit_ * client.get_random_below(100));
    // The holder's calls continue after a lapse, so no other node may have got the lock during it.
    if (grants_.at(lock.owner).has_later_conflict && client.node.get_session() == session &&
        (co_await client.node.call(TimePoint::max(), &fs::FileSystem::get_attributes, inode_)).ok() &&
        client.node.get_session() == session)
      client.report_violation("a call has succeeded under a lock that another owner has got");
    grants_.at(lock.owner).incarnation = kNoIncarnation;
  }

  // Acts like a holder that has not unlocked, also if its unlock may have reached the server.
  Task<> reclaim_lock(Client& client, Incarnation incarnation, token::FileLock lock) {
    lock.inode = inode_;
    token::ModeRanges ranges;
    ranges.raise_mode(lock.range, lock.mode);
    std::set<Incarnation> incarnations{incarnation};
    Incarnation session = kNoIncarnation;
    const auto reclaim = [&](fs::FileSystem& file_system) {
      session = client.node.get_session();
      const std::set<Incarnation> previous_incarnations = incarnations;
      incarnations.insert(incarnation = client.node.get_incarnation());
      return file_system.reclaim_locks(lock, ranges, previous_incarnations);
    };
    Status status = co_await client.node.run(reclaim, TimePoint::max());
    for (int attempt = 1; attempt < kMaxReclaimAttemptCount && has_error(status, EIO); ++attempt)
      status = co_await client.node.run(reclaim, TimePoint::max());
    if (!status.ok()) co_return;
    if (grants_.at(lock.owner).has_later_conflict && is_active(incarnation))
      client.report_violation("a lock was reclaimed after the grant of a conflicting one");
    co_await hold_lock(client, session, lock);
    (co_await client.node.call(TimePoint::max(), &fs::FileSystem::release_lock, lock)).IgnoreError();
  }

  bool is_active(Incarnation incarnation) const {
    return newest_view_.get_state(incarnation) == cluster::MemberState::kActive;
  }

  const std::string name_;
  const uint64_t offset_count_;
  const Duration hold_unit_;
  InodeId inode_ = 0;
  Event unset_cancellation_;
  uint64_t owner_count_ = 0;
  // By owner.
  std::map<uint64_t, Grant> grants_;
  cluster::ClusterView newest_view_;
};

}  // namespace

std::unique_ptr<Workload> make_lock_workload(std::string name, uint64_t offset_count, Duration hold_unit) {
  return std::make_unique<LockWorkload>(std::move(name), offset_count, hold_unit);
}

}  // namespace gyrefs
