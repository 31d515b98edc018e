#pragma once

#include "fuse/cache/kernel_cache.h"

namespace gyrefs::fuse {

// The kernel, the agent and the mount table of one node, under the control of a test. The definitions of
// KernelAgent and read_mount_namespaces in this program use the only instance.
class FakeKernel : public KernelInterface {
 public:
  static constexpr uint32_t kAgentProcessId = 100;
  static constexpr const char* kDevice = "fake:device";

  FakeKernel();
  ~FakeKernel() override;

  Task<> send_notification(Notification) override { co_return; }
  bool invalidate_attributes(NodeId) override { return false; }
  Task<Result<AgentResult>> run_agent_command(AgentOperation operation, NodeId) override {
    if (operation == AgentOperation::kWaitForInodeLock) co_await rename_applied.wait();
    co_return make_error(EPERM);
  }
  bool can_drop_attribute_replies() const override { return true; }
  bool is_agent_request(const Request& request) const override { return request.is_from_agent; }
  Task<> wait_for_readers(InodeId) override { co_return; }
  Task<> wait_until_reply_is_applied(fuse_in_header header) override {
    if (header.opcode == FUSE_RENAME2) co_await rename_applied.wait();
    if (header.pid == preempted_thread_id) co_await Event().wait();
  }
  Task<Result<bool>> is_blocked_in_truncation(fuse_in_header, bool) override { co_return false; }
  Task<bool> may_wait_for_page(fuse_in_header, NodeId) override { co_return false; }
  Task<bool> is_in_page_fault(fuse_in_header) override { co_return false; }

  // False if the inspected threads do not exist, so that each inspection times out.
  bool runs_inspections = false;
  // The path of the only nested mount.
  std::string mount_path;
  // The time from the read of mount_path until the end of a mount search.
  Duration search_delay{};
  // Until this is set, no thread has applied the reply to its RENAME2.
  Event rename_applied;
  // This thread applies no reply.
  std::optional<uint32_t> preempted_thread_id;
  // The command that the agent is running. It ends when the test sets agent_status.
  std::optional<AgentCommand> agent_command;
  std::optional<Status> agent_status;
};

}  // namespace gyrefs::fuse
