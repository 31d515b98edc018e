#pragma once

#include <cstdint>
#include <span>
#include <vector>

// Recorded files consist of self-describing cells: the id of the write, and the index of the cell in it.
namespace gyrefs::bench {

// Odd, so that the writes have no alignment.
constexpr uint64_t kCellSize = 11;

// Consecutive cells of one write. Zero bytes have the write id 0 and the index 0.
struct CellRun {
  uint64_t write_id = 0;
  uint64_t first_index = 0;
  uint64_t count = 0;

  bool operator==(const CellRun&) const = default;
};

// Fills `output`, which holds fewer than 2^24 cells.
void encode_cells(uint64_t write_id, std::span<char> output);
// Ignores a partial cell at the end. Corrupt bytes give runs that match no write.
std::vector<CellRun> decode_cells(std::span<const char> data);

}  // namespace gyrefs::bench
