#pragma once

#include <filesystem>
#include <map>
#include <optional>
#include <string>

#include "base/range.h"
#include "base/result.h"
#include "base/types.h"
#include "bench/history/cells.h"

// A history file has one JSON object per line: one for each client, and two for each operation. The request
// is written before the call, so the file of a killed process still names every write that it has sent.
namespace gyrefs::bench {

enum class OperationKind : uint8_t {
  kWrite,
  kAppend,
  // Replaces a name, which is modelled as a file of one cell.
  kRename,
  kTruncate,
  kRead,
  kStat,
  // fsync or close.
  kSync,
  kOpen,
  kLock,
  // A call on a name that only this client uses.
  kPrivateCall,
  // Encloses the reads of all files at the end.
  kFinalPass,
};

std::string get_kind_name(OperationKind kind);

// An operation id is the client id followed by a sequence number of this many bits.
constexpr int kSequenceBitCount = 28;

struct Operation {
  uint64_t get_client_id() const { return id >> kSequenceBitCount; }
  Range get_range() const { return {offset, offset + count}; }
  bool has_succeeded() const { return end_time && error_number == 0; }
  bool is_mutation() const { return kind <= OperationKind::kTruncate; }
  std::string to_string() const;

  uint64_t id = 0;
  OperationKind kind = OperationKind::kPrivateCall;
  std::string file;
  // In cells. For a truncation, `offset` is the new size.
  uint64_t offset = 0;
  uint64_t count = 0;
  // For a write under an exclusive lock: the write that the client read under the same lock.
  std::optional<uint64_t> predecessor_id;
  WallTime begin_time = 0;

  // Empty if the client was killed during the call.
  std::optional<WallTime> end_time;
  int error_number = 0;
  // In bytes: the size of the file for kStat, and of the returned data for kRead.
  uint64_t size = 0;
  std::vector<CellRun> runs;
};

struct History {
  // HOST:MOUNT, by client id.
  std::map<uint64_t, std::string> client_names;
  std::vector<Operation> operations;
  // A process that is killed in a write to the history file leaves an incomplete line.
  uint64_t incomplete_line_count = 0;
};

std::string format_client_line(uint64_t client_id, const std::string& name);
std::string format_request_line(const Operation& operation);
std::string format_result_line(const Operation& operation);

// A file may have lines {"min_clock_offset": NS, "max_clock_offset": NS}, each a measurement of a reference
// clock minus the clock of its machine. Its operations are then converted to the reference clock: each begins
// at the earliest time and ends at the latest time that any of the measurements allows.
Result<History> load_history(const std::vector<std::filesystem::path>& paths);

}  // namespace gyrefs::bench
