#pragma once

#include <set>

#include "fuse/caller/continuation_tracker.h"
#include "fuse/caller/split_call_table.h"
#include "fuse/channel/kernel_features.h"
#include "fuse/requests/session_context.h"

namespace gyrefs::fuse {

// What DirectReader and DirectWriter share.
class TransferContext {
 public:
  TransferContext(const SessionContext& session_context, RequestLimit request_limit)
      : session(session_context),
        limit(request_limit),
        memory(session.runtime),
        split_calls(session),
        features_(probe_kernel_features(session.logger)) {}

  // The value of Transfer::has_offset_defect for a file with `open_flags`.
  bool has_offset_defect(uint32_t open_flags) const;
  // Returns an unknown call if the thread cannot be inspected. Fails with EIO after a timeout.
  Task<Result<TransferCall>> identify_call(const Request& request, Transfer transfer);
  // Returns true if `transfer` belongs to `split`. Otherwise removes that call.
  Task<Result<bool>> confirm_call(const Request& request, const SplitCall& split, Transfer transfer);
  void forget_file(uint64_t number);
  // Returns `error_number`, and logs `reason` the first time.
  Status refuse_call(const Request& request, int error_number, std::string_view reason);
  // Fails if `call` is an io_uring request that cannot be exact on this kernel.
  Status check_ring_call(const Request& request, const Transfer& transfer, const TransferCall& call);
  // Both as in ContinuationTracker. `request` is a READ or a WRITE.
  void record_result(const Request& request, const Transfer& transfer, const TransferCall& call,
                     uint64_t result_size);
  void record_failure(const Request& request);

  const SessionContext session;
  const RequestLimit limit;
  UserMemory memory;
  SplitCallTable split_calls;

 private:
  // For one file and direction with Transfer::has_offset_defect.
  struct RingState {
    ContinuationTracker continuations;
    // The offset of the last request that had TransferCall::has_replaced_entry.
    std::optional<uint64_t> replaced_entry_offset;
  };

  RingState& get_ring_state(const Transfer& transfer) {
    return ring_states_[{transfer.file_number, transfer.direction}];
  }

  const KernelFeatures features_;
  // By file number and direction.
  std::map<std::pair<uint64_t, Direction>, RingState> ring_states_;
  std::set<std::string, std::less<>> logged_reasons_;
};

}  // namespace gyrefs::fuse
