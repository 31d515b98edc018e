#pragma once

#include "fuse/requests/handlers.h"

namespace gyrefs::fuse {

// How a request depends on the refresh of its inode. See docs/internals/lapses.md.
enum class RequestClass : uint8_t {
  // It is repeated after any change of the incarnation, even if it has succeeded.
  kQuery,
  // Its handler may have an effect, so it waits for the refresh where it is: see Request::wait_for_refresh.
  kChange,
  // It releases locks or handles, or the daemon answers it alone. It never waits for the refresh.
  kImmediate,
};

RequestClass classify_request(const Request& request);

// Refreshes what the kernel has cached of each open inode, once in each incarnation.
// After an expulsion it also gives the read-only files new handles, so that running programs, mappings and
// readers continue. Inode ids are never reused, so a file that can still be opened is the same file.
class FileReopener {
 public:
  explicit FileReopener(const HandlerContext& context) : context_(context), tasks_(context.tasks) {}

  // Starts to refresh all open inodes if the incarnation has changed.
  void start_reopening();
  // True until the current incarnation has refreshed the inodes of `request`.
  bool has_pending_refresh(const Request& request) { return find_job(request) != nullptr; }
  // Waits while has_pending_refresh is true. Returns false after `deadline`.
  Task<bool> wait_for_refresh(const Request& request, TimePoint deadline);

  // Returns handle_request(), called once the locks of the mount are reclaimed and the inodes of `request`
  // are refreshed. Until its deadline, it repeats a query during which the incarnation has changed, and any
  // other request for a read-only file that an expulsion has failed.
  template <typename Function>
  Task<Reply> run_request(Request& request, Function handle_request) {
    while (true) {
      CO_RETURN_IF_ERROR(
          co_await (request.cancellation != nullptr ? admit_lock_wait(request) : admit_request(request)));
      if (has_failed_files(request)) CO_RETURN_IF_ERROR(co_await refuse_descriptor_call(request));
      const Incarnation incarnation = incarnation_;
      const Incarnation session = context_.node.get_session();
      Reply reply = co_await handle_request();
      // After an expulsion during the request, the next holder of a lost lock may have written the result.
      if (reply.ok() && request.has_opcode(FUSE_READ, FUSE_READDIR, FUSE_READLINK, FUSE_LSEEK, FUSE_GETXATTR,
                                           FUSE_LISTXATTR))
        CO_RETURN_IF_ERROR(co_await context_.lock_holders.admit_request(request));
      const bool is_interrupted = incarnation != context_.node.get_incarnation() ||
                                  session != context_.node.get_session() || has_pending_refresh(request);
      if (!is_interrupted || !should_repeat(request, reply)) co_return reply;
      if (context_.runtime.get_time() >= request.deadline) co_return make_error(EIO, "the call timed out");
      context_.count_event("repeated_request_count");
    }
  }

 private:
  // Makes all open files fail for good, and retires the node ids, if fs::Node::get_history_change_count has
  // risen.
  void fail_files_of_other_history();
  Task<Status> admit_request(const Request& request);
  // For a SETLKW, which waits without a timeout, and fails with EINTR after its cancellation.
  Task<Status> admit_lock_wait(Request& request);
  // True if `request` changes an attribute of an inode with a file that an expulsion has failed.
  bool has_failed_files(const Request& request) const;
  bool is_failed_file(uint64_t number) const;
  // Fails with EIO if the system call of `request` takes a failed descriptor. The request does not name that.
  Task<Status> refuse_descriptor_call(const Request& request);
  bool should_repeat(const Request& request, const Reply& reply) const;
  // Returns the event for the end of a job that `request` has to wait for, or null.
  std::shared_ptr<Event> find_job(const Request& request);
  // Returns the files of `inode` that the current incarnation has to reopen or refresh.
  std::vector<uint64_t> select_files(InodeId inode);
  Task<> run_job(InodeId inode);
  Task<Status> refresh_inode(InodeId inode);
  // Gives the file `number` a handle of the current session, unless it can only write.
  Task<Status> renew_handle(uint64_t number, std::optional<fs::FileHandle>& new_handle);
  void record_refresh(OpenFileTable::OpenFile& file, std::optional<fs::FileHandle> new_handle,
                      const Result<fs::FileClaim>& claim, const fs::Attributes& attributes);
  Task<> correct_attributes(fs::Attributes attributes);

  const HandlerContext& context_;
  // Jobs have been started for all files that are not of this incarnation.
  Incarnation incarnation_ = kNoIncarnation;
  uint64_t history_change_count_ = 0;
  // The inodes that are being refreshed, each with the event for the end of its job.
  std::map<InodeId, std::shared_ptr<Event>> jobs_;
  // Each running correction polls.
  Semaphore correction_slots_{64};
  TaskGroup tasks_;
};

}  // namespace gyrefs::fuse
