#pragma once

#include "base/config.h"
#include "base/range.h"
#include "token/token.h"

// The policy that selects the ranges of kData grants and revokes. It affects only performance.
namespace gyrefs::token {

// What the policy knows about one holder of a file.
struct GrantHistory {
  void record_grant(Range required, Range granted, TokenMode mode);
  void record_claim(Range range, TokenMode mode);

  // The hulls of the grants that were wider than their requests.
  Range speculative_read;
  Range speculative_write;
  uint64_t last_required_offset = 0;
};

// The server's part of the policy, for one file.
class GrantPolicy {
 public:
  explicit GrantPolicy(TokenPolicy policy) : is_classic_(policy == TokenPolicy::kClassic) {}

  void record_request(Incarnation client, TokenMode mode, TimePoint now);
  void record_conflict(TokenMode mode, TimePoint now);
  // The last writer has released its ranges without a revoke, as it does when it closes the file.
  void record_end_of_writes() { written_until_ = TimePoint::min(); }
  // True from a conflict until the file is quiet.
  bool is_contended(TimePoint now) const { return now < contended_until_; }
  // True while a grant in `mode` that exceeds the need of its holder would probably be revoked soon.
  bool expects_conflict(TokenMode mode, TimePoint now) const;

  Range round_request(Range required) const;
  // True if a grant in `mode` extends as far as conflicts allow.
  bool should_widen_grant(TokenMode mode, TimePoint now) const;
  // Returns a superset of `required`, and removes it from the speculative ranges of `holder`.
  Range select_revoke_range(Range required, TokenMode retained_mode, GrantHistory& holder) const;

 private:
  bool is_classic_;
  Incarnation last_client_ = kNoIncarnation;
  TimePoint contended_until_ = TimePoint::min();
  TimePoint written_until_ = TimePoint::min();
};

// The client's part of the policy: a holder that has stopped using a mode on a file gives up that mode on the
// whole file at the next revoke. The server cannot tell, because it does not see the use of cached tokens.
class UsageHistory {
 public:
  void record_use(TimePoint now);
  // Returns true if the revoke should take the whole file.
  bool record_revoke(TokenPolicy policy, TimePoint now);

 private:
  TimePoint last_use_time_;
  uint32_t revoke_count_ = 0;
};

}  // namespace gyrefs::token
