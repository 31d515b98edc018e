#include "cli/report_format.h"

#include <absl/strings/ascii.h>
#include <absl/strings/escaping.h>
#include <pwd.h>
#include <spdlog/fmt/fmt.h>

#include "base/console_output.h"

namespace gyrefs::cli {

Json encode_seconds(Duration duration) { return static_cast<double>(duration / 1ms) / 1000; }

Json find_user_name(uint32_t user_id) {
  // NOLINTNEXTLINE(concurrency-mt-unsafe): one thread of a command builds its report.
  const passwd* const entry = getpwuid(user_id);
  return entry == nullptr ? Json() : Json(entry->pw_name);
}

void print_json(const Json& report, bool is_compact) {
  print_output("{}\n", report.dump(is_compact ? -1 : 2, ' ', false, Json::error_handler_t::replace));
}

void print_table(const std::vector<TableRow>& rows) {
  std::vector<size_t> widths(rows.front().size());
  for (const TableRow& row : rows) {
    for (size_t column = 0; column < row.size(); ++column)
      widths[column] = std::max(widths[column], row[column].size());
  }
  for (const TableRow& row : rows) {
    std::string line;
    for (size_t column = 0; column < row.size(); ++column) {
      line += row[column] + std::string(widths[column] + 2 - row[column].size(), ' ');
    }
    absl::StripTrailingAsciiWhitespace(&line);
    print_output("{}\n", line);
  }
}

std::string format_text(const Json& value) {
  if (value.empty()) return "-";
  if (value.is_string()) return absl::Utf8SafeCEscape(value.get<std::string>());
  if (!value.is_array()) return value.dump();
  std::vector<std::string> elements;
  for (const Json& element : value) elements.push_back(format_text(element));
  return fmt::to_string(fmt::join(elements, ", "));
}

std::string format_bytes(const Json& byte_count) {
  if (byte_count.is_null()) return "-";
  constexpr std::string_view kUnitPrefixes = "KMGTPE";
  double value = byte_count;
  size_t power = 0;
  for (; value >= kKiB; ++power) value /= kKiB;
  return power == 0 ? fmt::format("{} B", value)
                    : fmt::format("{:.1f} {}iB", value, kUnitPrefixes[power - 1]);
}

std::string format_seconds(const Json& seconds) {
  return seconds.is_null() ? "-" : fmt::format("{:.1f} s", seconds.get<double>());
}

std::string format_range(const Json& entry) {
  if (entry.at("begin").is_null()) return "-";
  return fmt::format("[{}, {})", entry.at("begin").dump(),
                     entry.at("end").is_null() ? "inf" : entry.at("end").dump());
}

}  // namespace gyrefs::cli
