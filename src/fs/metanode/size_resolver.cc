#include "fs/metanode/size_resolver.h"

#include "fs/client/metanode_client.h"
#include "runtime/combinators.h"

namespace gyrefs {

SizeResolver::SizeResolver(const NodeContext& context, InodeOwner& owner)
    : context_(context), owner_(owner), batcher_(context, std::bind_front(&SizeResolver::run_round, this)) {}

Task<Result<proto::Inode>> SizeResolver::resolve(InodeId id, Incarnation dirty_caller) {
  const auto query = std::make_shared<Query>(Query{.dirty_caller = dirty_caller});
  CO_RETURN_IF_ERROR(co_await batcher_.submit(id, query));
  co_return std::move(query->record);
}

Task<Status> SizeResolver::run_round(InodeId id, const RequestBatcher<Query>::Batch& queries) {
  std::set<Incarnation> dirty_callers;
  for (const auto& query : queries) dirty_callers.insert(query->dirty_caller);
  dirty_callers.erase(kNoIncarnation);

  CO_ASSIGN_OR_RETURN(LockedInode inode, co_await owner_.lock_live(id));
  proto::DirtyState dirty;
  bool searches_for_data = false;
  for (bool is_current = false; !is_current;) {
    const proto::Inode before = inode.record;
    // The role is not pinned while holders are asked: the recovery of a dead one needs the metanode.
    inode = {};
    context_.count_event("size_round_count");
    dirty =
        co_await query_writers(id, searches_for_data ? 0 : before.size(), dirty_callers, searches_for_data);
    co_await owner_.wait_for_log_space();
    CO_ASSIGN_OR_RETURN(inode, co_await owner_.lock_live(id));
    is_current = !GYREFS_GUARD(size_generation) || inode.record.generation() == before.generation();
    if (!is_current) context_.count_event("probe_size_round_repeated");
    // tar --sparse does not read a file without blocks, so the writers below the size must confirm that.
    const bool has_only_holes = std::max(inode.record.size(), dirty.end()) > 0 &&
                                inode.record.allocated_bytes() + dirty.byte_count() == 0;
    if (has_only_holes && !std::exchange(searches_for_data, true)) is_current = false;
  }

  const std::string committed = inode.record.SerializeAsString();
  record_modification(inode.record, dirty.time(), dirty.end());
  if (GYREFS_GUARD(size_commit) && inode.record.SerializeAsString() != committed) {
    InodeChange change;
    change.update(inode);
    CO_RETURN_IF_ERROR(co_await owner_.apply(std::move(change)));
  }
  co_await InodeOwner::unlock_durably(inode);
  inode.record.set_allocated_bytes(inode.record.allocated_bytes() + dirty.byte_count());
  for (const auto& query : queries) query->record = inode.record;
  co_return Status();
}

// Asks `holders`, and then ever more writers in descending order, until no token ends above the known size.
// With `searches_for_data`, it also continues until one has a dirty byte.
Task<proto::DirtyState> SizeResolver::query_writers(InodeId id, uint64_t offset,
                                                    std::set<Incarnation> holders, bool searches_for_data) {
  std::vector<TokenWriter> writers{{context_.membership.get_incarnation(), kInfinity}};
  if (context_.tokens.get_held_range({id, TokenKind::kData}, TokenMode::kRead, offset).end != kInfinity) {
    writers = co_await context_.tokens.list_writers(id, offset);
  }
  proto::DirtyState total;
  auto writer = writers.begin();
  for (size_t step_count = 2;; step_count *= 4) {
    const uint64_t known_end = searches_for_data && total.byte_count() == 0 ? 0 : total.end();
    for (size_t count = 0; count < step_count && writer != writers.end() && writer->end > known_end;
         ++count) {
      holders.insert((writer++)->holder);
    }
    if (holders.empty()) co_return total;
    std::vector<Task<proto::DirtyState>> calls;
    for (const Incarnation holder : std::exchange(holders, {})) {
      calls.push_back(query_writer(context_, holder, id, false));
    }
    for (const proto::DirtyState& state : co_await collect_all(context_.runtime, std::move(calls))) {
      total.set_end(std::max(total.end(), state.end()));
      total.set_time(std::max(total.time(), state.time()));
      total.set_byte_count(total.byte_count() + state.byte_count());
    }
  }
}

}  // namespace gyrefs
