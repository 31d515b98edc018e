#pragma once

#include <set>

#include "fuse/session_context.h"
#include "fuse/split_call_table.h"

namespace gyrefs::fuse {

// What DirectReader and DirectWriter share.
class TransferContext {
 public:
  TransferContext(const SessionContext& session_context, RequestLimit request_limit)
      : session(session_context), limit(request_limit), memory(session.runtime), split_calls(session) {}

  // Returns a call of Interface::kUnknown if the thread cannot be inspected. Fails with EIO after a timeout.
  Task<Result<TransferCall>> identify_call(const Request& request, Transfer transfer);
  // Returns true if `transfer` belongs to `split`. Otherwise removes that call.
  Task<Result<bool>> confirm_call(const Request& request, const SplitCall& split, Transfer transfer);
  void forget_file(uint64_t number);
  // Returns `error_number`, and logs `reason` the first time.
  Status refuse_call(const Request& request, int error_number, std::string_view reason);
  // Fails if `call` is an io_uring request that cannot be exact on this kernel.
  Status check_ring_call(const Request& request, const TransferCall& call);

  const SessionContext session;
  const RequestLimit limit;
  UserMemory memory;
  SplitCallTable split_calls;

 private:
  // By file number and direction, the offset of the last request that had TransferCall::has_replaced_entry.
  std::map<std::pair<uint64_t, Direction>, uint64_t> replaced_entry_offsets_;
  std::set<std::string, std::less<>> logged_reasons_;
};

}  // namespace gyrefs::fuse
