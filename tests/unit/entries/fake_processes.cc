#include "fake_processes.h"

#include <csignal>

#include "fuse/lock_holders/lock_holder_file.h"

namespace gyrefs::fuse {
namespace {

FakeProcesses* fake_processes = nullptr;

// Returns the running processes for which `is_selected` is true, and their descendants.
std::vector<FoundProcess> find_process_trees(const std::function<bool(uint32_t)>& is_selected) {
  std::vector<FoundProcess> result;
  for (const auto& [id, process] : fake_processes->processes) {
    uint32_t ancestor_id = id;
    while (ancestor_id != 1 && fake_processes->processes.at(ancestor_id).is_running) {
      if (is_selected(ancestor_id)) {
        result.push_back({.identity = {.id = id}, .name = "job", .file_path = "/locked"});
        break;
      }
      ancestor_id = fake_processes->processes.at(ancestor_id).parent_id;
    }
  }
  return result;
}

}  // namespace

FakeProcesses::FakeProcesses() { fake_processes = this; }

FakeProcesses::~FakeProcesses() { fake_processes = nullptr; }

uint64_t read_superblock_id(uint64_t) { return 1; }

Result<HolderSearchResult> find_holders(const CallerThread&, const std::map<uint64_t, SearchedLock>& locks,
                                        const std::vector<FoundProcess>& signalled_processes) {
  HolderSearchResult result{.survivors = find_process_trees([&](uint32_t id) {
                              return std::ranges::any_of(
                                  signalled_processes,
                                  [id](const FoundProcess& process) { return process.identity.id == id; });
                            })};
  for (const auto& [key, lock] : locks) {
    const std::vector<FoundProcess> targets = find_process_trees([file = lock.holder.file](uint32_t id) {
      return fake_processes->processes.at(id).open_file == file;
    });
    if (!targets.empty()) result.locks[key] = {targets.front(), targets};
  }
  if (fake_processes->on_search) fake_processes->on_search();
  return result;
}

Status send_signal(const CallerThread&, ProcessIdentity identity, int signal_number) {
  FakeProcesses::Process& process = fake_processes->processes.at(identity.id);
  if (!process.is_running) return make_error(ESRCH);
  process.signal_numbers.push_back(signal_number);
  process.is_running = signal_number == SIGTERM && process.ignores_sigterm;
  return {};
}

LockHolderFile::LockHolderFile(const std::string&) {}

LockHolderFile::~LockHolderFile() = default;

void LockHolderFile::take_previous_holders(const std::function<bool(const LockHolder&)>& adopt) {
  for (const LockHolder& holder : std::exchange(fake_processes->previous_holders, {})) adopt(holder);
}

Result<size_t> LockHolderFile::add_holder(const LockHolder&) { return slot_count_++; }

void LockHolderFile::remove_holder(size_t) {}

void LockHolderFile::update_holder(size_t, const LockHolder&) {}

}  // namespace gyrefs::fuse
