#include "block/client/versioned_client.h"

#include <ranges>
#include <set>

#include "base/check.h"
#include "block/client/metadata_reserver.h"
#include "block/disk_layout.h"
#include "block/store_key.h"
#include "runtime/backoff.h"
#include "runtime/combinators.h"

namespace gyrefs::block {
namespace {

using Request = QuorumClient::Request;
using Reply = QuorumClient::Reply;

std::shared_ptr<Request> make_request(const QuorumClient& quorum, Request::Operation operation, BlockKey key,
                                      Version version = {}, std::string value = {}) {
  GYREFS_CHECK(value.size() <= VersionedStore::kMaxValueSize);
  auto request = std::make_shared<Request>();
  request->set_operation(operation);
  request->set_replica_set(quorum.get_set(key.space, key.owner));
  proto::StoreEntry& entry = *request->mutable_entry();
  entry.set_space(static_cast<uint32_t>(key.space));
  entry.set_owner(key.owner);
  entry.set_index(key.index);
  encode_version(version, entry);
  entry.set_value(std::move(value));
  return request;
}

// Orders replies: absent, then values by version, then deleted.
auto get_rank(const Reply& reply) {
  return std::tuple(reply.outcome() == Reply::DELETED, reply.has_entry(), decode_version(reply.entry()));
}

Reply& find_newest(std::vector<Reply>& replies) { return *std::ranges::max_element(replies, {}, get_rank); }

VersionedValue take_newest_value(std::vector<Reply>& replies) {
  VersionedValue result;
  for (const Reply& reply : replies) {
    result.loss_count = std::max(result.loss_count, reply.loss_count());
    result.total_loss_count = std::max(result.total_loss_count, reply.total_loss_count());
  }
  Reply& newest = find_newest(replies);
  if (newest.outcome() == Reply::DELETED) {
    result.version = {kInfinity, kInfinity};
  } else if (newest.has_entry()) {
    result.version = decode_version(newest.entry());
    result.value = std::move(*newest.mutable_entry()->mutable_value());
  }
  return result;
}

Task<> erase_in_set(QuorumClient& quorum, ReplicaSetId replica_set, KeySpace space, uint64_t owner,
                    std::vector<Range> indexes) {
  const auto request = make_request(quorum, Request::ERASE, {space, owner, 0});
  request->set_replica_set(replica_set);
  for (const Range& range : indexes) {
    if (range.is_empty()) continue;
    request->add_range_bounds(range.begin);
    request->add_range_bounds(range.end);
  }
  if (!request->range_bounds().empty()) co_await quorum.call_majority(request);
}

// Returns nullopt if a replica has another number of sets than this client, and so other keys.
Task<std::optional<std::vector<BlockKey>>> try_list_keys(QuorumClient& quorum, KeySpace space) {
  std::set<BlockKey> keys;
  const size_t set_count = quorum.get_groups().size();
  for (ReplicaSetId replica_set = 0; replica_set < set_count; ++replica_set) {
    std::optional<StoreKey> cursor = StoreKey{replica_set, StoreKey::kFirstLogBucket};
    while (cursor) {
      const auto request = make_request(quorum, Request::LIST, {space, 0, 0});
      request->set_replica_set(replica_set);
      std::exchange(cursor, std::nullopt)->encode(*request->mutable_first_key());
      for (const Reply& reply : co_await quorum.call_majority(request)) {
        if (reply.set_count() != set_count) co_return std::nullopt;
        for (const proto::StoreEntry& entry : reply.page().entries()) {
          if (KeySpace(entry.space()) == space) keys.insert({space, entry.owner(), entry.index()});
        }
        if (!reply.page().has_next_key()) continue;
        const StoreKey next_key = StoreKey::decode_cursor(replica_set, reply.page().next_key());
        cursor = std::min(cursor.value_or(next_key), next_key);
      }
    }
  }
  co_return std::vector<BlockKey>(keys.begin(), keys.end());
}

}  // namespace

VersionedClient::VersionedClient(const Environment& environment, rpc::RpcClient& rpc)
    : environment_(environment),
      quorum_(std::make_unique<QuorumClient>(environment, rpc)),
      reserver_(std::make_unique<MetadataReserver>(environment, *quorum_, rpc.get_incarnation())) {}

uint64_t VersionedClient::get_step_size() const {
  const DiskTable& table = environment_.disk_directory.get_table();
  if (std::exchange(step_size_epoch_, table.epoch) == table.epoch) return step_size_;
  uint64_t disk_size = kInfinity;
  for (const PlacementGroup& group : quorum_->get_groups()) {
    for (const ReplicaSlot& slot : group.slots) {
      disk_size =
          std::min(disk_size, table.groups.empty() ? environment_.config.block_servers[slot.disk].disk_size
                                                   : table.entries[slot.disk].size);
    }
  }
  return step_size_ = DiskLayout(disk_size).get_metadata_capacity() / kMetadataUnitCount;
}

VersionedClient::~VersionedClient() = default;

Task<VersionedValue> VersionedClient::read(BlockKey key) {
  while (true) {
    std::vector<Reply> replies = co_await quorum_->call_majority(make_request(*quorum_, Request::READ, key));
    const Reply& newest = find_newest(replies);
    const auto holder_count = std::ranges::count(replies, get_rank(newest), get_rank);
    VersionedValue result = take_newest_value(replies);
    if (!GYREFS_GUARD(read_write_back) || std::cmp_greater_equal(holder_count, quorum_->get_majority()))
      co_return result;
    if (!result.value) {
      co_await erase(key.space, key.owner, {{key.index, key.index + 1}});
      co_return result;
    }
    // With a later purge round than that of the reply, the write could undo a concurrent deletion.
    const auto write_back = make_request(*quorum_, Request::WRITE, key, result.version, *result.value);
    write_back->set_purge_round(newest.purge_round());
    if (!QuorumClient::is_refusal((co_await quorum_->call_majority(write_back)).front())) co_return result;
  }
}

Task<> VersionedClient::write(BlockKey key, Version version, std::string value) {
  co_await quorum_->write_to_majority(make_request(*quorum_, Request::WRITE, key, version, std::move(value)));
}

Task<> VersionedClient::erase(KeySpace space, uint64_t owner, std::vector<Range> indexes) {
  return erase_in_set(*quorum_, quorum_->get_set(space, owner), space, owner, std::move(indexes));
}

Task<std::vector<BlockKey>> VersionedClient::list_keys(KeySpace space) {
  for (Backoff backoff(environment_.runtime, kPeerRetry);; co_await backoff.wait_for_retry()) {
    if (auto keys = co_await try_list_keys(*quorum_, space)) co_return *std::move(keys);
  }
}

std::vector<DiskId> VersionedClient::get_blocking_disks(Duration duration) const {
  return quorum_->get_blocking_disks(duration);
}

std::optional<MetadataReservation> VersionedClient::try_reserve_space(MetadataUse use,
                                                                      std::span<const SpaceDemand> demands) {
  return reserver_->try_reserve_space(use, demands);
}

Task<Status> VersionedClient::request_credit(MetadataUse use, std::span<const SpaceDemand> demands) {
  return reserver_->request_credit(use, demands);
}

Task<> VersionedClient::erase_reservations(ReservationKind kind, std::vector<Range> incarnations) {
  std::vector<Task<>> deletions;
  deletions.reserve(quorum_->get_groups().size());
  for (ReplicaSetId replica_set = 0; replica_set < quorum_->get_groups().size(); ++replica_set) {
    deletions.push_back(erase_in_set(*quorum_, replica_set, KeySpace::kReservation,
                                     static_cast<uint64_t>(kind), incarnations));
  }
  return run_all(environment_.runtime, std::move(deletions));
}

bool VersionedClient::is_congested() const { return quorum_->get_usage_monitor().is_congested(); }

bool VersionedClient::should_release_reservations() const { return reserver_->exceeds_fair_share(); }

bool VersionedClient::has_deferred_entries() const {
  return std::ranges::any_of(quorum_->get_usage_monitor().get_usages() | std::views::values,
                             &proto::MetadataUsage::has_deferred_entries);
}

PageSpace VersionedClient::get_page_space() const {
  PageSpace space;
  for (const auto& [disk, usage] : quorum_->get_usage_monitor().get_usages()) {
    space.free_bytes = std::min(space.free_bytes, usage.free_page_bytes());
    space.used_bytes = std::max(space.used_bytes, get_total_used_bytes(usage));
  }
  return space;
}

uint32_t VersionedClient::get_set_count() const { return quorum_->get_groups().size(); }

bool VersionedClient::accepts_pages(KeySpace space, uint64_t owner) const {
  const auto& usages = quorum_->get_usage_monitor().get_usages();
  const PlacementGroup& group = quorum_->get_groups().at(quorum_->get_set(space, owner));
  return std::ranges::all_of(group.slots, [&](const ReplicaSlot& slot) {
    const auto usage = usages.find(slot.disk);
    return usage == usages.end() || block::accepts_pages(usage->second);
  });
}

bool VersionedClient::is_nearly_full() const {
  return quorum_->get_usage_monitor().is_out_of_space(MetadataUse::kGrowth);
}

Task<InodeUsage> VersionedClient::fetch_inode_usage() {
  constexpr Duration kProbeTimeout = 1s;
  // The object of an empty file, and its directory entries with a short name, in pages.
  constexpr uint64_t kBytesPerFile = 70;
  std::vector<Task<std::optional<std::vector<Reply>>>> probes;
  probes.reserve(quorum_->get_groups().size());
  for (ReplicaSetId replica_set = 0; replica_set < quorum_->get_groups().size(); ++replica_set) {
    probes.push_back(run_with_timeout(environment_.runtime, kProbeTimeout,
                                      quorum_->call_majority(QuorumClient::make_probe(replica_set))));
  }
  InodeUsage result;
  for (const auto& replies : co_await collect_all(environment_.runtime, std::move(probes))) {
    if (replies) result.used_count += std::ranges::max(*replies, {}, &Reply::object_count).object_count();
  }
  // Objects are spread evenly over the sets, so the fullest area decides.
  std::map<DiskId, uint64_t> set_counts;
  for (const PlacementGroup& group : quorum_->get_groups()) {
    for (const ReplicaSlot& slot : group.slots) ++set_counts[slot.disk];
  }
  std::optional<uint64_t> bytes_per_set;
  for (const auto& [disk, usage] : quorum_->get_usage_monitor().get_usages()) {
    const Range unused{get_total_used_bytes(usage), get_total_capacity(usage)};
    if (set_counts.contains(disk))
      bytes_per_set = std::min(bytes_per_set.value_or(kInfinity), unused.get_length() / set_counts[disk]);
  }
  result.free_count = bytes_per_set.value_or(0) * quorum_->get_groups().size() / kBytesPerFile;
  co_return result;
}

Task<Result<VersionedValue>> VersionedClient::reserve(BlockKey key, Version ballot, Version& highest_ballot) {
  std::vector<Reply> replies =
      co_await quorum_->call_majority(make_request(*quorum_, Request::RESERVE, key, ballot));
  if (!QuorumClient::is_refusal(replies.front())) co_return take_newest_value(replies);
  highest_ballot = decode_version(replies.front().entry());
  co_return make_error(ClusterError::kSuperseded, "a replica has promised a higher ballot");
}

Task<Status> VersionedClient::write_reserved(BlockKey key, Version version, std::string value) {
  const auto request = make_request(*quorum_, Request::WRITE_RESERVED, key, version, std::move(value));
  if (!QuorumClient::is_refusal((co_await quorum_->write_to_majority(request)).front())) co_return Status();
  co_return make_error(ClusterError::kSuperseded, "a replica has promised or accepted a higher version");
}

}  // namespace gyrefs::block
