#include "bench/history/check_report.h"

#include <spdlog/fmt/fmt.h>

#include <cstring>
#include <nlohmann/json.hpp>

#include "bench/file.h"

namespace gyrefs::bench {
namespace {

// strerrorname_np needs glibc 2.32.
std::string get_error_name(int error_number) {
  static const std::map<int, std::string> kNames{
      {EACCES, "EACCES"}, {EAGAIN, "EAGAIN"}, {EBADF, "EBADF"},       {ECONNABORTED, "ECONNABORTED"},
      {EEXIST, "EEXIST"}, {EINTR, "EINTR"},   {EINVAL, "EINVAL"},     {EIO, "EIO"},
      {ENOENT, "ENOENT"}, {ENOSPC, "ENOSPC"}, {ENOTCONN, "ENOTCONN"}, {ESTALE, "ESTALE"}};
  const auto entry = kNames.find(error_number);
  return entry != kNames.end() ? entry->second : std::to_string(error_number);
}

using Json = nlohmann::json;

constexpr size_t kMaxPrintedViolationCount = 20;

struct ClientSummary {
  uint64_t operation_count = 0;
  uint64_t unfinished_count = 0;
  uint64_t written_size = 0;
  std::map<std::string, uint64_t> error_counts;
  double longest_stall_seconds = 0;
  // The start of each call that took at least one second, and its latency.
  std::vector<std::pair<double, double>> stalls;
};

void to_json(Json& output, const ClientSummary& client) {
  output = {{"operation_count", client.operation_count},
            {"unfinished_count", client.unfinished_count},
            {"written_size", client.written_size},
            {"error_counts", client.error_counts},
            {"longest_stall_seconds", client.longest_stall_seconds},
            {"stalls", client.stalls}};
}

Json describe_distribution(std::vector<double> samples) {
  std::ranges::sort(samples);
  const auto get_quantile = [&](double fraction) { return samples[(samples.size() - 1) * fraction]; };
  return {{"count", samples.size()},
          {"p50", get_quantile(0.5)},
          {"p99", get_quantile(0.99)},
          {"p99.9", get_quantile(0.999)},
          {"maximum", samples.back()}};
}

void add_call_statistics(const History& history, Json& report) {
  std::map<std::string, ClientSummary> clients;
  std::map<std::string, std::vector<double>> latencies;
  for (const Operation& operation : history.operations) {
    if (operation.kind == OperationKind::kFinalPass) continue;
    ClientSummary& client = clients[history.client_names.at(operation.get_client_id())];
    ++client.operation_count;
    if (!operation.end_time) {
      ++client.unfinished_count;
      continue;
    }
    if (operation.error_number != 0) {
      ++client.error_counts[get_error_name(operation.error_number)];
    } else if (operation.is_mutation()) {
      client.written_size += operation.count * kCellSize;
    }
    const double latency = (*operation.end_time - operation.begin_time) / 1e9;
    latencies[get_kind_name(operation.kind)].push_back(latency);
    client.longest_stall_seconds = std::max(client.longest_stall_seconds, latency);
    if (latency >= 1) client.stalls.emplace_back(operation.begin_time / 1e9, latency);
  }
  for (const auto& [name, client] : clients) {
    latencies["longest_per_client"].push_back(client.longest_stall_seconds);
  }
  report["clients"] = clients;
  report["latency_seconds"] = Json::object();
  for (auto& [name, samples] : latencies) {
    report["latency_seconds"][name] = describe_distribution(std::move(samples));
  }
}

void add_violations(const History& history, const std::vector<Violation>& violations, Json& report) {
  std::map<std::string, uint64_t> counts{{"P1", 0}, {"P2", 0}, {"P3", 0}, {"P4", 0}, {"P5", 0}};
  report["violations"] = Json::array();
  for (const auto& [promise, operation, cause] : violations) {
    const std::string name = fmt::format("P{}", static_cast<int>(promise));
    ++counts[name];
    if (report["violations"].size() == kMaxPrintedViolationCount) continue;
    report["violations"].push_back(fmt::format("{}: {}: {}: {}: {}", name,
                                               history.client_names.at(operation->get_client_id()),
                                               operation->file, operation->to_string(), cause));
  }
  report["violation_counts"] = counts;
}

void print_text(const Json& report) {
  for (const std::string violation : report["violations"]) fmt::print("{}\n", violation);
  for (const auto& [name, client] : report["clients"].items()) {
    fmt::print("{}: {} operations, {} unfinished, {} MB written, longest stall {:.3f} s, errors {}\n", name,
               client["operation_count"].dump(), client["unfinished_count"].dump(),
               client["written_size"].get<uint64_t>() / 1'000'000,
               client["longest_stall_seconds"].get<double>(), client["error_counts"].dump());
  }
  fmt::print("{:<20}{:>10}{:>10}{:>10}{:>10}{:>10}\n", "seconds", "count", "p50", "p99", "p99.9", "maximum");
  for (const auto& [name, values] : report["latency_seconds"].items()) {
    fmt::print("{:<20}{:>10}", name, values["count"].dump());
    for (const char* key : {"p50", "p99", "p99.9", "maximum"})
      fmt::print("{:>10.4f}", values[key].get<double>());
    fmt::print("\n");
  }
  for (const auto& [name, count] : report["violation_counts"].items()) {
    fmt::print("{}: {} violations\n", name, count.dump());
  }
}

}  // namespace

Status check_history_files(const std::vector<std::filesystem::path>& paths, const CheckOptions& options,
                           bool prints_json) {
  ASSIGN_OR_RETURN(const History history, load_history(paths));
  const std::vector<Violation> violations = find_violations(history, options);
  const bool is_complete = has_final_pass(history);
  Json report{{"verified", violations.empty() && is_complete},
              {"incomplete_line_count", history.incomplete_line_count}};
  add_violations(history, violations, report);
  add_call_statistics(history, report);
  if (prints_json) {
    fmt::print("{}\n", report.dump(2));
  } else {
    print_text(report);
  }
  if (!violations.empty()) return make_error(kWrongResult, fmt::format("{} violations", violations.size()));
  if (is_complete) return {};
  return make_error(ENODATA,
                    "no final pass follows the last write; add one with `bench record --duration 0s`");
}

}  // namespace gyrefs::bench
