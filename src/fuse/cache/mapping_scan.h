#pragma once

#include <string>
#include <vector>

#include "fuse/caller/caller_thread.h"

namespace gyrefs::fuse {

// The mappings that all processes have of the files of one mount. A child process inherits them without a
// request.
struct MappingScan {
  // The total length.
  uint64_t mapped_size = 0;
  // The highest number of mappings of one file.
  uint64_t max_mapping_count = 0;
  std::vector<int> process_ids;
};

// Scans the mappings of the mount `device`, which is "MAJOR:MINOR". Returns `previous` if it has the same
// processes. Blocks like CallerThread.
Result<MappingScan> scan_process_mappings(const std::string& device, const MappingScan& previous,
                                          const CallerThread& observer);

}  // namespace gyrefs::fuse
