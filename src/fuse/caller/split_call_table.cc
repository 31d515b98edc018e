#include "fuse/caller/split_call_table.h"

namespace gyrefs::fuse {

std::optional<BufferList> SplitCall::take_data(uint64_t size) {
  finished_size += size;
  if (!data) return {};
  BufferList buffers;
  move_leading_bytes(*data, size, buffers);
  return buffers;
}

void SplitCallTable::add_call(uint32_t thread_id, SplitCall call) {
  remove_call(thread_id);
  Entry entry{std::make_shared<SplitCall>(std::move(call)), std::make_unique<TaskGroup>(environment_.tasks)};
  entry.expiry->spawn(drop_data_after_timeout(*entry.call));
  calls_.emplace(thread_id, std::move(entry));
  environment_.count_event("split_call_count");
}

std::shared_ptr<SplitCall> SplitCallTable::find_call(uint32_t thread_id, const Transfer& transfer) {
  const auto entry = calls_.find(thread_id);
  if (entry == calls_.end()) return nullptr;
  const std::shared_ptr<SplitCall>& call = entry->second.call;
  if (call->first_transfer.file_number == transfer.file_number &&
      call->first_transfer.direction == transfer.direction &&
      call->first_transfer.offset + call->finished_size == transfer.offset &&
      call->get_remaining_size() >= transfer.size) {
    return call;
  }
  calls_.erase(entry);
  return nullptr;
}

void SplitCallTable::remove_calls_of_file(uint64_t file_number) {
  absl::erase_if(calls_, [&](const auto& entry) {
    return entry.second.call->first_transfer.file_number == file_number;
  });
}

std::vector<uint32_t> SplitCallTable::list_writing_threads() const {
  std::vector<uint32_t> thread_ids;
  for (const auto& [thread_id, entry] : calls_) {
    if (entry.call->first_transfer.direction == Direction::kWrite && entry.call->data)
      thread_ids.push_back(thread_id);
  }
  return thread_ids;
}

// The kernel does not report that a call has ended early, as it does when its thread is killed.
Task<> SplitCallTable::drop_data_after_timeout(SplitCall& call) const {
  co_await environment_.runtime.sleep_for(environment_.config.operation_timeout);
  call.data.reset();
  call.permit.reset();
}

}  // namespace gyrefs::fuse
