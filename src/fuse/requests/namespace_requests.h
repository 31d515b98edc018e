#pragma once

#include "fuse/entries/rename_serializer.h"
#include "fuse/requests/open_requests.h"

namespace gyrefs::fuse {

// Serves the requests that read or change directories and symbolic links, except LOOKUP.
class NamespaceRequests {
 public:
  NamespaceRequests(const SessionContext& context, OpenRequests& opens, RenameSerializer& renames)
      : context_(context), opens_(opens), renames_(renames) {}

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
  // Returns the node that the last lookup of the thread has found at `location`, or null.
  NodeReference find_removed_node(const Request& request, const Location& location);
  // Returns the result of `change`, which removes or replaces the entry at `location`.
  Task<Status> run_removal(const Request& request, Location location, Task<Status> change);
  Task<Reply> make_created_entry_reply(const Request& request, fs::Attributes attributes, std::string name);

  SessionContext context_;
  OpenRequests& opens_;
  RenameSerializer& renames_;
};

}  // namespace gyrefs::fuse
