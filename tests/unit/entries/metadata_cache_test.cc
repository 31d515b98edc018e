// No stat may return attributes or a name from before a change that had finished when the stat began.

#include <sys/stat.h>

#include <random>

#include "base/timeouts.h"
#include "caching_kernel.h"
#include "simulator/seeds.h"

namespace gyrefs::fuse {
namespace {

using StatCall = CachingKernel::StatCall;

// The path is "directory/file". nodes_[0] has the mount, and the parameter is the index of the node that
// creates the inodes, and is thus their first metanode.
class MetadataCacheTest : public fs::FileSystemFixture, public testing::WithParamInterface<int> {
 protected:
  static constexpr Duration kStepDuration = 200us;

  MetadataCacheTest() : FileSystemFixture(60s) { run_for(2s); }

  InodeId create_inode(InodeId parent, const std::string& name, uint32_t mode) {
    return nodes_[GetParam()]
        .run([=](fs::FileSystem& fs) { return fs.create(parent, name, {.mode = mode}); })
        .value()
        .inode;
  }
  void run_for(Duration duration) {
    for (; duration > 0s; duration -= 10ms) {
      simulator_.run_for(std::min<Duration>(duration, 10ms));
      kernel_.run_supervisor_step();
    }
  }
  // Runs the thread of `call` until `predicate` holds or the call ends. Only a request takes time.
  void run_call(StatCall& call, const std::function<bool()>& predicate = [] { return false; }) {
    const TimePoint deadline = process_.get_time() + 60s;
    while (!call.status && !predicate()) {
      if (process_.get_time() > deadline) throw std::runtime_error("the stat has taken over 60 s");
      if (call.pending != nullptr && !call.has_reply()) {
        run_for(kStepDuration);
      } else {
        kernel_.run_thread_step(call);
      }
    }
  }
  StatCall run_stat(StatCall call = make_path_call()) {
    run_call(call);
    return call;
  }
  static StatCall make_path_call() { return {.names = {"directory", "file"}}; }
  static bool is_file_lookup(const StatCall& call) {
    return call.pending != nullptr && call.pending->request.get_string() == "file";
  }
  // Returns a call whose thread has not applied the reply to its LOOKUP of the file.
  StatCall start_unapplied_lookup() {
    StatCall call = make_path_call();
    call.thread_id = 2;
    run_call(call, [&] { return is_file_lookup(call) && call.has_reply(); });
    EXPECT_TRUE(call.has_reply());
    return call;
  }
  // Repeats the stat until it sends no request, and returns the node id of the file.
  NodeId fill_caches() {
    for (int index = 0; index < 1000; ++index) {
      const uint64_t old_request_count = kernel_.get_request_count();
      const StatCall call = run_stat();
      if (kernel_.get_request_count() == old_request_count) return call.node_id;
      run_for(5ms);
    }
    throw std::runtime_error("the kernel does not cache the path");
  }
  // The next LOOKUP of the file then creates its inode in the kernel.
  void evict_file() {
    kernel_.evict_inode(fill_caches());
    run_for(100ms);
  }
  auto start_owner_change(fs::TestNode& node, InodeId inode, uint32_t user_id) {
    return node.start([=](fs::FileSystem& fs) { return fs.set_attributes(inode, {.user_id = user_id}); });
  }
  // Returns false if the operation of `result` takes over `timeout`.
  bool wait_for_result(const auto& result, Duration timeout = 60s) {
    for (; !result->has_value() && timeout > 0s; timeout -= kStepDuration) run_for(kStepDuration);
    return result->has_value() && (*result)->ok();
  }
  auto start_append(fs::TestNode& node) {
    return node.start([inode = file_](fs::FileSystem& fs) -> Task<Status> {
      CO_ASSIGN_OR_RETURN(const fs::FileHandle file, co_await fs.open(inode, fs::OpenMode::kUnreadable));
      CO_RETURN_IF_ERROR((co_await fs.append(file, Buffer::copy_from("x"))).status());
      co_return co_await fs.close(file);
    });
  }
  auto start_removal(fs::TestNode& node) {
    return node.start([directory = directory_](fs::FileSystem& fs) { return fs.unlink(directory, "file"); });
  }
  // The change of `result` may wait for the LOOKUP of `call`. Returns the attributes of its inode afterwards.
  fuse_attr get_attributes_after_race(StatCall& call, const auto& result) {
    const bool has_finished = wait_for_result(result, 100ms);
    kernel_.run_thread_step(call);
    EXPECT_TRUE(has_finished || wait_for_result(result));
    return run_stat({.node_id = call.node_id}).attributes.at(0);
  }

