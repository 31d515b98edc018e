#include "fs/quota/charge.h"

#include <sys/stat.h>

#include "fs/inode_format.h"

namespace gyrefs::fs {

InodeAccounts get_new_accounts(const Credentials& caller, const proto::Inode& directory) {
  return {caller.user_id, (directory.mode() & S_ISGID) != 0 ? directory.group_id() : caller.group_id,
          directory.project()};
}

void update_charge(std::string_view old_header, proto::Inode& record, UsageTable& changes) {
  if (const Result<proto::Inode> old_record = parse_inode(old_header); old_record.ok())
    InodeAccounts::from_record(*old_record).add_usage(-get_charge(*old_record), changes);
  record.set_is_charged(true);
  InodeAccounts::from_record(record).add_usage(get_charge(record), changes);
}

}  // namespace gyrefs::fs
