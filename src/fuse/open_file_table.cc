#include "fuse/open_file_table.h"

namespace gyrefs::fuse {

uint64_t OpenFileTable::add_file(OpenFile file) {
  ++inodes_[file.handle.inode].file_count;
  if (file.read_node != nullptr && ++file.read_node->reader_count == 1)
    shared_state_.register_node(file.read_node->id);
  files_.emplace(next_number_, file);
  return next_number_++;
}

std::vector<OpenFileTable::LockOwner> OpenFileTable::remove_file(uint64_t number) {
  const auto file = files_.extract(number);
  if (file.empty()) return {};
  const NodeReference& node = file.mapped().read_node;
  if (node != nullptr && --node->reader_count == 0) shared_state_.unregister_node(node->id);
  const auto inode = inodes_.find(file.mapped().handle.inode);
  std::vector<LockOwner> owners;
  std::erase_if(inode->second.file_by_lock_owner, [&](const auto& entry) {
    if (entry.second == number) owners.push_back(entry.first);
    return entry.second == number;
  });
  if (--inode->second.file_count == 0) inodes_.erase(inode);
  return owners;
}

Result<fs::FileHandle> OpenFileTable::find_handle(uint64_t number) const {
  const auto file = files_.find(number);
  if (file == files_.end()) return make_error(EBADF);
  return file->second.handle;
}

void OpenFileTable::add_lock_owner(uint64_t number, LockOwner owner) {
  if (const auto file = files_.find(number); file != files_.end()) {
    inodes_[file->second.handle.inode].file_by_lock_owner[owner] = number;
  }
}

bool OpenFileTable::remove_lock_owner(uint64_t number, LockOwner owner) {
  const auto file = files_.find(number);
  if (file == files_.end()) return false;
  auto& file_by_lock_owner = inodes_[file->second.handle.inode].file_by_lock_owner;
  const auto entry = file_by_lock_owner.find(owner);
  // A file of an earlier incarnation cannot release the locks of a later one.
  if (entry == file_by_lock_owner.end() ||
      files_.at(entry->second).handle.incarnation > file->second.handle.incarnation) {
    return false;
  }
  file_by_lock_owner.erase(entry);
  return true;
}

}  // namespace gyrefs::fuse
