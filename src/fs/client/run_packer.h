#pragma once

#include "base/range_set.h"
#include "fs/client/cached_inode.h"
#include "fs/mapping.h"
#include "fs/node_context.h"
#include "runtime/batcher.h"
#include "space/stripe_policy.h"

namespace gyrefs::fs {

// Writes the inline runs of any files to shared extents, so that they fill whole rows.
class RunPacker {
 public:
  // Called at most once, when no other space is left. Returns the preallocated parts of the runs.
  using PreallocationQuery = std::function<Task<RangeSet>()>;

  explicit RunPacker(const NodeContext& context);

  // Returns the data bytes in one row of the narrowest stripe class.
  uint64_t get_row_size() const;
  // Returns the size from which on get_packable_size leaves no remainder.
  uint64_t get_min_padded_size() const;
  // Returns how many of `size` bytes can be written with little padding: all of them, or their whole rows.
  uint64_t get_packable_size(uint64_t size) const;

  // Writes `runs` together with those of concurrent calls, and returns the extent mappings of what it has
  // written, which the caller logs. That omits the bytes of a last partial row unless `allows_padding`, and
  // everything if the disks have no space at once (I11).
  Task<std::vector<Mapping>> pack_runs(std::vector<Mapping> runs, PreallocationQuery query,
                                       bool allows_padding = false);
  // Like pack_runs, for those of the ascending `runs` of `inode` that exceed kInlineDataLimit.
  Task<std::vector<Mapping>> pack_file_runs(InodeReference inode, std::vector<Mapping> runs);

 private:
  struct Request {
    std::vector<Mapping> runs;
    bool allows_padding = false;
    std::vector<Mapping> packed;
  };

  Task<Status> write_batch(space::SpaceClass space_class, const Batcher<Request>::Batch& batch);

  NodeContext context_;
  Batcher<Request, space::SpaceClass> batcher_;
  space::StripePolicy stripes_;
};

}  // namespace gyrefs::fs
