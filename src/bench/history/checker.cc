#include "bench/history/checker.h"

#include <spdlog/fmt/fmt.h>

#include "bench/history/file_history.h"

namespace gyrefs::bench {
namespace {

bool is_permitted_error(const Operation& operation) {
  // While its mount is absent, the directory of the run is missing.
  if (operation.error_number == ENOENT) return operation.file.empty();
  constexpr std::array kPermittedErrors{0, EIO, ENOTCONN, ECONNABORTED, ENOSPC};
  return std::ranges::count(kPermittedErrors, operation.error_number) > 0;
}

void check_call(const Operation& operation, std::vector<Violation>& violations) {
  if (!operation.end_time || operation.kind == OperationKind::kFinalPass) return;
  const WallTime latency = *operation.end_time - operation.begin_time;
  if (latency > kMaxStall.count()) {
    violations.push_back({Promise::kP5, &operation, fmt::format("stalled for {:.1f} s", latency / 1e9)});
  }
  if (!is_permitted_error(operation)) {
    violations.push_back({Promise::kP5, &operation, "no fault explains this error"});
  }
}

}  // namespace

std::vector<Violation> find_violations(const History& history, const CheckOptions& options) {
  std::vector<Violation> violations;
  std::map<std::string, std::vector<const Operation*>> operations_by_file;
  for (const Operation& operation : history.operations) {
    check_call(operation, violations);
    operations_by_file[operation.file].push_back(&operation);
  }
  for (auto& [file, operations] : operations_by_file) {
    std::ranges::sort(operations, {}, &Operation::begin_time);
    const FileHistory file_history(operations, options, violations);
    check_contents(file_history);
    check_sizes(file_history);
  }
  std::ranges::sort(violations, {},
                    [](const Violation& violation) { return violation.operation->begin_time; });
  return violations;
}

bool has_final_pass(const History& history) {
  WallTime last_mutation_time = 0;
  WallTime last_pass_time = 0;
  for (const Operation& operation : history.operations) {
    if (operation.is_mutation()) {
      last_mutation_time = std::max(last_mutation_time, operation.end_time.value_or(operation.begin_time));
    } else if (operation.kind == OperationKind::kFinalPass && operation.has_succeeded()) {
      last_pass_time = std::max(last_pass_time, operation.begin_time);
    }
  }
  return last_pass_time > last_mutation_time;
}

}  // namespace gyrefs::bench
