#include <sys/stat.h>

#include <numeric>

#include "fs/node.h"
#include "simulation/cells.h"
#include "simulation/scenario.h"
#include "simulation/simulated_cluster.h"

namespace gyrefs {
namespace {

constexpr size_t kStepCount = 4;
constexpr size_t kRegionSize = 20'011;
constexpr size_t kRecordSize = 61;

class ForecastScenario {
 public:
  explicit ForecastScenario(const ScenarioOptions& options)
      : node_count_(options.forecast_node_count), simulator_(options.seed) {}

  ScenarioResult run() {
    simulator_.get_config().fault_tolerance = 2;
    const SimulatedCluster cluster(simulator_, 40, 256 * kMiB, 3);
    SimulatedProcess& metanode = simulator_.add_process("metanode");
    metanode.start([&](Environment) { return create_files(metanode); });
    simulator_.run_until([&] { return log_ != 0; }, 60s);
    for (size_t rank = 0; rank < node_count_; ++rank) {
      SimulatedProcess& process = simulator_.add_process(fmt::format("node-{}", rank));
      process.start([this, &process, rank](Environment) { return run_node(process, rank); });
    }
    simulator_.run_until([&] { return write_count_ >= node_count_ * kStepCount / 2; }, 60s);
    metanode.crash(CrashKind::kPowerLoss);
    cluster.block_servers.back()->crash(CrashKind::kPowerLoss);
    if (!simulator_.run_until([&] { return verified_count_ == node_count_ || !violations_.empty(); }, 60s)) {
      violations_.push_back(fmt::format("only {} nodes finished within 60 s", verified_count_));
    }
    return collect_result(simulator_, violations_);
  }

 private:
  Task<> create_files(SimulatedProcess& process) {
    const auto server = create_server(process);
    fs::Node node(process.get_environment(), *server, process.get_host());
    record_failure(co_await node.run([&](fs::FileSystem& fs) -> Task<Status> {
      CO_ASSIGN_OR_RETURN(const auto checkpoint,
                          co_await fs.create(kRootInode, "checkpoint", {.mode = S_IFREG}));
      CO_ASSIGN_OR_RETURN(const auto log, co_await fs.create(kRootInode, "log", {.mode = S_IFREG}));
      checkpoint_ = checkpoint.inode;
      log_ = log.inode;
      co_return Status();
    }));
    co_await wait_forever();
  }

  Task<> run_node(SimulatedProcess& process, size_t rank) {
    const auto server = create_server(process);
    fs::Node node(process.get_environment(), *server, process.get_host());
    record_failure(
        co_await node.run([&](fs::FileSystem& fs) { return run_rank(fs, rank); }, TimePoint::max()));
    ++verified_count_;
    co_await wait_forever();
  }

  Task<Status> run_rank(fs::FileSystem& fs, size_t rank) {
    CO_ASSIGN_OR_RETURN(const fs::FileHandle checkpoint, co_await fs.open(checkpoint_));
    CO_ASSIGN_OR_RETURN(const fs::FileHandle log, co_await fs.open(log_, fs::OpenMode::kUnreadable));
    for (uint32_t index = rank; index < node_count_ * kStepCount; index += node_count_) {
      CO_RETURN_IF_ERROR(
          co_await fs.write(checkpoint, index * kRegionSize, encode_cells({index + 1}, kRegionSize)));
      CO_RETURN_IF_ERROR(co_await fs.append(log, encode_cells({index + 1}, kRecordSize)));
      if (++write_count_ == node_count_ * kStepCount) all_written_.set();
    }
    co_await all_written_.wait();
    for (uint32_t index = (rank + 1) % node_count_; index < write_count_; index += node_count_) {
      CO_ASSIGN_OR_RETURN(const auto data, co_await fs.read(checkpoint, index * kRegionSize, kRegionSize));
      if (decode_cells(data, kRegionSize) != Cells{index + 1}) co_return make_error(EIO, "a region is wrong");
    }
    CO_ASSIGN_OR_RETURN(const fs::Attributes attributes, co_await fs.get_attributes(checkpoint_));
    if (attributes.size != write_count_ * kRegionSize) co_return make_error(EIO, "the size is wrong");
    if (rank > 0) co_return Status();
    CO_ASSIGN_OR_RETURN(const auto data, co_await fs.read(log, 0, (write_count_ + 1) * kRecordSize));
    Cells records = decode_cells(data, kRecordSize).value_or(Cells());
    std::ranges::sort(records);
    Cells expected(write_count_);
    std::iota(expected.begin(), expected.end(), 1);
    co_return records == expected ? Status() : make_error(EIO, "the log is wrong");
  }

  void record_failure(const Status& status) {
    if (!status.ok()) violations_.push_back(status.ToString());
  }

  size_t node_count_;
  Simulator simulator_;
  InodeId checkpoint_ = 0;
  InodeId log_ = 0;
  size_t write_count_ = 0;
  size_t verified_count_ = 0;
  Event all_written_;
  std::vector<std::string> violations_;
};

}  // namespace

ScenarioResult run_forecast_scenario(const ScenarioOptions& options) {
  return ForecastScenario(options).run();
}

}  // namespace gyrefs
