#include "token/token_server.h"

#include "proto/token.pb.h"
#include "token/lock_service.h"
#include "token/token_service.h"

namespace gyrefs {

class TokenServer::Implementation {
 public:
  Implementation(const Environment& environment, Membership& membership, RpcServer& server)
      : tokens_(environment, membership, server),
        locks_(environment, membership, server),
        service_(environment, server) {
    service_.add_method(this, &Implementation::list_waiters);
  }

 private:
  Task<Result<proto::ListTokenWaitersReply>> list_waiters(const proto::ListTokenWaitersRequest&,
                                                          CallContext&) {
    std::vector<WaiterDescription> waiters = tokens_.list_waiters();
    std::ranges::move(locks_.list_waiters(), std::back_inserter(waiters));
    proto::ListTokenWaitersReply reply;
    for (const WaiterDescription& waiter : waiters) {
      proto::TokenWaiterEntry& entry = *reply.add_waiters();
      entry.set_requester(waiter.requester);
      encode_message(waiter.request, *entry.mutable_request());
      entry.set_is_lock(waiter.is_lock);
      entry.set_wait_nanoseconds(waiter.wait_time.count());
      entry.mutable_holders()->Add(waiter.holders.begin(), waiter.holders.end());
    }
    co_return reply;
  }

  TokenService tokens_;
  LockService locks_;
  RpcService service_;
};

TokenServer::TokenServer(const Environment& environment, Membership& membership, RpcServer& server)
    : implementation_(std::make_unique<Implementation>(environment, membership, server)) {}

TokenServer::~TokenServer() = default;

}  // namespace gyrefs
