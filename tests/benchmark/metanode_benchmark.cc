// Sends block map updates for one file from many writers to a running cluster, with the payloads elided.
// The extents that it maps do not exist, so use a cluster that is thrown away afterwards.
#include <sys/mman.h>
#include <sys/wait.h>

#include <atomic>
#include <fstream>
#include <thread>

#include "cli/command.h"
#include "cli/config_file.h"
#include "cli/local_address.h"
#include "cli/process_context.h"
#include "fs/client/metanode_client.h"
#include "fs/node.h"
#include "fs/node_instance.h"

namespace gyrefs {
namespace {

constexpr uint64_t kExtentSize = 1'000'003;
constexpr RegionId kFirstUnusedRegion = RegionId{1} << 40;

struct Options {
  std::string config_path;
  InodeId inode = 0;
  uint64_t writer_count = 700;
  uint64_t process_count = 7;
  uint64_t extent_count = 3'000'000;
  uint64_t batch_size = 200;
  bool takes_tokens = false;
  pid_t metanode_process = 0;
};

// Shared by the processes.
struct Progress {
  std::atomic<uint64_t> ready_count;
  std::atomic<uint64_t> update_count;
};

Task<> take_token(const fs::NodeContext& context, token::TokenKey key, Range range) {
  co_await context.tokens.acquire(key, token::TokenMode::kWrite, range);
}

// Sends at most 10 batches per second, as the flush timer does.
Task<> send_updates(fs::NodeInstance& node, const Options& options, uint64_t rank, Progress& progress) {
  const fs::NodeContext& context = node.get_context();
  const fs::InodeReference inode = node.get_inodes().get(options.inode);
  const token::TokenKey key = inode->get_key(token::TokenKind::kData);
  ++progress.ready_count;
  while (progress.ready_count < options.writer_count) co_await context.runtime.sleep_for(20ms);
  for (uint64_t index = rank; index < options.extent_count;) {
    const TimePoint next_time = context.runtime.get_time() + context.config.flush_interval;
    std::vector<proto::WriteRecord> records;
    std::vector<Task<>> acquisitions;
    for (; index < options.extent_count && records.size() < options.batch_size;
         index += options.writer_count) {
      const space::Extent extent{kFirstUnusedRegion + index / 64, index % 64 * kExtentSize, kExtentSize};
      const std::vector<fs::Mapping> mappings = fs::map_extents(index * kExtentSize, {extent});
      if (options.takes_tokens) acquisitions.push_back(take_token(context, key, mappings[0].range));
      proto::WriteRecord& record = records.emplace_back();
      record.set_sequence(index + 1);
      record.set_minimum_size(mappings[0].range.end);
      fs::serialize_mappings(mappings, *record.mutable_mappings());
    }
    co_await run_all(context.runtime, std::move(acquisitions));
    const uint64_t record_count = records.size();
    co_await fs::send_write_batch(context, *inode, context.membership.get_incarnation(), std::move(records));
    progress.update_count += record_count;
    co_await context.tokens.release(key);
    co_await context.runtime.sleep_until(next_time);
  }
}

Task<> run_writer(Environment environment, const Options& options, uint64_t rank, Progress& progress) {
  const auto server =
      rpc::RpcServer::create(environment, {cli::find_local_host(environment.config).value(), 0}).value();
  Event finished;
  fs::Node node(environment, *server, fmt::format("writer-{}", rank), cluster::MemberRole::kNode,
                [&](fs::NodeInstance& instance) -> Task<> {
                  co_await send_updates(instance, options, rank, progress);
                  finished.set();
                });
  co_await finished.wait();
  while (progress.update_count < options.extent_count) co_await environment.runtime.sleep_for(200ms);
  co_await node.shut_down();
}

void run_writers(const Options& options, uint64_t process_index, Progress& progress) {
  cli::ProcessContext context(cli::load_config(options.config_path).value(), "writers");
  context.get_environment().logger.set_level(spdlog::level::warn);
  std::vector<Task<>> writers;
  for (uint64_t rank = process_index; rank < options.writer_count; rank += options.process_count) {
    writers.push_back(run_writer(context.get_environment(), options, rank, progress));
  }
  context.get_runtime().run(run_all(context.get_runtime(), std::move(writers)));
  context.cancel_tasks();
}

void print_progress(const Options& options, const Progress& progress) {
  while (progress.ready_count < options.writer_count) std::this_thread::sleep_for(1ms);
  auto last_time = std::chrono::steady_clock::now();
  uint64_t last_count = 0;
  for (uint64_t tenth = 1; tenth <= 10; ++tenth) {
    while (progress.update_count < options.extent_count * tenth / 10) std::this_thread::sleep_for(1ms);
    const uint64_t count = progress.update_count;
    const uint64_t step_count = count - std::exchange(last_count, count);
    const auto now = std::chrono::steady_clock::now();
    const std::chrono::duration<double> elapsed = now - std::exchange(last_time, now);
    uint64_t virtual_pages = 0;
    uint64_t resident_pages = 0;
    std::ifstream(fmt::format("/proc/{}/statm", options.metanode_process)) >> virtual_pages >> resident_pages;
    fmt::print("{:>10} extents  {:>9.0f} updates/s  metanode {:>5} MiB\n", count,
               static_cast<double>(step_count) / elapsed.count(), resident_pages * getpagesize() / kMiB);
  }
}

int run_benchmark(int argument_count, char** arguments) {
  Options options;
  CLI::App app("Measures one metanode at protocol level");
  cli::add_config_argument(app, options.config_path);
  app.add_option("INODE", options.inode, "The inode number of an empty file")->required();
  app.add_option("--writers", options.writer_count);
  app.add_option("--processes", options.process_count);
  app.add_option("--extents", options.extent_count);
  app.add_option("--batch-size", options.batch_size);
  app.add_flag("--tokens", options.takes_tokens, "Acquire a write token for each extent");
  app.add_option("--metanode-pid", options.metanode_process, "The process whose resident memory is printed");
  CLI11_PARSE(app, argument_count, arguments);

  auto& progress = *new (
      mmap(nullptr, sizeof(Progress), PROT_READ | PROT_WRITE, MAP_SHARED | MAP_ANONYMOUS, -1, 0)) Progress();
  for (uint64_t index = 0; index < options.process_count; ++index) {
    if (fork() != 0) continue;
    run_writers(options, index, progress);
    return 0;
  }
  print_progress(options, progress);
  while (wait(nullptr) > 0) {
  }
  return 0;
}

}  // namespace
}  // namespace gyrefs

// NOLINTNEXTLINE(bugprone-exception-escape): an exception ends the run with its message.
int main(int argument_count, char** arguments) { return gyrefs::run_benchmark(argument_count, arguments); }
