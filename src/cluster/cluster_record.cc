#include "cluster/cluster_record.h"

#include "base/guard.h"
#include "cluster/view_codec.h"

namespace gyrefs::cluster {
namespace {

constexpr int kRoundShift = 32;
// Every commit writes the stored deltas again. The size has room for new write counters of 1,000 disks.
constexpr size_t kMaxStoredDeltaCount = 4;
constexpr size_t kMaxStoredDeltaSize = 64 * kKiB;

}  // namespace

RecordValue decode_record(const block::VersionedValue& stored) {
  RecordValue record{.may_be_outdated = stored.loss_count > 0, .has_total_loss = stored.total_loss_count > 0};
  if (!stored.value) return record;
  proto::ClusterRecordValue message;
  Result<ClusterView> view =
      message.ParseFromString(*stored.value) ? decode_view(message.view()) : make_error(EIO);
  record.may_be_outdated = !view.ok() || message.loss_count() < stored.loss_count;
  if (!view.ok()) return record;
  record.owner = message.owner();
  record.view = *std::move(view);
  record.lease_duration = Duration(message.lease_duration());
  record.recent_deltas.assign(message.recent_deltas().begin(), message.recent_deltas().end());
  return record;
}

ClusterRecord::ClusterRecord(const Environment& environment, rpc::RpcClient& rpc)
    : runtime_(environment.runtime),
      lease_duration_(environment.config.lease_duration),
      client_(environment, rpc) {}

Task<Result<RecordValue>> ClusterRecord::reserve() {
  // The first attempt may only reveal the current round.
  constexpr int kAttemptCount = 3;
  for (int attempt = 1;; ++attempt) {
    const uint64_t round = (std::max(version_, highest_ballot_).epoch >> kRoundShift) + 1;
    version_ = {round << kRoundShift | static_cast<uint32_t>(runtime_.get_random_number()), 0};
    const Result<block::VersionedValue> stored =
        co_await client_.reserve(kClusterRecordKey, version_, highest_ballot_);
    if (stored.ok()) {
      loss_count_ = stored->loss_count;
      co_return decode_record(*stored);
    }
    if (attempt == kAttemptCount) co_return stored.status();
  }
}

Task<Status> ClusterRecord::write(CandidateId owner, const ClusterView& view, const ViewDeltas& deltas) {
  proto::ClusterRecordValue message;
  message.set_owner(owner);
  message.set_loss_count(loss_count_);
  message.set_lease_duration(lease_duration_.count());
  *message.mutable_view() = encode_view(view);
  const size_t size_limit = std::min<size_t>(message.ByteSizeLong() + kMaxStoredDeltaSize,
                                             block::VersionedStore::kMaxValueSize / 2);
  size_t size = message.ByteSizeLong();
  auto first = deltas.end();
  while (first != deltas.begin() && static_cast<size_t>(deltas.end() - first) < kMaxStoredDeltaCount &&
         (size += std::prev(first)->ByteSizeLong()) <= size_limit && GYREFS_GUARD(stored_deltas))
    --first;
  message.mutable_recent_deltas()->Add(first, deltas.end());
  ++version_.counter;
  return client_.write_reserved(kClusterRecordKey, version_, message.SerializeAsString());
}

}  // namespace gyrefs::cluster
