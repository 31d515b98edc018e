#pragma once

#include <map>
#include <set>

#include "fuse/caller/call_tracker.h"
#include "runtime/batcher.h"

// splice and sendfile take a cached page, and then read the size, without a lock or a request. If the size
// rises between the two, they return the zeros after the old end of the file, even if the page has left the
// cache meanwhile. A thread does not sleep between the two steps, so it is runnable. See
// journal/page-reads.md.
namespace gyrefs::fuse {

using SpliceReaders = std::multimap<InodeId, RunnableThread>;
using OpenInodesByThread = std::map<uint32_t, std::set<InodeId>>;

// Returns the runnable threads of the whole machine that may have one of `inodes` open. Blocks.
Result<SpliceReaders> find_splice_readers(const std::set<InodeId>& inodes, const CallerThread& observer);

// The daemon's barriers. Concurrent ones share a search of the machine's threads. Event loop only.
class SpliceBarrier {
 public:
  SpliceBarrier(const Environment& environment, CallTracker& calls)
      : environment_(environment), calls_(calls) {}

  // Returns once each thread that is between the two steps for `inode` now has read the size. Has no timeout.
  Task<> wait_for_readers(InodeId inode);

 private:
  struct Search {
    InodeId inode = 0;
    // The runnable threads, each with those of the batch's inodes that it may have open.
    std::shared_ptr<const OpenInodesByThread> threads;
  };

  Task<Status> run_searches(std::monostate, const Batcher<Search>::Batch& searches);

  Environment environment_;
  CallTracker& calls_;
  Batcher<Search> searches_{environment_, std::bind_front(&SpliceBarrier::run_searches, this)};
};

}  // namespace gyrefs::fuse
