#include <sys/stat.h>

#include "fs/node.h"
#include "simulation/cells.h"
#include "simulation/scenario.h"
#include "simulation/simulated_cluster.h"
#include "simulation/snapshot_commands.h"

namespace gyrefs {
namespace {

constexpr size_t kSnapshotCount = 3;
constexpr size_t kStepRegionSize = 20'011;
constexpr size_t kStepRecordSize = 61;
constexpr Duration kMeanStepInterval = 200ms;
constexpr Duration kMaxCallDuration = 1s;

class SnapshotScenario {
 public:
  explicit SnapshotScenario(const ScenarioOptions& options)
      : node_count_(options.snapshot_node_count), simulator_(options.seed) {}

  ScenarioResult run() {
    simulator_.get_config().fault_tolerance = 2;
    const SimulatedCluster cluster(simulator_, 40, 256 * kMiB, 3);
    start_node("administrator", [this](fs::FileSystem& fs, Runtime&) { return run_administrator(fs); });
    simulator_.run_until([&] { return log_ != 0; }, 60s);
    for (size_t rank = 0; rank < node_count_; ++rank)
      start_node(fmt::format("node-{}", rank), [this, rank](fs::FileSystem& fs, Runtime& runtime) {
        return run_writer(fs, runtime, rank);
      });
    if (!simulator_.run_until([&] { return finished_count_ == node_count_ + 1 || !violations_.empty(); },
                              120s))
      violations_.push_back(fmt::format("only {} nodes finished within 120 s", finished_count_));
    if (longest_call_ > kMaxCallDuration)
      violations_.push_back(fmt::format("a call took {} ms", longest_call_ / 1ms));
    simulator_.get_driver().get_metrics().get_counter("longest_call_microseconds") = longest_call_ / 1us;
    return collect_result(simulator_, violations_);
  }

 private:
  void start_node(const std::string& host, std::function<Task<Status>(fs::FileSystem&, Runtime&)> operation) {
    SimulatedProcess& process = simulator_.add_process(host);
    process.start([this, &process, operation](Environment environment) -> Task<> {
      const auto server = create_server(process);
      fs::Node node(environment, *server, process.get_host());
      const Status status =
          co_await node.run([&](fs::FileSystem& fs) { return operation(fs, process); }, TimePoint::max());
      if (!status.ok()) violations_.push_back(status.ToString());
      ++finished_count_;
      co_await wait_forever();
    });
  }

  Task<Status> run_administrator(fs::FileSystem& fs) {
    CO_ASSIGN_OR_RETURN(const auto checkpoint,
                        co_await fs.create(kRootInode, "checkpoint", {.mode = S_IFREG}));
    CO_ASSIGN_OR_RETURN(const auto log, co_await fs.create(kRootInode, "log", {.mode = S_IFREG}));
    checkpoint_ = checkpoint.inode;
    log_ = log.inode;
    co_await all_started_.wait();
    for (size_t index = 0; index < kSnapshotCount; ++index)
      CO_RETURN_IF_ERROR(co_await create_snapshot(fs, kRootInode, std::to_string(index)));
    are_snapshots_finished_ = true;
    for (size_t index = 0; index < kSnapshotCount; ++index)
      CO_RETURN_IF_ERROR(co_await verify_snapshot(fs, std::to_string(index)));
    co_return Status();
  }

  Task<Status> run_writer(fs::FileSystem& fs, Runtime& runtime, size_t rank) {
    CO_ASSIGN_OR_RETURN(const fs::FileHandle checkpoint, co_await fs.open(checkpoint_));
    CO_ASSIGN_OR_RETURN(const fs::FileHandle log, co_await fs.open(log_, fs::OpenMode::kUnreadable));
    for (uint32_t index = rank; !are_snapshots_finished_; index += node_count_) {
      const bool is_measured = all_started_.is_set();
      TimePoint start_time = simulator_.get_time();
      const auto finish_call = [&] {
        const Duration duration = simulator_.get_time() - std::exchange(start_time, simulator_.get_time());
        if (is_measured) longest_call_ = std::max(longest_call_, duration);
      };
      CO_RETURN_IF_ERROR(
          co_await fs.write(checkpoint, index * kStepRegionSize, encode_cells({index + 1}, kStepRegionSize)));
      finish_call();
      CO_RETURN_IF_ERROR(co_await fs.append(log, encode_cells({index + 1}, kStepRecordSize)));
      finish_call();
      if (index == rank && ++started_count_ == node_count_) all_started_.set();
      co_await runtime.sleep_for(simulator_.get_random_duration(0s, 2 * kMeanStepInterval));
    }
    co_return Status();
  }

  static Task<Result<Cells>> read_cells(fs::FileSystem& fs, std::string path, size_t cell_size) {
    CO_ASSIGN_OR_RETURN(const InodeId inode, co_await resolve_path(fs, kRootInode, path));
    CO_ASSIGN_OR_RETURN(const fs::FileHandle file, co_await fs.open(inode));
    CO_ASSIGN_OR_RETURN(const BufferList data, co_await fs.read(file, 0, kGiB));
    std::optional<Cells> cells = decode_cells(data, cell_size);
    if (!cells) co_return make_error(EIO, path + " has a part of a write");
    co_return *std::move(cells);
  }

  // Each rank must have a prefix of its writes and appends, which alternate.
  Task<Status> verify_snapshot(fs::FileSystem& fs, std::string name) const {
    const std::string path = ".snapshots/" + name;
    CO_ASSIGN_OR_RETURN(const Cells regions, co_await read_cells(fs, path + "/checkpoint", kStepRegionSize));
    CO_ASSIGN_OR_RETURN(const Cells records, co_await read_cells(fs, path + "/log", kStepRecordSize));
    std::vector<size_t> record_counts(node_count_);
    for (const uint32_t record : records) {
      const size_t rank = (record - 1) % node_count_;
      if (record - 1 != rank + node_count_ * record_counts[rank]++ || record > regions.size() ||
          regions[record - 1] != record)
        co_return make_error(EIO, fmt::format("{} has record {} without its predecessors", path, record));
    }
    for (size_t index = 0; index < regions.size(); ++index) {
      if (regions[index] != 0 && index / node_count_ > record_counts[index % node_count_])
        co_return make_error(EIO, fmt::format("{} has region {} without the previous record", path, index));
    }
    co_return records.size() >= node_count_ ? Status() : make_error(EIO, path + " lacks records");
  }

  const size_t node_count_;
  Simulator simulator_;
  InodeId checkpoint_ = 0;
  InodeId log_ = 0;
  size_t started_count_ = 0;
  size_t finished_count_ = 0;
  Event all_started_;
  bool are_snapshots_finished_ = false;
  Duration longest_call_{};
  std::vector<std::string> violations_;
};

}  // namespace

ScenarioResult run_snapshot_scenario(const ScenarioOptions& options) {
  return SnapshotScenario(options).run();
}

}  // namespace gyrefs
