#include "cluster/cluster_record.h"

#include "cluster/view_codec.h"

namespace gyrefs::cluster {
namespace {

constexpr int kRoundShift = 32;

Result<RecordValue> decode_record(const std::optional<std::string>& bytes) {
  if (!bytes) return RecordValue{};
  proto::ClusterRecordValue message;
  if (!message.ParseFromString(*bytes)) return make_error(EINVAL, "the cluster record is malformed");
  ASSIGN_OR_RETURN(ClusterView view, decode_view(message.view()));
  return RecordValue{message.owner(), std::move(view), Duration(message.lease_duration())};
}

}  // namespace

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
    if (stored.ok()) co_return decode_record(stored->value);
    if (attempt == kAttemptCount) co_return stored.status();
  }
}

Task<Status> ClusterRecord::write(CandidateId owner, const ClusterView& view) {
  proto::ClusterRecordValue message;
  message.set_owner(owner);
  message.set_lease_duration(lease_duration_.count());
  *message.mutable_view() = encode_view(view);
  ++version_.counter;
  return client_.write_reserved(kClusterRecordKey, version_, message.SerializeAsString());
}

}  // namespace gyrefs::cluster
