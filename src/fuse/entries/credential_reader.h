#pragma once

#include "fs/credentials.h"
#include "fuse/caller/caller_thread.h"

namespace gyrefs::fuse {

// Parses the content of /proc/TID/status. Returns the file system ids, the groups and the capabilities.
Result<fs::Credentials> parse_thread_status(const std::string& text);
// Parses the content of /proc/TID/uid_map or gid_map of a thread in another user namespace, and returns the
// mapped ids of this one.
std::vector<Range> parse_id_map(const std::string& text);

// Supplies the members of Credentials that a request lacks. Copied freely.
class CredentialReader {
 public:
  // Reads the sysctl settings, and the user namespace of this process.
  CredentialReader();

  // Returns the credentials of `thread` itself. The kernel may have overridden them for the request.
  Result<fs::Credentials> read_credentials(const CallerThread& thread) const;
  // For a caller that /proc does not describe: no supplementary group, and capabilities only for root.
  fs::Credentials assume_credentials(uint32_t user_id, uint32_t group_id) const;

 private:
  void apply_settings(fs::Privileges& privileges) const;

  fs::Privileges settings_;
  std::string own_user_id_map_;
};

}  // namespace gyrefs::fuse
