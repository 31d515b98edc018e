#pragma once

#include <map>
#include <tuple>
#include <utility>

#include "token/range_table.h"
#include "token/token_message.h"

namespace gyrefs::token {

// The former locks of expelled members. They block no request. An entry exists only while no client can have
// observed that its owner has lost a lock, so its node may reclaim it. See docs/internals/lost-locks.md.
class RevocableLocks {
 public:
  using FileKey = std::pair<InodeId, LockFamily>;
  using OwnerKey = std::pair<Incarnation, uint64_t>;

  // A node that has crashed reclaims nothing, so the oldest entries are deleted above `max_range_count`.
  explicit RevocableLocks(size_t max_range_count) : max_range_count_(max_range_count) {}

  // Copies the ranges of `holder` in `source`. `owner` must have no entry for `file`.
  void add_owner(FileKey file, OwnerKey owner, const RangeTable& source, HolderId holder);
  // Deletes the whole entry of each owner that conflicts with the mode and the range of `request`.
  void revoke_conflicts(const TokenMessage& request);
  // Removes the range of `request` from the entry of its owner in one of request.holders. Returns false if no
  // such entry has all of that range in request.mode.
  bool take_range(const TokenMessage& request);
  // Counts the ranges that each remaining entry had at its creation.
  size_t get_range_count() const { return range_count_; }

 private:
  struct Entry {
    FileKey file;
    OwnerKey owner;
    size_t range_count = 0;
  };

  struct File {
    RangeTable table;
    std::map<OwnerKey, HolderId> entry_ids;
  };

  void remove_entry(HolderId id);

  const size_t max_range_count_;
  std::map<FileKey, File> files_;
  // The ids increase with time.
  std::map<HolderId, Entry> entries_;
  HolderId next_id_ = 1;
  size_t range_count_ = 0;
};

}  // namespace gyrefs::token
