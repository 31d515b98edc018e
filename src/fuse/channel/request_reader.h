#pragma once

#include <functional>

#include "fuse/channel/device.h"
#include "fuse/channel/read_policy.h"
#include "runtime/environment.h"
#include "runtime/linux/event_loop.h"

namespace gyrefs::fuse {

// Reads the requests of a device, and passes each to a function on the event loop of a LinuxRuntime.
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
  bool should_use_worker() const { return policy_.should_use_worker(environment_.runtime.get_time()); }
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
  ReadPolicy policy_;
  // Set while the device may hold memory of large writes.
  std::optional<TimePoint> memory_release_time_;
  Event disconnected_;
  TaskGroup tasks_;
};

}  // namespace gyrefs::fuse
