#pragma once

#include "runtime/synchronization.h"

namespace gyrefs::inline runtime {

// Owns background coroutines. Groups form a tree, and cancelling one cancels its descendants.
//
// A component declares its group as its last member, so that its coroutines end before its state does.
// The owner of components that call each other cancels their common parent before it destroys any of them.
class TaskGroup : public ListHook {
 public:
  explicit TaskGroup(Runtime& runtime) : runtime_(runtime) {}
  explicit TaskGroup(TaskGroup* parent);
  TaskGroup(const TaskGroup&) = delete;
  TaskGroup& operator=(const TaskGroup&) = delete;
  ~TaskGroup() { cancel(); }

  // Schedules `task`; tasks start in spawn order. A cancelled group discards the task.
  void spawn(Task<> task);
  // Destroys every coroutine of this group and its descendants. None of them may be the caller.
  void cancel();
  // Waits until the group itself has no coroutine.
  Task<> join();
  bool is_empty() const { return coroutines_.empty(); }
  bool is_cancelled() const { return is_cancelled_; }

 private:
  struct Root;
  struct Coroutine : ListHook {
    Waiter start;
  };

  Root run_root(Task<> task);

  Runtime& runtime_;
  bool is_cancelled_ = false;
  IntrusiveList<Coroutine> coroutines_;
  IntrusiveList<TaskGroup> children_;
  Condition finished_;
};

}  // namespace gyrefs::inline runtime
