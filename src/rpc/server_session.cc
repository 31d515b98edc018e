#include "rpc/server_session.h"

namespace gyrefs::rpc {

ServerCall::ServerCall(std::shared_ptr<ServerSession> session, uint64_t call_id, const Frame& request)
    : session_(std::move(session)),
      connection_number_(session_->connection_number),
      call_id_(call_id),
      request_size_(request.header.size() + get_total_size(request.payload)),
      context_{.caller = session_->caller,
               .caller_history = &session_->history,
               .payload = concatenate_buffers(request.payload)} {
  session_->calls.push_back(*this);
  ++session_->call_count;
  session_->request_size += request_size_;
}

ServerCall::~ServerCall() {
  if (!has_replied_) send_error(make_error(ClusterError::kUnreachable, "the service has shut down"));
  unlink();
  --session_->call_count;
  session_->request_size -= request_size_;
  session_->call_finished.notify_all();
}

Task<> ServerCall::run_handler(std::unique_ptr<ServerCall> call, Task<Result<std::string>> handler) {
  // The temporary ends before `call`, whose context the handler refers to.
  Result<std::string> header = co_await Task<Result<std::string>>(std::move(handler));
  if (!header.ok()) co_return call->send_error(header.status());
  Frame frame{*std::move(header), std::move(call->context_.reply_payload),
              call->context_.reply_payload_check};
  const Status status = check_frame_size(frame);
  status.ok() ? call->send_reply(std::move(frame)) : call->send_error(status);
}

Task<> ServerCall::run_drain(std::unique_ptr<ServerCall> call) {
  ServerSession& session = *call->session_;
  while (&session.calls.front() != call.get()) co_await session.call_finished.wait();
  call->send_reply({encode_header({.type = FrameType::kReply})});
}

void ServerCall::send_error(const Status& status) {
  const auto error_code = static_cast<uint16_t>(get_error_code(status).get_value());
  send_reply(
      {encode_header({.type = FrameType::kReply, .error_code = error_code}, std::string(status.message()))});
}

void ServerCall::send_reply(Frame frame) {
  has_replied_ = true;
  if (session_->connection == nullptr || session_->connection_number != connection_number_) return;
  set_call_id(frame.header, call_id_);
  session_->connection->send(std::move(frame));
}

}  // namespace gyrefs::rpc
