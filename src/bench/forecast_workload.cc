#include "bench/forecast_workload.h"

#include <spdlog/fmt/fmt.h>

namespace gyrefs::bench {
namespace {

// Not a multiple of any sector size.
constexpr uint64_t kHeaderSize = 1000;

// Bounds the work to find a region, which would otherwise grow with the number of ranks.
constexpr uint64_t kOffsetSampleInterval = 256;

// Each use of the seed has its own pseudo-random sequence.
enum class Sequence : uint8_t { kRegionSize, kStraggler, kTerrain, kHeader, kRegion };

uint64_t get_random_value(uint64_t seed, Sequence sequence, uint64_t index = 0) {
  return compute_hash(compute_hash(seed, static_cast<uint64_t>(sequence)), index);
}

}  // namespace

ForecastLayout::ForecastLayout(const ForecastWorkload& workload, const std::filesystem::path& mount)
    : workload_(workload), directory_(mount / fmt::format("forecast-{}", workload.seed)) {
  total_size_ = get_header_range().end;
  do {
    for (uint64_t rank = 0; rank < workload_.rank_count; ++rank) {
      const uint64_t index = step_count_ * workload_.rank_count + rank;
      if (index % kOffsetSampleInterval == 0) sampled_offsets_.push_back(total_size_);
      total_size_ += get_region_size(index);
    }
    ++step_count_;
  } while (total_size_ < workload_.checkpoint_size);
}

std::filesystem::path ForecastLayout::get_checkpoint_path(uint64_t rank) const {
  return directory_ / (workload_.has_file_per_rank ? fmt::format("checkpoint.{}", rank) : "checkpoint");
}

std::filesystem::path ForecastLayout::get_outcome_path(uint64_t rank) const {
  if (workload_.outcome_directory.empty()) return {};
  return fmt::format("{}/forecast-{}.{}.outcome", workload_.outcome_directory, workload_.seed, rank);
}

uint64_t ForecastLayout::get_largest_write_size() const {
  return align_size(std::max(workload_.max_region_size, kHeaderSize));
}

Range ForecastLayout::get_header_range() const { return {0, align_size(kHeaderSize)}; }

std::vector<Range> ForecastLayout::get_regions(uint64_t rank) const {
  std::vector<Range> regions;
  uint64_t offset = rank == 0 ? get_header_range().end : 0;
  for (uint64_t step = 0; step < step_count_; ++step) {
    const uint64_t index = step * workload_.rank_count + rank;
    if (!workload_.has_file_per_rank) offset = get_shared_offset(index);
    regions.push_back({offset, offset + get_region_size(index)});
    offset = regions.back().end;
  }
  return regions;
}

uint64_t ForecastLayout::get_straggler_rank() const {
  return get_random_value(workload_.seed, Sequence::kStraggler) % workload_.rank_count;
}

DataPattern ForecastLayout::get_terrain_pattern() const {
  return DataPattern(get_random_value(workload_.seed, Sequence::kTerrain));
}

DataPattern ForecastLayout::get_header_pattern(uint64_t step) const {
  return DataPattern(get_random_value(workload_.seed, Sequence::kHeader, step));
}

DataPattern ForecastLayout::get_region_pattern(uint64_t rank) const {
  return DataPattern(get_random_value(workload_.seed, Sequence::kRegion, rank));
}

uint64_t ForecastLayout::align_size(uint64_t size) const {
  return divide_rounding_up(size, workload_.alignment) * workload_.alignment;
}

uint64_t ForecastLayout::get_shared_offset(uint64_t index) const {
  uint64_t offset = sampled_offsets_[index / kOffsetSampleInterval];
  for (uint64_t previous = index - index % kOffsetSampleInterval; previous < index; ++previous)
    offset += get_region_size(previous);
  return offset;
}

uint64_t ForecastLayout::get_region_size(uint64_t index) const {
  const uint64_t value = get_random_value(workload_.seed, Sequence::kRegionSize, index);
  return align_size(workload_.min_region_size +
                    value % (workload_.max_region_size - workload_.min_region_size + 1));
}

}  // namespace gyrefs::bench
