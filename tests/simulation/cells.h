#pragma once

#include <cstring>
#include <optional>
#include <vector>

#include "base/buffer.h"

// Test files consist of cells of equal size. The bytes of a cell follow from its value; 0 is a hole.
namespace gyrefs {

using Cells = std::vector<uint32_t>;

inline Buffer encode_cells(const Cells& cells, size_t cell_size) {
  Buffer data = Buffer::allocate(cells.size() * cell_size);
  uint8_t* output = data.data();
  for (const uint32_t value : cells) {
    std::memcpy(output, &value, sizeof value);
    const uint32_t step = value * 2654435761U;
    for (uint32_t index = sizeof value; index < cell_size; ++index) output[index] = (index * step) >> 24;
    output += cell_size;
  }
  return data;
}

// Returns nullopt if the data is not a sequence of whole cells.
inline std::optional<Cells> decode_cells(const BufferList& buffers, size_t cell_size) {
  const Buffer data = concatenate_buffers(buffers);
  Cells cells(data.size() / cell_size);
  for (size_t index = 0; index < cells.size(); ++index) {
    std::memcpy(&cells[index], data.data() + index * cell_size, sizeof(uint32_t));
  }
  if (encode_cells(cells, cell_size).get_view() != data.get_view()) return std::nullopt;
  return cells;
}

}  // namespace gyrefs
