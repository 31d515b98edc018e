#pragma once

#include <memory>
#include <utility>
#include <vector>

#include "base/types.h"
#include "fs/types.h"
#include "runtime/task.h"

namespace gyrefs::fs {

// What is known about the change of one Node::run. After a lapse, Node runs the operation again, and this
// keeps it from making the change twice (I8). See docs/internals/lapses.md.
struct ChangeOutcome : TaskContext {
  enum class State : uint8_t {
    kWithoutEffect,
    // It takes effect if the log of `incarnation` reaches the position `sequence`.
    kInWriteLog,
    kInMetadataLog,
    // It takes effect if the metanode of `inode` applies the request `sequence` of `incarnation`.
    kAtMetanode,
    kApplied,
    // The call fails after a lapse.
    kUnknown,
  };

  // Precedes, without a suspension, the first step at which a change can take effect.
  void begin_change(State new_state, Incarnation sender, InodeId changed_inode, uint64_t new_sequence) {
    state = state == State::kWithoutEffect ? new_state : State::kUnknown;
    incarnation = sender;
    inode = changed_inode;
    sequence = new_sequence;
  }
  // Records the answer of the metanode. The next request of this node replaces its stored copy.
  void end_request(bool is_applied, uint64_t new_result = 0, std::vector<InodeId> directories = {}) {
    if (state != State::kAtMetanode) return;
    state = is_applied ? State::kApplied : State::kWithoutEffect;
    result = new_result;
    moved_directories = std::move(directories);
  }

  // Returns true if the change of a directory or of attributes, which has returned, has taken effect.
  bool is_committed() const { return state == State::kInMetadataLog || state == State::kApplied; }

  State state = State::kWithoutEffect;
  Incarnation incarnation = kNoIncarnation;
  InodeId inode = 0;
  uint64_t sequence = 0;
  // As in proto::SenderState. For a hole, the generation of the file.
  uint64_t result = 0;
  std::vector<InodeId> moved_directories;
  // Of `inode`, directly after a change of its attributes. For a link, they have the type of its source.
  std::unique_ptr<Attributes> attributes;
  // The call has begun in an earlier incarnation, or during a lapse.
  bool follows_lapse = false;
  // An earlier incarnation has applied the change, and this run of the operation has not reached it yet.
  bool has_change_to_skip = false;
};

// co_await yields null outside of Node::run.
using GetChangeOutcome = GetTaskContext<ChangeOutcome>;

// Returns the outcome if the caller's change has taken effect in an earlier incarnation, and otherwise null.
inline const ChangeOutcome* take_applied_change(ChangeOutcome* outcome) {
  return outcome != nullptr && std::exchange(outcome->has_change_to_skip, false) ? outcome : nullptr;
}

}  // namespace gyrefs::fs
