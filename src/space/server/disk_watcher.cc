#include "space/server/disk_watcher.h"

namespace gyrefs::space {

DiskWatcher::DiskWatcher(const Environment& environment, cluster::Membership& membership)
    : runtime_(environment.runtime), membership_(membership), tasks_(environment.tasks) {
  tasks_.spawn(watch_view());
}

bool DiskWatcher::is_down_for(DiskId disk, Duration duration) const {
  const auto down_time = down_times_.find(disk);
  return down_time != down_times_.end() && down_time->second + duration <= runtime_.get_time();
}

Task<> DiskWatcher::watch_view() {
  const cluster::ClusterView& view = membership_.get_view();
  std::vector<cluster::DiskState> known_states;
  for (Epoch known_table_epoch = 0;;) {
    bool is_changed = std::exchange(known_table_epoch, view.disk_table.epoch) != view.disk_table.epoch;
    known_states.resize(view.disks.size(), {.is_up = true});
    for (DiskId disk = 0; disk < known_states.size(); ++disk) {
      if (std::exchange(known_states[disk], view.disks[disk]) == view.disks[disk]) continue;
      is_changed = true;
      down_times_.erase(disk);
      if (!view.disks[disk].is_up) down_times_[disk] = runtime_.get_time();
    }
    if (is_changed) {
      ++change_count_;
      changed_.notify_all();
    }
    co_await membership_.get_view_condition().wait();
  }
}

}  // namespace gyrefs::space
