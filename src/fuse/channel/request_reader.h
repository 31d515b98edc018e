#pragma once

#include <functional>

#include "fuse/channel/device.h"
#include "runtime/environment.h"
#include "runtime/linux/event_loop.h"

namespace gyrefs::fuse {

// Reads the requests of a device, and passes each to a function on the event loop of a LinuxRuntime.
//
// The kernel copies a write's data during the read, and the size is not known beforehand. The event loop
// reads by itself, which saves two thread switches, until it meets a large write; then workers take over.
class RequestReader {
 public:
  RequestReader(const Environment& environment, std::shared_ptr<Device> device,
                std::function<void(Request)> dispatch);
  ~RequestReader();

  void start() { tasks_.spawn(read_requests()); }
  Task<> wait_until_disconnected() { return disconnected_.wait(); }
  // Dispatches the requests that the supervisor has read from the device.
  void read_forwarded_requests();
  // The event is set once the requests that the kernel has queued before this call are dispatched. An empty
  // device does not end the wait while `may_have_withheld_requests` returns true.
  std::shared_ptr<Event> start_draining(std::function<bool()> may_have_withheld_requests);

 private:
  Task<> drain_requests(std::function<bool()> may_have_withheld_requests, std::shared_ptr<Event> drained);
  Task<> read_requests();
  Task<> read_on_worker(Semaphore::Permit permit);
  // Returns false if `result` is no request.
  bool accept_result(Result<Request> result);
  Task<> release_memory_when_idle();

  Environment environment_;
  std::shared_ptr<Device> device_;
  std::function<void(Request)> dispatch_;
  Descriptor descriptor_;
  Semaphore worker_slots_;
  // One permit is held from the start of a read on a worker until its request is dispatched.
  Semaphore worker_reads_;
  // The number of further small requests that workers will read.
  int worker_request_count_ = 0;
  // Set while the device may hold memory of large writes.
  std::optional<TimePoint> memory_release_time_;
  Event disconnected_;
  TaskGroup tasks_;
};

}  // namespace gyrefs::fuse
