// Fills the region table of a running cluster through the requests of ordinary writers, with the payloads
// elided. The sectors of its extents are never written, so use a cluster that is thrown away afterwards.
#include <random>

#include "cli/command.h"
#include "cli/config_file.h"
#include "cli/local_address.h"
#include "cli/process_context.h"
#include "fs/client/metanode_client.h"
#include "fs/node.h"
#include "fs/node_instance.h"
#include "space/client/open_region.h"
#include "space/space_client.h"

namespace gyrefs {
namespace {

struct Options {
  std::string config_path;
  double terabytes = 1;
  uint64_t min_write_size = 1 * kMiB;
  uint64_t max_write_size = 8 * kMiB;
  InodeId inode = 0;
  uint64_t rank_count = 700;
};

class TableFiller {
 public:
  TableFiller(fs::NodeInstance& node, const Options& options)
      : node_(node), context_(node.get_context()), options_(options), rank_extents_(options.rank_count) {}

  Task<> run() {
    proto::SpaceReserveRequest request;
    request.set_required_bytes(8 * kMiB);
    request.set_desired_bytes(8 * kGiB);
    TaskGroup releases(context_.runtime);
    while (static_cast<double>(written_bytes_) < options_.terabytes * 1e12) {
      request.set_attempt(request.attempt() + 1);
      const auto reply = co_await manager_.call_once<proto::SpaceReserveReply>(request);
      if (!reply.ok()) continue;
      if (reply->layouts().empty()) break;
      co_await releases.join();
      for (const proto::SpaceLayout& layout : reply->layouts()) {
        request.set_last_region(layout.region());
        releases.spawn(fill_region(space::decode_layout(layout).value()));
      }
    }
    co_await releases.join();
    if (options_.inode != 0) co_await map_extents();
    fmt::print("added {:.1f} TB: {} writes, {} regions, {} live ranges\n",
               static_cast<double>(written_bytes_) / 1e12, write_count_, region_count_, range_count_);
  }

 private:
  Task<> fill_region(space::RegionLayout layout) {
    std::vector<space::Extent>& extents = rank_extents_[region_count_++ % options_.rank_count];
    std::vector<Range> kept;
    for (uint64_t offset = 0; offset < layout.get_size(); ++write_count_) {
      const Range bytes = Range{offset, offset + write_sizes_(generator_)}.intersect({0, layout.get_size()});
      const space::Extent extent = space::make_written_extent(layout, bytes);
      if (options_.inode != 0) extents.push_back(extent);
      if (kept.empty() || kept.back().end != offset) kept.push_back(bytes);
      kept.back().end = space::get_padded_range(extent).end;
      written_bytes_ += extent.length;
      offset = layout.get_bytes(layout.get_rows(bytes)).end;
    }
    range_count_ += kept.size();
    proto::SpaceReleaseRequest request;
    request.set_region(layout.id);
    request.set_is_final(true);
    for (const Range& bytes : kept)
      *request.add_kept_extents() = encode_extent(space::make_extent(layout.id, bytes));
    co_await manager_.call(std::move(request));
  }

  // Interleaves the extents of the ranks in the file, as a checkpoint does.
  Task<> map_extents() {
    const fs::InodeReference inode = node_.get_inodes().get(options_.inode);
    uint64_t size = 0;
    uint64_t sequence = 0;
    for (size_t step = 0; sequence < write_count_; ++step) {
      std::vector<proto::WriteRecord> records;
      for (const std::vector<space::Extent>& extents : rank_extents_) {
        if (step >= extents.size()) continue;
        proto::WriteRecord& record = records.emplace_back();
        record.set_sequence(++sequence);
        fs::serialize_mappings(fs::map_extents(size, {extents[step]}), *record.mutable_mappings());
        record.set_minimum_size(size += extents[step].length);
      }
      co_await fs::send_write_batch(context_, *inode, context_.membership.get_incarnation(),
                                    std::move(records));
    }
  }

  fs::NodeInstance& node_;
  const fs::NodeContext& context_;
  const Options& options_;
  space::SpaceClient manager_{context_, context_.membership};
  std::mt19937_64 generator_{context_.runtime.get_random_number()};
  std::uniform_int_distribution<uint64_t> write_sizes_{options_.min_write_size, options_.max_write_size};
  std::vector<std::vector<space::Extent>> rank_extents_;
  uint64_t written_bytes_ = 0;
  uint64_t write_count_ = 0;
  uint64_t region_count_ = 0;
  uint64_t range_count_ = 0;
};

Task<> run_filler(Environment environment, const Options& options) {
  const auto server =
      rpc::RpcServer::create(environment, {cli::find_local_host(environment.config).value(), 0}).value();
  Event finished;
  fs::Node node(environment, *server, fmt::format("filler-{}", getpid()), cluster::MemberRole::kNode,
                [&](fs::NodeInstance& instance) -> Task<> {
                  co_await TableFiller(instance, options).run();
                  finished.set();
                });
  co_await finished.wait();
  co_await node.shut_down();
}

int run_benchmark(int argument_count, char** arguments) {
  Options options;
  CLI::App app("Fills the region table at protocol level");
  cli::add_config_argument(app, options.config_path);
  app.add_option("TERABYTES", options.terabytes)->required();
  app.add_option("--min-write-size", options.min_write_size)->check(CLI::PositiveNumber);
  app.add_option("--max-write-size", options.max_write_size);
  app.add_option("--inode", options.inode, "The inode number of an empty file that receives the extents");
  app.add_option("--ranks", options.rank_count, "The writers that the file interleaves")
      ->check(CLI::PositiveNumber);
  CLI11_PARSE(app, argument_count, arguments);
  options.max_write_size = std::max(options.min_write_size, options.max_write_size);

  cli::ProcessContext context(cli::load_config(options.config_path).value(), "filler");
  context.get_environment().logger.set_level(spdlog::level::warn);
  context.get_runtime().run(run_filler(context.get_environment(), options));
  context.cancel_tasks();
  return 0;
}

}  // namespace
}  // namespace gyrefs

// NOLINTNEXTLINE(bugprone-exception-escape): an exception ends the run with its message.
int main(int argument_count, char** arguments) { return gyrefs::run_benchmark(argument_count, arguments); }
