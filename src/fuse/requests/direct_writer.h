#pragma once

#include "fuse/caller/transfer_context.h"

namespace gyrefs::fuse {

// Serves WRITE requests. A call takes effect as a whole, at its first request.
class DirectWriter {
 public:
  explicit DirectWriter(TransferContext& context) : context_(context) {}

  // Takes request.write_data.
  Task<Status> write_file(Request& request);

 private:
  struct CommittedCall {
    std::optional<uint64_t> corrected_position;
  };

  Task<Result<CommittedCall>> begin_call(const Request& request, Transfer transfer);
  // Returns nullopt unless `transfer` belongs to the split call of its thread.
  Task<Result<std::optional<CommittedCall>>> continue_call(const Request& request, Transfer transfer);
  Status check_call(const Request& request, const Transfer& transfer, const TransferCall& call);
  Task<Result<Buffer>> copy_call_data(const Request& request, std::shared_ptr<const TransferCall> call);
  // Returns the end of an append, and nullopt for any other write.
  Task<Result<std::optional<uint64_t>>> commit_data(const Request& request, const Transfer& transfer,
                                                    std::optional<bool> is_append, Buffer data);
  Task<Status> refuse_possible_append(const Request& request);
  bool may_be_cached_size(const Request& request, uint64_t offset) const;

  TransferContext& context_;
};

}  // namespace gyrefs::fuse
