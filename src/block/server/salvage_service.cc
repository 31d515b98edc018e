#include "block/server/salvage_service.h"

#include <set>

#include "block/server/key_listing.h"

namespace gyrefs::block {

bool needs_salvage(const ReplicaTable& replicas) {
  return std::ranges::any_of(
      replicas, [](const auto& entry) { return entry.second.get_salvage() == Replica::Salvage::kNeeded; });
}

SalvageService::SalvageService(const Environment& environment, rpc::RpcServer& server, MetadataStore& store,
                               const AccessControl& access, ReplicaTable& replicas)
    : runtime_(environment.runtime),
      store_(store),
      access_(access),
      replicas_(replicas),
      service_(environment, server) {
  service_.add_method(this, &SalvageService::allow_salvage);
  service_.add_method(this, &SalvageService::survey_identifiers);
}

Task<Result<proto::SalvageMetadataReply>> SalvageService::allow_salvage(const proto::SalvageMetadataRequest&,
                                                                        rpc::CallContext&) {
  for (auto& [replica_set, replica] : replicas_) {
    if (replica.get_salvage() == Replica::Salvage::kNeeded) replica.set_salvage(Replica::Salvage::kAllowed);
  }
  co_return proto::SalvageMetadataReply();
}

Task<Result<proto::SurveyMetadataReply>> SalvageService::survey_identifiers(
    const proto::SurveyMetadataRequest&, rpc::CallContext&) {
  Epoch max_epoch = access_.get_fence_table().epoch;
  uint64_t max_incarnation = access_.get_fence_table().next_incarnation - 1;
  std::set<Incarnation> log_owners;
  for (const auto& [replica_set, replica] : replicas_) {
    for (std::optional<StoreKey> cursor = StoreKey{replica_set}; cursor; co_await runtime_.yield()) {
      const proto::StorePage page = co_await list_keys(store_, *cursor);
      cursor.reset();
      if (page.has_next_key()) cursor = StoreKey::decode_cursor(replica_set, page.next_key());
      for (const proto::StoreEntry& entry : page.entries()) {
        const auto space = static_cast<KeySpace>(entry.space());
        const bool is_log = space == KeySpace::kWriteLog || space == KeySpace::kMetadataLog;
        if (!is_log && space != KeySpace::kObject && space != KeySpace::kObjectPage) continue;
        if (is_log) log_owners.insert(entry.owner());
        max_incarnation = std::max(max_incarnation, is_log ? entry.owner() : entry.owner() >> 32);
        max_epoch = std::max(max_epoch, entry.epoch());
      }
    }
  }
  proto::SurveyMetadataReply reply;
  reply.set_max_epoch(max_epoch);
  *reply.mutable_stamp() = encode_stamp(access_.get_durable_stamp());
  reply.set_max_incarnation(max_incarnation);
  reply.mutable_log_owners()->Add(log_owners.begin(), log_owners.end());
  co_return reply;
}

}  // namespace gyrefs::block
