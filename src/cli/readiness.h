#pragma once

#include <sys/types.h>

#include <string>
#include <vector>

#include "base/types.h"

// The readiness protocol of systemd's Type=notify services: a datagram to the socket in $NOTIFY_SOCKET.
namespace gyrefs::cli {

// Tells the process that started this daemon that it is serving. Does nothing without $NOTIFY_SOCKET.
void notify_readiness();

// The receiving end, for `gyrefs cluster`.
class ReadinessListener {
 public:
  // Throws std::system_error if the socket cannot be created.
  ReadinessListener();
  ReadinessListener(const ReadinessListener&) = delete;
  ReadinessListener& operator=(const ReadinessListener&) = delete;
  ~ReadinessListener();

  // Returns "NOTIFY_SOCKET=...", for the environment of the daemons.
  std::string get_environment_entry() const;
  // Returns the processes that have become ready since the last call. Waits up to `timeout` for the first.
  std::vector<pid_t> receive_notifications(Duration timeout) const;

 private:
  int descriptor_;
};

}  // namespace gyrefs::cli
