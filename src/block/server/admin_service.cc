#include "block/server/admin_service.h"

#include "base/timeouts.h"
#include "block/server/salvage_service.h"

namespace gyrefs::block {
namespace {

constexpr Duration kScrubStepDuration = 1s;
constexpr Duration kMinScrubInterval = 1s;

}  // namespace

AdminService::AdminService(const Environment& environment, rpc::RpcServer& server, MonitoredDisk& disk,
                           MetadataStore& store, StructureScrubber& scrubber, ReplicaTable& replicas,
                           uint64_t boot_id, std::function<bool()> is_caught_up)
    : environment_(environment),
      disk_(disk),
      store_(store),
      scrubber_(scrubber),
      replicas_(replicas),
      boot_id_(boot_id),
      is_caught_up_(std::move(is_caught_up)),
      gauges_(environment.metrics.register_gauges([this](GaugeList& gauges) {
        gauges.add("disk_hung", disk_.get_latency() >= kHungDiskLatency);
        gauges.add("disk_latency_seconds", disk_.get_latency());
        gauges.add("unreadable_sectors", count_unreadable_sectors());
        gauges.add("metadata_caught_up", is_caught_up_());
        gauges.add("metadata_lost", has_loss());
        const proto::MetadataUsage usage = store_.get_usage();
        gauges.add("metadata_nearly_full", usage.is_nearly_full());
        gauges.add("metadata_capacity_bytes", get_level_bytes(usage, kNearlyFullLevel));
        gauges.add("metadata_used_bytes", usage.live_bytes());
        gauges.add("metadata_log_bytes", usage.log_bytes());
        gauges.add("metadata_reserved_bytes",
                   usage.call_reserved_bytes() + usage.transaction_reserved_bytes());
        gauges.add("metadata_needs_salvage", needs_salvage(replicas_));
      })),
      tasks_(environment.tasks),
      service_(environment, server) {
  // An alert on the increase of a counter needs a sample from before the first event.
  environment.metrics.get_counter("fenced_request_count");
  service_.add_method(this, &AdminService::handle_status);
  service_.add_method(this, &AdminService::handle_scrub);
  service_.add_method(this, &AdminService::acknowledge_loss);
  service_.add_method(this, &AdminService::advance_write_counter);
  if (environment.config.scrub_interval > 0s) tasks_.spawn(run_background_scrubs());
}

Task<Result<proto::BlockServerStatusReply>> AdminService::handle_status(
    const proto::BlockServerStatusRequest& /*request*/, rpc::CallContext& /*context*/) {
  proto::BlockServerStatusReply reply;
  reply.set_boot_id(boot_id_);
  reply.set_unreadable_sector_count(count_unreadable_sectors());
  reply.set_is_caught_up(is_caught_up_());
  *reply.mutable_metadata_usage() = store_.get_usage();
  reply.set_has_metadata_loss(has_loss());
  reply.set_needs_salvage(needs_salvage(replicas_));
  co_return reply;
}

// Each boot of a disk begins a new epoch. So the counter exceeds every value of an earlier boot, also one
// that a rollback has undone and that the leader never learned.
Task<Result<proto::AdvanceWriteCounterReply>> AdminService::advance_write_counter(
    const proto::AdvanceWriteCounterRequest& request, rpc::CallContext& /*context*/) {
  constexpr int kEpochShift = 20;
  if (request.boot_id() != boot_id_)
    co_return make_error(ClusterError::kSuperseded, "boot_id is not that of the current boot");
  DiskLog& log = store_.get_log();
  CO_RETURN_IF_ERROR(co_await log.advance_write_counter(
      GYREFS_GUARD(write_counter_epoch) ? request.epoch() << kEpochShift : 0));
  proto::AdvanceWriteCounterReply reply;
  reply.set_write_counter(log.get_write_counter());
  co_return reply;
}

bool AdminService::has_loss() const {
  return std::ranges::any_of(replicas_, [](const auto& entry) { return entry.second.has_loss(); });
}

Task<Result<proto::AcknowledgeMetadataLossReply>> AdminService::acknowledge_loss(
    const proto::AcknowledgeMetadataLossRequest& /*request*/, rpc::CallContext& /*context*/) {
  co_await store_.wait_for_space();
  proto::AcknowledgeMetadataLossReply reply;
  reply.set_had_metadata_loss(has_loss());
  for (auto& [replica_set, replica] : replicas_) {
    if (replica.has_loss()) replica.acknowledge_loss();
  }
  co_await store_.flush();
  co_return reply;
}

Task<Result<proto::ScrubMetadataReply>> AdminService::handle_scrub(const proto::ScrubMetadataRequest& request,
                                                                   rpc::CallContext& /*context*/) {
  co_return co_await run_scrub_step(request, environment_.runtime.get_time() + kScrubStepDuration);
}

Task<proto::ScrubMetadataReply> AdminService::run_scrub_step(proto::ScrubMetadataRequest request,
                                                             TimePoint deadline) {
  uint64_t rewritten_count = 0;
  if (request.end_position() == 0) {
    request.set_end_position(store_.get_log().get_durable_end());
    // The scrub of the data finds those again that matter.
    scrubber_.forget_unreadable_data_sectors();
    rewritten_count += co_await scrubber_.scrub_headers();
  }
  proto::ScrubMetadataReply reply =
      co_await scrub_entries({request.position(), request.end_position()}, deadline);
  Range batches{request.batch_position(),
                std::min(request.end_position(), store_.get_log().get_durable_end())};
  if (reply.position() >= reply.end_position()) {
    rewritten_count += co_await scrubber_.scrub_batches(batches, deadline) ? 1 : 0;
    co_await scrubber_.rewrite_unreadable_sectors();
  }
  reply.set_batch_position(batches.is_empty() ? request.end_position() : batches.begin);
  reply.set_rewritten_structure_count(rewritten_count);
  co_return reply;
}

// The log compactor verifies each entry that it moves beyond positions.end meanwhile.
Task<proto::ScrubMetadataReply> AdminService::scrub_entries(Range positions, TimePoint deadline) {
  const auto& keys = store_.get_index().get_keys_by_position();
  proto::ScrubMetadataReply reply;
  while (environment_.runtime.get_time() < deadline) {
    const auto entry = keys.lower_bound(positions.begin);
    if (entry == keys.end() || entry->first >= positions.end) {
      positions.begin = positions.end;
      break;
    }
    positions.begin = entry->first + 1;
    if (!co_await store_.read(entry->second)) reply.set_corrupt_entry_count(reply.corrupt_entry_count() + 1);
    reply.set_verified_entry_count(reply.verified_entry_count() + 1);
    co_await environment_.runtime.yield();
  }
  reply.set_position(positions.begin);
  reply.set_end_position(positions.end);
  co_return reply;
}

Task<> AdminService::run_background_scrubs() {
  while (true) {
    co_await environment_.runtime.sleep_for(std::max(environment_.config.scrub_interval, kMinScrubInterval));
    co_await run_scrub_step({}, TimePoint::max());
  }
}

}  // namespace gyrefs::block
