#pragma once

#include "fuse/session_context.h"
#include "fuse/short_read_tracker.h"

namespace gyrefs::fuse {

// Serves the requests for the contents of open files.
class DataRequests {
 public:
  explicit DataRequests(const SessionContext& context) : context_(context) {}

  Task<Reply> read_file(const Request& request);
  Task<Reply> write_file(Request& request);
  Task<Reply> allocate_range(const Request& request);
  Task<Reply> seek_file(const Request& request);
  Task<Reply> copy_file_range(const Request& request);
  // For the RELEASE of the file `number`.
  void forget_file(uint64_t number) { short_reads_.erase(number); }

 private:
  Task<bool> is_continued_short_read(uint32_t thread_id, uint64_t file_number, Range range);
  Task<Result<uint64_t>> copy_chunk(const Request& request, FileHandle source, FileHandle target, Range range,
                                    uint64_t target_offset);

  SessionContext context_;
  // By file number.
  absl::flat_hash_map<uint64_t, ShortReadTracker> short_reads_;
};

}  // namespace gyrefs::fuse
