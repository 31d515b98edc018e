#pragma once

#include <span>

#include "base/result.h"
#include "fs/mapping.h"

// The packed encoding of write records in a WriteBatchRequest, which parses without an allocation for each.
namespace gyrefs {

void pack_write_record(const proto::WriteRecord& record, proto::WriteBatchRequest& request);

struct UnpackedWriteRecord {
  bool is_append = false;
  uint64_t sequence = 0;
  WallTime time = 0;
  uint64_t minimum_size = 0;
  std::vector<Mapping> mappings;
};

class WriteBatchReader {
 public:
  explicit WriteBatchReader(const proto::WriteBatchRequest& request)
      : request_(request), numbers_(request.numbers().data(), request.numbers().size()) {}

  bool is_at_end() const { return numbers_.empty(); }
  // Replaces `record` by the next one. Fails with EBADMSG if the request is malformed.
  Status read_record(UnpackedWriteRecord& record);

 private:
  const proto::WriteBatchRequest& request_;
  std::span<const uint64_t> numbers_;
  int data_index_ = 0;
};

}  // namespace gyrefs
