#pragma once

#include "fuse/caller/transfer_context.h"

namespace gyrefs::fuse {

// Serves the READ requests that bypass the page cache. All requests of a call whose size is known get data of
// one moment.
class DirectReader {
 public:
  explicit DirectReader(TransferContext& context) : context_(context) {}

  Task<Reply> read_file(const Request& request, fs::FileHandle file);

 private:
  Task<Reply> begin_call(const Request& request, fs::FileHandle file, Transfer transfer);
  Reply continue_call(uint32_t thread_id, SplitCall& split, uint64_t size);

  TransferContext& context_;
};

}  // namespace gyrefs::fuse
