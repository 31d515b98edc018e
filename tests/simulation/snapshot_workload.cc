#include <absl/cleanup/cleanup.h>
#include <fmt/ranges.h>
#include <sys/stat.h>

#include "base/range_set.h"
#include "fs/snapshot/snapshot_admin.h"
#include "simulation/quota_commands.h"
#include "simulation/tree_change.h"
#include "simulation/workload.h"

namespace gyrefs {
namespace {

constexpr size_t kTreeCount = 3;
constexpr size_t kMaxLiveSnapshotCount = 4;

// These two take copies, because an operation can outlive its call.
Task<Status> apply_change(fs::FileSystem& file_system, InodeId root, TreeChange change) {
  co_return co_await change.apply(file_system, root);
}

Task<Result<TreeState>> read_state_at(fs::FileSystem& file_system, InodeId directory, std::string path) {
  CO_ASSIGN_OR_RETURN(const InodeId root, co_await resolve_path(file_system, directory, std::move(path)));
  co_return co_await read_tree_state(file_system, root);
}

// Each of a few trees gets one change at a time, from any node, and is then read. So each has a known series
// of states, with the intervals in which they can have been current. The states that a snapshot shows must
// have one instant in common, within the call that has created it. The last tree is a project.
class SnapshotWorkload final : public Workload {
 public:
  explicit SnapshotWorkload(Simulator& simulator) : simulator_(simulator) {}

  Task<> set_up(Client& client) override {
    for (size_t index = 0; index < kTreeCount; ++index) {
      trees_[index].root = co_await create_in_root(client, get_tree_name(index), S_IFDIR | 0755);
      co_await record_state(client, trees_[index]);
    }
    const Status status = co_await client.call([&](fs::FileSystem& file_system) {
      return run_scan(file_system, trees_.back().root, proto::QuotaCommand::CREATE_PROJECT);
    });
    if (!status.ok()) client.report_violation("cannot create the project: " + status.ToString());
  }

  Task<> run_operation(Client& client) override {
    // Most changes would otherwise fall between the creations.
    for (int count = 0; creation_count_ > 0 && count < 20; ++count)
      co_await change_tree(client, trees_[client.get_random_below(kTreeCount)]);
    const uint64_t choice = client.get_random_below(20);
    if (choice < 14) co_return co_await change_tree(client, trees_[client.get_random_below(kTreeCount)]);
    std::vector<Snapshot*> live_snapshots;
    for (Snapshot& snapshot : snapshots_) {
      if (!snapshot.is_deleted) live_snapshots.push_back(&snapshot);
    }
    if (live_snapshots.empty() || (choice < 16 && live_snapshots.size() < kMaxLiveSnapshotCount))
      co_return co_await add_snapshot(client);
    Snapshot& snapshot = *live_snapshots[client.get_random_below(live_snapshots.size())];
    co_await (choice < 17 ? remove_snapshot(client, snapshot) : observe_snapshot(client, snapshot));
  }

  Task<> read_final_state(Client& client) override {
    for (Tree& tree : trees_) {
      if (!tree.is_state_known) co_await record_state(client, tree);
    }
    for (Snapshot& snapshot : snapshots_) {
      if (!snapshot.is_deleted) co_await observe_snapshot(client, snapshot);
      if (client.get_random_below(4) == 0) co_await remove_snapshot(client, snapshot);
    }
  }

  void fail_calls(Incarnation incarnation) override {
    for (Tree& tree : trees_) {
      if (tree.is_busy && tree.changing_incarnation == incarnation && tree.is_abandoned) tree.is_busy = false;
    }
  }

  std::optional<std::string> find_violation(uint64_t& /*incomplete_count*/) const override {
    for (const Snapshot& snapshot : snapshots_) {
      RangeSet instants;
      instants.insert(snapshot.creation);
      for (const auto& [index, state] : snapshot.observations) {
        RangeSet common_instants;
        for (const State& candidate : trees_[index].states) {
          if (candidate.tree != state) continue;
          for (const Range& range : instants.get_ranges(candidate.interval)) common_instants.insert(range);
        }
        instants = std::move(common_instants);
        if (instants.is_empty())
          return fmt::format("snapshot {} is no instant of the history: tree {} has {}", snapshot.name, index,
                             state);
      }
    }
    return std::nullopt;
  }

 private:
  struct State {
    TreeState tree;
    // From the start of the change that has caused it, to the end of the next one, in ticks of clock_.
    Range interval;
  };

  struct Tree {
    InodeId root = 0;
    std::vector<State> states;
    bool is_busy = false;
    // Of the last change. The end is kInfinity unless it has returned a result.
    Range change{0, 0};
    bool is_state_known = false;
    Incarnation changing_incarnation = kNoIncarnation;
    // The process of the change has died, so the tree is busy until its recovery.
    bool is_abandoned = false;
  };

  struct Snapshot {
    std::string name;
    bool is_of_project = false;
    // A creation that has failed may have taken effect.
    Range creation;
    bool is_deletion_started = false;
    bool is_deleted = false;
    // The list has lacked it after the failure of its creation.
    bool is_abandoned = false;
    std::map<size_t, TreeState> observations;
  };

  static std::string get_tree_name(size_t index) { return fmt::format("tree-{}", index); }

