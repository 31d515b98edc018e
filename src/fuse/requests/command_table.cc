#include "fuse/requests/command_table.h"

#include <absl/cleanup/cleanup.h>
#include <absl/strings/numbers.h>

#include "fuse/channel/query.h"

namespace gyrefs::fuse {

Status CommandTable::start_command(uint64_t id, Task<Status> command) {
  if (id == 0 || !commands_.try_emplace(id, std::make_shared<Command>()).second) return make_error(EINVAL);
  environment_.tasks->spawn(run_command(id, std::move(command)));
  return {};
}

Task<> CommandTable::run_command(uint64_t id, Task<Status> command) {
  {
    const std::shared_ptr<Command> entry = commands_.at(id);
    const absl::Cleanup finish_command = [entry] { entry->finished.set(); };
    entry->status = co_await std::move(command);
  }
  // A query is repeated after a lapse, so the result outlasts its first answer.
  co_await environment_.runtime.sleep_for(2 * environment_.config.operation_timeout);
  commands_.erase(id);
}

Task<Result<std::string>> CommandTable::wait_for_result(std::string suffix) {
  uint64_t id = 0;
  if (!absl::SimpleAtoi(suffix.substr(kResultInfix.size()), &id) || !commands_.contains(id))
    co_return make_error(ESRCH);
  const std::shared_ptr<Command> command = commands_.at(id);
  co_await command->finished.wait();
  if (!command->status) co_return make_error(EIO);
  co_return std::to_string(get_error_number(*command->status));
}

}  // namespace gyrefs::fuse
