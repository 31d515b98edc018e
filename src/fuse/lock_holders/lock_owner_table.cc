#include "fuse/lock_holders/lock_owner_table.h"

#include <algorithm>

namespace gyrefs::fuse {
namespace {

constexpr size_t kMaxRecentCloseCount = 256;

// A request in progress uses another file, and records that one when it ends.
bool ends_with_file(const LockOwner& owner, uint64_t number) {
  return owner.file_number == number && owner.requested_ranges.empty();
}

}  // namespace

void LockOwner::lower_mode(Range range, token::TokenMode mode) {
  locks.lower_mode(range, mode);
  for (const auto& grant : pending_grants) grant->lower_mode(range, mode);
}

LockOwnerTable::Key LockOwnerTable::make_key(const LockOwnerName& name, LockScope scope) {
  return {name.family, name.kernel_id, scope == LockScope::kDescription ? name.file_number : 0};
}

std::shared_ptr<LockOwner> LockOwnerTable::find_owner(const LockOwnerName& name) const {
  for (const LockScope scope : {LockScope::kDescription, LockScope::kProcess}) {
    if (const auto entry = owners_.find(make_key(name, scope)); entry != owners_.end()) return entry->second;
  }
  return nullptr;
}

std::shared_ptr<LockOwner> LockOwnerTable::add_owner(const LockOwnerName& name, LockScope scope,
                                                     uint64_t id) {
  if (std::shared_ptr<LockOwner> owner = find_owner(name)) return owner;
  return owners_[make_key(name, scope)] = std::make_shared<LockOwner>(
             LockOwner{.id = id, .family = name.family, .scope = scope, .file_number = name.file_number});
}

std::shared_ptr<LockOwner> LockOwnerTable::close_process_owner(const LockOwnerName& name) {
  std::erase(recent_closes_, name);
  if (recent_closes_.size() == kMaxRecentCloseCount) recent_closes_.erase(recent_closes_.begin());
  recent_closes_.push_back(name);
  const auto entry = owners_.find(make_key(name, LockScope::kProcess));
  if (entry == owners_.end()) return nullptr;
  std::shared_ptr<LockOwner> owner = entry->second;
  owner->lower_mode(kWholeRange, token::TokenMode::kNone);
  ++owner->close_count;
  if (owner->requested_ranges.empty()) owners_.erase(entry);
  return owner;
}

bool LockOwnerTable::has_recent_close(const LockOwnerName& name) const {
  return std::ranges::find(recent_closes_, name) != recent_closes_.end();
}

std::vector<LockOwner> LockOwnerTable::list_file_owners(uint64_t number) const {
  std::vector<LockOwner> file_owners;
  for (const auto& [key, owner] : owners_) {
    if (ends_with_file(*owner, number)) file_owners.push_back(*owner);
  }
  return file_owners;
}

std::vector<LockOwner> LockOwnerTable::remove_file(uint64_t number) {
  std::vector<LockOwner> file_owners = list_file_owners(number);
  std::erase_if(recent_closes_, [number](const LockOwnerName& name) { return name.file_number == number; });
  std::erase_if(owners_, [number](const auto& entry) { return ends_with_file(*entry.second, number); });
  return file_owners;
}

std::vector<uint64_t> LockOwnerTable::list_owner_ids() const {
  std::vector<uint64_t> ids;
  ids.reserve(owners_.size());
  for (const auto& [key, owner] : owners_) ids.push_back(owner->id);
  return ids;
}

bool LockOwnerTable::may_have_locks(uint64_t number) const {
  return std::ranges::any_of(owners_, [&](const auto& entry) {
    const LockOwner& owner = *entry.second;
    return owner.may_have_been_granted &&
           (owner.file_number == number || owner.family == token::LockFamily::kFcntl);
  });
}

}  // namespace gyrefs::fuse
