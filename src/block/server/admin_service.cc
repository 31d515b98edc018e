#include "block/server/admin_service.h"

#include "base/timeouts.h"
#include "base/version.h"
#include "block/server/salvage_service.h"

namespace gyrefs::block {
namespace {

constexpr Duration kScrubStepDuration = 1s;
constexpr Duration kMinScrubInterval = 1s;

// The target of a move does not count, because its source has the entries.
bool is_incomplete_member(const ReplicaTable::value_type& entry) {
  const Integrity integrity = entry.second.get_state().integrity();
  return entry.second.is_member() &&
         (integrity == proto::ReplicaState::EMPTY || integrity == proto::ReplicaState::DAMAGED);
}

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
        // Until this service starts, WaitingDiskService reports the value.
        gauges.add("disk_awaits_admission", 0);
        gauges.add("disk_hung", disk_.get_latency() >= kHungDiskLatency);
        gauges.add("disk_latency_seconds", disk_.get_latency());
        gauges.add("unreadable_sectors", count_unreadable_sectors());
        gauges.add("metadata_caught_up", is_caught_up_());
        gauges.add("metadata_lost", has_loss());
        const proto::MetadataUsage usage = store_.get_usage();
        gauges.add("metadata_nearly_full", usage.is_nearly_full());
        gauges.add("metadata_capacity_bytes", get_total_capacity(usage));
        gauges.add("metadata_used_bytes", usage.live_bytes() + usage.page_bytes());
        gauges.add("metadata_page_bytes", usage.page_bytes());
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
  reply.set_program_version(get_program_version());
  reply.set_boot_id(boot_id_);
  reply.set_unreadable_sector_count(count_unreadable_sectors());
  reply.set_is_caught_up(is_caught_up_());
  *reply.mutable_metadata_usage() = store_.get_usage();
  reply.mutable_metadata_usage()->set_has_deferred_entries(has_deferred_entries(replicas_));
  reply.set_has_metadata_loss(has_loss());
  reply.set_needs_salvage(needs_salvage(replicas_));
  reply.set_has_incomplete_replica(std::ranges::any_of(replicas_, is_incomplete_member));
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
  for (auto& [replica_set, replica] : replicas_) {
    if (replica.has_loss()) replica.acknowledge_loss();
  }
  co_await store_.flush();
  co_return proto::AcknowledgeMetadataLossReply();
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
  proto::ScrubMetadataReply reply;
  reply.set_end_position(request.end_position());
  *reply.mutable_next_page() = request.next_page();
  // An entry that leaves the log is verified then, so the pages need not come last.
  if (request.position() > 0 || co_await scrub_pages(*reply.mutable_next_page(), deadline, reply))
    reply.set_position(co_await scrub_entries({request.position(), request.end_position()}, deadline, reply));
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

Task<bool> AdminService::scrub_pages(proto::PageCursor& cursor, TimePoint deadline,
                                     proto::ScrubMetadataReply& reply) {
  const auto& buckets = store_.get_index().get_buckets();
  const auto& corrupt_page_count = environment_.metrics.get_counter("metadata_page_loss_count");
  while (environment_.runtime.get_time() < deadline) {
    StoreKey key = StoreKey::decode_cursor(cursor.replica_set(), cursor.key());
    const auto next = buckets.lower_bound(key.get_bucket_id());
    if (next == buckets.end()) co_return true;
    const BucketId id = next->first;
    const auto pages = next->second.get_pages({id == key.get_bucket_id() ? key.get_entry_key() : EntryKey()});
    if (pages.empty()) {
      key = {id.replica_set, static_cast<uint16_t>(id.bucket + 1)};
    } else {
      key = StoreKey::make(id, pages.front().first.get_successor());
      const uint64_t previous_count = corrupt_page_count;
      const PageHandle contents =
          co_await store_.read_page(id, pages.front().second.descriptor, /*use_cache=*/false);
      reply.set_verified_entry_count(reply.verified_entry_count() +
                                     (contents ? contents->entries.size() : 0));
      if (!contents && corrupt_page_count != previous_count)
        reply.set_corrupt_entry_count(reply.corrupt_entry_count() + 1);
    }
    cursor.set_replica_set(key.replica_set);
    key.encode(*cursor.mutable_key());
  }
  co_return false;
}

// The log compactor verifies each entry that it moves beyond positions.end meanwhile.
Task<uint64_t> AdminService::scrub_entries(Range positions, TimePoint deadline,
                                           proto::ScrubMetadataReply& reply) {
  const auto& keys = store_.get_index().get_keys_by_position();
  while (environment_.runtime.get_time() < deadline) {
    const auto entry = keys.lower_bound(positions.begin);
    if (entry == keys.end() || entry->first >= positions.end) {
      positions.begin = positions.end;
      break;
    }
    positions.begin = entry->first + 1;
    const StoreKey key = entry->second.get_store_key();
    if (store_.get_index().find(key) == nullptr) continue;
    if (!co_await store_.read(key)) reply.set_corrupt_entry_count(reply.corrupt_entry_count() + 1);
    reply.set_verified_entry_count(reply.verified_entry_count() + 1);
    co_await environment_.runtime.yield();
  }
  co_return positions.begin;
}

Task<> AdminService::run_background_scrubs() {
  Runtime& runtime = environment_.runtime;
  DiskLog& log = store_.get_log();
  while (true) {
    const Duration age(runtime.get_wall_time() - log.get_scrub_time());
    // A stored time in the future says nothing about the last scrub.
    const Duration delay = age < 0s ? 0s : environment_.config.scrub_interval - age;
    co_await runtime.sleep_for(std::max(delay, kMinScrubInterval));
    const WallTime start_time = runtime.get_wall_time();
    co_await run_scrub_step({}, TimePoint::max());
    if (!(co_await log.store_scrub_time(start_time)).ok()) co_return;
  }
}

}  // namespace gyrefs::block
