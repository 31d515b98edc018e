#include "fuse/caller/caller_thread.h"

#include <absl/cleanup/cleanup.h>
#include <absl/strings/match.h>
#include <absl/strings/numbers.h>
#include <absl/strings/str_cat.h>
#include <absl/strings/str_split.h>
#include <absl/strings/strip.h>
#include <fcntl.h>
#include <sys/stat.h>
#include <unistd.h>

#include <climits>
#include <map>
#include <thread>
#include <vector>

#include "base/types.h"
#include "runtime/linux/clocks.h"
#include "runtime/linux/proc_directory.h"
#include "runtime/linux/raw_calls.h"

namespace gyrefs::fuse {
namespace {

constexpr size_t kMaxCachedDescriptorCount = 128;
constexpr size_t kMaxProcFileSize = 32 * kMiB;
constexpr Duration kMinPollInterval = 10us;
constexpr Duration kMaxPollInterval = 2ms;
// Bounds what one process_vm_readv copies after a cancellation.
constexpr size_t kMaxMemoryReadSize = 16 * kMiB;

int open_proc_file(const CallerThread& thread, std::string_view name) {
  return open_raw(thread.get_file_path(name).c_str(), O_RDONLY);
}

Result<std::string> read_proc_file(int descriptor, size_t offset) {
  std::array<char, 4096> text;  // NOLINT(cppcoreguidelines-pro-type-member-init)
  const ssize_t size = read_raw(descriptor, text, offset);
  if (size < 0) return make_error(errno);
  return std::string(text.data(), size);
}

// The reported processor time of a running thread lags by up to one clock tick of 10 ms.
constexpr Duration kSectionCpuTime = 20ms;
// Reading the stack blocks while the thread is in execve, unlike reading its status and schedstat files. So
// it is read only for a thread that is short of processor time.
constexpr Duration kStackCheckDelay = 50ms;

}  // namespace

std::optional<SystemCall> parse_system_call(std::string_view text) {
  // The number, six arguments, the stack pointer and the program counter.
  const std::vector<absl::string_view> fields =
      absl::StrSplit(absl::string_view(text.data(), text.size()), ' ');
  SystemCall call;
  // The worker threads of io_uring have no stack pointer, and show the registers of their creator.
  call.has_no_user_code = fields.size() >= 3 && fields[fields.size() - 2] == "0x0";
  if (fields[0] == "-1" || call.has_no_user_code) return call;
  if (fields.size() != 9 || !absl::SimpleAtoi(fields[0], &call.number)) return {};
  for (size_t index = 0; index < call.arguments.size(); ++index) {
    if (!absl::SimpleHexAtoi(fields[index + 1], &call.arguments[index])) return {};
  }
  if (!absl::SimpleHexAtoi(fields[7], &call.stack_pointer) ||
      !absl::SimpleHexAtoi(fields[8], &call.program_counter)) {
    return {};
  }
  return call;
}

std::optional<uint64_t> find_labelled_number(std::string_view text, std::string_view label) {
  for (absl::string_view line : absl::StrSplit(absl::string_view(text.data(), text.size()), '\n')) {
    if (!absl::ConsumePrefix(&line, absl::string_view(label.data(), label.size()))) continue;
    line = absl::StripLeadingAsciiWhitespace(line);
    uint64_t number = 0;
    if (absl::SimpleAtoi(line.substr(0, line.find(' ')), &number)) return number;
  }
  return {};
}

std::vector<iovec> skip_bytes(std::span<const iovec> buffers, uint64_t size) {
  for (; !buffers.empty() && buffers[0].iov_len <= size; buffers = buffers.subspan(1))
    size -= buffers[0].iov_len;
  std::vector<iovec> remainder(buffers.begin(), buffers.end());
  if (!remainder.empty())
    remainder[0] = {static_cast<uint8_t*>(remainder[0].iov_base) + size, remainder[0].iov_len - size};
  return remainder;
}

std::string CallerThread::get_file_path(std::string_view name) const {
  return absl::StrCat(id_namespace_ == IdNamespace::kDaemon ? get_proc_directory().c_str() : "/proc", "/",
                      thread_id_, "/", std::string(name));
}

Result<std::string> CallerThread::read_file(std::string_view name) const {
  if (is_cancelled_) return make_error(ECANCELED);
  const int descriptor = open_proc_file(*this, name);
  if (descriptor < 0) return make_error(errno);
  const absl::Cleanup close_file = [descriptor] { close_raw(descriptor); };
  for (std::string text; !is_cancelled_;) {
    ASSIGN_OR_RETURN(const std::string part, read_proc_file(descriptor, text.size()));
    if (part.empty()) return text;
    text += part;
    if (text.size() > kMaxProcFileSize) return make_error(EFBIG);
  }
  return make_error(ECANCELED);
}

Result<uint64_t> CallerThread::count_finished_calls(std::string_view label) const {
  ASSIGN_OR_RETURN(const std::string text, read_file(absl::StrCat("task/", thread_id_, "/io")));
  return find_labelled_number(text, label).value_or(0);
}

Result<uint64_t> CallerThread::read_file_size_limit() const {
  ASSIGN_OR_RETURN(const std::string limits, read_file("limits"));
  return find_labelled_number(limits, "Max file size").value_or(UINT64_MAX);
}

// The fdinfo file has this number only from Linux 5.14 on.
Result<uint64_t> CallerThread::get_inode_number(int descriptor) const {
  if (is_cancelled_) return make_error(ECANCELED);
  const std::string path = get_file_path(absl::StrCat("fd/", descriptor));
  struct statx status{};
  if (statx(AT_FDCWD, path.c_str(), AT_STATX_DONT_SYNC, STATX_INO, &status) != 0) return make_error(errno);
  return status.stx_ino;
}

template <typename Value, typename Probe>
Result<Value> CallerThread::poll_thread(Probe probe) const {
  for (Duration delay = kMinPollInterval; !is_cancelled_; delay = std::min(2 * delay, kMaxPollInterval)) {
    ASSIGN_OR_RETURN(const std::optional<Value> value, probe());
    if (value) return *value;
    std::this_thread::sleep_for(delay);
  }
  return make_error(ECANCELED);
}

Result<SystemCall> CallerThread::get_system_call() const {
  ASSIGN_OR_RETURN(const SystemCall call, get_untranslated_system_call());
  return translate_i386_call(*this, call);
}

// The thread is still running if it was preempted between queuing its request and going to sleep.
Result<SystemCall> CallerThread::get_untranslated_system_call() const {
  return poll_thread<SystemCall>([this] { return find_system_call(); });
}

Result<std::optional<SystemCall>> CallerThread::find_system_call() const {
  ASSIGN_OR_RETURN(const std::string text, read_cached_file("syscall"));
  const std::optional<SystemCall> call = parse_system_call(text);
  if (!call && !text.starts_with("running")) return make_error(EPROTO, "unknown format of /proc/TID/syscall");
  return call;
}

Result<bool> CallerThread::wait_until_scheduled() const {
  // The positions in /proc/PID/stat after the command name.
  constexpr size_t kStateIndex = 0;
  constexpr size_t kUserTimeIndex = 11;
  constexpr size_t kSystemTimeIndex = 12;
  std::optional<std::pair<uint64_t, uint64_t>> first_ticks;
  return poll_thread<bool>([&]() -> Result<std::optional<bool>> {
    // A thread that has ended has no file.
    const std::string text = read_file(absl::StrCat("task/", thread_id_, "/stat")).value_or("");
    const std::vector<std::string> fields =
        absl::StrSplit(text.substr(text.rfind(')') + 1), ' ', absl::SkipEmpty());
    uint64_t user_ticks = 0;
    uint64_t system_ticks = 0;
    if (fields.size() <= kSystemTimeIndex) return std::optional(false);
    if (fields[kStateIndex] != "R" || !absl::SimpleAtoi(fields[kUserTimeIndex], &user_ticks) ||
        !absl::SimpleAtoi(fields[kSystemTimeIndex], &system_ticks)) {
      return std::optional(fields[kStateIndex] == "D");
    }
    if (!first_ticks) first_ticks = {user_ticks, system_ticks};
    // Each time is rounded down, so one tick of both proves nothing.
    const bool has_run = user_ticks >= first_ticks->first + 2 || system_ticks >= first_ticks->second + 2;
    return has_run ? std::optional(false) : std::nullopt;
  });
}

Result<size_t> CallerThread::read_memory(std::span<const iovec> sources, std::span<uint8_t> target) const {
  std::vector<iovec> remainder = skip_bytes(sources, 0);
  size_t copied_size = 0;
  while (!remainder.empty() && copied_size < target.size()) {
    if (is_cancelled_) return make_error(ECANCELED);
    const iovec local{target.data() + copied_size, std::min(target.size() - copied_size, kMaxMemoryReadSize)};
    const ssize_t size = process_vm_readv(static_cast<pid_t>(thread_id_), &local, 1, remainder.data(),
                                          std::min<size_t>(remainder.size(), IOV_MAX), 0);
    if (size < 0 && errno == EFAULT) break;
    if (size < 0) return make_error(errno);
    copied_size += size;
    remainder = skip_bytes(remainder, size);
  }
  return copied_size;
}

Result<std::string> CallerThread::read_cached_file(std::string_view name) const {
  // Opening the file costs several times more than reading it. The descriptors end with the calling thread.
  thread_local std::map<std::pair<uint32_t, std::string_view>, int> descriptors;
  if (const auto entry = descriptors.find({thread_id_, name}); entry != descriptors.end()) {
    Result<std::string> text = read_proc_file(entry->second, 0);
    if (text.ok()) return text;
    // The thread may have ended, and another may have its id.
    close_raw(descriptors.extract(entry).mapped());
  }
  if (descriptors.size() >= kMaxCachedDescriptorCount) {
    for (const auto& [key, descriptor] : std::exchange(descriptors, {})) close_raw(descriptor);
  }
  const int descriptor = open_proc_file(*this, name);
  if (descriptor < 0) return make_error(errno);
  descriptors[{thread_id_, name}] = descriptor;
  return read_proc_file(descriptor, 0);
}

Result<bool> is_runnable(const CallerThread& thread) {
  const Result<std::string> status = thread.read_file("status");
  if (status.ok()) return absl::StrContains(*status, "\nState:\tR");
  for (const int error : {ENOENT, ESRCH, EACCES, EPERM}) {
    if (has_error(status, error)) return false;
  }
  return status.status();
}

bool RunnableThread::has_left_section(const CallerThread& observer) {
  const CallerThread thread = observer.get_other_thread(thread_id_, id_namespace_);
  if (!is_runnable(thread).value_or(true)) return true;
  const std::optional<uint64_t> nanoseconds =
      find_labelled_number(thread.read_file("schedstat").value_or(""), "");
  if (!nanoseconds) return false;
  const Duration cpu_time(*nanoseconds);
  if (!first_cpu_time_) {
    first_cpu_time_ = cpu_time;
    first_poll_time_ = get_boot_time();
  }
  if (cpu_time >= *first_cpu_time_ + kSectionCpuTime) return true;
  return get_boot_time() >= first_poll_time_ + kStackCheckDelay && is_preempted_elsewhere(thread);
}

// The stack of a running thread is empty, and that of a thread that starts to run during the read is
// incomplete. So two consecutive reads must agree.
bool RunnableThread::is_preempted_elsewhere(const CallerThread& thread) {
  const std::string stack = thread.read_file("stack").value_or("");
  const auto is_on_stack = [&](std::string_view name) { return stack.find(name) != std::string::npos; };
  // An MPI rank that polls with sched_yield gets almost no processor time on a busy machine.
  const bool is_elsewhere =
      is_on_stack("sched_yield") || (!stack.empty() && std::ranges::none_of(function_names_, is_on_stack));
  return std::exchange(was_preempted_elsewhere_, is_elsewhere) && is_elsewhere;
}

}  // namespace gyrefs::fuse
