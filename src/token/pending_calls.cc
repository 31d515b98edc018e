#include "token/pending_calls.h"

#include <absl/cleanup/cleanup.h>

namespace gyrefs::token {

Task<TokenMessage> PendingCalls::call(TokenMessage request, Event* cancellation) {
  request.request_id = next_request_id_++;
  const auto pending = std::make_shared<Call>();
  pending->request = request;
  calls_.emplace(request.request_id, pending);
  shards_.send(std::move(request));
  // The call is the only owner once it is answered, or once this object is destroyed.
  const absl::Cleanup cancel_if_unanswered = [&] {
    if (pending.use_count() > 1) cancel_call(*pending);
  };
  TaskGroup watcher(runtime_);
  if (cancellation != nullptr) watcher.spawn(cancel_on_event(*pending, *cancellation));
  co_await pending->answered.wait();
  co_return std::move(pending->answer).value();
}

std::optional<TokenMessage> PendingCalls::handle_answer(const TokenMessage& answer) {
  const auto entry = calls_.extract(answer.request_id);
  if (entry.empty()) return std::nullopt;
  entry.mapped()->answer = answer;
  entry.mapped()->answered.set();
  return entry.mapped()->request;
}

std::vector<TokenMessage> PendingCalls::repeat_requests(size_t shard_index) {
  std::vector<TokenMessage> denials;
  for (const auto& [id, pending] : calls_) {
    if (shards_.get_shard_index(pending->request.inode) != shard_index) continue;
    if (pending->is_cancelled) {
      denials.push_back(pending->request.make_reply(MessageType::kDeny));
    } else {
      shards_.send(pending->request);
    }
  }
  return denials;
}

void PendingCalls::cancel_call(Call& call) {
  if (call.answered.is_set() || call.request.type != MessageType::kAcquire) return;
  if (!std::exchange(call.is_cancelled, true)) shards_.send(call.request.make_reply(MessageType::kCancel));
}

Task<> PendingCalls::cancel_on_event(Call& call, Event& cancellation) {
  co_await cancellation.wait();
  cancel_call(call);
}

}  // namespace gyrefs::token
