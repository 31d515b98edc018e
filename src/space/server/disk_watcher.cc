#include "space/server/disk_watcher.h"

namespace gyrefs::space {

DiskWatcher::DiskWatcher(const Environment& environment, cluster::Membership& membership)
    : membership_(membership), tasks_(environment.tasks) {
  tasks_.spawn(watch_view());
}

Task<> DiskWatcher::watch_view() {
  const cluster::ClusterView& view = membership_.get_view();
  std::vector<cluster::DiskState> known_states;
  for (Epoch known_table_epoch = 0;;) {
    bool is_changed = std::exchange(known_table_epoch, view.disk_table.epoch) != view.disk_table.epoch;
    known_states.resize(view.disks.size(), {.health = DiskHealth::kHealthy});
    for (DiskId disk = 0; disk < known_states.size(); ++disk) {
      known_states[disk].write_counter = view.disks[disk].write_counter;
      is_changed |= std::exchange(known_states[disk], view.disks[disk]) != view.disks[disk];
    }
    if (is_changed) {
      ++change_count_;
      changed_.notify_all();
    }
    co_await membership_.get_view_condition().wait();
  }
}

}  // namespace gyrefs::space
