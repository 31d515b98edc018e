#include "fuse/lock_holders/fork_recorder.h"

#include <absl/container/flat_hash_set.h>
#include <arpa/inet.h>
#include <fcntl.h>
#include <linux/cn_proc.h>
#include <linux/connector.h>
#include <linux/filter.h>
#include <linux/netlink.h>
#include <sys/socket.h>
#include <sys/stat.h>
#include <unistd.h>

#include <cstring>

#include "fuse/caller/caller_thread.h"
#include "runtime/linux/clocks.h"

namespace gyrefs::fuse {
namespace {

// A changed layout needs another file name.
static_assert(sizeof(ForkRecord) == 32 && std::has_unique_object_representations_v<ForkRecord>);

// PROC_PID_INIT_INO and PROC_EVENT_FORK, whose declarations differ between versions of the kernel's headers.
constexpr ino_t kInitialPidNamespaceInode = 0xEFFFFFFC;
constexpr uint32_t kForkEventType = 1;
constexpr uint32_t kConnectorDataOffset = sizeof(nlmsghdr) + sizeof(cn_msg);
// Holds about 40,000 forks while the daemon is paused.
constexpr int kForkEventBufferSize = 16 * kMiB;
constexpr size_t kMinForkCountPerCompaction = 1024;
// Limits the rate of the searches in /proc that follow the start of a recording.
constexpr Duration kMinRecordingDuration = 10s;

// Passes only the forks of processes, which are those whose child is the leader of its thread group.
Status attach_fork_filter(int socket) {
  const auto load_field = [](uint32_t offset) {
    return sock_filter{BPF_LD | BPF_ABS, 0, 0, kConnectorDataOffset + offset};
  };
  auto instructions =
      std::to_array<sock_filter>({load_field(offsetof(proc_event, what)),
                                  {BPF_JMP | BPF_JEQ, 0, 5, htonl(kForkEventType)},
                                  load_field(offsetof(proc_event, event_data.fork.child_pid)),
                                  {BPF_MISC | BPF_TAX, 0, 0, 0},
                                  load_field(offsetof(proc_event, event_data.fork.child_tgid)),
                                  {BPF_JMP | BPF_JEQ | BPF_X, 0, 1, 0},
                                  {BPF_RET, 0, 0, UINT32_MAX},
                                  {BPF_RET, 0, 0, 0}});
  const sock_fprog program{instructions.size(), instructions.data()};
  if (setsockopt(socket, SOL_SOCKET, SO_ATTACH_FILTER, &program, sizeof(program)) == 0) return {};
  return make_system_error(errno, "cannot attach a filter to the process connector");
}

// Returns what CLOCK_BOOTTIME exceeds CLOCK_MONOTONIC by, which is the clock of an event. It is never too
// low.
Duration get_suspended_duration() {
  const Duration monotonic_time = std::chrono::steady_clock::now().time_since_epoch();
  return get_boot_time().time_since_epoch() - monotonic_time;
}

// Returns a record with the id 0, which stores gap_time_ for the next daemon.
ForkRecord make_gap_record(TimePoint time) { return {.child = {0, time}}; }

void write_fork_records(std::ofstream& file, const std::vector<ForkRecord>& records) {
  for (const ForkRecord& record : records) file.write(reinterpret_cast<const char*>(&record), sizeof(record));
  file.flush();
}

}  // namespace

ForkRecorder::ForkRecorder(const Environment& environment, std::filesystem::path path,
                           std::function<bool()> is_needed, std::function<void()> handle_gap,
                           std::function<std::vector<TaskIdentity>()> list_lockers)
    : environment_(environment),
      path_(std::move(path)),
      is_needed_(std::move(is_needed)),
      handle_gap_(std::move(handle_gap)),
      list_lockers_(std::move(list_lockers)),
      socket_(get_io_context(environment.runtime)),
      tasks_(environment.tasks) {}

// NOLINTNEXTLINE(bugprone-exception-escape): only a failed allocation throws.
ForkRecorder::~ForkRecorder() {
  if (!is_recording_) return;
  if (is_needed_()) {
    // The owner of the callback is being destroyed.
    handle_gap_ = nullptr;
    receive_events();
    if (is_file_missing()) compact_records();
    set_subscription(false).IgnoreError();
  } else {
    stop_recording();
  }
}

void ForkRecorder::resume_recording() {
  if (is_needed_()) start_recording();
  if (!is_recording_) {
    unlink(path_.c_str());
    return;
  }
  gap_time_ = get_boot_time();
  std::ifstream file(path_, std::ios::binary);
  for (ForkRecord record; file.read(reinterpret_cast<char*>(&record), sizeof(record));) {
    if (record.child.id == 0) {
      gap_time_ = std::min(gap_time_, record.child.time);
    } else {
      table_->add_record(record);
    }
  }
  compact_records();
  handle_gap_();
}

void ForkRecorder::start_recording() {
  if (is_recording_ || has_failed_) return;
  Status status = socket_.is_open() ? Status() : open_socket();
  if (status.ok()) status = set_subscription(true);
  is_recording_ = status.ok();
  has_failed_ = !status.ok();
  start_time_ = get_boot_time();
  if (status.ok()) return;
  environment_.logger.warn("cannot record forks, so the orphaned jobs of a lost lock may not be refused: {}",
                           std::string(status.message()));
}

std::shared_ptr<const ForkTable> ForkRecorder::update_table() {
  if (is_recording_) receive_events();
  return table_;
}

void ForkRecorder::add_missed_forks(std::vector<ForkRecord> records) {
  const std::shared_ptr<const ForkTable> table = update_table();
  std::erase_if(records, [&](const ForkRecord& record) {
    return table->find_fork_time(record.child.id) >= record.child.time;
  });
  if (is_recording_) store_records(records);
}

Status ForkRecorder::open_socket() {
  // Another namespace can receive the events too, but their ids would name other processes.
  struct stat pid_namespace{};
  if (stat("/proc/self/ns/pid", &pid_namespace) == 0 && pid_namespace.st_ino != kInitialPidNamespaceInode)
    return make_error(EPERM, "the process connector needs the initial PID namespace");
  const int descriptor = socket(AF_NETLINK, SOCK_DGRAM | SOCK_CLOEXEC | SOCK_NONBLOCK, NETLINK_CONNECTOR);
  if (descriptor < 0) return make_system_error(errno, "cannot open the process connector");
  socket_.assign(descriptor);
  // The first option needs CAP_NET_ADMIN, and net.core.rmem_max limits the second.
  for (const int option : {SO_RCVBUFFORCE, SO_RCVBUF}) {
    if (setsockopt(descriptor, SOL_SOCKET, option, &kForkEventBufferSize, sizeof(int)) == 0) break;
  }
  RETURN_IF_ERROR(attach_fork_filter(descriptor));
  // A socket that is connected to the kernel receives no message that another process addresses to it.
  const sockaddr_nl kernel{.nl_family = AF_NETLINK};
  if (connect(descriptor, reinterpret_cast<const sockaddr*>(&kernel), sizeof(kernel)) != 0)
    return make_system_error(errno, "cannot connect to the process connector");
  tasks_.spawn(monitor_socket());
  return {};
}

Status ForkRecorder::set_subscription(bool is_subscribed) {
  const uint32_t operation = is_subscribed ? PROC_CN_MCAST_LISTEN : PROC_CN_MCAST_IGNORE;
  std::array<char, kConnectorDataOffset + sizeof(operation)> message{};
  const nlmsghdr header{.nlmsg_len = message.size(), .nlmsg_type = NLMSG_DONE};
  const cn_msg connector_header{.id = {CN_IDX_PROC, CN_VAL_PROC}, .len = sizeof(operation)};
  std::memcpy(message.data(), &header, sizeof(header));
  std::memcpy(&message[sizeof(header)], &connector_header, sizeof(connector_header));
  std::memcpy(&message[kConnectorDataOffset], &operation, sizeof(operation));
  // Before Linux 6.6, each member of the group gets the events for as long as any process listens.
  const int option = is_subscribed ? NETLINK_ADD_MEMBERSHIP : NETLINK_DROP_MEMBERSHIP;
  const int group = CN_IDX_PROC;
  if (send(socket_.native_handle(), message.data(), message.size(), 0) < 0 ||
      setsockopt(socket_.native_handle(), SOL_NETLINK, option, &group, sizeof(group)) != 0) {
    return make_system_error(errno, "cannot subscribe to the process connector");
  }
  return {};
}

bool ForkRecorder::may_stop_recording() const {
  if (is_needed_()) return false;
  // A compaction would replace the file of another daemon.
  const bool has_foreign_file = access(path_.c_str(), F_OK) == 0 && !is_file_current();
  return has_foreign_file || gap_time_ != TimePoint::max() ||
         get_boot_time() >= start_time_ + kMinRecordingDuration;
}

void ForkRecorder::stop_recording() {
  if (!std::exchange(is_recording_, false)) return;
  set_subscription(false).IgnoreError();
  table_ = std::make_shared<ForkTable>();
  record_count_ = max_record_count_ = 0;
  gap_time_ = TimePoint::max();
  if (is_file_current()) unlink(path_.c_str());
  file_.close();
}

// A lazily unmounted daemon shares path_ with its successor.
bool ForkRecorder::is_file_current() const {
  const Result<FileIdentity> identity = get_file_identity(AT_FDCWD, path_);
  return file_.is_open() && identity.ok() && *identity == file_identity_;
}

bool ForkRecorder::is_file_missing() const {
  return file_.is_open() && file_.good() && access(path_.c_str(), F_OK) != 0;
}

Task<> ForkRecorder::monitor_socket() {
  while (true) {
    receive_events();
    co_await wait_until_ready(socket_, Descriptor::wait_read);
  }
}

// The kernel sends the event of a fork before the child runs.
std::vector<ForkRecord> ForkRecorder::read_queued_forks() {
  const Duration suspended_duration = get_suspended_duration();
  std::vector<ForkRecord> records;
  bool has_dropped_events = false;
  while (true) {
    std::array<char, kConnectorDataOffset + sizeof(proc_event)> message{};
    if (recv(socket_.native_handle(), message.data(), message.size(), 0) < 0) {
      if (errno != ENOBUFS) break;
      environment_.logger.warn("the process connector has dropped events, so some forks are not recorded");
      has_dropped_events = true;
      gap_time_ = std::min(gap_time_, last_fork_time_);
      write_fork_records(file_, {make_gap_record(gap_time_)});
      continue;
    }
    proc_event event{};
    std::memcpy(&event, &message[kConnectorDataOffset], sizeof(event));
    // The error of suspended_duration must not put a fork before that of its parent.
    const TimePoint time =
        std::max(TimePoint(Duration(event.timestamp_ns) + suspended_duration), last_fork_time_ + 1ns);
    last_fork_time_ = time;
    records.push_back({.child = {static_cast<uint64_t>(event.event_data.fork.child_tgid), time},
                       .ancestor = {static_cast<uint64_t>(event.event_data.fork.parent_tgid), time}});
  }
  if (has_dropped_events && handle_gap_) handle_gap_();
  return records;
}

void ForkRecorder::receive_events() { store_records(read_queued_forks()); }

void ForkRecorder::store_records(const std::vector<ForkRecord>& records) {
  if (records.empty()) return;
  if (may_stop_recording()) return stop_recording();
  for (const ForkRecord& record : records) table_->add_record(record);
  record_count_ += records.size();
  if (record_count_ > max_record_count_ || is_file_missing()) return compact_records();
  write_fork_records(file_, records);
}

void ForkRecorder::compact_records() {
  absl::flat_hash_set<uint64_t> exited_ids;
  for (const uint64_t id : table_->list_child_ids()) {
    if (!is_task_id_in_use(id)) exited_ids.insert(id);
  }
  // An inspection in progress may still need the record of an exited process.
  table_ = table_->copy_table();
  // A process may have forked just before its exit, and its child needs its record for the link.
  for (const ForkRecord& record : read_queued_forks()) {
    table_->add_record(record);
    exited_ids.erase(record.child.id);
  }
  const std::vector<ForkRecord> records =
      table_->remove_exited_processes([&](uint64_t id) { return !exited_ids.contains(id); }, list_lockers_());
  record_count_ = records.size();
  max_record_count_ = 2 * records.size() + kMinForkCountPerCompaction;
  if (path_.empty()) return;
  const std::string temporary_path = path_.string() + ".new";
  file_ = std::ofstream(temporary_path, std::ios::binary);
  file_identity_ = get_file_identity(AT_FDCWD, temporary_path).value_or(FileIdentity());
  write_fork_records(file_, records);
  if (gap_time_ != TimePoint::max()) write_fork_records(file_, {make_gap_record(gap_time_)});
  if (file_.fail() || rename(temporary_path.c_str(), path_.c_str()) != 0) unlink(temporary_path.c_str());
}

}  // namespace gyrefs::fuse
