#include <spdlog/fmt/fmt.h>

#include "base/console_output.h"
#include "cli/command.h"
#include "cli/report_format.h"
#include "fuse/channel/query.h"

namespace gyrefs::cli {
namespace {

struct InspectOptions {
  std::string path;
  uint64_t offset = 0;
  bool prints_json = false;
};

void print_tokens(const Json& report) {
  if (report["tokens"].empty()) return;
  std::vector<TableRow> rows{{"TOKEN", "HOLDER", "MODE", "SPAN", "RANGES"}};
  for (const Json& token : report["tokens"]) {
    rows.push_back({format_text(token["kind"]), format_text(token["name"]), format_text(token["mode"]),
                    format_range(token), format_text(token["range_count"])});
  }
  print_output("\n");
  print_table(rows);
  const size_t omitted_count = report["token_count"].get<size_t>() - report["tokens"].size();
  if (omitted_count > 0) print_output("{} more tokens are omitted\n", omitted_count);
}

void print_layout(const Json& report) {
  if (report["layout"].empty()) return;
  std::vector<TableRow> rows{{"OFFSET", "LENGTH", "REGION", "DATA DISKS", "PARITY DISKS"}};
  for (const Json& mapping : report["layout"]) {
    rows.push_back({format_text(mapping["offset"]), format_text(mapping["length"]),
                    mapping["region"].is_null() ? "inline" : format_text(mapping["region"]),
                    format_text(mapping["data_disks"]), format_text(mapping["parity_disks"])});
  }
  print_output("\n");
  print_table(rows);
  if (!report["next_offset"].is_null()) {
    print_output("The layout continues with --offset {}\n", format_text(report["next_offset"]));
  }
}

Status print_inspection(const InspectOptions& options) {
  ASSIGN_OR_RETURN(
      const std::string text,
      query_mount(options.path, fmt::format("{}{}", kInspectionAttributePrefix, options.offset)));
  const Json report = Json::parse(text);
  if (options.prints_json) {
    print_json(report);
    return {};
  }
  print_table({{"Inode", format_text(report["inode"])},
               {"Metanode", format_text(report["metanode"])},
               {"Token server", format_text(report["token_server"])}});
  print_tokens(report);
  print_layout(report);
  return {};
}

}  // namespace

void add_inspect_command(CLI::App& parent) {
  CLI::App& command =
      *parent.add_subcommand("inspect", "Show the metanode, token holders and layout of a file");
  const auto options = std::make_shared<InspectOptions>();
  command.add_option("PATH", options->path, "A file or directory in a mount")->required();
  command.add_option("--offset", options->offset, "Show the layout from this file offset on")
      ->transform(make_size_transform())
      ->type_name("SIZE");
  command.add_flag("--json", options->prints_json, "Print JSON");
  set_action(command, [options] { return print_inspection(*options); });
}

}  // namespace gyrefs::cli
