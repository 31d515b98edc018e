#pragma once

#include "simulation/workload.h"

namespace gyrefs {

// Checks the sizes of one file that the kernels of its watchers have cached.
class SizeChecker {
 public:
  // Opens the file like the FUSE adapter, unless the client has a valid handle. Returns false if that fails.
  Task<bool> ensure_open(Client& client, InodeId inode, fs::OpenMode mode);
  // A lower bound of the generation in which an operation that begins now takes effect.
  uint64_t get_generation() const { return generation_; }
  // Returns the highest version that has been announced to a kernel.
  fs::SizeVersion get_announced_version() const;
  // A call of `client` has returned `attributes`, and began after `announced` was announced.
  void check_attributes(const Client& client, const fs::Attributes& attributes, fs::SizeVersion announced);
  // A call of `client` has shown or created `version`, so every watcher that has a lease must have it.
  void check_watchers(const Client& client, fs::SizeVersion version, bool includes_own_node = true) const;

 private:
  InodeId inode_ = 0;
  uint64_t generation_ = 0;
  // The calls of clients whose size was suspended. Some of them end the suspension.
  uint64_t suspended_call_count_ = 0;
  std::vector<std::weak_ptr<const Watcher>> watchers_;
};

}  // namespace gyrefs
