#include "block/client/versioned_client.h"

#include <set>

#include "base/check.h"
#include "block/client/quorum_client.h"
#include "block/store_key.h"

namespace gyrefs::block {
namespace {

using Request = QuorumClient::Request;
using Reply = QuorumClient::Reply;

std::shared_ptr<Request> make_request(const QuorumClient& quorum, Request::Operation operation, BlockKey key,
                                      Version version = {}, std::string value = {}) {
  GYREFS_CHECK(value.size() <= VersionedStore::kMaxValueSize);
  auto request = std::make_shared<Request>();
  request->set_operation(operation);
  request->set_replica_set(quorum.get_placement().get_set(key.space, key.owner));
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

VersionedValue take_value(Reply& reply) {
  if (reply.outcome() == Reply::DELETED) return {{kInfinity, kInfinity}, std::nullopt};
  if (!reply.has_entry()) return {};
  return {decode_version(reply.entry()), std::move(*reply.mutable_entry()->mutable_value())};
}

// Returns false if a replica has a higher version or promise.
Task<bool> write_to_majority(QuorumClient& quorum, std::shared_ptr<Request> request) {
  while (true) {
    request->set_generation(quorum.get_generation(request->replica_set()));
    const Reply::Outcome outcome = (co_await quorum.call_majority(request)).front().outcome();
    if (outcome != Reply::STALE_GENERATION) co_return outcome != Reply::SUPERSEDED;
    // Calls in flight still refer to the previous request.
    request = std::make_shared<Request>(*request);
  }
}

}  // namespace

std::vector<DiskId> get_replica_set(const Config& config, KeySpace space, uint64_t owner) {
  const Placement placement(config);
  return placement.get_disks(placement.get_set(space, owner));
}

VersionedClient::VersionedClient(const Environment& environment, rpc::RpcClient& rpc)
    : quorum_(std::make_unique<QuorumClient>(environment, rpc)) {}

VersionedClient::~VersionedClient() = default;

Task<VersionedValue> VersionedClient::read(BlockKey key) {
  while (true) {
    std::vector<Reply> replies = co_await quorum_->call_majority(make_request(*quorum_, Request::READ, key));
    Reply& newest = find_newest(replies);
    const auto holder_count = std::ranges::count(replies, get_rank(newest), get_rank);
    VersionedValue result = take_value(newest);
    if (!GYREFS_GUARD(read_write_back) || std::cmp_greater_equal(holder_count, quorum_->get_majority()))
      co_return result;
    if (!result.value) {
      co_await erase(key.space, key.owner, {{key.index, key.index + 1}});
      co_return result;
    }
    // With a later generation than that of the reply, the write could undo a concurrent deletion.
    const auto write_back = make_request(*quorum_, Request::WRITE, key, result.version, *result.value);
    write_back->set_generation(newest.generation());
    if (!QuorumClient::is_refusal((co_await quorum_->call_majority(write_back)).front())) co_return result;
  }
}

Task<> VersionedClient::write(BlockKey key, Version version, std::string value) {
  co_await write_to_majority(*quorum_,
                             make_request(*quorum_, Request::WRITE, key, version, std::move(value)));
}

Task<> VersionedClient::erase(KeySpace space, uint64_t owner, std::vector<Range> indexes) {
  const auto request = make_request(*quorum_, Request::ERASE, {space, owner, 0});
  for (const Range& range : indexes) {
    if (range.is_empty()) continue;
    request->add_range_bounds(range.begin);
    request->add_range_bounds(range.end);
  }
  if (!request->range_bounds().empty()) co_await quorum_->call_majority(request);
}

Task<std::vector<BlockKey>> VersionedClient::list_keys(KeySpace space) {
  std::set<BlockKey> keys;
  for (ReplicaSetId replica_set = 0; replica_set < quorum_->get_placement().get_set_count(); ++replica_set) {
    std::optional<StoreKey> cursor = StoreKey{replica_set, StoreKey::kFirstLogBucket};
    while (cursor) {
      const auto request = make_request(*quorum_, Request::LIST, {space, 0, 0});
      request->set_replica_set(replica_set);
      std::exchange(cursor, std::nullopt)->encode(*request->mutable_first_key());
      for (const Reply& reply : co_await quorum_->call_majority(request)) {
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

std::vector<DiskId> VersionedClient::get_blocking_disks(Duration duration) const {
  return quorum_->get_blocking_disks(duration);
}

bool VersionedClient::is_nearly_full() const { return quorum_->is_nearly_full(); }

bool VersionedClient::is_full() const { return quorum_->is_full(); }

TimePoint VersionedClient::get_fill_time() const { return quorum_->get_fill_time(); }

Task<Result<VersionedValue>> VersionedClient::reserve(BlockKey key, Version ballot, Version& highest_ballot) {
  std::vector<Reply> replies =
      co_await quorum_->call_majority(make_request(*quorum_, Request::RESERVE, key, ballot));
  if (!QuorumClient::is_refusal(replies.front())) co_return take_value(find_newest(replies));
  highest_ballot = decode_version(replies.front().entry());
  co_return make_error(ClusterError::kSuperseded, "a replica has promised a higher ballot");
}

Task<Status> VersionedClient::write_reserved(BlockKey key, Version version, std::string value) {
  const auto request = make_request(*quorum_, Request::WRITE_RESERVED, key, version, std::move(value));
  if (co_await write_to_majority(*quorum_, request)) co_return Status();
  co_return make_error(ClusterError::kSuperseded, "a replica has promised or accepted a higher version");
}

}  // namespace gyrefs::block
