#pragma once

#include "fs/move_permit.h"
#include "fuse/caller/call_timer.h"
#include "fuse/node_table.h"

namespace gyrefs::fuse {

// After ESTALE, the kernel repeats a system call that takes a path, but only once. This class tracks whether
// the current call of one thread has used that retry, and what the retry needs to succeed.
//
// The kernel does not say where a call ends, so a retry counts as used for a short time after its cause.
class CallRetry {
 public:
  // Precedes the other methods for each request of the thread.
  void begin_request(uint32_t opcode, TimePoint now);
  void end_request() { has_pending_request_ = false; }
  bool has_pending_request() const { return has_pending_request_; }
  TimePoint get_request_time() const { return request_time_; }
  // The call has ended, or is about to end without ESTALE. Releases the MovePermit.
  void end_call();

  // Returns true if the kernel will repeat the current call after ESTALE. Afterwards the retry is used.
  bool use_retry();
  void record_stale_reply(TimePoint now);
  // Returns true if the current LOOKUP may belong to a retry, so that its file must stay alive until OPEN.
  bool may_retain_file() const { return retained_lookup_count_ > 0; }
  // Returns an event that is set once the thread has closed or removed a file, so no OPEN follows the LOOKUP.
  std::shared_ptr<Event> count_retained_file();
  // Returns the error for the target lookup of a rename whose source is gone. After ESTALE the kernel looks
  // the source up again. After ENOENT it leaves the decision to the RENAME request.
  Status refuse_rename_target(bool is_directory);

  // The current LOOKUP has found `directory` in a new parent, which gives ESTALE if the kernel's rename locks
  // are busy. `update` is set once its entry is there.
  void record_moved_directory(NodeId directory, std::shared_ptr<Event> update);
  // For a GETATTR of `node`. Returns that event if the request may begin a retry, and otherwise null.
  std::shared_ptr<Event> take_directory_update(NodeId node);

  // The current rename fails with ESTALE. Its retry has to wait for the MovePermit before it takes a lock.
  void request_move_permit() { needs_move_permit_ = true; }
  bool take_move_permit_request() { return std::exchange(needs_move_permit_, false); }
  // Keeps `permit` for as long as the thread's requests can belong to a rename or an rmdir.
  void set_move_permit(std::shared_ptr<fs::MovePermit> permit) { move_permit_ = std::move(permit); }
  std::shared_ptr<fs::MovePermit> take_move_permit() { return std::move(move_permit_); }
  const std::shared_ptr<fs::MovePermit>& get_move_permit() const { return move_permit_; }
  bool has_move_permit() const { return move_permit_ != nullptr; }

 private:
  TimePoint request_time_;
  bool has_pending_request_ = false;
  // The last time at which the thread may have used a retry.
  TimePoint retry_time_ = TimePoint::min();
  int retained_lookup_count_ = 0;
  std::shared_ptr<Event> retention_ended_;
  // The current lookups get ESTALE. The kernel ignores the error of the first if it has a cached entry.
  bool is_refusing_lookups_ = false;
  NodeId moved_directory_ = 0;
  std::shared_ptr<Event> directory_update_;
  bool needs_move_permit_ = false;
  std::shared_ptr<fs::MovePermit> move_permit_;
};

struct CompletedLookup {
  Location location;
  // 0 after a failure.
  NodeId result = 0;
  // The arrival of the request.
  TimePoint time = TimePoint::min();
};

// What the previous requests of one application thread say about its next one.
struct ThreadState {
  // Precedes the other methods for each request, and sets request.follows_capability_check.
  void begin_request(Request& request, TimePoint now);
  // Records that the reply to the current request changes the cached size or the entry of `node`.
  UnappliedReply& add_unapplied_reply(const Request& request, KernelNode& node, SizeEffect effect);
  // Precedes a reply with ESTALE.
  void record_stale_reply(const Request& request, TimePoint now);
  // Returns the preceding LOOKUP of a name other than `target` if no other request lies between, or null.
  // Only rename looks up two names without a permission check between them, but see
  // KernelNode::may_hide_permission_check.
  const CompletedLookup* find_rename_source(const Location& target) const;
  void record_lookup(CompletedLookup lookup);
  // Returns an event that is set at the thread's next request, by which time it has applied this reply.
  std::shared_ptr<Event> get_next_request_event();

  CallState call;
  CallRetry retry;
  // The last request read security.capability of this node id.
  NodeId capability_check = 0;
  CompletedLookup last_lookup;
  CompletedLookup previous_lookup;
  // How many of these two have been followed by lookups only.
  int adjacent_lookup_count = 0;
  // The previous request was last_lookup.
  bool follows_lookup = false;
  // The result of the last CREATE, until the next GETATTR.
  NodeId created_node = 0;
  // These two were the lookups of one rename.
  bool was_rename_target = false;
  // The current lookups get ESTALE, because they may be for a rename whose source the kernel had cached.
  bool has_hidden_rename_source = false;
  TimePoint previous_request_time;
  std::shared_ptr<Event> next_request;
  // From NodeTable::advance_sequence, at the last GETATTR.
  uint64_t path_step_sequence = 0;
  // Held after a failed lookup of a directory's entry.
  std::shared_ptr<EntryLookups> entry_lookups;
  // Only a rename uses the second, for the directory that it has found at its target.
  std::array<UnappliedReply, 2> unapplied_replies;
};

}  // namespace gyrefs::fuse
