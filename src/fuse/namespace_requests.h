#pragma once

#include "fuse/open_requests.h"
#include "fuse/rename_serializer.h"

namespace gyrefs::fuse {

// Serves the requests that read or change directories and symbolic links.
class NamespaceRequests {
 public:
  NamespaceRequests(const SessionContext& context, OpenRequests& opens, RenameSerializer& renames)
      : context_(context), opens_(opens), renames_(renames) {}

  Task<Reply> look_up_entry(const Request& request);
  // MKNOD, MKDIR and SYMLINK.
  Task<Reply> create_entry(const Request& request);
  Task<Reply> create_and_open_file(const Request& request);
  Task<Reply> link_entry(const Request& request);
  // UNLINK and RMDIR.
  Task<Reply> remove_entry(const Request& request);
  Task<Reply> rename_entry(const Request& request);
  Task<Reply> read_directory(const Request& request);
  Task<Reply> read_symlink(const Request& request);

 private:
  Task<Result<NodeReference>> look_up_node(const Request& request);
  void retire_replaced_directory(const Request& request, const Location& location);
  Task<Result<fs::Attributes>> look_up_and_retain(const Request& request);
  // Returns true if the lookup of `target` is for a rename that the kernel would wrongly skip. Fails if the
  // source of the rename is gone.
  Task<Result<bool>> check_rename_target(const Request& request, InodeId target);
  Task<bool> is_creation_at_moved_directory(const Request& request, InodeId inode);
  NodeReference add_lookup(const Request& request, const fs::Attributes& attributes, bool needs_private_id);
  Reply make_created_entry_reply(const Request& request, const fs::Attributes& attributes, std::string name);

  SessionContext context_;
  OpenRequests& opens_;
  RenameSerializer& renames_;
};

}  // namespace gyrefs::fuse
