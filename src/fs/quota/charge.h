#pragma once

#include "base/types.h"
#include "proto/fs_format.pb.h"
#include "storage/usage_table.h"

// What an inode adds to the usage of its user, its group and its project.
namespace gyrefs::fs {

using storage::Account;
using storage::AccountKind;
using storage::Usage;
using storage::UsageTable;

struct Credentials;

struct InodeAccounts {
  static InodeAccounts from_record(const proto::Inode& record) {
    return {record.user_id(), record.group_id(), record.project()};
  }
  // Adds `usage` to each of the accounts.
  void add_usage(Usage usage, UsageTable& table) const {
    table.add({AccountKind::kUser, user_id}, usage);
    table.add({AccountKind::kGroup, group_id}, usage);
    if (project != 0) table.add({AccountKind::kProject, project}, usage);
  }

  uint32_t user_id = 0;
  uint32_t group_id = 0;
  InodeId project = 0;
};

// Returns what `record` has added to each of its accounts.
inline Usage get_charge(const proto::Inode& record) {
  if (!record.is_charged() || record.is_deleted()) return {};
  return {static_cast<int64_t>(record.allocated_bytes() + record.preallocated_bytes()), 1};
}

// Returns the accounts of an inode that `caller` creates in `directory`.
InodeAccounts get_new_accounts(const Credentials& caller, const proto::Inode& directory);

// Marks `record` as charged, and adds its difference from `old_header`, which may be empty or malformed, to
// `changes`.
void update_charge(std::string_view old_header, proto::Inode& record, UsageTable& changes);

}  // namespace gyrefs::fs
