#pragma once

#include "token/shard_client.h"

namespace gyrefs::token {

// A client's unanswered requests, for those that one coroutine awaits and that a new server can simply be
// sent again.
class PendingCalls {
 public:
  PendingCalls(const Environment& environment, ShardClient& shards)
      : runtime_(environment.runtime), shards_(shards) {}

  // Sends `request` under a new request_id, and returns the answer. A kAcquire request is cancelled when
  // `cancellation` is set or the call is destroyed; the answer to a cancelled request is kDeny or kGrant.
  Task<TokenMessage> call(TokenMessage request, Event* cancellation = nullptr);
  // Completes the call that `answer` refers to, and returns its request.
  std::optional<TokenMessage> handle_answer(const TokenMessage& answer);
  // Sends the shard's requests to its new server. Returns a kDeny for each cancelled request instead, which
  // the caller handles like a message from the server.
  std::vector<TokenMessage> repeat_requests(size_t shard_index);

 private:
  struct Call {
    TokenMessage request;
    std::optional<TokenMessage> answer;
    bool is_cancelled = false;
    Event answered;
  };

  void cancel_call(Call& call);
  Task<> cancel_on_event(Call& call, Event& cancellation);

  Runtime& runtime_;
  ShardClient& shards_;
  uint64_t next_request_id_ = 1;
  std::map<uint64_t, std::shared_ptr<Call>> calls_;
};

}  // namespace gyrefs::token
