#pragma once

#include "fuse/requests/direct_reader.h"
#include "fuse/requests/direct_writer.h"

namespace gyrefs::fuse {

// Serves the requests for the contents of open files.
class DataRequests {
 public:
  DataRequests(const SessionContext& context, RequestLimit limit)
      : context_(context), transfers_(context, limit) {}

  Task<Reply> read_file(const Request& request);
  Task<Reply> write_file(Request& request);
  // Precedes the error reply to a WRITE, or to a READ that bypasses the page cache.
  void record_failure(const Request& request) { transfers_.record_failure(request); }
  // True if a split write has taken effect and is unfinished: of any thread, or of the thread of a WRITE.
  bool has_split_write() const { return !transfers_.split_calls.list_writing_threads().empty(); }
  bool continues_write(const Request& request) const;
  Task<Reply> allocate_range(const Request& request);
  Task<Reply> seek_file(const Request& request);
  Task<Reply> copy_file_range(const Request& request);
  // For the RELEASE of the file `number`.
  void forget_file(uint64_t number) { transfers_.forget_file(number); }

 private:
  Task<Result<uint64_t>> get_copy_length(const Request& request);
  Task<Result<uint64_t>> copy_chunk(const Request& request, fs::FileHandle source, fs::FileHandle target,
                                    Range range, uint64_t target_offset);

  SessionContext context_;
  TransferContext transfers_;
  DirectReader reader_{transfers_};
  DirectWriter writer_{transfers_};
};

}  // namespace gyrefs::fuse
