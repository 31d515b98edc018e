#include "cli/prometheus_format.h"

#include <gmock/gmock.h>

namespace gyrefs::cli {
namespace {

using testing::HasSubstr;

TEST(PrometheusFormatTest, EscapesNamesAndLabelValues) {
  Metrics metrics;
  metrics.get_counter("odd name-1_count") = 1000 * kGiB * kKiB;
  EXPECT_EQ(format_prometheus_metrics(metrics, {{"process", "a\"b\\c\nd\xffé"}}),
            "# TYPE gyrefs_odd_name_1_total counter\n"
            "gyrefs_odd_name_1_total{process=\"a\\\"b\\\\c\\nd\uFFFDé\"} 1099511627776000\n");
}

TEST(PrometheusFormatTest, GroupsTheSamplesOfAFamily) {
  Metrics metrics;
  const GaugeRegistration registration = metrics.register_gauges([](GaugeList& gauges) {
    gauges.add("up", 1, {{"disk", "a"}});
    gauges.add("wait_seconds", 1500ms);
    gauges.add("up", 0, {{"disk", "b"}});
  });
  EXPECT_EQ(format_prometheus_metrics(metrics, {}),
            "# TYPE gyrefs_up gauge\ngyrefs_up{disk=\"a\"} 1\ngyrefs_up{disk=\"b\"} 0\n"
            "# TYPE gyrefs_wait_seconds gauge\ngyrefs_wait_seconds 1.5\n");
}

TEST(PrometheusFormatTest, OmitsGaugesWhoseRegistrationHasEnded) {
  Metrics metrics;
  GaugeRegistration registration = metrics.register_gauges([](GaugeList& gauges) { gauges.add("up", 1); });
  registration.reset();
  EXPECT_EQ(format_prometheus_metrics(metrics, {}), "");
}

TEST(PrometheusFormatTest, HasCumulativeHistogramBuckets) {
  Metrics metrics;
  for (const Duration latency : {16383ns, 16385ns, Duration(100s)})
    metrics.get_histogram("write").record(latency);
  const std::string text = format_prometheus_metrics(metrics, {});
  EXPECT_THAT(text, HasSubstr("gyrefs_write_seconds_bucket{le=\"1.6384e-05\"} 1\n"
                              "gyrefs_write_seconds_bucket{le=\"6.5536e-05\"} 2\n"));
  EXPECT_THAT(text, HasSubstr("{le=\"68.719476736\"} 2\ngyrefs_write_seconds_bucket{le=\"+Inf\"} 3\n"));
  EXPECT_THAT(text, HasSubstr("gyrefs_write_seconds_count 3\ngyrefs_write_seconds_sum 100.000032768\n"));
}

}  // namespace
}  // namespace gyrefs::cli
