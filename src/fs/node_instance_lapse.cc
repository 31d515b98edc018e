// The methods of NodeInstance that continue the work of a lapsed incarnation.

#include "fs/client/metanode_client.h"
#include "fs/node_instance.h"
#include "runtime/combinators.h"

namespace gyrefs::fs {

SessionState NodeInstance::get_session_state() const {
  SessionState state{.handles = files_.list_handles(),
                     .retentions = retainer_.list_retentions(),
                     .locks = locks_.list_held_locks()};
  for (const InodeReference& inode : inodes_.get_all()) {
    // fsync would otherwise succeed for the bytes that the replay marks as lost.
    const BufferedWrites& buffered = inode->dirty.buffered;
    if ((buffered.is_in_doubt() || buffered.has_lost_writes) && GYREFS_GUARD(lapsed_intent)) {
      context_.logger.warn("inode {}: buffered writes may be lost, so its descriptors fail", inode->id);
      std::erase_if(state.handles.files, [&](const auto& entry) { return entry.second.first == inode->id; });
    }
    for (const FileUse use : {FileUse::kWrite, FileUse::kExecute}) {
      const std::weak_ptr<void>& claim = inode->get_claim_state(use).claim;
      if (!claim.expired()) state.claims.push_back({inode->id, use, claim});
    }
  }
  return state;
}

Task<bool> NodeInstance::inherit_session_state(SessionState state) {
  co_await locks_.inherit_locks(std::move(state.locks));
  std::vector<Task<>> retentions;
  for (InodeRetainer::Retention& retention : state.retentions) {
    if (GYREFS_GUARD(inherited_retention)) retentions.push_back(retainer_.retain_inode(std::move(retention)));
  }
  co_await run_all(context_.runtime, std::move(retentions));
  if (!GYREFS_GUARD(inherited_claim)) state.claims.clear();
  std::vector<Task<bool>> renewals;
  for (const SessionState::Claim& claim : state.claims) {
    renewals.push_back(inherit_claim(claim));
    renewals.back().set_call_deadline(TimePoint::max());
  }
  const std::vector<bool> results = co_await collect_all(context_.runtime, std::move(renewals));
  std::set<InodeId> unclaimed_inodes;
  for (size_t index = 0; index < results.size(); ++index) {
    if (!results[index]) unclaimed_inodes.insert(state.claims[index].inode);
  }
  std::erase_if(state.handles.files,
                [&](const auto& entry) { return unclaimed_inodes.contains(entry.second.first); });
  co_await files_.inherit_handles(std::move(state.handles));
  co_return std::ranges::all_of(results, std::identity());
}

Task<bool> NodeInstance::inherit_claim(SessionState::Claim claim) {
  if (claim.claim.expired()) co_return true;
  const InodeReference inode = inodes_.get(claim.inode);
  const Result<FileClaim> new_claim = co_await fs::claim_file(context_, inode, claim.use);
  if (new_claim.ok()) {
    inode->get_claim_state(claim.use).claim = claim.claim;
  } else {
    context_.logger.warn(
        "inode {}: another node has begun to {} it during the lapse, so its descriptors fail", claim.inode,
        claim.use == FileUse::kWrite ? "execute" : "write");
  }
  co_return new_claim.ok() || claim.claim.expired();
}

Task<Status> NodeInstance::publish_applied_change(const OpenFile& file, bool has_write_record) {
  if (!GYREFS_GUARD(applied_change_publication)) co_return Status();
  // The time in a write record may be below one that a stat has shown, and the lapse may have interrupted
  // SizePublisher::publish_time. The metanode has chosen the time of an append.
  if (has_write_record && GYREFS_GUARD(applied_change_time)) {
    proto::UpdateTimesRequest request;
    request.set_follows_applied_change(true);
    CO_RETURN_IF_ERROR(co_await request_time_update(context_, *file.inode, std::move(request)));
  }
  CO_ASSIGN_OR_RETURN(const Attributes attributes, co_await metadata_.get_attributes(file.inode->id));
  const SizeVersion version{attributes.generation, attributes.size};
  CO_RETURN_IF_ERROR(co_await publisher_.publish_size(file.inode, version));
  co_await inodes_.update_size(file.inode, version);
  co_return Status();
}

}  // namespace gyrefs::fs
