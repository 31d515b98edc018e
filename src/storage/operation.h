#pragma once

#include <vector>

#include "storage/entry_encoding.h"

namespace gyrefs::storage {

enum class OperationType : uint8_t { kPut = 1, kErase = 2, kSetHeader = 3, kRemove = 4, kClearLostKeys = 5 };

// One step of a change of an object. Encoded as the type (1 byte), then the entry.
struct Operation {
  OperationType type{};
  EntryView entry;

  bool is_tree_operation() const { return type == OperationType::kPut || type == OperationType::kErase; }
};

// Decodes a sequence of operations. The result refers to `bytes`. Fails with EIO if they are malformed.
Result<std::vector<Operation>> parse_operations(std::string_view bytes);

}  // namespace gyrefs::storage