  SimulatedProcess& process_ = nodes_[0].get_process();
  fs::TestNode& remote_ = nodes_[1];
  const InodeId directory_ = create_inode(kRootInode, "directory", S_IFDIR | 0755);
  InodeId file_ = create_inode(directory_, "file", S_IFREG | 0644);
  CachingKernel kernel_{nodes_[0]};
};

TEST_P(MetadataCacheTest, ChangeRevokesTheAttributes) {
  const NodeId id = fill_caches();
  ASSERT_TRUE(wait_for_result(start_append(remote_)));
  EXPECT_EQ(run_stat({.node_id = id}).attributes.at(0).size, 1);
}

TEST_P(MetadataCacheTest, PathWaitsForTheExpiryOfARemovedEntry) {
  fill_caches();
  ASSERT_TRUE(wait_for_result(start_removal(remote_)));
  EXPECT_ERROR(ENOENT, run_stat().status.value_or(Status()));
}

TEST_P(MetadataCacheTest, PathRefreshesTheOwnerThatChmodChecks) {
  fill_caches();
  ASSERT_TRUE(wait_for_result(start_owner_change(remote_, file_, 7)));
  StatCall call = make_path_call();
  run_call(call, [&] { return call.names.empty(); });
  EXPECT_EQ(kernel_.get_inode_attributes(call.node_id).uid, 7);
}

TEST_P(MetadataCacheTest, PreemptedThreadDoesNotRestoreARemovedEntry) {
  fill_caches();
  run_for(60ms);
  StatCall preempted_call = start_unapplied_lookup();
  ASSERT_TRUE(wait_for_result(start_removal(remote_)));
  run_for(200ms);
  kernel_.run_thread_step(preempted_call);
  EXPECT_ERROR(ENOENT, run_stat().status.value_or(Status()));
}

TEST_P(MetadataCacheTest, OwnerChangeWaitsForTheCreationOfTheInode) {
  evict_file();
  StatCall call = start_unapplied_lookup();
  EXPECT_EQ(get_attributes_after_race(call, start_owner_change(remote_, file_, 7)).uid, 7);
}

TEST_P(MetadataCacheTest, AppendWaitsForTheCreationOfTheInode) {
  ASSERT_TRUE(wait_for_result(start_append(nodes_[GetParam()])));
  evict_file();
  StatCall call = start_unapplied_lookup();
  EXPECT_EQ(get_attributes_after_race(call, start_append(remote_)).size, 2);
}

TEST_P(MetadataCacheTest, RemovalWaitsForTheCreationOfTheInode) {
  nodes_[2].get_handle(file_);
  evict_file();
  StatCall call = start_unapplied_lookup();
  EXPECT_EQ(get_attributes_after_race(call, start_removal(remote_)).nlink, 0);
}

TEST_P(MetadataCacheTest, ReplyFromBeforeAChangeGetsNoTimeout) {
  kernel_.handler_delay = CallTimer::kStallDuration * 3 / 4;
  StatCall call = make_path_call();
  run_call(call, [&] { return is_file_lookup(call); });
  run_for(10ms);
  ASSERT_TRUE(wait_for_result(start_owner_change(remote_, file_, 7)));
  run_for(250ms);
  // The node caches the new attributes.
  for (int index = 0; index < 3; ++index)
    ASSERT_OK(nodes_[0].run([this](fs::FileSystem& fs) { return fs.get_attributes(file_); }));
  run_call(call, [&] { return call.names.empty(); });
  EXPECT_EQ(run_stat({.node_id = call.node_id}).attributes.at(0).uid, 7);
}

TEST_P(MetadataCacheTest, RevocationDoesNotDropTheFirstPermissionsOfTheRoot) {
  // The node caches the attributes of the root.
  for (int index = 0; index < 3; ++index)
    ASSERT_OK(nodes_[0].run([](fs::FileSystem& fs) { return fs.get_attributes(kRootInode); }));
  StatCall call;
  run_call(call, [&] { return call.has_reply(); });
  remote_.create_file("other");
  kernel_.run_thread_step(call);
  EXPECT_NE(kernel_.get_inode_attributes(FUSE_ROOT_ID).mode, 0);
}

TEST_P(MetadataCacheTest, EachStatOfAnOpenFileSendsARequest) {
  const NodeId id = fill_caches();
  kernel_.open_file(id);
  const uint64_t old_request_count = kernel_.get_request_count();
  for (int index = 0; index < 3; ++index) run_stat({.node_id = id});
  EXPECT_EQ(kernel_.get_request_count() - old_request_count, 3);
}

TEST_P(MetadataCacheTest, RenameMovesNoValidEntry) {
  const NodeId directory_id = run_stat({.names = {"directory"}}).node_id;
  fill_caches();
  ASSERT_OK(kernel_.rename_entry({directory_id, "file"}, {FUSE_ROOT_ID, "moved"}));
  ASSERT_OK(remote_.run([](fs::FileSystem& fs) { return fs.unlink(kRootInode, "moved"); }));
  EXPECT_ERROR(ENOENT, run_stat({.names = {"moved"}}).status.value_or(Status()));
}

TEST_P(MetadataCacheTest, LookupAfterARemovalOfACachedEntryMayBeARenameTarget) {
  const auto may_have_hidden_source = [this] {
    return kernel_.get_metadata_cache().may_have_hidden_rename_source(
        kernel_.make_request(FUSE_LOOKUP, 2, FUSE_ROOT_ID, "target"));
  };
  fill_caches();
  EXPECT_FALSE(may_have_hidden_source());
  ASSERT_TRUE(wait_for_result(start_removal(remote_)));
  // The thread has used the entry, and is preempted until after its expiry.
  run_for(1s);
  EXPECT_TRUE(may_have_hidden_source());
  EXPECT_FALSE(may_have_hidden_source());
}

TEST_P(MetadataCacheTest, ReplyThatIsWrittenAfterAPauseHasNoTimeout) {
  evict_file();
  StatCall call = make_path_call();
  run_call(call, [&] { return is_file_lookup(call); });
  kernel_.write_delay = 2 * kStepDuration;
  run_for(kStepDuration);
  process_.pause();
  ASSERT_TRUE(wait_for_result(start_owner_change(remote_, file_, 7)));
  // Each step of the daemon may be its last one before another pause.
  while (!call.has_reply()) {
    process_.resume();
    process_.pause(1);
    run_for(kStepDuration);
  }
  kernel_.run_thread_step(call);
  kernel_.run_thread_step(call);
  EXPECT_NE(call.pending, nullptr) << "the kernel has used the attributes of the reply";
  process_.resume();
}

TEST_P(MetadataCacheTest, KernelCachesNothingAfterAPauseOfTheMachine) {
  fill_caches();
  process_.pause_machine();
  simulator_.run_for(1s);
  process_.resume_machine(PauseVisibility::kWallClock);
  run_for(10s);
  for (int index = 0; index < 400; ++index) {
    const uint64_t old_request_count = kernel_.get_request_count();
    run_stat();
    ASSERT_GT(kernel_.get_request_count(), old_request_count);
    run_for(5ms);
  }
}

// Each change raises an owner or the size of the path, so an outdated result is too low.
class RandomChangeTest : public MetadataCacheTest {
 protected:
  struct Versions {
    uint32_t directory_owner = 0;
    uint32_t file_owner = 0;
    uint64_t size = 0;
    uint32_t replacement_count = 0;
  };
  struct Reader {
    StatCall call;
    Versions minimum;
    TimePoint preemption_end;
  };