  Task<> change_tree(Client& client, Tree& tree) {
    if (std::exchange(tree.is_busy, true)) co_return;
    tree.is_abandoned = false;
    tree.changing_incarnation = kNoIncarnation;
    const absl::Cleanup release_tree = [&] {
      tree.is_busy = tree.is_abandoned = tree.changing_incarnation != kNoIncarnation;
    };
    if (tree.is_state_known) {
      const TreeChange change(simulator_, tree.states.back().tree);
      tree.is_state_known = false;
      tree.change = {++clock_, kInfinity};
      (co_await client.call(
           [change, root = tree.root](fs::FileSystem& file_system) {
             return apply_change(file_system, root, change);
           },
           [&](Incarnation incarnation) { tree.changing_incarnation = incarnation; }))
          .IgnoreError();
      tree.changing_incarnation = kNoIncarnation;
      tree.change.end = ++clock_;
    }
    co_await record_state(client, tree);
  }

  // The same node reads the state, so its writes can stay dirty.
  Task<> record_state(Client& client, Tree& tree) {
    Result<TreeState> state = co_await client.call(
        [root = tree.root](fs::FileSystem& file_system) { return read_tree_state(file_system, root); });
    if (!state.ok() && !has_error(state, EIO))
      client.report_violation("cannot read a tree: " + state.status().ToString());
    if (!state.ok() || std::exchange(tree.is_state_known, true)) co_return;
    if (!tree.states.empty()) tree.states.back().interval.end = std::min(tree.change.end, ++clock_);
    tree.states.push_back({*std::move(state), {tree.change.begin, kInfinity}});
  }

  InodeId get_directory(const Snapshot& snapshot) const {
    return snapshot.is_of_project ? trees_.back().root : kRootInode;
  }

  Task<> add_snapshot(Client& client) {
    Snapshot& snapshot = snapshots_.emplace_back(Snapshot{.name = std::to_string(snapshots_.size()),
                                                          .is_of_project = client.get_random_below(4) == 0,
                                                          .creation = {++clock_, kInfinity}});
    ++creation_count_;
    if (!snapshot.is_of_project) ++client.root_snapshots->started_count;
    const absl::Cleanup end_creation = [&] { --creation_count_; };
    const Status status = co_await client.call(
        [directory = get_directory(snapshot), name = snapshot.name](fs::FileSystem& file_system) {
          return create_snapshot(file_system, directory, name);
        });
    if (status.ok()) snapshot.creation.end = ++clock_;
    if (status.ok() && !snapshot.is_of_project) ++client.root_snapshots->succeeded_count;
    if (!status.ok() && !has_error(status, EIO) && !has_error(status, EBUSY))
      client.report_violation("cannot create a snapshot: " + status.ToString());
    if (!status.ok()) co_await resolve_failed_creation(client, snapshot);
  }

  static Task<> resolve_failed_creation(Client& client, Snapshot& snapshot) {
    const auto list = co_await client.call(
        [](fs::FileSystem& file_system) { return file_system.get_snapshot_admin().fetch_snapshots(); });
    const auto is_result = [&](const cluster::Snapshot& entry) {
      return entry.is_ready() && entry.name == snapshot.name;
    };
    snapshot.is_abandoned =
        list.ok() && !snapshot.is_deletion_started && std::ranges::none_of(*list, is_result);
  }

  Task<> remove_snapshot(Client& client, Snapshot& snapshot) {
    snapshot.is_deletion_started = true;
    const Status status = co_await client.call(
        [name = snapshot.name](fs::FileSystem& file_system) { return delete_snapshot(file_system, name); });
    snapshot.is_deleted |= status.ok();
  }

  Task<> observe_snapshot(Client& client, Snapshot& snapshot) {
    const bool is_created = snapshot.creation.end != kInfinity;
    for (size_t index = snapshot.is_of_project ? kTreeCount - 1 : 0; index < kTreeCount; ++index) {
      const std::string path =
          fmt::format(".snapshots/{}/{}", snapshot.name, snapshot.is_of_project ? "." : get_tree_name(index));
      const Result<TreeState> state =
          co_await client.call([path, directory = get_directory(snapshot)](fs::FileSystem& file_system) {
            return read_state_at(file_system, directory, path);
          });
      const bool may_be_absent = !is_created || snapshot.is_deletion_started;
      if (has_error(state, EIO) || (may_be_absent && (has_error(state, ENOENT) || has_error(state, ESTALE))))
        co_return;
      if (!state.ok())
        co_return client.report_violation(fmt::format("cannot read {}: {}", path, state.status().ToString()));
      if (snapshot.is_abandoned) client.report_violation(path + " exists after its creation has failed");
      const TreeState& first_state = snapshot.observations.try_emplace(index, *state).first->second;
      if (*state != first_state)
        client.report_violation(fmt::format("{} has changed from {} to {}", path, first_state, *state));
      simulator_.get_driver().get_environment().count_event("snapshot_observation_count");
    }
  }

  Simulator& simulator_;
  // Orders the starts and ends of calls.
  uint64_t clock_ = 0;
  // The calls in progress that create a snapshot.
  int creation_count_ = 0;
  std::array<Tree, kTreeCount> trees_;
  std::deque<Snapshot> snapshots_;
};

}  // namespace

std::unique_ptr<Workload> make_snapshot_workload(Simulator& simulator) {
  return std::make_unique<SnapshotWorkload>(simulator);
}

}  // namespace gyrefs
