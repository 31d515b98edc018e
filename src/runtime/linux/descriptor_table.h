#pragma once

#include <string>
#include <vector>

#include "base/result.h"

// These functions use /proc, because close_range needs Linux 5.9.
namespace gyrefs::inline runtime {

// Returns the decimal names in the directory `path` of /proc: its processes, threads or descriptors.
Result<std::vector<int>> list_numbered_entries(const std::string& path);

// Returns the open descriptors of the calling thread, except the standard streams.
std::vector<int> list_open_descriptors();

// Closes all descriptors except the standard streams and `retained_descriptors`.
void close_other_descriptors(const std::vector<int>& retained_descriptors);

// Gives the calling thread a descriptor table of its own, with only the standard streams and
// `retained_descriptors`, and blocks its signals.
void unshare_descriptor_table(const std::vector<int>& retained_descriptors);

}  // namespace gyrefs::inline runtime
