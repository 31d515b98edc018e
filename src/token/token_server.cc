#include "token/token_server.h"

#include "proto/token.pb.h"
#include "token/lock_service.h"
#include "token/token_service.h"

namespace gyrefs::token {

class TokenServer::Implementation {
 public:
  Implementation(const Environment& environment, cluster::Membership& membership, rpc::RpcServer& server)
      : tokens_(environment, membership, server),
        locks_(environment, membership, server),
        gauges_(environment.metrics.register_gauges([this](GaugeList& gauges) {
          gauges.add("token_waiters", tokens_.list_waiters().size());
          gauges.add("lock_waiters", locks_.list_waiters().size());
        })),
        service_(environment, server) {
    service_.add_method(this, &Implementation::list_waiters);
    service_.add_method(this, &Implementation::list_holders);
    service_.add_method(this, &Implementation::list_writable_inodes);
  }

  TokenService& get_token_service() { return tokens_; }

 private:
  Task<Result<proto::ListTokenWaitersReply>> list_waiters(const proto::ListTokenWaitersRequest&,
                                                          rpc::CallContext&) {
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

  Task<Result<proto::ListTokenHoldersReply>> list_holders(const proto::ListTokenHoldersRequest& request,
                                                          rpc::CallContext&) {
    proto::ListTokenHoldersReply reply;
    for (const HolderDescription& holder : tokens_.list_holders(request.inode())) {
      proto::ListTokenHoldersReply::Entry& entry = *reply.add_entries();
      encode_message(
          {.kind = holder.kind, .mode = holder.mode, .range = holder.span, .holder = holder.holder},
          *entry.mutable_claim());
      entry.set_range_count(holder.range_count);
    }
    co_return reply;
  }

  Task<Result<proto::ListWritableInodesReply>> list_writable_inodes(
      const proto::ListWritableInodesRequest& request, rpc::CallContext&) {
    proto::ListWritableInodesReply reply;
    const std::set<InodeId> inodes = tokens_.list_writable_inodes(request.holder());
    if (inodes.size() > request.max_count()) co_return reply;
    reply.mutable_inodes()->Add(inodes.begin(), inodes.end());
    reply.set_complete_shard_count(tokens_.count_reported_shards(request.holder()));
    co_return reply;
  }

  TokenService tokens_;
  LockService locks_;
  GaugeRegistration gauges_;
  rpc::RpcService service_;
};

TokenServer::TokenServer(const Environment& environment, cluster::Membership& membership,
                         rpc::RpcServer& server)
    : implementation_(std::make_unique<Implementation>(environment, membership, server)) {}

TokenServer::~TokenServer() = default;

void TokenServer::set_unreplayed_inodes(UnreplayedInodes unreplayed) {
  implementation_->get_token_service().set_unreplayed_inodes(std::move(unreplayed));
}

}  // namespace gyrefs::token
