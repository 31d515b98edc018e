#pragma once

#include <sys/types.h>

#include <filesystem>

#include "base/result.h"

namespace gyrefs::fuse {

// The executable runs as a standby recorder if this is its argument 0.
constexpr const char* kStandbyRecorderProgramName = "gyrefs-forks";

// The daemon's side of a process that shares the socket of ForkRecorder. From the exit of the daemon, it
// appends the forks to the record file, until the next daemon starts or no lock holder remains.
class StandbyRecorder {
 public:
  StandbyRecorder(std::filesystem::path record_path, std::filesystem::path holder_path)
      : record_path_(std::move(record_path)), holder_path_(std::move(holder_path)) {}
  StandbyRecorder(const StandbyRecorder&) = delete;
  StandbyRecorder& operator=(const StandbyRecorder&) = delete;
  // Makes the process start its recording.
  ~StandbyRecorder();

  // Ends the process of an earlier daemon, and waits until that has written its records.
  void stop_predecessor() const;
  // Does nothing if a process has been started.
  Status start_process(int connector_socket);
  void stop_process();
  bool has_process() const { return process_id_ != 0; }

 private:
  const std::filesystem::path record_path_;
  const std::filesystem::path holder_path_;
  pid_t process_id_ = 0;
  // The write end of a pipe, whose close reports the exit of the daemon.
  int exit_pipe_ = -1;
};

// The main function of the process. Returns its exit code.
int run_standby_recorder(int argument_count, char** arguments);

}  // namespace gyrefs::fuse
