#include "storage/usage_table.h"

#include "proto/storage.pb.h"

namespace gyrefs::storage {

Account parse_account(const proto::AccountUsage& message) {
  return {static_cast<AccountKind>(message.kind()), message.id()};
}

Usage parse_usage(const proto::AccountUsage& message) {
  return {message.byte_count(), message.inode_count()};
}

void serialize_usage(Account account, Usage usage, proto::AccountUsage& message) {
  message.set_kind(static_cast<uint32_t>(account.kind));
  message.set_id(account.id);
  message.set_byte_count(usage.byte_count);
  message.set_inode_count(usage.inode_count);
}

void UsageTable::add(Account account, Usage usage) {
  const auto entry = entries_.try_emplace(account).first;
  entry->second += usage;
  if (entry->second == Usage()) entries_.erase(entry);
}

void UsageTable::add(const UsageTable& other) {
  for (const auto& [account, usage] : other.entries_) add(account, usage);
}

Usage UsageTable::get_usage(Account account) const {
  const auto entry = entries_.find(account);
  return entry == entries_.end() ? Usage() : entry->second;
}

}  // namespace gyrefs::storage
