#pragma once

#include <map>

#include "base/timeouts.h"
#include "cluster/membership.h"
#include "proto/fs.pb.h"

namespace gyrefs::fs {

// Keeps a change that is sent to a metanode from taking effect after its call has failed (I14).
//
// Each attempt carries a lease, which ends at a time on the metanode's clock: at most LeaseTiming::request
// after it is sent, and before its call is late. The metanode checks the lease while it holds the locks that
// order the change. If the lease has ended, it keeps the locks and asks the sender whether the call is still
// in progress. See docs/internals/timeouts.md.
class RequestLeases {
 public:
  // The sender's state of one change. The metanode is told that it is in progress until its deadline, its
  // revocation or its destruction.
  class Request {
   public:
    Request(RequestLeases& leases, TimePoint deadline);
    Request(const Request&) = delete;
    Request& operator=(const Request&) = delete;
    ~Request() { leases_.deadlines_.erase(id_); }

    // An attempt with only this id in its lease always needs a confirmation.
    uint64_t get_id() const { return id_; }
    // Returns the lease for an attempt that is sent to `metanode` now.
    proto::RequestLease grant_lease(Incarnation metanode);
    // Returns once no attempt can begin to take effect. Precedes a failure that is not final for all
    // attempts.
    Task<> revoke_lease();

   private:
    RequestLeases& leases_;
    const uint64_t id_;
    const TimePoint deadline_;
    TimePoint lease_end_ = TimePoint::min();
  };

  RequestLeases(const Environment& environment, cluster::Membership& membership, rpc::RpcServer& server);

  // Reads the clock of `metanode` unless a recent sample exists. Without one, a lease has ended on arrival.
  Task<> sample_clock(Incarnation metanode);
  // Like sample_clock, with the `remote_time` from a reply that `metanode` has just sent.
  void record_clock_sample(Incarnation metanode, TimePoint remote_time);
  // Returns the time at which every lease that was granted so far has ended.
  TimePoint get_last_lease_end() const { return last_lease_end_; }
  // Returns true if the call of this node that has `deadline` has used so much of its time that the watchers
  // must be told of an extension before it takes effect.
  bool is_call_late(TimePoint deadline) const;

  // For the metanode, which keeps its locks from before the call until the change is applied. Fails with
  // kRequestExpired if the sender's call has failed, and with kUnreachable if the sender does not answer.
  // Otherwise returns the sender's is_call_late.
  Task<Result<bool>> check_lease(Incarnation sender, const proto::RequestLease& lease);
  // Returns true if `lease` has not ended, so that check_lease would return false without a message.
  bool is_unexpired(const proto::RequestLease& lease) const;

 private:
  // The clock of a member showed `remote_time` at `local_time` or earlier.
  struct ClockSample {
    TimePoint remote_time;
    TimePoint local_time;
  };

  // Also drops outdated samples.
  bool needs_clock_sample(Incarnation metanode);
  TimePoint get_late_time(TimePoint deadline) const;
  proto::ConfirmChangeReply get_confirmation(uint64_t request_id) const;
  Task<Result<proto::ReadClockReply>> report_clock(const proto::ReadClockRequest& request,
                                                   rpc::CallContext& call);
  Task<Result<proto::ConfirmChangeReply>> confirm_change(const proto::ConfirmChangeRequest& request,
                                                         rpc::CallContext& call);

  Environment environment_;
  cluster::Membership& membership_;
  std::map<Incarnation, ClockSample> clock_samples_;
  // By request id.
  std::map<uint64_t, TimePoint> deadlines_;
  uint64_t last_request_id_ = 0;
  TimePoint last_lease_end_ = TimePoint::min();
  rpc::RpcService service_;
};

}  // namespace gyrefs::fs
