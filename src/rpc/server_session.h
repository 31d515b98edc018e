#pragma once

#include "rpc/rpc_server.h"

namespace gyrefs::rpc {

// A request in progress. Destruction without a reply fails the call with kUnreachable.
class ServerCall : public ListHook {
 public:
  ServerCall(std::shared_ptr<ServerSession> session, uint64_t call_id, const Frame& request);
  ServerCall(const ServerCall&) = delete;
  ServerCall& operator=(const ServerCall&) = delete;
  ~ServerCall();

  CallContext& get_context() { return context_; }
  // Replies with the frame header that `handler` returns.
  static Task<> run_handler(std::unique_ptr<ServerCall> call, Task<Result<std::string>> handler);
  // Replies once the earlier calls of the session have finished.
  static Task<> run_drain(std::unique_ptr<ServerCall> call);
  void send_error(const Status& status);

 private:
  void send_reply(Frame frame);

  std::shared_ptr<ServerSession> session_;
  uint64_t connection_number_;
  uint64_t call_id_;
  size_t request_size_;
  CallContext context_;
  bool has_replied_ = false;
};

// The state of one client and lane, across its connections.
struct ServerSession {
  Incarnation caller = kNoIncarnation;
  // That of the newest connection.
  TermHistory history{};
  // The client has the cluster settings of this process.
  bool has_equal_settings = false;
  // The newest connection, or null once it has ended. Frames of any other connection are ignored.
  Connection* connection = nullptr;
  uint64_t connection_number = 0;
  // The unfinished calls, in arrival order.
  IntrusiveList<ServerCall> calls;
  size_t call_count = 0;
  // The total size of their requests.
  size_t request_size = 0;
  Condition call_finished;
};

}  // namespace gyrefs::rpc
