#include "fs/metanode/sender_state.h"

namespace gyrefs::fs {

Task<Result<proto::SenderState>> load_sender_state(const NodeContext& context, const LockedInode& inode,
                                                   InodeChange& change, Incarnation sender) {
  CO_ASSIGN_OR_RETURN(auto state,
                      co_await inode.get<proto::SenderState>(make_key(KeyPrefix::kSender, sender)));
  if (state) co_return *std::move(state);

  constexpr size_t kSampleCount = 4;
  const uint64_t first_sample = context.runtime.get_random_number() % (uint64_t{sender} + 1);
  CO_ASSIGN_OR_RETURN(const auto samples,
                      co_await inode.object->scan(make_key(KeyPrefix::kSender, first_sample),
                                                  make_end_key(KeyPrefix::kSender), kSampleCount));
  for (const storage::ObjectEntry& entry : samples) {
    const Incarnation other_sender = decode_key_number(entry.key, 1);
    // The successor of a lapsed sender reads the outcome of its last request.
    if (context.is_recovered(other_sender) &&
        !(context.membership.get_view().is_lapsed(other_sender) && GYREFS_GUARD(lapsed_sender_state)))
      change.transaction.erase(*inode.object, entry.key);
  }
  co_return proto::SenderState();
}

}  // namespace gyrefs::fs
