#include "block/server/admin_service.h"

namespace gyrefs::block {
namespace {

constexpr Duration kScrubStepDuration = 1s;
constexpr Duration kMinScrubInterval = 1s;

}  // namespace

AdminService::AdminService(const Environment& environment, rpc::RpcServer& server, MonitoredDisk& disk,
                           MetadataStore& store, ReplicaTable& replicas, uint64_t boot_id,
                           std::function<bool()> is_caught_up)
    : environment_(environment),
      disk_(disk),
      store_(store),
      replicas_(replicas),
      boot_id_(boot_id),
      is_caught_up_(std::move(is_caught_up)),
      gauges_(environment.metrics.register_gauges([this](GaugeList& gauges) {
        gauges.add("disk_hung", disk_.is_hung());
        gauges.add("metadata_caught_up", is_caught_up_());
        gauges.add("metadata_lost", has_loss());
        gauges.add("metadata_nearly_full", store_.is_nearly_full());
        gauges.add("metadata_used_bytes", store_.get_index().get_live_bytes());
      })),
      tasks_(environment.tasks),
      service_(environment, server) {
  // An alert on the increase of a counter needs a sample from before the first event.
  environment.metrics.get_counter("fenced_request_count");
  service_.add_method(this, &AdminService::handle_status);
  service_.add_method(this, &AdminService::handle_scrub);
  service_.add_method(this, &AdminService::acknowledge_loss);
  if (environment.config.scrub_interval > 0s) tasks_.spawn(run_background_scrubs());
}

Task<Result<proto::BlockServerStatusReply>> AdminService::handle_status(
    const proto::BlockServerStatusRequest& /*request*/, rpc::CallContext& /*context*/) {
  proto::BlockServerStatusReply reply;
  reply.set_boot_id(boot_id_);
  reply.set_is_hung(disk_.is_hung());
  reply.set_is_caught_up(is_caught_up_());
  reply.set_is_metadata_nearly_full(store_.is_nearly_full());
  reply.set_has_metadata_loss(has_loss());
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
  const uint64_t end = request.end_position() == 0 ? store_.get_log().get_end() : request.end_position();
  co_return co_await scrub_entries({request.position(), end},
                                   environment_.runtime.get_time() + kScrubStepDuration);
}

// The cleaner verifies each entry that it moves beyond positions.end meanwhile.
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
    co_await scrub_entries({0, store_.get_log().get_end()}, TimePoint::max());
  }
}

}  // namespace gyrefs::block
