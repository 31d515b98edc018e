#include "fs/snapshot/version_registry.h"

#include "fs/client/metanode_client.h"
#include "fs/snapshot/version_format.h"
#include "storage/concurrency.h"

namespace gyrefs::fs {
namespace {

constexpr size_t kRegistryStepCount = 1024;
constexpr size_t kConcurrentPurgeCount = 64;

}  // namespace

Task<Status> send_registry_update(const NodeContext& context, InodeCache& inodes,
                                  proto::UpdateRegistryRequest request) {
  const InodeReference root = inodes.get(kRootInode);
  co_return (co_await call_metanode<proto::MetanodeAcknowledgement>(context, *root, std::move(request)))
      .status();
}

Task<Status> apply_registry_update(InodeOwner& owner, const proto::UpdateRegistryRequest& request) {
  co_await owner.wait_for_log_space();
  CO_ASSIGN_OR_RETURN(LockedInode root, co_await owner.lock_live(request.inode()));
  // The change that has stored a header version has reserved the space of its registration.
  InodeChange change{.kind = ChangeKind::kCommitted};
  for (const proto::VersionRegistration& registration : request.additions())
    change.transaction.put(*root.object, make_registration_key(registration),
                           registration.SerializeAsString());
  for (const proto::VersionRegistration& registration : request.removals())
    change.transaction.erase(*root.object, make_registration_key(registration));
  co_return co_await owner.commit(std::move(change), root);
}

Task<Status> purge_registered_inodes(const NodeContext& context, InodeCache& inodes,
                                     cluster::SnapshotList snapshots) {
  const InodeReference root = inodes.get(kRootInode);
  proto::ReadEntriesRequest query;
  query.set_begin(make_key(KeyPrefix::kRegistration));
  query.set_end(make_end_key(KeyPrefix::kRegistration));
  query.set_max_count(kRegistryStepCount);
  Status status;
  while (true) {
    CO_ASSIGN_OR_RETURN(const auto page,
                        co_await call_metanode<proto::ReadEntriesReply>(context, *root, query));
    if (page.keys().empty()) co_return status;
    query.set_begin(*page.keys().rbegin() + '\0');
    proto::UpdateRegistryRequest update;
    const auto purge_inode = [&](size_t index) -> Task<> {
      const auto entry = parse_stored<proto::VersionRegistration>(page.values(static_cast<int>(index)));
      if (!entry.ok() || SnapshotCoverage::select_for_project(snapshots, entry->project())
                             .covers_version(entry->birth(), entry->death()))
        co_return;
      const InodeReference inode = inodes.get(entry->inode());
      const auto reply = co_await call_metanode<proto::MetanodeAcknowledgement>(
          context, *inode, proto::PurgeVersionsRequest());
      status.Update(reply.status());
      if (reply.ok()) *update.add_removals() = *entry;
    };
    co_await storage::run_for_each_index(context.runtime, page.values_size(), kConcurrentPurgeCount,
                                         purge_inode);
    if (!update.removals().empty())
      CO_RETURN_IF_ERROR(co_await send_registry_update(context, inodes, std::move(update)));
  }
}

}  // namespace gyrefs::fs
