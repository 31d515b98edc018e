#pragma once

#include <functional>
#include <type_traits>

#include "fs/file_system.h"
#include "rpc/rpc_server.h"

namespace gyrefs {

// A file system node for the life of a process. It joins the cluster, and rejoins as a new incarnation after
// an expulsion.
class Node {
 public:
  Node(const Environment& environment, RpcServer& server, std::string name);
  ~Node();

  void set_page_cache_listener(PageCacheListener* listener);
  // Waits until the node has joined and the root directory exists.
  Task<> wait_until_ready();
  // Hands over every role, and leaves the cluster. Bounded in time. Later operations fail with EIO.
  Task<> shut_down();

  // Runs operation(FileSystem&), which returns Task<Status> or Task<Result<T>>, in the current incarnation,
  // and returns its result once the lease is confirmed (I7). Fails with EIO if the incarnation ends first, or
  // after Config::operation_timeout unless `has_timeout` is false; the operation is then in doubt.
  // `operation` may be a lambda coroutine. It may outlive the call, so it captures by value.
  template <typename Operation>
  std::invoke_result_t<Operation, FileSystem&> run(Operation operation, bool has_timeout = true);
};

}  // namespace gyrefs
