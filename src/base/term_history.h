#pragma once

#include <algorithm>
#include <vector>

#include "base/guard.h"
#include "base/types.h"

namespace gyrefs::inline base {

// Identifies one disk stamp. All fields are 0 for a disk without one.
struct StampId {
  uint64_t history_id = 0;
  uint64_t term_id = 0;
  Epoch epoch = 0;
};

// The leader terms that have led to a disk stamp. A cluster that starts on restored or newly formatted disks
// assigns epochs, incarnations and region numbers a second time, and only this tells the two states apart
// (docs/internals/disk-stamps.md).
struct TermHistory {
  // One term of a leader. Its random id distinguishes it from a term that a rollback has undone.
  struct Term {
    Epoch first_epoch = 0;
    uint64_t id = 0;

    bool operator==(const Term&) const = default;
  };

  // Random, and chosen with the first stamp of a cluster. 0 if there is no stamp.
  uint64_t history_id = 0;
  // Of the view that has committed the stamp.
  Epoch epoch = 0;
  // The recent terms, the oldest first. The last one has issued the stamp.
  std::vector<Term> terms;

  bool is_empty() const { return history_id == 0; }
  StampId get_id() const { return {history_id, terms.empty() ? 0 : terms.back().id, epoch}; }

  // True if `id` is empty, or is that of this stamp or of a predecessor. A stamp of this history that is
  // older than all listed terms counts as a predecessor.
  bool descends_from(const StampId& id) const {
    if (id.history_id == 0) return true;
    if (id.history_id != history_id || id.epoch > epoch) return false;
    const auto next_term = std::ranges::upper_bound(terms, id.epoch, {}, &Term::first_epoch);
    return next_term == terms.begin() || std::prev(next_term)->id == id.term_id ||
           !GYREFS_GUARD(stamp_term_id);
  }

  // True if neither descends from the other. That never holds in a cluster that has kept its disks.
  bool has_diverged_from(const TermHistory& other) const {
    return !descends_from(other.get_id()) && !other.descends_from(get_id());
  }

  bool operator==(const TermHistory&) const = default;
};

}  // namespace gyrefs::inline base
