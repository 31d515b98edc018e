#include "space/server/change_history.h"

namespace gyrefs::space {

void ChangeHistory::record_logged(Changes changes) {
  while (!logged_.empty() && object_.is_durable(logged_.front().position)) logged_.pop_front();
  changes.position = object_.get_last_position();
  logged_.push_back(std::move(changes));
}

bool ChangeHistory::is_region_durable(RegionId id) const {
  return !has_undurable_changes([&](const Changes& changes) { return changes.first_region <= id; });
}

bool ChangeHistory::is_copy_target_durable(DiskId disk, Range sectors) const {
  return !has_undurable_changes([&](const Changes& changes) {
    return std::ranges::any_of(changes.copy_targets, [&](const auto& target) {
      return target.first == disk && target.second.overlaps(sectors);
    });
  });
}

bool ChangeHistory::has_undurable_changes(absl::FunctionRef<bool(const Changes&)> predicate) const {
  return predicate(unlogged_) || std::ranges::any_of(logged_, [&](const Changes& changes) {
           return !object_.is_durable(changes.position) && predicate(changes);
         });
}

}  // namespace gyrefs::space
