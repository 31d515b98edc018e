#include "bench/history/recorder.h"

#include <spdlog/fmt/fmt.h>

#include <random>

namespace gyrefs::bench {
namespace {

WallTime get_wall_time() { return Duration(std::chrono::system_clock::now().time_since_epoch()).count(); }

}  // namespace

Recorder::Recorder(const File& output, const std::string& client_name) : output_(output) {
  std::random_device device;
  const uint64_t client_id =
      std::uniform_int_distribution<uint64_t>(1, (kInfinity >> kSequenceBitCount) - 1)(device);
  last_id_ = client_id << kSequenceBitCount;
  append_line(format_client_line(client_id, client_name));
}

Operation Recorder::make_operation(OperationKind kind, std::string file, uint64_t offset, uint64_t count) {
  return {.id = ++last_id_, .kind = kind, .file = std::move(file), .offset = offset, .count = count};
}

Status Recorder::record(Operation& operation, const std::function<Status()>& call) {
  operation.begin_time = get_wall_time();
  append_line(format_request_line(operation));
  Status status = call();
  operation.end_time = get_wall_time();
  operation.error_number = get_error_number(status);
  append_line(format_result_line(operation));
  return status;
}

Status Recorder::record(OperationKind kind, std::string file, const std::function<Status()>& call) {
  Operation operation = make_operation(kind, std::move(file));
  return record(operation, call);
}

void Recorder::append_line(const std::string& line) {
  const Status status = output_.append(line);
  if (status.ok()) return;
  fmt::print(stderr, "gyrefs: {}\n", std::string(status.message()));
  std::_Exit(EXIT_FAILURE);
}

}  // namespace gyrefs::bench
