#pragma once

#include "fs/client/metanode_client.h"
#include "runtime/batcher.h"

namespace gyrefs::fs {

// Sends read-only requests to metanodes. The ranks of a job ask for the same inodes and names at once, so
// equal requests share a call that starts after them.
template <typename Request, typename Reply>
class SharedQueries {
 public:
  explicit SharedQueries(const NodeContext& context)
      : context_(context), batcher_(context, std::bind_front(&SharedQueries::send_request, this)) {}

  // Like call_metanode.
  Task<Result<Reply>> fetch_reply(InodeReference inode, Request request) {
    request.set_inode(inode->id);
    const auto query = std::make_shared<Query>(Query{std::move(inode), std::move(request), {}});
    CO_RETURN_IF_ERROR(co_await batcher_.submit(query->request.SerializeAsString(), query));
    co_return std::move(query->reply);
  }

 private:
  struct Query {
    InodeReference inode;
    Request request;
    Reply reply;
  };

  Task<Status> send_request(std::string, const std::vector<std::shared_ptr<Query>>& queries) {
    Query& first = *queries[0];
    CO_ASSIGN_OR_RETURN(first.reply, co_await call_metanode<Reply>(context_, *first.inode, first.request));
    for (const auto& other : std::span(queries).subspan(1)) other->reply = first.reply;
    co_return Status();
  }

  NodeContext context_;
  // By the serialized request.
  Batcher<Query, std::string> batcher_;
};

}  // namespace gyrefs::fs