  uint64_t get_random_index(uint64_t count) { return generator_() % count; }
  Duration get_random_duration(Duration maximum) { return Duration(get_random_index(maximum.count())); }

  static Task<Status> replace_file(fs::FileSystem& fs, InodeId directory, Versions versions) {
    const std::string name = std::to_string(versions.size);
    CO_ASSIGN_OR_RETURN(const fs::Attributes file,
                        co_await fs.create(directory, name, {.mode = S_IFREG | 0644}));
    const fs::AttributeChanges changes{.user_id = versions.file_owner, .size = versions.size};
    CO_RETURN_IF_ERROR((co_await fs.set_attributes(file.inode, changes)).status());
    co_return co_await fs.rename(directory, name, directory, "file", fs::RenameMode::kReplace);
  }
  static Task<Status> change_file(fs::FileSystem& fs, InodeId directory, Versions versions, uint64_t kind) {
    CO_ASSIGN_OR_RETURN(const fs::Attributes attributes, co_await fs.lookup(directory, "file"));
    if (kind == 0)
      co_return (co_await fs.set_attributes(attributes.inode, {.user_id = versions.file_owner})).status();
    if (kind == 1) co_return (co_await fs.set_attributes(attributes.inode, {.size = versions.size})).status();
    CO_ASSIGN_OR_RETURN(const fs::FileHandle file,
                        co_await fs.open(attributes.inode, fs::OpenMode::kUnreadable));
    if (kind == 2) CO_RETURN_IF_ERROR(co_await fs.write(file, versions.size - 1, Buffer::copy_from("x")));
    if (kind == 3) CO_RETURN_IF_ERROR((co_await fs.append(file, Buffer::copy_from("x"))).status());
    co_return co_await fs.close(file);
  }
  void start_change() {
    const uint64_t kind = get_random_index(6);
    if (kind == 0) {
      ++next_versions_.file_owner;
    } else if (kind == 5) {
      ++next_versions_.directory_owner;
    } else {
      ++next_versions_.size;
    }
    if (kind == 4) ++next_versions_.replacement_count;
    change_ = nodes_[1 + get_random_index(2)].start(
        [kind, directory = directory_, versions = next_versions_](fs::FileSystem& fs) -> Task<Status> {
          if (kind < 4) co_return co_await change_file(fs, directory, versions, kind);
          if (kind == 4) co_return co_await replace_file(fs, directory, versions);
          co_return (co_await fs.set_attributes(directory, {.user_id = versions.directory_owner})).status();
        });
  }
  void run_reader(Reader& reader) {
    StatCall& call = reader.call;
    while (!call.status && process_.get_time() >= reader.preemption_end &&
           (call.pending == nullptr || call.has_reply())) {
      if (get_random_index(100) == 0)
        reader.preemption_end = process_.get_time() + get_random_duration(80ms);
      else
        kernel_.run_thread_step(call);
    }
    if (!call.status) return;
    // The kernel repeats a call whose file has been replaced and deleted since its lookup.
    const bool may_be_replaced = reader.minimum.replacement_count != next_versions_.replacement_count;
    if (!has_error(*call.status, ESTALE)) {
      ASSERT_OK(*call.status);
      if (call.attributes.size() > 1) ASSERT_GE(call.attributes.at(1).uid, reader.minimum.directory_owner);
      ASSERT_GE(call.attributes.back().uid, reader.minimum.file_owner);
      ASSERT_GE(call.attributes.back().size, reader.minimum.size);
    }
    // The first thread uses a descriptor of the file, which needs no lookup.
    const bool uses_descriptor = call.thread_id == 1 && call.status->ok() && !may_be_replaced;
    call = uses_descriptor ? StatCall{.node_id = call.node_id}
                           : StatCall{.thread_id = call.thread_id, .names = make_path_call().names};
    reader.minimum = versions_;
  }
  void run_readers(const std::function<bool()>& is_finished) {
    while (!is_finished() && !HasFatalFailure()) {
      for (Reader& reader : readers_) run_reader(reader);
      run_for(get_random_duration(2ms) + 1us);
    }
  }
  void run_readers_for(Duration duration) {
    run_readers([this, end = process_.get_time() + duration] { return process_.get_time() >= end; });
  }

