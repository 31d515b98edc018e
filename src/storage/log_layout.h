#pragma once

#include <cstdint>

namespace gyrefs::storage {

// The block indexes of a log ring. No index except the header's is written twice.
constexpr uint64_t kLogHeaderBlock = 0;
constexpr uint64_t kFirstRecordBlock = 1;
constexpr uint64_t kFirstSnapshotBlock = uint64_t{1} << 62;

}  // namespace gyrefs::storage
