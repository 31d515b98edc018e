#pragma once

#include <functional>

#include "bench/file.h"
#include "bench/history/history.h"

namespace gyrefs::bench {

// Appends the operations of one client to a history file, which other clients may share.
// Exits the process if that file cannot be written, because an incomplete history proves nothing.
class Recorder {
 public:
  Recorder(const File& output, const std::string& client_name);

  Operation make_operation(OperationKind kind, std::string file, uint64_t offset = 0, uint64_t count = 0);
  // Records the request, runs `call`, which stores what it observes in `operation`, and records the result.
  Status record(Operation& operation, const std::function<Status()>& call);
  Status record(OperationKind kind, std::string file, const std::function<Status()>& call);

 private:
  void append_line(const std::string& line);

  const File& output_;
  uint64_t last_id_;
};

}  // namespace gyrefs::bench
