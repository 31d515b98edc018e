#pragma once

#include <map>
#include <memory>

#include "base/range_set.h"
#include "fuse/supervisor/shared_state.h"

namespace gyrefs::fuse {

// Drops the attributes and the pages of all registered node ids, and sets their cached size to kSizeMarker,
// without waiting for the daemon. A node id that has had a short page gets the marker only after the splice
// barrier. No method blocks.
//
// An invalidation waits for each locked page, so it runs in a thread, and omits the pages of the READs that
// await a lease check. If the thread blocks nevertheless, the READs in its way are failed, or a new thread
// takes over and omits them too. Such a thread ends once its READ is answered.
class CacheInvalidator {
 public:
  // How often the owner calls advance.
  static constexpr Duration kPollInterval = 1ms;

  enum class Progress : uint8_t { kRunning, kBlocked, kFinished };

  // `device` is the descriptor from which the daemon reads, because a clone cannot answer its requests.
  CacheInvalidator(int device, std::shared_ptr<SharedState> state)
      : device_(device), state_(std::move(state)) {}

  // Starts an invalidation, which replaces the previous one. It should finish within `margin`, so after
  // half of that it fails every READ in its way, which can end a program with SIGBUS. An owner that has
  // not run meanwhile first gets a few calls of advance to omit them.
  void start(TimePoint now, Duration margin);
  // After kBlocked, the owner sees to it that the requests in the kernel's queue are read.
  Progress advance(TimePoint now);
  // Lets the current thread end early.
  void cancel();
  // Returns true once all threads have ended.
  bool is_idle();

 private:
  struct Pass;

  void start_pass(std::vector<RegisteredNode> nodes, size_t invalidated_node_count);
  static void run_pass(int device, const std::shared_ptr<SharedState>& state,
                       const std::shared_ptr<Pass>& pass);

  const int device_;
  const std::shared_ptr<SharedState> state_;
  TimePoint failure_time_;
  // This many further results of kBlocked omit READs even after failure_time_.
  int64_t guaranteed_omission_count_ = 0;
  std::shared_ptr<Pass> pass_;
  std::vector<std::shared_ptr<Pass>> cancelled_passes_;
};

}  // namespace gyrefs::fuse
