#include <sys/stat.h>

#include "fs/node.h"
#include "fs/node_instance.h"
#include "simulation/quota_commands.h"
#include "simulation/scenario.h"
#include "simulation/simulated_cluster.h"

namespace gyrefs {
namespace {

constexpr int64_t kWriteSize = 5003;
constexpr int64_t kWritesPerNode = 12;
constexpr fs::Account kUser{fs::AccountKind::kUser, 1000};

class QuotaScenario {
 public:
  explicit QuotaScenario(const ScenarioOptions& options)
      : node_count_(static_cast<int64_t>(options.quota_node_count)), simulator_(options.seed) {}

  ScenarioResult run() {
    simulator_.get_config().fault_tolerance = 2;
    const SimulatedCluster cluster(simulator_, 20, 256 * kMiB, 3);
    SimulatedProcess& administrator = simulator_.add_process("administrator");
    administrator.start([&](Environment) { return run_administrator(administrator); });
    simulator_.run_until([&] { return file_ != 0; }, 60s);
    std::vector<SimulatedProcess*> nodes;
    for (int64_t rank = 0; rank < node_count_; ++rank) {
      SimulatedProcess& process = *nodes.emplace_back(&simulator_.add_process(fmt::format("node-{}", rank)));
      process.start([this, &process, rank](Environment) { return run_writer(process, rank); });
    }
    wait_for_written_bytes(limit_ / 2);
    for (size_t rank = 0; rank < nodes.size(); rank += 10) nodes[rank]->crash(CrashKind::kPowerLoss);
    wait_for_written_bytes(limit_ * 3 / 4);
    (*std::ranges::find(cluster.managers, leader_name_, &SimulatedProcess::get_host))->crash();
    const auto is_finished = [&] { return refused_count_ == node_count_ - (node_count_ + 9) / 10; };
    if (!simulator_.run_until(is_finished, 120s))
      violations_.push_back(fmt::format("only {} nodes got EDQUOT within 120 s", refused_count_));
    all_refused_.set();
    if (!simulator_.run_until([&] { return usage_.has_value(); }, 60s)) violations_.emplace_back("no usage");
    const int64_t used_bytes = usage_.value_or(fs::Usage()).byte_count;
    if (used_bytes > limit_ || used_bytes <= limit_ - kWriteSize || written_bytes_ > used_bytes) {
      violations_.push_back(fmt::format("with a limit of {} bytes, {} are acknowledged and {} are used",
                                        limit_, written_bytes_, used_bytes));
    }
    return collect_result(simulator_, violations_);
  }

 private:
  void wait_for_written_bytes(int64_t byte_count) {
    if (!simulator_.run_until([&] { return written_bytes_ >= byte_count; }, 60s))
      violations_.push_back(fmt::format("only {} bytes were written within 60 s", written_bytes_));
  }

  Task<> run_administrator(SimulatedProcess& process) {
    const auto server = create_server(process);
    fs::Node node(process.get_environment(), *server, process.get_host(), cluster::MemberRole::kNode,
                  [this](fs::NodeInstance& instance) -> Task<> {
                    const cluster::ClusterView& view = instance.get_context().membership.get_view();
                    leader_name_ = view.get_member_name(view.leader);
                    co_return;
                  });
    const auto administer = [&](fs::FileSystem& fs) -> Task<Status> {
      CO_RETURN_IF_ERROR(co_await set_hard_limits(fs, kUser, {.byte_count = limit_}));
      CO_ASSIGN_OR_RETURN(const auto file, co_await fs.create(kRootInode, "checkpoint", {.mode = S_IFREG},
                                                              {.user_id = static_cast<uint32_t>(kUser.id)}));
      file_ = file.inode;
      co_await all_refused_.wait();
      CO_ASSIGN_OR_RETURN(const auto report, co_await fs.get_quota_admin().report_accounts(file_, {kUser}));
      usage_ = report.entries.at(0).usage;
      co_return Status();
    };
    if (const Status status = co_await node.run(administer, TimePoint::max()); !status.ok())
      violations_.push_back(status.ToString());
    co_await wait_forever();
  }

  Task<> run_writer(SimulatedProcess& process, int64_t rank) {
    const auto server = create_server(process);
    fs::Node node(process.get_environment(), *server, process.get_host());
    const auto write_until_failure = [&](fs::FileSystem& fs) -> Task<Status> {
      CO_ASSIGN_OR_RETURN(const fs::FileHandle file, co_await fs.open(file_, fs::OpenMode::kUnreadable));
      const Buffer data = Buffer::copy_from(std::string(kWriteSize, 'q'));
      for (int64_t index = rank;; index += node_count_) {
        CO_RETURN_IF_ERROR(co_await fs.write(file, index * kWriteSize, data));
        written_bytes_ += kWriteSize;
      }
    };
    const Status status = co_await node.run(write_until_failure, TimePoint::max());
    if (!has_error(status, EDQUOT)) violations_.push_back(status.ToString());
    if (rank % 10 != 0) ++refused_count_;
    co_await wait_forever();
  }

  const int64_t node_count_;
  const int64_t limit_ = node_count_ * kWritesPerNode * kWriteSize + kWriteSize / 2;
  Simulator simulator_;
  InodeId file_ = 0;
  std::string leader_name_;
  int64_t written_bytes_ = 0;
  int64_t refused_count_ = 0;
  Event all_refused_;
  std::optional<fs::Usage> usage_;
  std::vector<std::string> violations_;
};

}  // namespace

ScenarioResult run_quota_scenario(const ScenarioOptions& options) { return QuotaScenario(options).run(); }

}  // namespace gyrefs
