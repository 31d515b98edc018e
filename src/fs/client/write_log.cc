#include "fs/client/write_log.h"

#include "base/invariant.h"
#include "fs/mapping.h"

namespace gyrefs::fs {

WriteLog::WriteLog(const NodeContext& context)
    : context_(context),
      log_(context, context.blocks, block::KeySpace::kWriteLog, context.membership.get_incarnation()),
      tasks_(context.tasks) {
  tasks_.spawn(run_trimming());
}

Task<> WriteLog::append(const proto::WriteRecord& record) {
  std::vector<space::Extent> extents;
  collect_extents(record, extents);
  const storage::LogPosition position = log_.append(record.SerializeAsString());
  retained_positions_.insert({position, position});
  if (GYREFS_GUARD(write_log_wait)) co_await log_.wait_until_durable(position);
  // The caller now returns from a write, or sends the addresses of the extents to the metanode.
  GYREFS_CHECK_INVARIANT(I10, position <= log_.get_durable_position());
  context_.extents.commit(extents);
  retire(position);
}

void WriteLog::retire(storage::LogPosition position) {
  retained_positions_.erase(retained_positions_.find(position));
  if (!retained_positions_.contains(position)) reservations_.erase(position);
  retired_.notify_all();
}

Task<> WriteLog::run_trimming() {
  constexpr Duration kIdleTrimDelay = 2s;
  storage::LogPosition trimmed_position = 0;
  TimePoint deadline = TimePoint::max();
  while (true) {
    const storage::LogPosition position =
        retained_positions_.empty() ? log_.get_durable_position() : *retained_positions_.begin() - 1;
    const TimePoint now = context_.runtime.get_time();
    if (position > trimmed_position) {
      deadline = std::min(deadline, now + kIdleTrimDelay);
      if (now >= deadline || context_.blocks.is_congested() ||
          log_.get_used_bytes() > context_.config.log_size / 4) {
        co_await log_.trim(position, context_.extents.make_snapshot());
        trimmed_position = position;
        deadline = TimePoint::max();
        continue;
      }
    }
    co_await retired_.wait_until(deadline);
  }
}

}  // namespace gyrefs::fs
