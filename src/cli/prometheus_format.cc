#include "cli/prometheus_format.h"

#include <absl/strings/ascii.h>
#include <absl/strings/str_replace.h>
#include <absl/strings/strip.h>
#include <spdlog/fmt/fmt.h>

#include <nlohmann/json.hpp>

namespace gyrefs::cli {
namespace {

using Labels = std::map<std::string, std::string>;

// The bucket limits are the powers of 4 nanoseconds from 16 microseconds to 69 seconds.
constexpr Duration kFirstBucketLimit(int64_t{1} << 14);
constexpr Duration kLastBucketLimit(int64_t{1} << 36);

double convert_to_seconds(Duration duration) { return std::chrono::duration<double>(duration).count(); }

std::string escape_name(std::string name) {
  std::ranges::replace_if(name, [](char character) { return !absl::ascii_isalnum(character); }, '_');
  return name;
}

// Prometheus rejects a whole scrape that has invalid UTF-8. The JSON library replaces such bytes.
std::string escape_label_value(const std::string& value) {
  using Json = nlohmann::json;
  const std::string valid = Json::parse(Json(value).dump(-1, ' ', false, Json::error_handler_t::replace));
  return absl::StrReplaceAll(valid, {{"\\", "\\\\"}, {"\"", "\\\""}, {"\n", "\\n"}});
}

std::vector<std::string> format_labels(const Labels& labels) {
  std::vector<std::string> pairs;
  for (const auto& [name, value] : labels) {
    pairs.push_back(fmt::format(R"({}="{}")", escape_name(name), escape_label_value(value)));
  }
  return pairs;
}

// Groups the samples of each metric family, as the format requires.
class FamilyWriter {
 public:
  explicit FamilyWriter(const Labels& labels) : common_labels_(format_labels(labels)) {}

  template <typename Number>
  void add_sample(std::string_view type, const std::string& name, Number value, const Labels& labels = {},
                  std::string_view suffix = {}) {
    const std::string family = "gyrefs_" + escape_name(name);
    std::string& text = families_[family];
    if (text.empty()) text = fmt::format("# TYPE {} {}\n", family, type);
    std::vector<std::string> pairs = format_labels(labels);
    pairs.insert(pairs.begin(), common_labels_.begin(), common_labels_.end());
    text += fmt::format("{}{}{{{}}} {}\n", family, suffix, fmt::join(pairs, ","), value);
  }

  void add_counter(const std::string& name, uint64_t value) {
    if (absl::string_view probe = name; absl::ConsumePrefix(&probe, "probe_")) {
      add_sample("counter", "probe_total", value, {{"probe", std::string(probe)}});
    } else {
      add_sample("counter", std::string(absl::StripSuffix(name, "_count")) + "_total", value);
    }
  }

  void add_histogram(const std::string& name, const Histogram& histogram) {
    for (Duration limit = kFirstBucketLimit; limit <= kLastBucketLimit; limit *= 4) {
      add_sample("histogram", name, histogram.get_count_below(limit),
                 {{"le", fmt::to_string(convert_to_seconds(limit))}}, "_bucket");
    }
    add_sample("histogram", name, histogram.get_count(), {{"le", "+Inf"}}, "_bucket");
    add_sample("histogram", name, convert_to_seconds(histogram.get_sum()), {}, "_sum");
    add_sample("histogram", name, histogram.get_count(), {}, "_count");
  }

  std::string join_families() const {
    std::string output;
    for (const auto& [family, text] : families_) output += text;
    return output;
  }

 private:
  std::vector<std::string> common_labels_;
  std::map<std::string, std::string> families_;
};

}  // namespace

std::string format_prometheus_metrics(const Metrics& metrics, const Labels& labels) {
  FamilyWriter writer(labels);
  for (const auto& [name, value] : metrics.get_counters()) writer.add_counter(name, value);
  for (const auto& [name, histogram] : metrics.get_histograms())
    writer.add_histogram(name + "_seconds", histogram);
  for (const Gauge& gauge : metrics.collect_gauges())
    writer.add_sample("gauge", gauge.name, gauge.value, gauge.labels);
  return writer.join_families();
}

}  // namespace gyrefs::cli
