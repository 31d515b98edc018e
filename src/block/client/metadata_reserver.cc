#include "block/client/metadata_reserver.h"

#include "base/guard.h"
#include "base/timeouts.h"
#include "block/store_key.h"
#include "runtime/combinators.h"

namespace gyrefs::block {
namespace {

// A first request is for this many reservations of its size.
constexpr uint64_t kInitialSurplusFactor = 64;
// While an area is congested, credit is idle after this time, and releases within it share a write.
constexpr Duration kCongestedIdleTime = 10ms;

// A nearly full log reports free_page_bytes only while it waits for the leader's grant of page quota.
bool needs_removal(const proto::MetadataUsage& usage, MetadataUse use, uint64_t byte_count) {
  const bool awaits_grant = usage.is_nearly_full() && usage.free_page_bytes() > 0;
  return !awaits_grant && is_out_of_space(usage, use, byte_count);
}

Status make_refusal_error(bool is_full) {
  return is_full ? make_error(ENOSPC, "a metadata area is full")
                 : make_error(ClusterError::kUnavailable, "a metadata area is congested");
}

}  // namespace

MetadataReserver::MetadataReserver(const Environment& environment, QuorumClient& quorum, Incarnation owner)
    : environment_(environment), quorum_(quorum), owner_(owner), tasks_(environment.tasks) {}

MetadataReserver::Charges MetadataReserver::list_charges(MetadataUse use,
                                                         std::span<const SpaceDemand> demands) {
  const ReservationKind kind =
      use == MetadataUse::kTransaction ? ReservationKind::kTransactions : ReservationKind::kCalls;
  Charges charges;
  for (const SpaceDemand& demand : demands) {
    const ReplicaSetId replica_set = quorum_.get_set(demand.space, demand.owner);
    Account& account = accounts_[{replica_set, kind}];
    account.replica_set = replica_set;
    account.kind = kind;
    const auto charge = std::ranges::find(charges, &account, &Charge::account);
    (charge == charges.end() ? charges.emplace_back(Charge{&account, 0}) : *charge).byte_count +=
        demand.byte_count;
  }
  return charges;
}

std::optional<MetadataReservation> MetadataReserver::try_reserve_space(MetadataUse use,
                                                                       std::span<const SpaceDemand> demands) {
  if (!GYREFS_GUARD(metadata_reservation)) return MetadataReservation();
  const Charges charges = list_charges(use, demands);
  const auto lacks_credit = [](const Charge& charge) { return charge.account->credit < charge.byte_count; };
  if (quorum_.get_usage_monitor().is_out_of_space(use) || std::ranges::any_of(charges, lacks_credit))
    return std::nullopt;
  MetadataReservation reservation;
  for (const auto& [account, byte_count] : charges) {
    reservation.take_credit(*account, byte_count);
    account->use_time = environment_.runtime.get_time();
    if (account->credit < account->surplus / 4 && !std::exchange(account->is_prefetching, true))
      tasks_.spawn(prefetch_credit(*account, use));
  }
  return reservation;
}

Task<Status> MetadataReserver::request_credit(MetadataUse use, std::span<const SpaceDemand> demands) {
  UsageMonitor& monitor = quorum_.get_usage_monitor();
  if (monitor.is_out_of_space(use)) co_await monitor.refresh_usages();
  if (monitor.is_out_of_space(use)) {
    co_return make_refusal_error(std::ranges::any_of(
        monitor.get_usages(), [use](const auto& entry) { return needs_removal(entry.second, use, 0); }));
  }

  const Charges charges = list_charges(use, demands);
  uint64_t total_byte_count = 0;
  for (const Charge& charge : charges) total_byte_count += charge.byte_count;
  const bool may_overdraw =
      use == MetadataUse::kTransaction && std::ranges::all_of(accounts_, [](const auto& entry) {
        return entry.second.kind != ReservationKind::kTransactions || entry.second.held_bytes == 0;
      });
  MetadataReservation reservation;
  std::vector<Task<Status>> requests;
  for (const Charge& charge : charges)
    requests.push_back(obtain_charge(charge, use, total_byte_count, may_overdraw, reservation));
  Status status;
  for (const Status& result : co_await collect_all(environment_.runtime, std::move(requests))) {
    if (status.ok() || has_error(result, ENOSPC)) status = result;
  }
  if (status.ok()) {
    reservation.return_credit();
    co_return status;
  }
  // Two incarnations that each kept a part could wait for each other.
  reservation = {};
  for (const Charge& charge : charges) {
    const Mutex::Permit lock = co_await charge.account->mutex.acquire();
    charge.account->credit = charge.account->surplus = 0;
    charge.account->was_refused = true;
    co_await lower_stored_bytes(*charge.account);
  }
  co_return status;
}

Task<Status> MetadataReserver::obtain_charge(Charge charge, MetadataUse use, uint64_t total_byte_count,
                                             bool may_overdraw, MetadataReservation& reservation) {
  Account& account = *charge.account;
  Mutex::Permit lock{nullptr, {}};
  if (account.credit < charge.byte_count) lock = co_await account.mutex.acquire();
  if (account.credit < charge.byte_count) {
    const std::optional<proto::MetadataUsage> usage =
        co_await raise_credit(account, use, charge.byte_count, may_overdraw && account.held_bytes == 0);
    if (usage) co_return make_refusal_error(needs_removal(*usage, use, total_byte_count));
  }
  reservation.take_credit(account, charge.byte_count);
  account.use_time = environment_.runtime.get_time();
  co_return Status();
}

uint64_t MetadataReserver::choose_surplus(const Account& account, uint64_t byte_count) const {
  uint64_t surplus = std::max(2 * account.surplus, kInitialSurplusFactor * byte_count);
  bool is_usage_known = false;
  const auto& usages = quorum_.get_usage_monitor().get_usages();
  for (const ReplicaSlot& slot : quorum_.get_groups().at(account.replica_set).slots) {
    const auto entry = usages.find(slot.disk);
    if (entry == usages.end()) continue;
    is_usage_known = true;
    const uint64_t free_bytes =
        std::max<int64_t>(get_reservable_bytes(entry->second, MetadataUse::kGrowth), 0);
    surplus = std::min(surplus, free_bytes / (2 * entry->second.reservation_count() + 2));
  }
  return is_usage_known ? surplus : 0;
}

std::shared_ptr<QuorumClient::Request> MetadataReserver::make_request(Account& account,
                                                                      uint64_t byte_count) const {
  auto request = std::make_shared<QuorumClient::Request>();
  request->set_operation(QuorumClient::Request::WRITE);
  request->set_replica_set(account.replica_set);
  proto::StoreEntry& entry = *request->mutable_entry();
  entry.set_space(static_cast<uint32_t>(KeySpace::kReservation));
  entry.set_owner(static_cast<uint64_t>(account.kind));
  entry.set_index(owner_);
  encode_version({++account.write_count, byte_count}, entry);
  return request;
}

Task<std::optional<proto::MetadataUsage>> MetadataReserver::raise_credit(Account& account, MetadataUse use,
                                                                         uint64_t byte_count,
                                                                         bool may_overdraw) {
  // The surpluses of the sets of one call can fit one by one, and not together.
  account.surplus = std::exchange(account.was_refused, false) ? 0 : choose_surplus(account, byte_count);
  const uint64_t added_bytes = byte_count + account.surplus;
  if (added_bytes == 0) co_return std::nullopt;
  const uint64_t sum = account.held_bytes + account.credit + added_bytes;
  const auto request = make_request(account, sum);
  request->set_operation(QuorumClient::Request::RESERVE_SPACE);
  request->set_metadata_use(static_cast<uint32_t>(use));
  request->set_may_overdraw(may_overdraw && account.surplus == 0);
  account.stored_bytes = std::max(account.stored_bytes, sum);
  if (!std::exchange(account.is_maintained, true)) tasks_.spawn(maintain_account(account));

  environment_.count_event("metadata_reservation_count");
  const QuorumClient::Reply reply = co_await quorum_.write_to_majority(request);
  if (reply.outcome() == QuorumClient::Reply::NO_SPACE) {
    environment_.count_event("metadata_reservation_refusal_count");
    account.was_refused = true;
    account.surplus = 0;
    co_return reply.usage();
  }
  account.stored_bytes = sum;
  account.credit += added_bytes;
  co_return std::nullopt;
}

Task<> MetadataReserver::prefetch_credit(Account& account, MetadataUse use) {
  const Mutex::Permit lock = co_await account.mutex.acquire();
  if (account.credit < account.surplus / 4) co_await raise_credit(account, use, 0, false);
  account.is_prefetching = false;
}

Task<> MetadataReserver::lower_stored_bytes(Account& account) {
  const uint64_t sum = account.held_bytes + account.credit;
  if (sum >= account.stored_bytes) co_return;
  co_await quorum_.write_to_majority(make_request(account, sum));
  account.stored_bytes = sum;
}

Task<> MetadataReserver::maintain_account(Account& account) {
  Runtime& runtime = environment_.runtime;
  const UsageMonitor& monitor = quorum_.get_usage_monitor();
  const Duration idle_time = LeaseTiming(environment_.config).base_period / 4;
  while (account.stored_bytes > 0) {
    const TimePoint deadline = runtime.get_time() + idle_time;
    while (!(monitor.is_congested() && account.held_bytes < account.stored_bytes) &&
           co_await account.released.wait_until(deadline)) {
    }
    co_await runtime.sleep_for(kCongestedIdleTime);
    const Mutex::Permit lock = co_await account.mutex.acquire();
    if (runtime.get_time() >= account.use_time + (monitor.is_congested() ? kCongestedIdleTime : idle_time))
      account.credit = account.surplus = 0;
    co_await lower_stored_bytes(account);
  }
  account.is_maintained = false;
}

}  // namespace gyrefs::block
