#include "cli/prometheus_format.h"

#include <absl/strings/ascii.h>
#include <absl/strings/strip.h>
#include <prometheus/text_serializer.h>

#include <nlohmann/json.hpp>

namespace gyrefs::cli {
namespace {

using Labels = std::map<std::string, std::string>;
using prometheus::MetricType;

// The bucket limits are the powers of 4 nanoseconds from 16 microseconds to 69 seconds.
constexpr Duration kFirstBucketLimit(int64_t{1} << 14);
constexpr Duration kLastBucketLimit(int64_t{1} << 36);

double convert_to_seconds(Duration duration) { return std::chrono::duration<double>(duration).count(); }

// Prometheus rejects a whole scrape that has invalid UTF-8. The JSON library replaces such bytes.
std::string replace_invalid_utf8(const std::string& text) {
  using Json = nlohmann::json;
  return Json::parse(Json(text).dump(-1, ' ', false, Json::error_handler_t::replace));
}

prometheus::ClientMetric::Histogram convert_histogram(const Histogram& histogram) {
  std::vector<prometheus::ClientMetric::Bucket> buckets;
  for (Duration limit = kFirstBucketLimit; limit <= kLastBucketLimit; limit *= 4) {
    buckets.push_back({histogram.get_count_below(limit), convert_to_seconds(limit)});
  }
  return {histogram.get_count(), convert_to_seconds(histogram.get_sum()), std::move(buckets)};
}

}  // namespace

std::string format_prometheus_metrics(const Metrics& metrics, const Labels& labels) {
  std::vector<prometheus::MetricFamily> families;
  const auto add_sample = [&](MetricType type, std::string name, Labels sample_labels = {}) -> auto& {
    std::ranges::replace_if(name, [](char character) { return !absl::ascii_isalnum(character); }, '_');
    name.insert(0, "gyrefs_");
    auto family = std::ranges::find(families, name, &prometheus::MetricFamily::name);
    if (family == families.end()) family = families.insert(family, {.name = name, .type = type});
    prometheus::ClientMetric& sample = family->metric.emplace_back();
    sample_labels.insert(labels.begin(), labels.end());
    for (const auto& [key, value] : sample_labels) sample.label.push_back({key, replace_invalid_utf8(value)});
    return sample;
  };
  for (const auto& [name, value] : metrics.get_counters()) {
    absl::string_view probe = name;
    auto& sample =
        absl::ConsumePrefix(&probe, "probe_")
            ? add_sample(MetricType::Counter, "probe_total", {{"probe", std::string(probe)}})
            : add_sample(MetricType::Counter, std::string(absl::StripSuffix(name, "_count")) + "_total");
    sample.counter.value = static_cast<double>(value);
  }
  for (const auto& [name, histogram] : metrics.get_histograms()) {
    add_sample(MetricType::Histogram, name + "_seconds").histogram = convert_histogram(histogram);
  }
  for (const Gauge& gauge : metrics.collect_gauges()) {
    // A counter with labels is collected like a gauge.
    if (gauge.name.ends_with("_total")) {
      add_sample(MetricType::Counter, gauge.name, gauge.labels).counter.value = gauge.value;
    } else {
      add_sample(MetricType::Gauge, gauge.name, gauge.labels).gauge.value = gauge.value;
    }
  }
  return prometheus::TextSerializer().Serialize(families);
}

}  // namespace gyrefs::cli
