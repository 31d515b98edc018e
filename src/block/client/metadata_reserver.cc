#include "block/client/metadata_reserver.h"

#include <absl/cleanup/cleanup.h>

#include <ranges>

#include "base/guard.h"
#include "base/timeouts.h"
#include "block/store_key.h"
#include "runtime/combinators.h"

namespace gyrefs::block {
namespace {

// A first request is for this many reservations of its size.
constexpr uint64_t kInitialSurplusFactor = 64;
// While an area is congested, credit is idle after this time.
constexpr Duration kCongestedIdleTime = 500ms;
// Releases within this time share a write.
constexpr Duration kReleaseDelay = 10ms;
// The holders of reservations may wait for an unavailable inode, which must not stop the calls for others.
constexpr Duration kShareTimeout = 1s;

// A nearly full log reports free_page_bytes only while it waits for the leader's grant of page quota.
bool needs_removal(const proto::MetadataUsage& usage, MetadataUse use, uint64_t byte_count) {
  const bool awaits_grant = usage.is_nearly_full() && usage.free_page_bytes() > 0;
  return !awaits_grant &&
         (is_for_transaction(use) ? !permits_overdraft(usage, use) : is_out_of_space(usage, use, byte_count));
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
      is_for_transaction(use) ? ReservationKind::kTransactions : ReservationKind::kCalls;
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
    account->last_charge = byte_count;
    if (account->credit < account->surplus / 4 && !std::exchange(account->is_prefetching, true))
      tasks_.spawn(prefetch_credit(*account, use));
  }
  return reservation;
}

uint64_t MetadataReserver::get_lowest_limit(const Account& account, const auto& get_limit) const {
  uint64_t limit = kInfinity;
  const auto& usages = quorum_.get_usage_monitor().get_usages();
  for (const ReplicaSlot& slot : quorum_.get_groups().at(account.replica_set).slots) {
    if (const auto entry = usages.find(slot.disk); entry != usages.end())
      limit = std::min(limit, get_limit(entry->second));
  }
  return limit;
}

uint64_t MetadataReserver::get_share(const Account& account) const {
  if (!quorum_.get_usage_monitor().is_congested()) return kInfinity;
  return get_lowest_limit(account, [&](const proto::MetadataUsage& usage) {
    if (!is_congested(usage)) return kInfinity;
    const bool is_for_calls = account.kind == ReservationKind::kCalls;
    return is_for_calls ? get_fair_share(usage) : account.held_bytes + account.credit;
  });
}

bool MetadataReserver::awaits_release(const Account& account, uint64_t byte_count) const {
  return account.kind == ReservationKind::kCalls && account.held_bytes > 0 && account.credit < byte_count &&
         account.held_bytes + byte_count > get_share(account);
}

bool MetadataReserver::exceeds_fair_share() const {
  return quorum_.get_usage_monitor().is_congested() && std::ranges::any_of(accounts_, [&](const auto& entry) {
           return awaits_release(entry.second, entry.second.last_charge);
         });
}

// Each of many nodes would otherwise request the space for all of its ranks, and most requests would fail.
Task<> MetadataReserver::wait_for_shares(const Charges& charges) {
  const TimePoint deadline = environment_.runtime.get_time() + kShareTimeout;
  while (true) {
    const auto blocked = std::ranges::find_if(charges, [&](const Charge& charge) {
      const Account& account = *charge.account;
      return account.requested_bytes > 0 ? account.credit < account.requested_bytes + charge.byte_count
                                         : awaits_release(account, charge.byte_count);
    });
    if (blocked == charges.end() || !co_await blocked->account->released.wait_until(deadline)) co_return;
  }
}

std::optional<DiskId> MetadataReserver::find_congested_disk(MetadataUse use, const Charges& charges) const {
  const auto& usages = quorum_.get_usage_monitor().get_usages();
  uint64_t total_byte_count = 0;
  std::map<DiskId, int64_t> added_bytes;
  for (const auto& [account, byte_count] : charges) {
    total_byte_count += byte_count;
    if (account->credit >= byte_count) continue;
    const uint64_t sum = account->held_bytes + account->credit + byte_count;
    for (const ReplicaSlot& slot : quorum_.get_groups().at(account->replica_set).slots)
      added_bytes[slot.disk] += static_cast<int64_t>(sum - account->stored_bytes);
  }
  for (const auto& [disk, byte_count] : added_bytes) {
    // A hung disk still reports its usage, but the other replicas decide without it.
    if (environment_.disk_directory.is_unavailable(disk)) continue;
    const auto usage = usages.find(disk);
    if (usage != usages.end() && is_congested(usage->second) &&
        byte_count > get_reservable_bytes(usage->second, use) &&
        !is_out_of_space(usage->second, use, total_byte_count))
      return disk;
  }
  return std::nullopt;
}

Task<Status> MetadataReserver::request_credit(MetadataUse use, std::span<const SpaceDemand> demands) {
  UsageMonitor& monitor = quorum_.get_usage_monitor();
  if (monitor.is_out_of_space(use)) co_await monitor.refresh_usages();
  if (monitor.is_out_of_space(use)) {
    co_return make_refusal_error(std::ranges::any_of(
        monitor.get_usages(), [use](const auto& entry) { return needs_removal(entry.second, use, 0); }));
  }

  const Charges charges = list_charges(use, demands);
  // A transaction holds the lock of its inode, and only a replica can decide about its overdraft.
  if (!is_for_transaction(use)) {
    co_await wait_for_shares(charges);
    // A refusal costs several commits, and all credit.
    if (const std::optional<DiskId> disk = find_congested_disk(use, charges)) {
      co_await monitor.refresh_usage(*disk);
      co_await wait_for_shares(charges);
      if (find_congested_disk(use, charges)) co_return make_refusal_error(false);
    }
  }
  uint64_t total_byte_count = 0;
  for (const auto& [account, byte_count] : charges) {
    total_byte_count += byte_count;
    account->requested_bytes += byte_count;
  }
  const absl::Cleanup end_request = [&] {
    for (const auto& [account, byte_count] : charges) {
      account->requested_bytes -= byte_count;
      account->released.notify_all();
    }
  };
  const bool may_overdraw =
      is_for_transaction(use) && std::ranges::all_of(accounts_, [](const auto& entry) {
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
  const uint64_t sum = account.held_bytes + account.credit + byte_count;
  const auto get_limit = [&](const proto::MetadataUsage& usage) {
    return get_max_surplus(usage, use, static_cast<int64_t>(sum - account.stored_bytes), sum);
  };
  // The credit doubles while it is used up. The surplus in one set can take the space that the same call
  // requires in another.
  const uint64_t surplus = std::exchange(account.was_refused, false)
                               ? 0
                               : std::min(std::max(2 * account.surplus, kInitialSurplusFactor * byte_count),
                                          get_lowest_limit(account, get_limit));
  account.surplus = 0;
  if (byte_count + surplus == 0 || sum == 0) co_return std::nullopt;
  const auto request = make_request(account, sum);
  request->set_operation(QuorumClient::Request::RESERVE_SPACE);
  request->set_metadata_use(static_cast<uint32_t>(use));
  request->set_may_overdraw(may_overdraw);
  request->set_requested_surplus(surplus);
  account.stored_bytes = std::max(account.stored_bytes, sum + surplus);
  if (!std::exchange(account.is_maintained, true)) tasks_.spawn(maintain_account(account));

  environment_.count_event("metadata_reservation_count");
  const std::vector<QuorumClient::Reply> replies = co_await quorum_.write_to_majority(request);
  if (replies.front().outcome() == QuorumClient::Reply::NO_SPACE) {
    environment_.count_event("metadata_reservation_refusal_count");
    account.was_refused = true;
    co_return replies.front().usage();
  }
  account.surplus = std::ranges::min(replies | std::views::transform(&QuorumClient::Reply::granted_surplus));
  account.credit += byte_count + account.surplus;
  account.stored_bytes = sum + account.surplus;
  co_return std::nullopt;
}

Task<> MetadataReserver::prefetch_credit(Account& account, MetadataUse use) {
  const Mutex::Permit lock = co_await account.mutex.acquire();
  if (account.credit < account.surplus / 4 && account.held_bytes < get_share(account) / 2)
    co_await raise_credit(account, use, 0, false);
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
  const auto get_idle_time = [&] {
    return monitor.is_congested() ? kCongestedIdleTime : LeaseTiming(environment_.config).base_period / 4;
  };
  // The share varies with the usage, and the next request rewrites the sum anyway.
  const auto has_excess = [&] {
    return account.stored_bytes > account.held_bytes && account.stored_bytes / 3 * 2 > get_share(account);
  };
  while (account.stored_bytes > 0) {
    const TimePoint start_time = runtime.get_time();
    while (!has_excess() && co_await account.released.wait_until(start_time + get_idle_time())) {
    }
    co_await runtime.sleep_for(kReleaseDelay);
    const Mutex::Permit lock = co_await account.mutex.acquire();
    if (runtime.get_time() >= account.use_time + get_idle_time()) {
      account.credit = account.surplus = 0;
    } else if (monitor.is_congested() && !has_excess()) {
      continue;
    }
    account.credit = std::min(account.credit, Range{account.held_bytes, get_share(account)}.get_length());
    co_await lower_stored_bytes(account);
  }
  account.is_maintained = false;
}

}  // namespace gyrefs::block
