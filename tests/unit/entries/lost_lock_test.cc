// A lock that a node cannot reclaim stops its mount, and lost_lock_timeout ends the holders.

#include <fcntl.h>

#include <csignal>

#include "../fs/file_system_fixture.h"
#include "fake_kernel.h"
#include "fake_processes.h"
#include "fuse/lock_holders/lock_holder_table.h"
#include "simulation/kernel_sizes.h"

namespace gyrefs::fuse {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

// The LockHolderTable of a node, with the part of the request handlers that grants and releases a lock.
class LockingMount : public KernelSizes {
 public:
  LockingMount(Simulator& simulator, fs::TestNode& node)
      : KernelSizes(simulator, node.get_process().get_environment().runtime), node_(node) {
    node_.get_node().set_kernel_cache_listener(this);
  }
  ~LockingMount() override { node_.get_node().set_kernel_cache_listener(nullptr); }

  void end_session(const std::set<Incarnation>& incarnations) override {
    table_.start_reclaims(incarnations);
  }

  LockHolderTable& get_table() { return table_; }
  bool has_lock() const { return owner_ != nullptr; }
  Task<Status> admit_request(uint32_t opcode, std::string arguments = {}) {
    const Request request{
        .header = {.opcode = opcode},
        .arguments = std::move(arguments),
        .deadline = environment_.runtime.get_time() + environment_.config.operation_timeout};
    co_return co_await table_.admit_request(request);
  }
  int get_admission_error(uint32_t opcode, std::string arguments = {}) {
    return get_error_number(node_.get_process().run(admit_request(opcode, std::move(arguments))));
  }
  // Fails with EAGAIN after a conflict.
  Status acquire_lock(InodeId inode) {
    RETURN_IF_ERROR(node_.get_process().run(admit_request(FUSE_SETLK)));
    const auto owner = std::make_shared<LockOwner>(LockOwner{.id = files_.allocate_lock_owner_id()});
    lock_ = {.inode = inode,
             .family = token::LockFamily::kFlock,
             .owner = owner->id,
             .mode = token::TokenMode::kWrite};
    RETURN_IF_ERROR(node_.run([lock = lock_](fs::FileSystem& fs) -> Task<Status> {
      CO_ASSIGN_OR_RETURN(const fs::FileHandle file, co_await fs.open(lock.inode, fs::OpenMode::kUnreadable));
      co_return co_await fs.set_lock(file, lock, nullptr);
    }));
    owner->locks.raise_mode(lock_.range, lock_.mode);
    owner_ = owner;
    return table_.add_holder({.inode = inode}, owner_, lock_);
  }
  // Has the effect of a RELEASE, of which only the local part is immediate.
  void release_lock() {
    table_.remove_holder(std::exchange(owner_, nullptr)->id);
    lock_.mode = token::TokenMode::kNone;
    node_.get_process().spawn(ignore_status(node_.get_node().release_lock(lock_, TimePoint::max())));
  }

 private:
  fs::TestNode& node_;
  const Environment environment_ = node_.get_process().get_environment();
  BlockingThreadPool pool_{environment_};
  CallTracker calls_{environment_, pool_, {}, {}};
  const std::shared_ptr<SharedState> shared_state_ = SharedState::create().value();
  OpenFileTable files_{*shared_state_};
  LockHolderTable table_{environment_, node_.get_node(), files_, calls_, "/mount", "0:1"};
  std::shared_ptr<LockOwner> owner_;
  token::FileLock lock_;
};

// The process kHolderId on nodes_[0] has the file open. The end of a lease expels a node at once.
class LostLockTest : public fs::FileSystemFixture {
 protected:
  static constexpr uint32_t kHolderId = 10;
  static constexpr uint32_t kOtherId = 11;

  LostLockTest() {
    kernel_.runs_inspections = true;
    holder_.open_file = file_;
  }

