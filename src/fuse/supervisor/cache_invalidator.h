#pragma once

#include <map>
#include <memory>

#include "base/range_set.h"
#include "fuse/supervisor/shared_state.h"

namespace gyrefs::fuse {

// Drops the attributes and the pages of all registered node ids, and then sets their cached size to
// kSizeMarker, without waiting for the daemon. A node id that has had a short page gets the marker only after
// the splice barrier. No method blocks.
//
// The pages are divided into steps of a few MiB, and the steps among threads. A step waits for each locked
// page, so it omits the pages of the READs that await a lease check. If a later READ blocks it, a new thread
// continues at that step, and omits that READ too. The blocked thread ends once its READ is answered.
class CacheInvalidator {
 public:
  // How often the owner calls advance.
  static constexpr Duration kPollInterval = 1ms;
  // A READ that cannot be omitted is failed once it has blocked a step in this many calls of advance. A
  // daemon that runs keeps a READ in that state for microseconds.
  static constexpr int kMaxBlockingPollCount = 32;

  enum class Progress : uint8_t { kRunning, kBlocked, kFinished };

  // Returns how many threads share the steps of a large page cache.
  static size_t get_max_thread_count();

  // `device` is the descriptor from which the daemon reads, because a clone cannot answer its requests.
  CacheInvalidator(int device, std::shared_ptr<SharedState> state)
      : device_(device), state_(std::move(state)) {}

  // Starts an invalidation, which replaces the previous one.
  void start();
  // After kBlocked, the owner sees to it that the requests in the kernel's queue are read.
  Progress advance(TimePoint now);
  // Lets the current threads end early.
  void cancel();
  // Returns true once all threads have ended.
  bool is_idle();

 private:
  struct Pass;

  bool try_to_start_thread(const std::shared_ptr<Pass>& pass, const std::vector<PageRead>& reads);
  void cancel_pass(const std::shared_ptr<Pass>& pass);
  void unblock_pass(std::shared_ptr<Pass>& pass, const std::vector<PageRead>& reads);
  static void run_pass(int device, const std::shared_ptr<SharedState>& state,
                       const std::shared_ptr<Pass>& pass);

  const int device_;
  const std::shared_ptr<SharedState> state_;
  // The node ids whose marker follows the current passes.
  std::vector<RegisteredNode> unmarked_nodes_;
  std::vector<std::shared_ptr<Pass>> passes_;
  std::vector<std::shared_ptr<Pass>> cancelled_passes_;
  bool has_started_ = false;
  // By the unique id of a READ. See kMaxBlockingPollCount.
  std::map<uint64_t, int> blocking_poll_counts_;
};

}  // namespace gyrefs::fuse
