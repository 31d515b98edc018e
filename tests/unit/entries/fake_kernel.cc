#include "fake_kernel.h"

#include "fuse/channel/blocking_thread_pool.h"
#include "fuse/channel/kernel_agent.h"
#include "fuse/channel/mount_point.h"
#include "fuse/entries/mount_namespaces.h"

namespace gyrefs::fuse {
namespace {

FakeKernel* fake_kernel = nullptr;

Descriptor make_closed_descriptor() {
  static asio::io_context context;
  return Descriptor(context);
}

}  // namespace

FakeKernel::FakeKernel() { fake_kernel = this; }

FakeKernel::~FakeKernel() { fake_kernel = nullptr; }

Task<Result<AgentResult>> KernelAgent::run_command(AgentOperation operation, AgentEntry entry,
                                                   AgentEntry target) {
  process_ = {make_closed_descriptor(), FakeKernel::kAgentProcessId};
  fake_kernel->agent_command = {operation, entry, target};
  while (!fake_kernel->agent_status) co_await environment_.runtime.sleep_for(1ms);
  fake_kernel->agent_command.reset();
  const Status status = *std::exchange(fake_kernel->agent_status, std::nullopt);
  if (!status.ok()) co_return status;
  co_return AgentResult();
}

struct BlockingThreadPool::SharedState {
  Runtime& runtime;
};

BlockingThreadPool::BlockingThreadPool(const Environment& environment, size_t)
    : state_(std::make_shared<SharedState>(environment.runtime)),
      completion_descriptor_(make_closed_descriptor()),
      tasks_(environment.tasks) {}

BlockingThreadPool::~BlockingThreadPool() = default;

Task<bool> BlockingThreadPool::run_function(QueueId queue_id, Function function, TimePoint) {
  // The other queues inspect threads.
  if (queue_id < kFirstMountSearchQueue && !fake_kernel->runs_inspections) co_return false;
  const std::atomic<bool> is_cancelled = false;
  function(is_cancelled);
  co_await state_->runtime.sleep_for(fake_kernel->search_delay);
  co_return true;
}

// The result of read_mount_namespaces is complete, so no process is examined.
std::string read_cached_device(const std::string&) { return {}; }

MountNamespaces read_mount_namespaces() {
  const MountRecords records{{"outer", {.parent_id = "root", .device = FakeKernel::kDevice, .path = "/"}},
                             {"nested", {.parent_id = "outer", .path = fake_kernel->mount_path}}};
  return {.tables = {records}, .is_complete = true};
}

}  // namespace gyrefs::fuse
