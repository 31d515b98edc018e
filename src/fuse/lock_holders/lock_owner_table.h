#pragma once

#include <list>
#include <map>
#include <memory>
#include <set>
#include <tuple>
#include <vector>

#include "token/mode_ranges.h"

namespace gyrefs::fuse {

// What a lock belongs to. A request does not distinguish a POSIX lock from an OFD lock, so the scope of an
// fcntl lock is kUnknown if its caller cannot be inspected.
enum class LockScope : uint8_t { kProcess, kDescription, kUnknown };

// The owner of locks on one inode, from its first lock request until its close.
struct LockOwner {
  // Lowers `range` to `mode` in `locks` and in `pending_grants`.
  void lower_mode(Range range, token::TokenMode mode);

  // The owner in the lock protocol. The kernel reuses its own ids at once, so with those, a late release
  // would remove the lock of the next owner.
  uint64_t id = 0;
  // Those under which the lock server may list its locks. Only a reclaim in progress adds a second one.
  std::set<Incarnation> incarnations;
  token::LockFamily family{};
  LockScope scope{};
  // The file of the latest grant. Without one, or after the RELEASE of that file, that of a lock request.
  uint64_t file_number = 0;
  // Of the lock requests in progress.
  std::list<Range> requested_ranges;
  // The parts of those on which a failed fcntl request may have been granted.
  RangeSet deferred_withdrawals;
  // The FLUSH requests of its process.
  uint64_t close_count = 0;
  uint64_t grant_count = 0;
  bool may_have_been_granted = false;
  // The locks that the application has been told of, and has not given up.
  token::ModeRanges locks;
  // For each request in progress, what later unlocks, downgrades and closes have left of its grant.
  std::vector<std::shared_ptr<token::ModeRanges>> pending_grants;
};

// What a request says about a lock owner.
struct LockOwnerName {
  bool operator==(const LockOwnerName&) const = default;

  token::LockFamily family{};
  uint64_t kernel_id = 0;
  uint64_t file_number = 0;
};

// The lock owners of one inode.
class LockOwnerTable {
 public:
  // Returns null for an owner without a lock request since its last close.
  std::shared_ptr<LockOwner> find_owner(const LockOwnerName& name) const;
  // Returns the existing owner if there is one.
  std::shared_ptr<LockOwner> add_owner(const LockOwnerName& name, LockScope scope, uint64_t id);
  // For a FLUSH. Returns the owner whose locks end, or null. An owner with a request in progress remains.
  std::shared_ptr<LockOwner> close_process_owner(const LockOwnerName& name);
  // Returns true if one of the latest FLUSH requests was for the process and the file of `name`.
  bool has_recent_close(const LockOwnerName& name) const;
  // Returns the owners whose locks end with the RELEASE of the file `number`.
  std::vector<LockOwner> list_file_owners(uint64_t number) const;
  // Returns and removes them.
  std::vector<LockOwner> remove_file(uint64_t number);
  std::vector<uint64_t> list_owner_ids() const;
  // Returns true if the user of the file `number` may rely on a lock. An fcntl lock covers all descriptors of
  // its process.
  bool may_have_locks(uint64_t number) const;

 private:
  // Its file number is 0 unless the scope is LockScope::kDescription.
  using Key = std::tuple<token::LockFamily, uint64_t, uint64_t>;

  static Key make_key(const LockOwnerName& name, LockScope scope);

  std::map<Key, std::shared_ptr<LockOwner>> owners_;
  // Of the files without a RELEASE, oldest first. A FLUSH can overtake a lock request through its descriptor.
  std::vector<LockOwnerName> recent_closes_;
};

}  // namespace gyrefs::fuse
