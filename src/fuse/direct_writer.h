#pragma once

#include "fuse/transfer_context.h"

namespace gyrefs::fuse {

// Serves WRITE requests. A call takes effect as a whole, at its first request.
class DirectWriter {
 public:
  explicit DirectWriter(TransferContext& context) : context_(context) {}

  // Takes request.write_data.
  Task<Status> write_file(Request& request);

 private:
  Task<Status> begin_call(const Request& request, Transfer transfer);
  // Returns false if `transfer` does not belong to `split`.
  Task<Result<bool>> continue_call(const Request& request, SplitCall& split, Transfer transfer);
  Task<Result<Buffer>> copy_call_data(const Request& request, std::shared_ptr<const TransferCall> call);
  Task<Status> commit_data(const Request& request, const Transfer& transfer, std::optional<bool> is_append,
                           Buffer data);
  bool may_be_cached_size(const Request& request, uint64_t offset) const;

  TransferContext& context_;
};

}  // namespace gyrefs::fuse
