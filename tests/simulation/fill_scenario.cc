#include <sys/stat.h>

#include "fs/node.h"
#include "simulation/cells.h"
#include "simulation/scenario.h"
#include "simulation/simulated_cluster.h"

namespace gyrefs {
namespace {

class FillScenario {
 public:
  explicit FillScenario(const ScenarioOptions& options)
      : node_count_(options.fill_node_count), simulator_(options.seed) {}

  ScenarioResult run() {
    simulator_.get_config().fault_tolerance = 1;
    // No entry leaves the disk logs, as if file data had filled the disks.
    simulator_.get_config().resident_metadata_size = 1 * kGiB;
    // Each node's share of an area is about one page.
    const uint64_t disk_size = std::max(32 * kMiB, node_count_ * 256 * kKiB);
    const SimulatedCluster cluster(simulator_, 3 + simulator_.get_random_below(3), disk_size, 3);
    std::vector<SimulatedProcess*> processes;
    for (size_t rank = 0; rank < node_count_; ++rank) {
      SimulatedProcess* process =
          processes.emplace_back(&simulator_.add_process(fmt::format("node-{}", rank)));
      process->start([this, process, rank](Environment) { return run_node(*process, rank); });
    }
    wait_until([&] { return ready_count_ == node_count_; }, "the creation of the files");
    started_.set();
    wait_until([&] { return write_count_ >= node_count_; }, "the first writes");
    cluster.block_servers[simulator_.get_random_below(3)]->crash(CrashKind::kPowerLoss);
    for (size_t rank = 1; rank < node_count_; rank += kCrashInterval) processes[rank]->crash();
    const size_t survivor_count = node_count_ - divide_rounding_up(node_count_ - 1, kCrashInterval);
    wait_until([&] { return full_count_ == survivor_count; }, "the writes until ENOSPC");
    filled_.set();
    wait_until([&] { return removed_count_ == survivor_count; }, "the removals");
    removed_.set();
    wait_until([&] { return has_space_; }, "the creation of a file after the removals");
    return collect_result(simulator_, violations_);
  }

 private:
  static constexpr size_t kCrashInterval = 10;
  static constexpr size_t kRecordSize = 1500;

  void wait_until(const std::function<bool()>& predicate, std::string_view description) {
    if (!simulator_.run_until([&] { return !violations_.empty() || predicate(); }, 60s))
      violations_.push_back(fmt::format("{} did not finish within 60 s", description));
  }

  Task<> run_node(SimulatedProcess& process, size_t rank) {
    const auto server = create_server(process);
    fs::Node node(process.get_environment(), *server, process.get_host());
    const Status status =
        co_await node.run([&](fs::FileSystem& fs) { return run_rank(process, fs, rank); }, TimePoint::max());
    if (!status.ok()) violations_.push_back(fmt::format("node-{}: {}", rank, status.ToString()));
    co_await wait_forever();
  }

  // Even ranks share the first file, so that its replica set is the target of many write rings.
  Task<Status> run_rank(Runtime& runtime, fs::FileSystem& fs, size_t rank) {
    const std::string name = std::to_string(rank);
    CO_ASSIGN_OR_RETURN(const auto created, co_await fs.create(kRootInode, name, {.mode = S_IFREG}));
    if (rank == 0) shared_inode_ = created.inode;
    ++ready_count_;
    co_await started_.wait();
    CO_ASSIGN_OR_RETURN(const fs::FileHandle file,
                        co_await fs.open(rank % 2 == 0 ? shared_inode_ : created.inode));
    const auto get_offset = [&](uint32_t index) { return (index * node_count_ + rank) * 2 * kRecordSize; };
    uint32_t record_count = 0;
    Status status;
    while (status.ok()) {
      status =
          co_await fs.write(file, get_offset(record_count), encode_cells({record_count + 1}, kRecordSize));
      if (!status.ok()) break;
      ++write_count_;
      status = co_await fs.set_extended_attribute(created.inode, fmt::format("user.{}", ++record_count),
                                                  std::string(kRecordSize, 'v'),
                                                  fs::ExtendedAttributeMode::kCreate);
    }
    if (!has_error(status, ENOSPC)) co_return status;
    ++full_count_;
    co_await filled_.wait();
    for (uint32_t index = 0; index < record_count; ++index) {
      CO_ASSIGN_OR_RETURN(const auto data, co_await fs.read(file, get_offset(index), kRecordSize));
      if (decode_cells(data, kRecordSize) != Cells{index + 1}) co_return make_error(EIO, "a record is wrong");
    }
    CO_RETURN_IF_ERROR(co_await fs.close(file));
    CO_RETURN_IF_ERROR(co_await fs.unlink(kRootInode, name));
    ++removed_count_;
    if (rank > 0) co_return Status();
    co_await removed_.wait();
    do {
      co_await runtime.sleep_for(1s);
      status = (co_await fs.create(kRootInode, name, {.mode = S_IFREG})).status();
    } while (has_error(status, ENOSPC));
    has_space_ = true;
    co_return status;
  }

  size_t node_count_;
  Simulator simulator_;
  InodeId shared_inode_ = 0;
  size_t ready_count_ = 0;
  size_t write_count_ = 0;
  size_t full_count_ = 0;
  size_t removed_count_ = 0;
  bool has_space_ = false;
  Event started_;
  Event filled_;
  Event removed_;
  std::vector<std::string> violations_;
};

}  // namespace

ScenarioResult run_fill_scenario(const ScenarioOptions& options) { return FillScenario(options).run(); }

}  // namespace gyrefs