  std::mt19937_64 generator_;
  std::array<Reader, 3> readers_{{{.call = {.thread_id = 1, .names = make_path_call().names}},
                                  {.call = {.thread_id = 2, .names = make_path_call().names}},
                                  {.call = {.thread_id = 3, .names = make_path_call().names}}}};
  // After the finished changes, and after the one in progress.
  Versions versions_;
  Versions next_versions_;
  std::shared_ptr<std::optional<Status>> change_;
};

TEST_P(RandomChangeTest, NoResultIsOutdatedDuringPreemptionsAndPauses) {
  for (const uint64_t seed : list_seeds(1, 40)) {
    SCOPED_TRACE(seed);
    generator_.seed(seed);
    run_readers_for(get_random_duration(3s));
    if (get_random_index(8) == 0) process_.pause(get_random_index(20));
    start_change();
    run_readers([this] { return change_->has_value(); });
    ASSERT_OK(change_->value_or(Status()));
    versions_ = next_versions_;
    run_readers_for(get_random_duration(100ms));
    process_.resume();
    if (HasFatalFailure()) return;
  }
  std::map<std::string, uint64_t> totals;
  for (const char* name :
       {"kernel_attribute_grant_count", "kernel_entry_grant_count", "kernel_entry_wait_count"})
    totals[name] = process_.get_metrics().get_counter(name);
  expect_probe_coverage(totals);
}

INSTANTIATE_TEST_SUITE_P(Creators, MetadataCacheTest, testing::Values(0, 1));
INSTANTIATE_TEST_SUITE_P(Creators, RandomChangeTest, testing::Values(0, 1));

}  // namespace
}  // namespace gyrefs::fuse
