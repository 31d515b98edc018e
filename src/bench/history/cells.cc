#include "bench/history/cells.h"

#include <cstring>

namespace gyrefs::bench {
namespace {

constexpr size_t kIndexSize = kCellSize - sizeof(uint64_t);

}  // namespace

void encode_cells(uint64_t write_id, std::span<char> output) {
  for (uint32_t index = 0; index < output.size() / kCellSize; ++index) {
    char* cell = output.data() + index * kCellSize;
    std::memcpy(cell, &write_id, sizeof(write_id));
    std::memcpy(cell + sizeof(write_id), &index, kIndexSize);
  }
}

std::vector<CellRun> decode_cells(std::span<const char> data) {
  std::vector<CellRun> runs;
  CellRun run;
  for (; data.size() >= kCellSize; data = data.subspan(kCellSize)) {
    uint64_t write_id = 0;
    uint32_t index = 0;
    std::memcpy(&write_id, data.data(), sizeof(write_id));
    std::memcpy(&index, data.data() + sizeof(write_id), kIndexSize);
    if (write_id != run.write_id || index != run.first_index + (write_id == 0 ? 0 : run.count)) {
      if (run.count > 0) runs.push_back(run);
      run = {write_id, index, 0};
    }
    ++run.count;
  }
  if (run.count > 0) runs.push_back(run);
  return runs;
}

}  // namespace gyrefs::bench
