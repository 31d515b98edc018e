#pragma once

#include <set>

#include "fs/client/flusher.h"
#include "fs/client/metadata_reader.h"
#include "fs/quota/charge.h"
#include "proto/quota.pb.h"
#include "runtime/backoff.h"

namespace gyrefs::storage {
class ObjectStore;
}  // namespace gyrefs::storage

namespace gyrefs::fs {

class Cleaner;

// Credit that a call uses. It counts as spent once the last copy is destroyed, at which time the call's
// changes must be dirty or applied. Null if the call needs none.
using QuotaCredit = std::shared_ptr<void>;

// Sends `request` to a service of the leader, and repeats it through failovers and after kConflict.
template <typename Reply, typename Request>
Task<Result<Reply>> call_leader_service(const NodeContext& context, Request request) {
  for (Backoff backoff(context.runtime, kPeerRetry);; co_await backoff.wait_for_retry()) {
    Result<Reply> reply =
        co_await context.membership.call_member<Reply>(context.membership.get_view().leader, request);
    if (!has_error(reply, ClusterError::kUnreachable) && !has_error(reply, ClusterError::kConflict))
      co_return reply;
  }
}

// Holds this member's quota credit, and answers the polls of the leader. See docs/internals/quotas.md.
//
// The reserve methods fail with EDQUOT. Their callers hold no pin on a data, attribute or metanode token.
// Until the first limit is set, they return null without a message.
class QuotaClient {
 public:
  QuotaClient(const NodeContext& context, rpc::RpcServer& server, InodeCache& inodes, Flusher& flusher,
              MetadataReader& metadata, storage::ObjectStore& objects, Cleaner& cleaner);

  // For a call that allocates the holes of `length` bytes. Without `offset`, it is an append.
  Task<Result<QuotaCredit>> reserve_for_write(InodeReference inode, std::optional<uint64_t> offset,
                                              uint64_t length);
  Task<Result<QuotaCredit>> reserve_for_creation(InodeAccounts accounts);
  // For the accounts to which `changes` moves the inode `id`.
  Task<Result<QuotaCredit>> reserve_for_chown(InodeId id, AttributeChanges changes);

 private:
  struct Balance {
    Usage available;
    // By the calls in progress, which `reservation_ids` lists.
    Usage reserved;
    // By finished calls, whose writes may still be dirty.
    Usage spent;
    std::set<uint64_t> reservation_ids;
    bool is_unlimited = false;
    // A write has been refused, and no share granted since.
    bool is_exhausted = false;
    // Of the request for a share that is in progress.
    std::shared_ptr<Event> share_request_finished;
  };

  bool has_quotas() const { return context_.membership.get_view().has_quotas; }
  Task<Result<QuotaCredit>> reserve_for_holes(InodeReference inode, std::vector<Account> accounts,
                                              uint64_t offset, int64_t length);
  Task<Result<int64_t>> count_hole_bytes(InodeReference inode, uint64_t offset, int64_t length);
  // The last two parameters are those of proto::CreditRequest.
  Task<Result<QuotaCredit>> reserve(std::vector<Account> accounts, Usage usage,
                                    int64_t overdraft_byte_count = 0, bool is_upper_bound = false);
  // Succeeds without new credit if a poll has overtaken the reply, or a truncation is in progress.
  Task<Status> request_credit(const std::vector<Account>& accounts, Usage usage, int64_t overdraft_byte_count,
                              bool is_upper_bound, bool awaits_truncation);
  bool lacks_credit(Account account, Usage usage);
  QuotaCredit take_credit(std::vector<Account> accounts, Usage usage);

  Task<Result<proto::PollReply>> report_credit(const proto::PollCreditRequest& request, rpc::CallContext&);
  Task<Result<proto::PollReply>> report_usage(const proto::PollUsageRequest&, rpc::CallContext&);
  // Waits for the calls that use credit of `accounts`, unless the snapshot gate stops them, and flushes their
  // writes.
  Task<> settle_credit(std::vector<Account> accounts, bool flushes_unconditionally);

  NodeContext context_;
  InodeCache& inodes_;
  Flusher& flusher_;
  MetadataReader& metadata_;
  storage::ObjectStore& objects_;
  Cleaner& cleaner_;
  std::map<Account, Balance> balances_;
  uint64_t next_reservation_id_ = 0;
  Condition reservation_ended_;
  // PollNumber::term_epoch and index of the last poll that has arrived.
  std::pair<Epoch, uint64_t> last_poll_;
  TaskGroup tasks_;
  rpc::RpcService service_;
};

}  // namespace gyrefs::fs
