#include "cli/command.h"

#include "base/console_output.h"
#include "cli/value_parser.h"

namespace gyrefs::cli {
namespace {

CLI::Validator make_transform(const std::function<Result<uint64_t>(std::string_view)>& parse) {
  const auto transform = [parse](std::string& text) {
    const Result<uint64_t> value = parse(text);
    if (value.ok()) text = std::to_string(*value);
    return std::string(value.status().message());
  };
  return {transform, ""};
}

}  // namespace

bool report_status(Status status) {
  status.Update(flush_output());
  if (!status.ok()) print_diagnostic("gyrefs: {}\n", std::string(status.message()));
  return status.ok();
}

void set_action(CLI::App& command, std::function<Status()> action) {
  command.callback([action = std::move(action)] {
    if (!report_status(action())) throw CLI::RuntimeError(EXIT_FAILURE);
  });
}

void add_config_argument(CLI::App& command, std::string& config_path) {
  command.add_option("CONFIG", config_path, "The cluster's TOML configuration file")->required();
}

CLI::Validator make_size_transform() { return make_transform(parse_size); }

CLI::Validator make_microseconds_transform() {
  return make_transform([](std::string_view text) -> Result<uint64_t> {
    ASSIGN_OR_RETURN(const Duration duration, parse_duration(text));
    return std::chrono::ceil<std::chrono::microseconds>(duration).count();
  });
}

}  // namespace gyrefs::cli
