#pragma once

#include "fuse/caller_inspector.h"
#include "fuse/open_file_table.h"

namespace gyrefs::fuse {

// splice and sendfile take a cached page, and then read the size, without a lock or a request. If the size
// rises between the two, they return the zeros after the old end of the file, even if the page has left the
// cache meanwhile. A thread does not sleep between the two steps, so it is runnable. See
// journal/page-reads.md.
class SpliceBarrier {
 public:
  SpliceBarrier(const Environment& environment, OpenFileTable& files)
      : environment_(environment), files_(files), threads_(environment) {}

  // Returns once each thread that is runnable now, and may have `inode` open for reading, has run. Gives up
  // on a thread that gets no processor.
  Task<> wait_for_runnable_threads(InodeId inode);

 private:
  std::set<uint32_t> list_known_users(InodeId inode);

  Environment environment_;
  OpenFileTable& files_;
  // Not that of the requests, which must not wait behind these inspections.
  CallerInspector threads_;
};

}  // namespace gyrefs::fuse
