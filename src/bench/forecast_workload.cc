#include "bench/forecast_workload.h"

#include <spdlog/fmt/fmt.h>

namespace gyrefs::bench {
namespace {

// Not a multiple of any sector size.
constexpr uint64_t kHeaderSize = 1000;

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
    for (uint64_t rank = 0; rank < workload_.rank_count; ++rank)
      total_size_ += get_region_size(step_count_, rank);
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
  uint64_t offset = workload_.has_file_per_rank && rank != 0 ? 0 : get_header_range().end;
  for (uint64_t step = 0; step < step_count_; ++step) {
    for (uint64_t writer_rank = 0; writer_rank < workload_.rank_count; ++writer_rank) {
      if (workload_.has_file_per_rank && writer_rank != rank) continue;
      const uint64_t size = get_region_size(step, writer_rank);
      if (writer_rank == rank) regions.push_back({offset, offset + size});
      offset += size;
    }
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

uint64_t ForecastLayout::get_region_size(uint64_t step, uint64_t rank) const {
  const uint64_t value =
      get_random_value(workload_.seed, Sequence::kRegionSize, step * workload_.rank_count + rank);
  return align_size(workload_.min_region_size +
                    value % (workload_.max_region_size - workload_.min_region_size + 1));
}

}  // namespace gyrefs::bench
