#include "fs/client/cache_exporter.h"

#include <sys/stat.h>

#include "fs/inode_format.h"
#include "fs/snapshot/snapshot_ids.h"

namespace gyrefs::fs {
namespace {

constexpr uint32_t kMissCountPerAttempt = 16;

}  // namespace

std::optional<Attributes> CacheExporter::observe_attributes(InodeId id, std::function<void()> drop_handler) {
  const InodeReference inode = inodes_.find(id);
  // The deletion of a snapshot takes no token of its inodes.
  if (inode == nullptr || is_snapshot_inode(id)) return std::nullopt;
  if (!inode->attributes.record) {
    uint32_t& miss_count = inode->attributes.stable_miss_count;
    miss_count = inode->attributes.is_stable ? miss_count + 1 : 0;
    if (miss_count % kMissCountPerAttempt == kMissCountPerAttempt - 1) tasks_.spawn(cache_attributes(inode));
    return std::nullopt;
  }
  inode->attributes.record.set_drop_handler(std::move(drop_handler));
  return make_attributes(id, *inode->attributes.record);
}

Task<> CacheExporter::cache_attributes(InodeReference inode) {
  const Result<proto::Inode> record = co_await metadata_.get_record(inode->id, true);
  if (record.ok()) co_await metadata_.prepare_caching(inode, *record);
}

bool CacheExporter::try_to_delay_changes(InodeId id, std::shared_ptr<Event> released) {
  const InodeReference inode = inodes_.find(id);
  if (inode == nullptr) return false;
  std::vector<token::TokenPin> pins;
  for (const token::TokenKind kind : {token::TokenKind::kAttributes, token::TokenKind::kData}) {
    if (kind == token::TokenKind::kData && inode->type != S_IFREG) break;
    std::optional<token::TokenPin> pin = context_.tokens.try_pin({id, kind}, token::TokenMode::kRead);
    if (!pin) return false;
    pins.push_back(*std::move(pin));
  }
  tasks_.spawn(hold_pins(std::move(pins), std::move(released)));
  return true;
}

Task<> CacheExporter::hold_pins(std::vector<token::TokenPin> pins, std::shared_ptr<Event> released) {
  // A thread that gets no processor does not make this node count as stalled.
  cluster::KernelWait wait;
  context_.membership.begin_kernel_wait(wait);
  co_await released->wait();
  pins.clear();
}

bool CacheExporter::is_entry_cached(InodeId directory, const std::string& name, InodeId id) const {
  const InodeReference inode = inodes_.find(directory);
  if (inode == nullptr) return false;
  const auto entry = inode->attributes.entries.find(make_key(KeyPrefix::kName, name));
  if (entry == inode->attributes.entries.end() || !entry->second) return false;
  const auto record = parse_stored<proto::DirectoryRecord>(*entry->second);
  return record.ok() && record->inode() == id;
}

}  // namespace gyrefs::fs
