#pragma once

#include <sys/uio.h>

#include <array>
#include <atomic>
#include <optional>
#include <span>
#include <string>
#include <vector>

#include "base/result.h"
#include "base/types.h"

namespace gyrefs::fuse {

struct SystemCall {
  bool operator==(const SystemCall&) const = default;

  // -1 outside a system call, and for a worker thread of io_uring.
  int64_t number = -1;
  std::array<uint64_t, 6> arguments{};
  // A worker thread of io_uring, or a thread of the kernel.
  bool has_no_user_code = false;
  // A call of a 32-bit program. The number and the arguments are those of the 64-bit call.
  bool has_32_bit_pointers = false;
  uint64_t stack_pointer = 0;
  uint64_t program_counter = 0;
};

// Parses the content of /proc/TID/syscall. Returns nullopt unless it shows a blocked thread.
std::optional<SystemCall> parse_system_call(std::string_view text);

// Returns the decimal number after `label` at the start of a line of `text`.
std::optional<uint64_t> find_labelled_number(std::string_view text, std::string_view label);

// Returns `buffers` without their first `size` bytes.
std::vector<iovec> skip_bytes(std::span<const iovec> buffers, uint64_t size);

// The PID namespace of a thread id. Requests and system calls use that of the daemon. The names in /proc can
// belong to an ancestor of it, and then include further processes.
enum class IdNamespace : uint8_t { kDaemon, kProcMount };

// Reads the state of the thread that waits for a request. Every method can block for as long as the thread's
// process likes, so only a function that CallTracker runs has access to this class. read_stack is the
// exception.
//
// Once `is_cancelled` is set, the request may have been answered and `thread_id` may name another program.
// All methods then fail with ECANCELED.
class CallerThread {
 public:
  CallerThread(uint32_t thread_id, const std::atomic<bool>& is_cancelled,
               IdNamespace id_namespace = IdNamespace::kDaemon)
      : thread_id_(thread_id), id_namespace_(id_namespace), is_cancelled_(is_cancelled) {}

  uint32_t get_id() const { return thread_id_; }
  CallerThread get_other_thread(uint32_t thread_id,
                                IdNamespace id_namespace = IdNamespace::kProcMount) const {
    return {thread_id, is_cancelled_, id_namespace};
  }
  // Returns the equivalent of /proc/TID/`name` for the namespace of the id.
  std::string get_file_path(std::string_view name) const;
  // Returns the content of /proc/TID/`name`.
  Result<std::string> read_file(std::string_view name) const;
  // Returns the content of /proc/TID/comm, which ends with a newline, or an empty string.
  std::string read_name() const { return read_file("comm").value_or(""); }
  // Returns the innermost frames of the kernel stack, or an empty string. With
  // KernelFeatures::has_exec_update_lock, this does not block while the thread waits for a reply.
  std::string read_stack() const { return read_cached_file("stack").value_or(""); }
  // Returns the counter `label` of the thread's finished system calls: "syscr:" or "syscw:".
  Result<uint64_t> count_finished_calls(std::string_view label) const;
  // Returns RLIMIT_FSIZE, or UINT64_MAX. Does not block, and unlike prlimit needs no CAP_SYS_RESOURCE.
  Result<uint64_t> read_file_size_limit() const;
  // Returns the inode number of the thread's `descriptor`. Sends no request to its file system.
  Result<uint64_t> get_inode_number(int descriptor) const;
  // Waits until the thread, which a reply has woken, has blocked again, has ended or has used two clock
  // ticks. Returns true if it is in an uninterruptible sleep.
  Result<bool> wait_until_scheduled() const;
  // Waits until the thread is blocked. This and the next three methods need the permission to trace it.
  Result<SystemCall> get_system_call() const;
  // Like get_system_call, but does not translate a 32-bit call, and so reads no memory of the thread.
  Result<SystemCall> get_untranslated_system_call() const;
  // Returns nullopt while the thread is running, and does not translate a 32-bit call.
  Result<std::optional<SystemCall>> find_system_call() const;
  // Copies the concatenation of `sources` until `target` is full or an address is unreadable, and returns the
  // byte count.
  Result<size_t> read_memory(std::span<const iovec> sources, std::span<uint8_t> target) const;

  // Like read_memory. Returns the first `count` elements, or as many as are readable.
  template <typename Element>
  Result<std::vector<Element>> read_elements(std::span<const iovec> sources, size_t count) const {
    std::vector<Element> elements(count);
    const std::span bytes(reinterpret_cast<uint8_t*>(elements.data()), count * sizeof(Element));
    ASSIGN_OR_RETURN(const size_t size, read_memory(sources, bytes));
    elements.resize(size / sizeof(Element));
    return elements;
  }
  template <typename Element>
  Result<std::vector<Element>> read_array(uint64_t address, size_t count) const {
    return read_elements<Element>(std::array{make_buffer(address, count * sizeof(Element))}, count);
  }

  static iovec make_buffer(uint64_t address, uint64_t size) {
    // NOLINTNEXTLINE(performance-no-int-to-ptr): the address belongs to another process.
    return {reinterpret_cast<void*>(address), size};
  }

 private:
  // Repeats `probe`, which returns Result<std::optional<Value>>, until it fails or has a value.
  template <typename Value, typename Probe>
  Result<Value> poll_thread(Probe probe) const;
  // Returns the first 4 KiB of /proc/TID/`name`, through a descriptor that the calling thread keeps open.
  // `name` must be static.
  Result<std::string> read_cached_file(std::string_view name) const;

  const uint32_t thread_id_;
  const IdNamespace id_namespace_;
  const std::atomic<bool>& is_cancelled_;
};

// If `thread` has made `call` through the 32-bit interface of x86, returns it with the number and the
// arguments of the 64-bit interface. Otherwise returns `call`. Blocks like CallerThread.
SystemCall translate_i386_call(const CallerThread& thread, SystemCall call);

// Fails only for a transient reason. A thread that has ended, or that /proc hides, is not runnable.
Result<bool> is_runnable(const CallerThread& thread);

// An application thread that may have been preempted in a section of kernel code that does not sleep.
class RunnableThread {
 public:
  // Within the section, the kernel stack has a function whose name contains one of `function_names`, which
  // must be static.
  RunnableThread(uint32_t thread_id, std::span<const std::string_view> function_names,
                 IdNamespace id_namespace = IdNamespace::kProcMount)
      : thread_id_(thread_id), id_namespace_(id_namespace), function_names_(function_names) {}

  // Returns true if the thread has blocked or ended, has used enough processor time since the first call, or
  // is preempted in other code.
  bool has_left_section(const CallerThread& observer);

 private:
  bool is_preempted_elsewhere(const CallerThread& thread);

  uint32_t thread_id_;
  IdNamespace id_namespace_;
  std::span<const std::string_view> function_names_;
  std::optional<Duration> first_cpu_time_;
  TimePoint first_poll_time_;
  bool was_preempted_elsewhere_ = false;
};

}  // namespace gyrefs::fuse
