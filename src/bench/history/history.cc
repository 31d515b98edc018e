#include "bench/history/history.h"

#include <spdlog/fmt/fmt.h>

#include <cstring>
#include <fstream>
#include <nlohmann/json.hpp>
#include <unordered_map>

namespace gyrefs::bench {
namespace {

using Json = nlohmann::json;

constexpr std::array kKindNames{"write", "append", "rename", "truncate",     "read",      "stat",
                                "sync",  "open",   "lock",   "private_call", "final_pass"};
// Bounds each offset, count and time, so that sums of them cannot overflow.
constexpr uint64_t kMaxNumber = uint64_t{1} << 62;
constexpr Duration kMaxClockOffset = std::chrono::hours(24);

// The leading line end separates the line from an incomplete one.
std::string format_line(const Json& object) {
  return "\n" + object.dump(-1, ' ', false, Json::error_handler_t::replace);
}

uint64_t get_number(const Json& value) {
  if (!value.is_number_unsigned() || value >= kMaxNumber)
    throw std::out_of_range(value.dump() + " is not a number in [0, 2^62)");
  return value;
}

// Its functions throw std::exception for an object that is not a valid line.
class HistoryParser {
 public:
  explicit HistoryParser(History& history) : history_(history) {}

  void parse_line(const Json& line) {
    if (line.contains("client")) {
      history_.client_names[line["client"]] = line.at("name");
    } else if (line.contains("min_clock_offset")) {
      parse_clock_offset(line);
    } else if (line.contains("kind")) {
      parse_request(line);
    } else {
      parse_result(line);
    }
  }

  void finish_file() {
    const size_t first_index = std::exchange(first_index_of_file_, history_.operations.size());
    if (clock_offsets_.empty()) return;
    const auto [min_offset, max_offset] = std::ranges::minmax(std::exchange(clock_offsets_, {}));
    for (Operation& operation : std::span(history_.operations).subspan(first_index)) {
      operation.begin_time += min_offset;
      if (operation.end_time) *operation.end_time += max_offset;
    }
  }

 private:
  void parse_clock_offset(const Json& line) {
    for (const char* key : {"min_clock_offset", "max_clock_offset"}) {
      const Json& offset = line.at(key);
      if (!offset.is_number_integer() || std::abs(offset.get<double>()) > kMaxClockOffset.count())
        throw std::out_of_range(
            fmt::format("{} {} is not a whole number of ns within 24 h", key, offset.dump()));
      clock_offsets_.push_back(offset);
    }
  }

  void parse_request(const Json& line) {
    const auto kind_name = std::ranges::find(kKindNames, line["kind"].get<std::string>());
    if (kind_name == kKindNames.end()) throw std::invalid_argument("unknown kind " + line["kind"].dump());
    Operation operation{.id = line.at("id"),
                        .kind = static_cast<OperationKind>(kind_name - kKindNames.begin()),
                        .file = line.at("file"),
                        .offset = get_number(line.at("offset")),
                        .count = get_number(line.at("count")),
                        .begin_time = static_cast<WallTime>(get_number(line.at("begin")))};
    if (line.contains("predecessor")) operation.predecessor_id = line["predecessor"].get<uint64_t>();
    if (!history_.client_names.contains(operation.get_client_id()))
      throw std::invalid_argument(fmt::format("unknown client of operation {}", operation.id));
    if (!indices_.emplace(operation.id, history_.operations.size()).second)
      throw std::invalid_argument(fmt::format("duplicate operation {}", operation.id));
    history_.operations.push_back(std::move(operation));
  }

  void parse_result(const Json& line) {
    const auto index = indices_.find(line.at("id"));
    if (index == indices_.end()) throw std::invalid_argument("no request has the id " + line["id"].dump());
    Operation& operation = history_.operations[index->second];
    operation.end_time = get_number(line.at("end"));
    operation.error_number = line.at("error");
    operation.size = get_number(line.at("size"));
    for (const Json& run : line.at("runs")) {
      operation.runs.push_back({run.at(0), get_number(run.at(1)), get_number(run.at(2))});
    }
  }

  History& history_;
  std::unordered_map<uint64_t, size_t> indices_;
  size_t first_index_of_file_ = 0;
  std::vector<WallTime> clock_offsets_;
};

}  // namespace

std::string get_kind_name(OperationKind kind) { return kKindNames[static_cast<size_t>(kind)]; }

std::string Operation::to_string() const {
  const char* outcome = !end_time ? "unfinished" : error_number == 0 ? "ok" : std::strerror(error_number);
  return fmt::format("{} {} (cells {}+{}, time {:.6f} to {:.6f}, {})", get_kind_name(kind), id, offset, count,
                     begin_time / 1e9, end_time.value_or(0) / 1e9, outcome);
}

std::string format_client_line(uint64_t client_id, const std::string& name) {
  return format_line({{"client", client_id}, {"name", name}});
}

std::string format_request_line(const Operation& operation) {
  Json line{{"id", operation.id},       {"kind", get_kind_name(operation.kind)},
            {"file", operation.file},   {"offset", operation.offset},
            {"count", operation.count}, {"begin", operation.begin_time}};
  if (operation.predecessor_id) line["predecessor"] = *operation.predecessor_id;
  return format_line(line);
}

std::string format_result_line(const Operation& operation) {
  Json runs = Json::array();
  for (const CellRun& run : operation.runs) runs.push_back({run.write_id, run.first_index, run.count});
  return format_line({{"id", operation.id},
                      {"end", *operation.end_time},
                      {"error", operation.error_number},
                      {"size", operation.size},
                      {"runs", std::move(runs)}});
}

Result<History> load_history(const std::vector<std::filesystem::path>& paths) {
  History history;
  HistoryParser parser(history);
  for (const std::filesystem::path& path : paths) {
    std::ifstream input(path);
    if (!input) return make_error(errno, fmt::format("open {}: {}", path.string(), std::strerror(errno)));
    std::string text;
    for (size_t line_number = 1; std::getline(input, text); ++line_number) {
      if (text.empty()) continue;
      const Json line = Json::parse(text, nullptr, false);
      try {
        if (line.is_discarded()) {
          ++history.incomplete_line_count;
        } else {
          parser.parse_line(line);
        }
      } catch (const std::exception& error) {
        return make_error(EINVAL, fmt::format("{}:{}: {}", path.string(), line_number, error.what()));
      }
    }
    parser.finish_file();
  }
  if (history.operations.empty()) return make_error(EINVAL, "the history files contain no operation");
  return history;
}

}  // namespace gyrefs::bench
