#include "simulation/size_checker.h"

namespace gyrefs {

Task<bool> SizeChecker::ensure_open(Client& client, InodeId inode, fs::OpenMode mode) {
  inode_ = inode;
  if (client.kernel.is_suspended(inode) && ++suspended_call_count_ % 4 == 0)
    client.kernel.request_exact_size(inode);
  fs::FileHandle& file = client.files[inode];
  if (file.incarnation != kNoIncarnation && file.incarnation == client.current_incarnation) {
    // A mount fetches the sizes of its readable files again after a lapse.
    const auto watcher = client.watchers.find(inode);
    if (watcher == client.watchers.end() || watcher->second->incarnation == client.node.get_incarnation())
      co_return true;
    mode = fs::OpenMode::kReadable;
  }
  client.watchers.erase(inode);
  if (!co_await client.ensure_open(inode, file, mode)) co_return false;
  if (mode == fs::OpenMode::kUnreadable) co_return true;
  cluster::Membership* membership = nullptr;
  Incarnation incarnation = kNoIncarnation;
  const auto attributes = co_await client.call([&](fs::FileSystem& fs) {
    membership = &static_cast<fs::NodeInstance&>(fs).get_context().membership;
    incarnation = membership->get_incarnation();
    return fs.get_attributes_for_open(inode);
  });
  if (!attributes.ok() || file.incarnation != client.current_incarnation) {
    co_await client.close(file);
    co_return false;
  }
  client.kernel.record_size(inode, attributes->generation, attributes->size);
  std::erase_if(watchers_, std::mem_fn(&std::weak_ptr<const Watcher>::expired));
  watchers_.push_back(client.watchers[inode] =
                          std::make_shared<const Watcher>(&client, incarnation, membership));
  co_return true;
}

fs::SizeVersion SizeChecker::get_announced_version() const {
  fs::SizeVersion version;
  for (const auto& entry : watchers_) {
    if (const auto watcher = entry.lock())
      version = std::max(version, watcher->client->kernel.get_announced_version(inode_));
  }
  return version;
}

void SizeChecker::check_attributes(const Client& client, const fs::Attributes& attributes,
                                   fs::SizeVersion announced) {
  const fs::SizeVersion version{attributes.generation, attributes.size};
  generation_ = std::max(generation_, version.generation);
  if (version < announced) {
    client.report_violation(fmt::format("the size is {} in generation {} after the announcement of {} in {}",
                                        version.size, version.generation, announced.size,
                                        announced.generation));
  }
  check_watchers(client, version, false);
}

void SizeChecker::check_watchers(const Client& client, fs::SizeVersion version,
                                 bool includes_own_node) const {
  for (const auto& entry : watchers_) {
    const auto watcher = entry.lock();
    if (watcher == nullptr || watcher->client->node.get_incarnation() != watcher->incarnation ||
        !watcher->membership->has_lease() || watcher->client->kernel.is_suspended(inode_) ||
        (!includes_own_node && &watcher->client->node == &client.node)) {
      continue;
    }
    if (const fs::SizeVersion cached = watcher->client->kernel.get_version(inode_); cached < version) {
      client.report_violation(fmt::format("the kernel of {} has size {} in generation {}, expected {} in {}",
                                          watcher->client->name, cached.size, cached.generation, version.size,
                                          version.generation));
    }
  }
}

}  // namespace gyrefs
