#pragma once

#include <utility>
#include <vector>

#include "base/types.h"

namespace gyrefs::space {

// Makes the same number of sectors on several disks unavailable for as long as it exists. Not durable.
class SpaceHold {
 public:
  SpaceHold() = default;
  // `held_sector_counts` is indexed by DiskId, and outlives the hold.
  SpaceHold(std::vector<uint64_t>& held_sector_counts, std::vector<DiskId> disks, uint64_t sector_count)
      : held_sector_counts_(&held_sector_counts), disks_(std::move(disks)) {
    set_sector_count(sector_count);
  }
  SpaceHold(SpaceHold&& other) noexcept { *this = std::move(other); }
  SpaceHold& operator=(SpaceHold&& other) noexcept {
    set_sector_count(0);
    held_sector_counts_ = other.held_sector_counts_;
    disks_ = std::exchange(other.disks_, {});
    sector_count_ = other.sector_count_;
    return *this;
  }
  ~SpaceHold() { set_sector_count(0); }

  const std::vector<DiskId>& get_disks() const { return disks_; }
  uint64_t get_sector_count() const { return sector_count_; }
  void set_sector_count(uint64_t sector_count) {
    for (const DiskId disk : disks_) (*held_sector_counts_)[disk] += sector_count - sector_count_;
    sector_count_ = sector_count;
  }

 private:
  std::vector<uint64_t>* held_sector_counts_ = nullptr;
  std::vector<DiskId> disks_;
  uint64_t sector_count_ = 0;
};

}  // namespace gyrefs::space
