#pragma once

#include "fuse/requests/handlers.h"

namespace gyrefs::fuse {

// Gives the read-only files of an expelled incarnation new handles, so that running programs, mappings and
// readers continue. Inode ids are never reused, so a file that can still be opened is the same file.
// After a lapse the handles stay valid, and it only refreshes what the kernel has cached of readable files.
class FileReopener {
 public:
  explicit FileReopener(const HandlerContext& context) : context_(context), tasks_(context.tasks) {}

  // Starts to reopen all files if the incarnation has changed.
  void start_reopening();

  // Returns handle_request(), called once the locks of the mount are reclaimed and the files of the request's
  // inode are reopened. A request that only reads such a file is repeated after an expulsion, until its
  // deadline.
  template <typename Function>
  Task<Reply> run_request(const Request& request, Function handle_request) {
    while (true) {
      CO_RETURN_IF_ERROR(co_await context_.lock_holders.admit_request(request));
      for (start_reopening(); jobs_.contains(request.inode); start_reopening()) {
        if (!co_await job_finished_.wait_until(request.deadline))
          co_return make_error(EIO, "the file was not reopened in time after an expulsion");
      }
      if (has_failed_files(request)) CO_RETURN_IF_ERROR(co_await refuse_descriptor_call(request));
      const Incarnation incarnation = incarnation_;
      const Incarnation session = context_.node.get_session();
      Reply reply = co_await handle_request();
      // After an expulsion during the request, the next holder of a lost lock may have written the result.
      if (reply.ok() && request.has_opcode(FUSE_READ, FUSE_READDIR, FUSE_READLINK, FUSE_LSEEK, FUSE_GETXATTR,
                                           FUSE_LISTXATTR))
        CO_RETURN_IF_ERROR(co_await context_.lock_holders.admit_request(request));
      const bool is_interrupted =
          incarnation != context_.node.get_incarnation() || session != context_.node.get_session();
      if (reply.ok() || !is_interrupted || !is_repeatable(request)) co_return reply;
    }
  }

 private:
  // True if `request` changes an attribute of an inode with a file that an expulsion has failed.
  bool has_failed_files(const Request& request) const;
  bool is_failed_file(uint64_t number) const;
  // Fails with EIO if the system call of `request` takes a failed descriptor. The request does not name that.
  Task<Status> refuse_descriptor_call(const Request& request);
  bool is_repeatable(const Request& request) const;
  // Returns the files of `inode` that the current incarnation has to reopen or refresh.
  std::vector<uint64_t> select_files(InodeId inode);
  Task<> run_job(InodeId inode);
  Task<Status> reopen_file(uint64_t number);
  // Returns the newest handle of the file if it has outlasted a lapse.
  Task<std::optional<fs::FileHandle>> find_inherited_handle(uint64_t number);

  const HandlerContext& context_;
  // Jobs have been started for all files that are not of this incarnation.
  Incarnation incarnation_ = kNoIncarnation;
  // The inodes whose files are being reopened.
  std::set<InodeId> jobs_;
  Condition job_finished_;
  TaskGroup tasks_;
};

}  // namespace gyrefs::fuse
