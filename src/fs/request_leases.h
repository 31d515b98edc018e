#pragma once

#include <functional>
#include <map>

#include "base/timeouts.h"
#include "cluster/membership.h"
#include "proto/fs.pb.h"

namespace gyrefs::fs {

// Keeps a change that is sent to a metanode from taking effect after its call has failed (I14).
//
// The kernel can fail a call at any moment, so no time is safe without a question. While the metanode holds
// the locks that order the change, it asks the sender whether the call is still in progress
// (journal/bugs/late-effect-after-abort.md).
class RequestLeases {
 public:
  // Returns true once every call in progress has failed, or will fail, whatever its deadline.
  using AbortCheck = std::function<bool()>;

  // The sender's state of one change. The metanode is told that it is in progress until its deadline, an
  // abort or its destruction.
  class Request {
   public:
    Request(RequestLeases& leases, TimePoint deadline);
    Request(const Request&) = delete;
    Request& operator=(const Request&) = delete;
    ~Request() { leases_.deadlines_.erase(id_); }

    // Returns what identifies this change in each of its attempts.
    proto::RequestLease grant_lease() const;

   private:
    RequestLeases& leases_;
    const uint64_t id_;
  };

  RequestLeases(const Environment& environment, cluster::Membership& membership, rpc::RpcServer& server);

  void set_abort_check(AbortCheck check) { abort_check_ = std::move(check); }
  // Returns true if the call of this node that has `deadline` may have failed.
  bool has_call_failed(TimePoint deadline) const;
  // Returns true if that call has used so much of its time that an extension needs a report to the watchers
  // before it takes effect: SizeNotifier::report_late_change.
  bool is_call_late(TimePoint deadline) const;

  // For the metanode, which keeps its locks from before the call until the change is applied. Fails with
  // kRequestExpired if the sender's call has failed, and with kUnreachable if the sender does not answer.
  // Otherwise returns is_call_late.
  Task<Result<bool>> check_lease(Incarnation sender, const proto::RequestLease& lease);

 private:
  proto::ConfirmChangeReply get_confirmation(uint64_t request_id) const;
  Task<Result<proto::ConfirmChangeReply>> confirm_change(const proto::ConfirmChangeRequest& request,
                                                         rpc::CallContext& call);

  Environment environment_;
  cluster::Membership& membership_;
  AbortCheck abort_check_;
  // By request id.
  std::map<uint64_t, TimePoint> deadlines_;
  uint64_t last_request_id_ = 0;
  rpc::RpcService service_;
};

}  // namespace gyrefs::fs