  void isolate_until_recovery(fs::TestNode& node) {
    const Incarnation incarnation = node.get_incarnation();
    simulator_.get_network().isolate(node.get_host());
    wait_until([&] { return get_view().get_state(incarnation) == cluster::MemberState::kRecovered; });
  }
  uint64_t get_counter(std::string_view name) const { return simulator_.get_counter_total(name); }
  void lose_lock() {
    ASSERT_OK(mount_.acquire_lock(inode_));
    isolate_until_recovery(nodes_[0]);
    ASSERT_OK(other_mount_.acquire_lock(inode_));
    simulator_.get_network().heal_all();
    wait_until([&] { return get_counter("lost_lock_count") == 1; });
  }

  FakeKernel kernel_;
  FakeProcesses fake_;
  FakeProcesses::Process& holder_ = fake_.processes[kHolderId];
  FakeProcesses::Process& other_process_ = fake_.processes[kOtherId];
  const Duration timeout_ = simulator_.get_config().lost_lock_timeout;
  const InodeId inode_ = nodes_[2].create_file("locked");
  LockingMount mount_{simulator_, nodes_[0]};
  LockingMount other_mount_{simulator_, nodes_[1]};
  const FileIdentity file_ = mount_.get_table().identify_file(inode_);
};

TEST_F(LostLockTest, MountFailsRequestsUntilTheRelease) {
  lose_lock();
  for (const uint32_t opcode : {FUSE_READ, FUSE_WRITE, FUSE_UNLINK, FUSE_OPEN, FUSE_SETLK})
    EXPECT_EQ(mount_.get_admission_error(opcode), EIO) << opcode;
  for (const uint32_t opcode : {FUSE_FLUSH, FUSE_LOOKUP, FUSE_GETATTR, FUSE_STATFS})
    EXPECT_EQ(mount_.get_admission_error(opcode), 0) << opcode;
  const fuse_lk_in unlock{.lk = {.type = F_UNLCK}};
  EXPECT_EQ(mount_.get_admission_error(FUSE_SETLK, std::string(get_structure_bytes(unlock))), 0);
  EXPECT_EQ(other_mount_.get_admission_error(FUSE_WRITE), 0);
  mount_.release_lock();
  EXPECT_EQ(mount_.get_admission_error(FUSE_WRITE), 0);
  simulator_.run_for(2 * timeout_);
  EXPECT_THAT(holder_.signal_numbers, IsEmpty());
}

TEST_F(LostLockTest, RequestWaitsForTheResultOfTheReclaim) {
  ASSERT_OK(mount_.acquire_lock(inode_));
  isolate_until_recovery(nodes_[0]);
  ASSERT_OK(other_mount_.acquire_lock(inode_));
  simulator_.get_network().heal_all();
  wait_until([&] { return nodes_[0].get_node().get_session() == kNoIncarnation; });
  EXPECT_EQ(mount_.get_admission_error(FUSE_UNLINK), EIO);
}

TEST_F(LostLockTest, ChangeThatWasAdmittedBeforeTheExpulsionFails) {
  Request request{.header = {.opcode = FUSE_UNLINK}};
  ASSERT_OK(nodes_[0].get_process().run(mount_.get_table().admit_request(request)));
  lose_lock();
  EXPECT_EQ(get_error_number(mount_.get_table().bind_to_session(request)), EIO);
}

TEST_F(LostLockTest, UncontendedLockStopsNothing) {
  ASSERT_OK(mount_.acquire_lock(inode_));
  isolate_until_recovery(nodes_[0]);
  simulator_.get_network().heal_all();
  wait_until([&] { return get_counter("reclaimed_lock_count") == 1; });
  simulator_.run_for(2 * timeout_);
  EXPECT_EQ(mount_.get_admission_error(FUSE_WRITE), 0);
  EXPECT_EQ(get_error_number(other_mount_.acquire_lock(inode_)), EAGAIN);
  EXPECT_THAT(holder_.signal_numbers, IsEmpty());
}

TEST_F(LostLockTest, TimeoutTerminatesOnlyTheIdleHolder) {
  lose_lock();
  simulator_.run_for(timeout_ - 1s);
  EXPECT_THAT(holder_.signal_numbers, IsEmpty());
  simulator_.run_for(3s);
  EXPECT_THAT(holder_.signal_numbers, ElementsAre(SIGTERM));
  EXPECT_THAT(other_process_.signal_numbers, IsEmpty());
  mount_.release_lock();
  EXPECT_EQ(mount_.get_admission_error(FUSE_WRITE), 0);
}

TEST_F(LostLockTest, MountStaysStoppedUntilEverySignalledProcessHasExited) {
  other_process_ = {.parent_id = kHolderId, .ignores_sigterm = true};
  lose_lock();
  wait_until([&] { return !holder_.is_running; });
  mount_.release_lock();
  EXPECT_EQ(mount_.get_admission_error(FUSE_UNLINK), EIO);
  simulator_.run_for(7s);
  EXPECT_THAT(other_process_.signal_numbers, ElementsAre(SIGTERM, SIGKILL));
  EXPECT_EQ(mount_.get_admission_error(FUSE_UNLINK), 0);
}

TEST_F(LostLockTest, SearchThatOverlapsTheReleaseSignalsNobody) {
  lose_lock();
  const TimePoint termination_time = simulator_.get_time() + timeout_;
  fake_.on_search = [&] {
    if (simulator_.get_time() >= termination_time && mount_.has_lock()) mount_.release_lock();
  };
  wait_until([&] { return !mount_.has_lock(); });
  simulator_.run_for(10s);
  EXPECT_THAT(holder_.signal_numbers, IsEmpty());
}

TEST_F(LostLockTest, LockOfAnEarlierDaemonStopsTheMountUntilItsHolderExits) {
  holder_.open_file = FileIdentity{file_.device + 1, inode_};
  fake_.previous_holders = {{.file = *holder_.open_file, .superblock_id = 1, .process_id = kHolderId}};
  LockingMount restarted_mount(simulator_, nodes_[2]);
  EXPECT_EQ(restarted_mount.get_admission_error(FUSE_UNLINK), EIO);
  holder_.is_running = false;
  EXPECT_EQ(restarted_mount.get_admission_error(FUSE_UNLINK), 0);
}

// A mount may serve a holder only if no other one has got the lock since its grant.
TEST_F(LostLockTest, RandomExpulsionsAdmitNoRequestOfASupersededHolder) {
  // No signal ends a holder, which releases its lock at a random step.
  holder_.open_file.reset();
  const std::array mounts{&mount_, &other_mount_};
  const LockingMount* last_holder = nullptr;
  for (int step = 0; step < 300; ++step) {
    const size_t index = simulator_.get_random_bool(0.5) ? 1 : 0;
    LockingMount& mount = *mounts.at(index);
    if (!mount.has_lock()) {
      if (mount.acquire_lock(inode_).ok()) last_holder = &mount;
    } else if (simulator_.get_random_bool(0.3)) {
      mount.release_lock();
    } else if (simulator_.get_random_bool(0.4)) {
      LockingMount& rival = *mounts.at(1 - index);
      simulator_.get_network().isolate(nodes_[index].get_host());
      simulator_.run_for(simulator_.get_random_duration(1s, 8s));
      if (!rival.has_lock() && simulator_.get_random_bool(0.6) && rival.acquire_lock(inode_).ok())
        last_holder = &rival;
      simulator_.get_network().heal_all();
      simulator_.run_for(simulator_.get_random_duration(0s, 3s));
    } else {
      // The lease confirms that the admission has not preceded the notice of an expulsion.
      if (!nodes_[index].run([](fs::FileSystem& fs) { return fs.get_attributes(kRootInode); }).ok()) continue;
      EXPECT_TRUE(mount.get_admission_error(FUSE_WRITE) == EIO || last_holder == &mount) << step;
    }
  }
  EXPECT_GT(get_counter("lost_lock_refusal_count"), 0);
  EXPECT_GT(get_counter("reclaimed_lock_count"), 0);
}

}  // namespace
}  // namespace gyrefs::fuse
