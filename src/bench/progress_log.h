#pragma once

#include <string>
#include <vector>

#include "bench/file.h"

namespace gyrefs::bench {

// The parameters of a log of fixed-size text records that all ranks append to.
struct LogFormat {
  static constexpr uint64_t kMinimumRecordSize = 64;

  uint64_t seed = 0;
  uint64_t rank_count = 0;
  uint64_t record_size = kMinimumRecordSize;
};

struct ProgressRecord {
  uint64_t rank = 0;
  uint64_t step = 0;
  // The end of the checkpoint region that the rank wrote before it appended this record.
  uint64_t end_offset = 0;
};

// Returns one line of format.record_size bytes. The padding is a checksum of the fields and the seed.
std::string format_record(const LogFormat& format, const ProgressRecord& record);

// Follows a log, and fails with kWrongResult unless each rank's records are whole, unique and in order.
class LogReader {
 public:
  LogReader(File file, const LogFormat& format);

  // Checks the records between the previous end of the file and the current one.
  Status read_new_records();
  // Reads the rest, and checks that each rank has from min_counts[rank] to max_counts[rank] records.
  Status verify_complete(const std::vector<uint64_t>& min_counts, const std::vector<uint64_t>& max_counts);
  Status verify_complete(const std::vector<uint64_t>& counts) { return verify_complete(counts, counts); }
  // Returns the end_offset of the latest record of each rank.
  const std::vector<uint64_t>& get_end_offsets() const { return end_offsets_; }

 private:
  Status check_record(std::string_view text);
  Status make_wrong_result(std::string_view cause) const;

  File file_;
  LogFormat format_;
  std::string buffer_;
  uint64_t offset_ = 0;
  uint64_t largest_size_ = 0;
  std::vector<uint64_t> record_counts_;
  std::vector<uint64_t> end_offsets_;
};

}  // namespace gyrefs::bench
