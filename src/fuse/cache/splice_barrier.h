#pragma once

#include <map>
#include <set>

#include "fuse/caller/runnable_thread.h"
#include "fuse/open_file_table.h"

// splice and sendfile take a cached page, and then read the size, without a lock or a request. If the size
// rises between the two, they return the zeros after the old end of the file, even if the page has left the
// cache meanwhile. A thread does not sleep between the two steps, so it is runnable. See
// journal/page-reads.md.
namespace gyrefs::fuse {

using SpliceReaders = std::multimap<InodeId, RunnableThread>;

// Returns the runnable threads of the whole machine that may have one of `inodes` open. Blocks.
Result<SpliceReaders> find_splice_readers(const std::set<InodeId>& inodes, const CallerThread& observer);

class SpliceBarrier {
 public:
  SpliceBarrier(const Environment& environment, OpenFileTable& files)
      : environment_(environment), files_(files), inspector_(environment) {}

  // Returns once each thread that is between the two steps for `inode` now has read the size. Has no timeout.
  Task<> wait_for_readers(InodeId inode);

 private:
  Task<Result<SpliceReaders>> find_readers(InodeId inode);
  std::set<uint32_t> list_known_users(InodeId inode);

  Environment environment_;
  OpenFileTable& files_;
  // Not that of the requests, which must not wait behind these inspections.
  CallerInspector inspector_;
};

}  // namespace gyrefs::fuse
