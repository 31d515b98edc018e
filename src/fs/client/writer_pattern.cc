#include "fs/client/writer_pattern.h"

#include <cmath>
#include <utility>

namespace gyrefs::fs {
namespace {

// For a smaller read, the search costs the metanode more than it saves.
constexpr uint64_t kMinReadSize = 256 * kKiB;
// Lets the pattern outlast one read that starts a new region.
constexpr int kMaxMatchScore = 2;
constexpr double kSampleWeight = 0.25;
// A gap is a sum of gap / size writes, so its standard deviation is proportional to sqrt(gap * size). With
// sizes that are uniform from 0 on, this factor covers 2.5 standard deviations.
constexpr double kMarginFactor = 1.5;

}  // namespace

std::optional<MappingSearch> WriterPattern::predict_next_read(const std::vector<Mapping>& mappings) {
  const auto last_extent =
      std::ranges::find(mappings.rbegin(), mappings.rend(), Mapping::Kind::kExtent, &Mapping::kind);
  if (last_extent == mappings.rend()) return std::nullopt;
  const Range range{mappings.front().range.begin, mappings.back().range.end};
  const Range previous = std::exchange(last_range_, range);
  const bool is_match = next_position_.is_start_of(mappings.front());
  next_position_ = {last_extent->region, space::get_padded_range(last_extent->get_extent()).end};
  if (range.begin <= previous.end || range.get_length() < kMinReadSize) {
    match_score_ = 0;
    return std::nullopt;
  }

  const double sample_weight = match_score_ == 0 ? 1 : kSampleWeight;
  mean_size_ = std::lerp(mean_size_, static_cast<double>(range.get_length()), sample_weight);
  mean_gap_ = std::lerp(mean_gap_, static_cast<double>(range.begin - previous.end), sample_weight);
  match_score_ = std::clamp(match_score_ + (is_match ? 1 : -1), 0, kMaxMatchScore);
  if (match_score_ == 0) return std::nullopt;
  const double margin = kMarginFactor * std::sqrt(mean_gap_ * mean_size_);
  const uint64_t begin = range.end + static_cast<uint64_t>(std::max(0.0, mean_gap_ - margin));
  // The range includes the end of the write, so that one reply has all the mappings of the next read.
  const uint64_t end = range.end + static_cast<uint64_t>(mean_gap_ + margin + 2 * mean_size_);
  return MappingSearch{next_position_, {begin, end}};
}

}  // namespace gyrefs::fs
