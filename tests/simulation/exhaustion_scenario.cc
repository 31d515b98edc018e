#include <deque>

#include "block/disk_layout.h"
#include "block/metadata_usage.h"
#include "fs/node.h"
#include "fsck/fsck.h"
#include "rpc/rpc_client.h"
#include "simulation/full_tree.h"
#include "simulation/scenario.h"
#include "simulation/simulated_cluster.h"

namespace gyrefs {
namespace {

class ExhaustionScenario {
 public:
  explicit ExhaustionScenario(const ScenarioOptions& options)
      : simulator_(options.seed), cluster_(make_cluster()), usages_(cluster_.block_servers.size()) {
    nodes_.resize(1 + simulator_.get_random_below(3));
    for (size_t index = 0; index < nodes_.size(); ++index)
      processes_.push_back(&simulator_.add_process(fmt::format("node-{}", index)));
    for (uint64_t count = 1 + simulator_.get_random_below(4); trees_.size() < count;)
      trees_.emplace_back(simulator_, std::to_string(trees_.size()), snapshot_count_, options.has_delays);
    if (options.has_delays) simulator_.enable_random_delays();
  }

  ScenarioResult run() {
    try {
      run_phases();
    } catch (const std::runtime_error& error) {
      violations_.push_back(fmt::format("{}: {}", phase_, error.what()));
    }
    simulator_.get_environment().count_event(fmt::format("probe_highest_permanent_level_{}", highest_level_));
    return collect_result(simulator_, violations_);
  }

 private:
  using Step = std::function<Task<Status>(FullTree&, fs::FileSystem&)>;

  static constexpr uint64_t kDiskSize = block::DiskLayout::kMinDiskSize;
  static constexpr Duration kTimeLimit = 60s;
  // Only the cluster record, the root directory, the empty tables and tombstones remain.
  static constexpr uint64_t kEmptyLevel = 4;

  template <typename T>
  T pick(std::initializer_list<T> values) {
    return values.begin()[simulator_.get_random_below(values.size())];
  }

  SimulatedCluster make_cluster() {
    Config& config = simulator_.get_config();
    config.fault_tolerance = pick({0U, 1U, 1U, 1U, 1U, 2U});
    config.page_size = pick({2 * kKiB, 16 * kKiB});
    config.write_buffer_size = 16 * kMiB;
    config.pages_per_partition = pick({decltype(config.pages_per_partition){2}, config.pages_per_partition});
    // With the larger size, no entry leaves the disk logs, so the reserve of the data area absorbs nothing.
    config.resident_metadata_size = pick({uint64_t{0}, 1 * kGiB});
    return {simulator_, 2 * config.fault_tolerance + 1 + pick({0U, 0U, 0U, 1U, 3U}), kDiskSize,
            1 + simulator_.get_random_below(2)};
  }

  void run_phases() {
    for (size_t index = 0; index < nodes_.size(); ++index)
      processes_[index]->start([this, index](Environment) { return run_node(index); });
    for (size_t disk = 0; disk < usages_.size(); ++disk) simulator_.get_driver().spawn(watch_disk(disk));
    wait_for_nodes();
    const uint64_t tree_bytes = block::DiskLayout(kDiskSize).get_metadata_capacity() / 2 / trees_.size();
    run_step("the population",
             [&](FullTree& tree, fs::FileSystem& fs) { return tree.populate(fs, tree_bytes); });
    if (simulator_.get_random_bool(0.7)) run_step("the first snapshots", &FullTree::add_snapshot);
    run_step("the filling", &FullTree::fill);
    start_step("the changes", &FullTree::change);
    // A third of the restarts interrupt the changes.
    if (simulator_.get_random_below(3) == 0) {
      simulator_.run_for(simulator_.get_random_duration(0s, 10s));
    } else {
      wait_for_step();
    }
    restart_all_processes();
    run_step("the deletion of the snapshots", &FullTree::delete_snapshots);
    run_step("the removal of all files", &FullTree::remove);
    wait_until("the release of the metadata", [&] {
      return std::ranges::all_of(usages_, [](const proto::MetadataUsage& usage) {
        return block::get_total_used_bytes(usage) <= block::get_level_bytes(usage, kEmptyLevel);
      });
    });
    check_empty_file_system();
  }

  void restart_all_processes() {
    std::vector<SimulatedProcess*> processes = cluster_.block_servers;
    processes.insert(processes.end(), cluster_.managers.begin(), cluster_.managers.end());
    processes.insert(processes.end(), processes_.begin(), processes_.end());
    for (SimulatedProcess* process : processes) process->crash(CrashKind::kPowerLoss);
    std::ranges::fill(nodes_, nullptr);
    running_trees_.clear();
    for (SimulatedProcess* process : processes) process->restart();
    wait_for_nodes();
  }

