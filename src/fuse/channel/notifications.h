#pragma once

#include <cstdint>
#include <vector>

#include "base/range.h"
#include "base/result.h"

// The messages that change the kernel's cache of a node id. They block while a page that they affect is
// locked. Their errors are ignored: the kernel has then forgotten the node id.
namespace gyrefs::fuse {

// Drops the cached attributes, and the pages of `range`.
void write_invalidation(int descriptor, uint64_t node_id, Range range);
// Raises the cached size to `size`, which is positive.
void write_minimum_size(int descriptor, uint64_t node_id, uint64_t size);

// Gives the calling thread a private descriptor table with only the standard streams, a clone of the
// device and `retained_descriptors` in it, and returns the clone. If the process is killed while the thread
// waits for a page, its other descriptors are closed all the same. With a shared table, nobody would learn of
// the exit.
Result<int> isolate_thread(int device_descriptor, std::vector<int> retained_descriptors = {});

}  // namespace gyrefs::fuse
