#include "fuse/channel/query.h"

#include <linux/limits.h>
#include <sys/xattr.h>

#include <cstring>
#include <nlohmann/json.hpp>

namespace gyrefs {

std::string format_statistics(const Metrics& metrics) {
  const auto to_microseconds = [](Duration time) { return static_cast<double>(time.count()) / 1000; };
  nlohmann::json statistics = nlohmann::json::object();
  for (const auto& [name, value] : metrics.get_counters()) statistics[name] = value;
  for (const auto& [name, histogram] : metrics.get_histograms()) {
    statistics[name] = {{"count", histogram.get_count()},
                        {"p50_us", to_microseconds(histogram.get_percentile(0.5))},
                        {"p90_us", to_microseconds(histogram.get_percentile(0.9))},
                        {"p99_us", to_microseconds(histogram.get_percentile(0.99))},
                        {"p999_us", to_microseconds(histogram.get_percentile(0.999))},
                        {"max_us", to_microseconds(histogram.get_maximum())}};
  }
  return statistics.dump();
}

Result<std::string> query_mount(const std::string& path, std::string_view attribute) {
  std::string value(XATTR_SIZE_MAX, '\0');
  const ssize_t size = getxattr(path.c_str(), std::string(attribute).c_str(), value.data(), value.size());
  if (size >= 0) return value.substr(0, size);
  const int error = errno;
  if (error == EOPNOTSUPP || error == ENODATA) return make_error(error, path + " is not a GyreFS mount");
  return make_error(error, "cannot query " + path + ": " + std::strerror(error));
}

}  // namespace gyrefs
