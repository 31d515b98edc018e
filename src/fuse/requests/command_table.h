#pragma once

#include <map>
#include <string_view>

#include "base/result.h"
#include "runtime/environment.h"

namespace gyrefs::fuse {

// The commands for quotas and snapshots that run on this mount. Linux holds the lock of a directory during
// setxattr, so that call only starts a command, and getxattr waits for it. See query.h.
class CommandTable {
 public:
  explicit CommandTable(const Environment& environment) : environment_(environment) {}

  // Fails with EINVAL if `id` is 0 or in use.
  Status start_command(uint64_t id, Task<Status> command);
  // Answers the query whose name ends with `suffix`, which is kResultInfix and the id of a command.
  Task<Result<std::string>> wait_for_result(std::string suffix);

 private:
  struct Command {
    Event finished;
    // Stays empty if a shutdown cancels the command, whose outcome is then unknown.
    std::optional<Status> status;
  };

  Task<> run_command(uint64_t id, Task<Status> command);

  Environment environment_;
  std::map<uint64_t, std::shared_ptr<Command>> commands_;
};

}  // namespace gyrefs::fuse
