#pragma once

#include "fuse/short_read_tracker.h"
#include "fuse/transfer_context.h"

namespace gyrefs::fuse {

// Serves the READ requests that bypass the page cache. All requests of one call get data of one moment.
class DirectReader {
 public:
  explicit DirectReader(TransferContext& context) : context_(context) {}

  Task<Reply> read_file(const Request& request, fs::FileHandle file);
  void forget_file(uint64_t number) { short_reads_.erase(number); }

 private:
  Task<Reply> begin_call(const Request& request, fs::FileHandle file, Transfer transfer);
  Reply continue_call(uint32_t thread_id, SplitCall& split, uint64_t size);

  TransferContext& context_;
  // By file number.
  absl::flat_hash_map<uint64_t, ShortReadTracker> short_reads_;
};

}  // namespace gyrefs::fuse
