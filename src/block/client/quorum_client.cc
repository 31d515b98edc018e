#include "block/client/quorum_client.h"

#include <absl/cleanup/cleanup.h>

#include "block/disk_peer.h"
#include "block/store_key.h"
#include "runtime/backoff.h"

namespace gyrefs::block {

QuorumClient::QuorumClient(const Environment& environment, rpc::RpcClient& rpc)
    : environment_(environment),
      rpc_(rpc),
      placement_(environment.config),
      usage_monitor_(environment, std::bind_front(&QuorumClient::poll_server, this)),
      tasks_(environment.tasks) {}

ReplicaSetId QuorumClient::select_set(const Request& request) const {
  if (request.operation() == Request::LIST) return request.replica_set();
  return StoreKey::decode(request.replica_set(), request.entry()).select_set(get_groups().size());
}

Task<std::vector<QuorumClient::Reply>> QuorumClient::call_majority(std::shared_ptr<const Request> request) {
  while (true) {
    std::vector<Reply> replies = co_await call_set(request);
    if (!replies.empty()) co_return replies;
    auto redirected = std::make_shared<Request>(*request);
    redirected->set_replica_set(select_set(*request));
    redirected->set_purge_round(std::min(request->purge_round(), purge_rounds_[redirected->replica_set()]));
    redirected->clear_acknowledged_records();
    request = std::move(redirected);
  }
}

Task<std::vector<QuorumClient::Reply>> QuorumClient::call_set(std::shared_ptr<const Request> request) {
  const auto operation = std::make_shared<Operation>();
  operation->slots.resize(2 * environment_.config.fault_tolerance + 1);
  operation->request = std::move(request);
  operation->start_time = environment_.runtime.get_time();
  waiting_operations_.push_back(*operation);
  const absl::Cleanup end_wait = [&] { operation->unlink(); };
  TaskGroup retries(environment_.runtime);
  for (size_t index = 0; index < operation->slots.size(); ++index)
    retries.spawn(retry_replica(operation, index));

  std::vector<Reply> replies;
  size_t reply_count = 0;
  while (reply_count < get_majority()) {
    co_await operation->changed.wait();
    if (operation->is_misdirected) co_return replies;
    reply_count = 0;
    discard_refusals_of_unavailable_disks(*operation);
    for (const Operation::Slot& slot : operation->slots) {
      if (!slot.reply) continue;
      if (is_refusal(*slot.reply)) co_return std::vector<Reply>{*slot.reply};
      ++reply_count;
    }
  }
  for (Operation::Slot& slot : operation->slots) {
    if (slot.reply) replies.push_back(*std::exchange(slot.reply, std::nullopt));
  }
  co_return replies;
}

void QuorumClient::discard_refusals_of_unavailable_disks(Operation& operation) const {
  const auto is_available = [&](const Operation::Slot& slot) {
    return !environment_.disk_directory.is_unavailable(slot.disk);
  };
  for (Operation::Slot& slot : operation.slots) {
    // The view of a new leader has no disk as up.
    if (slot.reply && slot.reply->outcome() == Reply::NO_SPACE && !is_available(slot) &&
        std::cmp_greater_equal(std::ranges::count_if(operation.slots, is_available), get_majority()) &&
        GYREFS_GUARD(hung_disk_refusal))
      slot.reply.reset();
  }
}

Task<std::vector<QuorumClient::Reply>> QuorumClient::write_to_majority(std::shared_ptr<Request> request) {
  while (true) {
    request->set_replica_set(select_set(*request));
    request->set_purge_round(purge_rounds_[request->replica_set()]);
    *request->mutable_acknowledged_records() = acknowledged_records_[request->replica_set()];
    std::vector<Reply> replies = co_await call_majority(request);
    if (replies.front().outcome() != Reply::STALE_PURGE_ROUND) co_return replies;
    // Calls in flight still refer to the previous request.
    request = std::make_shared<Request>(*request);
  }
}

std::shared_ptr<QuorumClient::Request> QuorumClient::make_probe(ReplicaSetId replica_set) {
  auto request = std::make_shared<Request>();
  request->set_replica_set(replica_set);
  // An absent key in the only space that a manager without an incarnation may read.
  request->mutable_entry()->set_space(static_cast<uint32_t>(KeySpace::kClusterRecord));
  request->mutable_entry()->set_index(1);
  return request;
}

std::vector<DiskId> QuorumClient::get_blocking_disks(Duration duration) const {
  std::vector<DiskId> disks;
  if (waiting_operations_.empty()) return disks;
  const Operation& oldest = waiting_operations_.front();
  if (environment_.runtime.get_time() < oldest.start_time + duration) return disks;
  for (const Operation::Slot& slot : oldest.slots) {
    if (slot.is_unreachable) disks.push_back(slot.disk);
  }
  return disks;
}

Task<> QuorumClient::retry_replica(std::shared_ptr<Operation> operation, size_t slot_index) {
  Operation::Slot& slot = operation->slots[slot_index];
  const uint64_t cost = kSectorSize + operation->request->ByteSizeLong();
  Backoff backoff(environment_.runtime, kPeerRetry);
  for (uint64_t attempt = 0;; ++attempt) {
    const ReplicaSetId replica_set = operation->request->replica_set();
    if (attempt > 0 && select_set(*operation->request) != replica_set) {
      operation->is_misdirected = true;
      co_return operation->changed.notify_all();
    }
    const PlacementGroup& group = get_groups().at(replica_set);
    slot.disk = group.slots.at(slot_index).disk;
    // The disks of a move may learn of its switch before or after this process.
    if (group.move && group.move->slot == slot_index && attempt % 2 == 1)
      slot.disk = group.move->is_switched ? group.move->source : group.move->target;
    Semaphore& budget = budgets_.try_emplace(slot.disk, kMaxBytesInFlight).first->second;
    Semaphore::Permit permit = co_await budget.acquire(cost);
    slot.is_in_flight = true;
    tasks_.spawn(send_request(operation, slot_index, std::move(permit)));
    while (slot.is_in_flight || slot.reply) co_await operation->changed.wait();
    co_await backoff.wait_for_retry();
  }
}

Task<> QuorumClient::send_request(std::shared_ptr<Operation> operation, size_t slot_index,
                                  Semaphore::Permit permit) {
  Operation::Slot& slot = operation->slots[slot_index];
  Result<Reply> reply = co_await call_server(slot.disk, *operation->request);
  permit.reset();
  slot.is_in_flight = false;
  slot.is_unreachable = has_error(reply, ClusterError::kUnreachable);
  if (reply.ok() && reply->slot() == slot_index &&
      std::cmp_equal(reply->boot_numbers_size(), operation->slots.size())) {
    record_change_count(operation->request->replica_set(), *reply);
    slot.reply = *std::move(reply);
    if (GYREFS_GUARD(boot_number)) discard_superseded_replies(*operation);
  }
  operation->changed.notify_all();
}

Task<Result<QuorumClient::Reply>> QuorumClient::call_server(DiskId disk, const Request& request,
                                                            rpc::CallOptions options) {
  environment_.metrics.get_counter("disk_write_bytes") += request.entry().value().size();
  Result<Reply> reply = co_await rpc_.call<Reply>(get_disk_peer(environment_, disk), request, options);
  if (!reply.ok()) {
    const ErrorCode error = get_error_code(reply.status());
    if (error == EINVAL || error == EFBIG) {
      environment_.logger.error("disk {} rejects a versioned block request: {}", disk,
                                reply.status().ToString());
    }
    if (error != ENOSPC) usage_monitor_.forget_usage(disk);
    co_return reply;
  }
  environment_.metrics.get_counter("disk_read_bytes") += reply->entry().value().size();
  uint64_t& purge_round = purge_rounds_[request.replica_set()];
  purge_round = std::max(purge_round, reply->purge_round());
  last_sets_[disk] = request.replica_set();
  usage_monitor_.record_usage(disk, reply->usage());
  co_return reply;
}

void QuorumClient::record_change_count(ReplicaSetId replica_set, const Reply& reply) {
  if (reply.change_count() == 0) return;
  auto& records = acknowledged_records_[replica_set];
  while (records.size() < reply.boot_numbers_size()) records.Add();
  proto::BootRecord& record = records[reply.slot()];
  const uint64_t boot_number = reply.boot_numbers(reply.slot());
  if (boot_number == record.boot_number() && reply.change_count() <= record.change_count()) return;
  record.set_boot_number(boot_number);
  record.set_change_count(reply.change_count());
  record.set_last_timeout_time(reply.last_timeout_time());
}

// A replica that has restarted since its reply may have lost the write, and may have caught up from its peers
// before they received it (I2).
void QuorumClient::discard_superseded_replies(Operation& operation) {
  std::vector<size_t> superseded;
  for (size_t index = 0; index < operation.slots.size(); ++index) {
    const std::optional<Reply>& reply = operation.slots[index].reply;
    const auto knows_later_boot = [&](const Operation::Slot& other) {
      return other.reply && other.reply->boot_numbers(index) > reply->boot_numbers(index);
    };
    if (reply && std::ranges::any_of(operation.slots, knows_later_boot)) superseded.push_back(index);
  }
  for (const size_t index : superseded) {
    environment_.count_event("probe_superseded_acknowledgement");
    operation.slots[index].reply.reset();
  }
}

Task<> QuorumClient::poll_server(DiskId disk) {
  constexpr Duration kPollTimeout = 1s;
  const std::shared_ptr<Request> request = make_probe(last_sets_.at(disk));
  (co_await call_server(disk, *request, {.timeout = kPollTimeout})).IgnoreError();
}

}  // namespace gyrefs::block
