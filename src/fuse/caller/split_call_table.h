#pragma once

#include <absl/container/flat_hash_map.h>

#include <deque>

#include "fuse/caller/transfer_call.h"
#include "fuse/caller/user_memory.h"
#include "runtime/environment.h"

namespace gyrefs::fuse {

// A call of several requests that has been executed as a whole at its first request.
struct SplitCall {
  // Returns the next `size` bytes, or as many as remain, and advances. Returns nullopt after the expiry.
  std::optional<BufferList> take_data(uint64_t size);
  uint64_t get_remaining_size() const { return call->size.value() - finished_size; }

  Transfer first_transfer;
  std::shared_ptr<const TransferCall> call;
  // The file position that an append should leave.
  std::optional<uint64_t> corrected_position;
  // The number of bytes of the requests so far.
  uint64_t finished_size = 0;
  // The bytes after those. They are dropped if the call takes too long.
  std::optional<std::deque<Buffer>> data;
  UserMemory::Permit permit;
};

// The split call of each thread.
class SplitCallTable {
 public:
  explicit SplitCallTable(const Environment& environment) : environment_(environment) {}

  void add_call(uint32_t thread_id, SplitCall call);
  // Returns the call of the thread if `transfer` has the file and the offset of its next request. Otherwise
  // the call has ended, and is removed.
  std::shared_ptr<SplitCall> find_call(uint32_t thread_id, const Transfer& transfer);
  void remove_call(uint32_t thread_id) { calls_.erase(thread_id); }
  void remove_calls_of_file(uint64_t file_number);
  // Returns the threads whose write has taken effect, and may send further requests.
  std::vector<uint32_t> list_writing_threads() const;

 private:
  struct Entry {
    std::shared_ptr<SplitCall> call;
    std::unique_ptr<TaskGroup> expiry;
  };

  Task<> drop_data_after_timeout(SplitCall& call) const;

  Environment environment_;
  absl::flat_hash_map<uint32_t, Entry> calls_;
};

}  // namespace gyrefs::fuse
