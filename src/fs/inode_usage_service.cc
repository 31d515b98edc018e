#include "fs/inode_usage_service.h"

#include "cluster/leader_call.h"

namespace gyrefs::fs {
namespace {

// The pause after a survey is this multiple of its duration, which bounds the load on the leader.
constexpr int kSurveyPauseFactor = 3;
constexpr Duration kMaxSurveyPause = 1s;

}  // namespace

InodeUsageService::InodeUsageService(const Environment& environment, cluster::Membership& membership,
                                     rpc::RpcServer& server, block::VersionedClient& blocks)
    : environment_(environment),
      membership_(membership),
      blocks_(blocks),
      surveys_(environment, [this] { return survey_block_servers(); }),
      service_(environment, server) {
  service_.add_method(this, &InodeUsageService::handle_fetch);
}

Task<block::InodeUsage> InodeUsageService::fetch_usage() {
  const auto reply = co_await cluster::call_leader<proto::InodeUsageReply>(
      membership_.get_rpc_client(), membership_.get_view(), proto::InodeUsageRequest());
  // The admission of this node's calls needs the usage of each full disk, which only its own survey records.
  if (!reply.ok() || reply->is_nearly_full() != blocks_.is_nearly_full())
    co_return co_await blocks_.fetch_inode_usage();
  co_return block::InodeUsage{reply->used_count(), reply->free_count()};
}

Task<Result<proto::InodeUsageReply>> InodeUsageService::handle_fetch(const proto::InodeUsageRequest&,
                                                                     rpc::CallContext&) {
  CO_RETURN_IF_ERROR(co_await surveys_.submit());
  co_return last_survey_;
}

Task<> InodeUsageService::survey_block_servers() {
  Runtime& runtime = environment_.runtime;
  if (runtime.get_time() < next_survey_time_) co_await runtime.sleep_until(next_survey_time_);
  const TimePoint start_time = runtime.get_time();
  const block::InodeUsage usage = co_await blocks_.fetch_inode_usage();
  last_survey_.set_used_count(usage.used_count);
  last_survey_.set_free_count(usage.free_count);
  last_survey_.set_is_nearly_full(blocks_.is_nearly_full());
  const TimePoint now = runtime.get_time();
  next_survey_time_ = now + std::min(kSurveyPauseFactor * (now - start_time), kMaxSurveyPause);
}

}  // namespace gyrefs::fs
