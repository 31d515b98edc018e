#include "space/mover/copy_service.h"

#include "space/mover/step_executor.h"

namespace gyrefs::space {

CopyService::CopyService(const Environment& environment, rpc::RpcServer& server)
    : environment_(environment), service_(environment, server) {
  service_.add_method(this, &CopyService::handle_copy);
}

Task<Result<proto::SpaceCopyReply>> CopyService::handle_copy(const proto::SpaceCopyRequest& request,
                                                             rpc::CallContext& context) {
  CO_ASSIGN_OR_RETURN(CopyStep step, decode_copy_step(request));
  if (!clients_ || clients_->rpc.get_incarnation() != context.caller) {
    clients_ = std::make_shared<Clients>(environment_, context.caller);
  }
  const std::shared_ptr<Clients> clients = clients_;
  clients->history = *context.caller_history;
  const Semaphore::Permit permit = co_await step_slots_.acquire();
  environment_.count_event("copy_step_count");
  StepExecutor executor(environment_.runtime, clients->blocks, std::move(step));
  co_return encode_copy_outcome(co_await executor.run());
}

}  // namespace gyrefs::space