  void check_empty_file_system() {
    // Orphans and their extents can outlast the bulk of the metadata.
    simulator_.run_for(10s);
    phase_ = "fsck";
    for (size_t index = 0; index < nodes_.size(); ++index) processes_[index]->run(nodes_[index]->shut_down());
    const auto server = create_server(simulator_.get_driver());
    const auto report = simulator_.run(fsck::check_file_system(simulator_.get_environment(), *server), 10min);
    if (!report.ok()) throw std::runtime_error(report.status().ToString());
    for (const std::string& problem : report->problems) violations_.push_back("fsck: " + problem);
    if (report->inode_count != 1 || report->region_count != 0) {
      throw std::runtime_error(
          fmt::format("{} inodes and {} regions remain", report->inode_count, report->region_count));
    }
  }

  void wait_until(std::string phase, const std::function<bool()>& predicate) {
    phase_ = std::move(phase);
    if (!simulator_.run_until([&] { return !failure_.empty() || predicate(); }, kTimeLimit))
      throw std::runtime_error("it did not finish within 60 s");
    if (!failure_.empty()) throw std::runtime_error(failure_);
  }

  void wait_for_nodes() {
    wait_until("the start of the nodes", [&] { return std::ranges::count(nodes_, nullptr) == 0; });
  }

  // Each step runs on other nodes, so the roles of the inodes move.
  void start_step(std::string phase, const Step& step) {
    phase_ = std::move(phase);
    for (FullTree& tree : trees_) {
      const size_t index = simulator_.get_random_below(nodes_.size());
      running_trees_.insert(&tree);
      tree.start_step(*processes_[index]);
      processes_[index]->spawn(run_tree_step(*nodes_[index], tree, step));
    }
  }

  void wait_for_step() {
    const auto is_stalled = [&](const FullTree* tree) {
      return simulator_.get_time() > tree->get_progress_time() + kTimeLimit;
    };
    while (!simulator_.run_until([&] { return !failure_.empty() || running_trees_.empty(); }, 1s)) {
      if (std::ranges::any_of(running_trees_, is_stalled))
        throw std::runtime_error("a call has waited for 60 s");
    }
    if (!failure_.empty()) throw std::runtime_error(failure_);
  }

  void run_step(std::string phase, const Step& step) {
    start_step(std::move(phase), step);
    wait_for_step();
  }

  Task<> run_tree_step(fs::Node& node, FullTree& tree, Step step) {
    const Status status =
        co_await node.run([&](fs::FileSystem& fs) { return step(tree, fs); }, TimePoint::max());
    if (!status.ok()) failure_ = fmt::format("directory {}: {}", tree.get_name(), status.ToString());
    running_trees_.erase(&tree);
  }

  Task<> run_node(size_t index) {
    SimulatedProcess& process = *processes_[index];
    const auto server = create_server(process);
    fs::Node node(process.get_environment(), *server, process.get_host());
    co_await node.wait_until_ready();
    nodes_[index] = &node;
    co_await wait_forever();
  }

  Task<> watch_disk(size_t disk) {
    rpc::RpcClient rpc(simulator_.get_environment(), kNoIncarnation);
    const rpc::Peer peer{simulator_.get_config().block_servers[disk].address};
    for (;; co_await simulator_.sleep_for(100ms)) {
      const auto reply =
          co_await rpc.call<proto::BlockServerStatusReply>(peer, proto::BlockServerStatusRequest());
      if (!reply.ok() || reply->metadata_usage().capacity() == 0) continue;
      const proto::MetadataUsage& usage = usages_[disk] = reply->metadata_usage();
      const uint64_t level = block::get_permanent_bytes(usage) / block::get_level_bytes(usage, 1);
      highest_level_ = std::max(highest_level_, level);
      if (level >= block::kTransactionLevel)
        failure_ = fmt::format("the permanent bytes of disk {} have reached level {}", disk, level);
    }
  }

  Simulator simulator_;
  SimulatedCluster cluster_;
  std::vector<proto::MetadataUsage> usages_;
  uint64_t highest_level_ = 0;
  std::vector<SimulatedProcess*> processes_;
  // Null while the node is not ready.
  std::vector<fs::Node*> nodes_;
  std::deque<FullTree> trees_;
  std::set<const FullTree*> running_trees_;
  uint64_t snapshot_count_ = 0;
  std::string phase_;
  std::string failure_;
  std::vector<std::string> violations_;
};

}  // namespace

ScenarioResult run_exhaustion_scenario(const ScenarioOptions& options) {
  return ExhaustionScenario(options).run();
}

}  // namespace gyrefs
