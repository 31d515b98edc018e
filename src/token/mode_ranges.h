#pragma once

#include <absl/functional/function_ref.h>

#include <vector>

#include "base/range_set.h"
#include "token/shard_client.h"

namespace gyrefs::token {

// The ranges of one token or one lock that one holder holds.
class ModeRanges {
 public:
  // Holds at least `mode` on `range` afterwards.
  void raise_mode(Range range, TokenMode mode);
  // Holds at most `mode` on `range` afterwards.
  void lower_mode(Range range, TokenMode mode);
  // Adds the part of `other` that is in `window`.
  void merge(const ModeRanges& other, Range window = kWholeRange);

  bool is_empty() const { return readable_.is_empty(); }
  // Returns the ranges that are held in at least `mode`, which is kRead or kWrite.
  const RangeSet& get_ranges(TokenMode mode) const {
    return mode == TokenMode::kWrite ? writable_ : readable_;
  }
  // Returns the ranges that are held in a mode above `mode`, which is kNone or kRead.
  const RangeSet& get_ranges_above(TokenMode mode) const {
    return mode == TokenMode::kNone ? readable_ : writable_;
  }

  // Calls `visit` for each maximal range of one mode, the write ranges first.
  void visit_ranges(absl::FunctionRef<void(Range, TokenMode)> visit) const;

  // Sends a kClaim for each range. `claim` identifies the token or the lock owner.
  void send_claims(ShardClient& shards, TokenMessage claim) const;

 private:
  RangeSet readable_;
  RangeSet writable_;
};

// The releases that were sent while a request was unanswered. The server applies a release that crosses a
// grant after the grant, so the client must do the same, or it would hold more than the server knows.
class ReleaseLog {
 public:
  void record_release(uint64_t sequence, Range range, TokenMode mode) {
    releases_.push_back({sequence, range, mode});
  }
  // Returns what remains of `grant` after the releases that crossed it.
  ModeRanges apply_to_grant(const Environment& environment, const TokenMessage& grant);
  void clear() { releases_.clear(); }

 private:
  struct Release {
    uint64_t sequence;
    Range range;
    TokenMode mode;
  };

  std::vector<Release> releases_;
};

}  // namespace gyrefs::token
