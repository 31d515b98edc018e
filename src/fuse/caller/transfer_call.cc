#include "fuse/caller/transfer_call.h"

#include <absl/strings/match.h>
#include <absl/strings/str_cat.h>
#include <sys/syscall.h>

#include <algorithm>
#include <climits>
#include <cstring>

#include "base/types.h"

namespace gyrefs::fuse {
namespace {

// The number of bytes that are compared if only one submission is in question.
constexpr size_t kSampleSize = 4 * kKiB;

// How well a submission explains a transfer, in ascending order.
enum class MatchLevel : uint8_t {
  // Its buffers are unreadable, too small, or hold other data.
  kUnconfirmed,
  // It is longer, and the request is not full: the kernel has met a bad address or RLIMIT_FSIZE.
  kShortened,
  kExact,
};

struct Candidate : Submission {
  MatchLevel match = MatchLevel::kUnconfirmed;
  std::vector<iovec> buffers;
  uint64_t size = 0;
};

bool is_appending(const Submission& submission, const Transfer& transfer) {
  return transfer.direction == Direction::kWrite &&
         ((submission.flags & RWF_APPEND) != 0 ||
          (transfer.has_append_descriptor && (submission.flags & kNoAppendFlag) == 0));
}

bool uses_position(const Submission& submission, const Transfer& transfer) {
  return submission.offset == Submission::kFilePosition && !is_appending(submission, transfer);
}

// True if `transfer` may be a further request of `submission`.
bool begins_earlier(const Submission& submission, const Transfer& transfer) {
  if (submission.offset >= transfer.offset || is_appending(submission, transfer)) return false;
  const uint64_t distance = transfer.offset - submission.offset;
  return (submission.is_vector || submission.length >= distance + transfer.size) &&
         transfer.limit.can_be_filled_by(distance, submission.get_buffer_count());
}

// True if `transfer` may be the first request of `submission`.
bool may_begin_with(const Submission& submission, const Transfer& transfer) {
  return (submission.is_vector || submission.length >= transfer.size) &&
         (submission.offset == transfer.offset || submission.offset == Submission::kFilePosition ||
          is_appending(submission, transfer));
}

std::vector<Submission> filter_by_first_request(std::vector<Submission> submissions,
                                                const Transfer& transfer) {
  std::erase_if(submissions,
                [&](const Submission& submission) { return !may_begin_with(submission, transfer); });
  return submissions;
}

// Also keeps each write of which `transfer` may be a further request. An append fits every offset, so it
// would otherwise be the only explanation of such a request.
std::vector<Submission> filter_by_request(std::vector<Submission> submissions, const Transfer& transfer) {
  std::erase_if(submissions, [&](const Submission& submission) {
    return !may_begin_with(submission, transfer) &&
           (transfer.direction == Direction::kRead || !begins_earlier(submission, transfer));
  });
  return submissions;
}

bool lacks_data(const Transfer& transfer) {
  return transfer.direction == Direction::kWrite && transfer.data.size() < transfer.size;
}

// True if the request is the whole call of `submission`, as far as that shows without its buffers.
bool is_single_request(const Submission& submission, const Transfer& transfer) {
  if (lacks_data(transfer)) return false;
  return submission.is_vector ? !transfer.limit.can_be_filled_by(transfer.size, submission.length)
                              : submission.length == transfer.size;
}

// Returns nullopt if the descriptor is closed or unknown.
std::optional<bool> has_same_file(const CallerThread& thread, const Submission& submission,
                                  const Transfer& transfer) {
  // overlayfs with xino stores the index of the layer in the bits above these.
  constexpr uint64_t kInodeNumberMask = (uint64_t{1} << 52) - 1;
  if (!submission.descriptor) return {};
  if (uses_position(submission, transfer)) {
    const std::string text = thread.read_file(absl::StrCat("fdinfo/", *submission.descriptor)).value_or("");
    if (find_labelled_number(text, "pos:").value_or(transfer.offset) != transfer.offset) return false;
  }
  const Result<uint64_t> inode_number = thread.get_inode_number(*submission.descriptor);
  if (!inode_number.ok()) return {};
  return ((*inode_number ^ transfer.inode_number) & kInodeNumberMask) == 0;
}

Candidate examine_submission(const CallerThread& thread, const Submission& submission,
                             const Transfer& transfer, size_t compared_size) {
  Candidate candidate{submission, MatchLevel::kUnconfirmed,
                      read_buffer_list(thread, submission).value_or(std::vector<iovec>())};
  if (begins_earlier(submission, transfer))
    candidate.buffers = skip_bytes(candidate.buffers, transfer.offset - submission.offset);
  for (const iovec& buffer : candidate.buffers) candidate.size += buffer.iov_len;
  if (candidate.size < transfer.size) return candidate;
  if (const size_t size = std::min(compared_size, transfer.data.size()); size > 0) {
    const auto bytes = thread.read_elements<uint8_t>(candidate.buffers, size);
    if (!bytes.ok() || !std::ranges::equal(*bytes, std::span(transfer.data.data(), size))) return candidate;
  }
  const bool is_exact =
      candidate.size == transfer.size || transfer.limit.is_filled_by(transfer.size, candidate.buffers);
  candidate.match = is_exact ? MatchLevel::kExact : MatchLevel::kShortened;
  return candidate;
}

// Returns those of `submissions` that have the highest MatchLevel. If there is only one, compares at most
// `sample_size` bytes of its data.
std::vector<Candidate> select_candidates(const CallerThread& thread, std::vector<Submission> submissions,
                                         const Transfer& transfer, size_t sample_size = kSampleSize) {
  std::ranges::sort(submissions);
  submissions.erase(std::ranges::unique(submissions).begin(), submissions.end());
  std::erase_if(submissions, [&](const Submission& submission) {
    return !has_same_file(thread, submission, transfer).value_or(true);
  });
  std::vector<Candidate> candidates;
  for (const Submission& submission : submissions) {
    Candidate candidate =
        examine_submission(thread, submission, transfer, submissions.size() > 1 ? SIZE_MAX : sample_size);
    if (!candidates.empty() && candidate.match > candidates[0].match) candidates.clear();
    if (candidates.empty() || candidate.match == candidates[0].match)
      candidates.push_back(std::move(candidate));
  }
  return candidates;
}

// Sets the size and the buffers of `call`, whose submission is that of `candidate`.
Status set_call_buffers(const CallerThread& thread, Candidate candidate, const Transfer& transfer,
                        TransferCall& call) {
  uint64_t size =
      transfer.limit.is_filled_by(transfer.size, candidate.buffers) ? candidate.size : transfer.size;
  if (transfer.direction == Direction::kWrite && size > transfer.size) {
    ASSIGN_OR_RETURN(const uint64_t file_size_limit, thread.read_file_size_limit());
    const uint64_t end = std::min(file_size_limit, transfer.max_file_size);
    size = std::clamp(end - std::min(end, transfer.offset), transfer.size, size);
  }
  call.size = size;
  call.max_buffer_count = candidate.buffers.size();
  call.buffers = std::move(candidate.buffers);
  return {};
}

std::string_view get_call_counter(const Transfer& transfer) {
  return transfer.direction == Direction::kRead ? "syscr:" : "syscw:";
}

// Returns nullopt if the registers are those of another call: io_uring also works when a call returns.
Result<std::optional<TransferCall>> identify_system_call(const CallerThread& thread,
                                                         const Submission& submission,
                                                         const Transfer& transfer) {
  TransferCall call{.is_identified = true,
                    .has_explicit_offset = submission.offset != Submission::kFilePosition,
                    .size = transfer.size,
                    .is_append = is_appending(submission, transfer)};
  if (!may_begin_with(submission, transfer)) return std::nullopt;
  if (is_single_request(submission, transfer)) return call;

  Candidate candidate = examine_submission(thread, submission, transfer, kSampleSize);
  if (candidate.size < transfer.size) return std::nullopt;
  // Equal data also identifies a single request through a stacked file system, whose descriptor has another
  // inode.
  const bool is_confirmed =
      candidate.size == transfer.size && candidate.match == MatchLevel::kExact && !lacks_data(transfer);
  if (!is_confirmed && !has_same_file(thread, submission, transfer).value_or(true)) return std::nullopt;
  RETURN_IF_ERROR(set_call_buffers(thread, std::move(candidate), transfer, call));
  if (call.size > transfer.size) {
    call.submissions = {submission};
    if (const auto count = thread.count_finished_calls(get_call_counter(transfer)); count.ok()) {
      call.finished_call_count = *count;
    }
  }
  return call;
}

// True if the compared bytes of both have one address, so that only a change between two reads tells them
// apart.
bool has_same_sample(const Candidate& first, const Candidate& second, const Transfer& transfer) {
  return !first.buffers.empty() && !second.buffers.empty() &&
         first.buffers[0].iov_base == second.buffers[0].iov_base &&
         std::min(first.buffers[0].iov_len, second.buffers[0].iov_len) >=
             std::min(kSampleSize, transfer.data.size());
}

// io_uring also works while a call is interrupted or returns, and the registers then still show that call. So
// a process with a queue must have passed the file and the data of `transfer` to it. Without a queue, they
// differ only on a stacked file system, or if another thread has changed the descriptor or the buffer.
bool may_be_ring_request(const CallerThread& thread, const Submission& submission, const Transfer& transfer) {
  const bool is_same_file = has_same_file(thread, submission, transfer).value_or(false);
  if (is_same_file && transfer.direction == Direction::kRead) return false;
  const Candidate call =
      is_same_file ? examine_submission(thread, submission, transfer, kSampleSize) : Candidate();
  if (call.match != MatchLevel::kUnconfirmed) return false;
  const Result<RingContents> rings = read_ring_submissions(thread, transfer.direction);
  if (!rings.ok() || !rings->has_entries) return false;
  if (!is_same_file) return true;
  // Only the data differs. Unless an entry has it, another thread has changed the buffer.
  return std::ranges::any_of(
      select_candidates(thread, filter_by_request(rings->submissions, transfer), transfer),
      [&](const Candidate& entry) {
        return entry.match != MatchLevel::kUnconfirmed && !has_same_sample(entry, call, transfer);
      });
}

// Returns the value of `get_value` if that is the same for all `elements`.
template <typename Element, typename Function,
          typename Value = std::decay_t<std::invoke_result_t<Function, Element>>>
std::optional<Value> find_common_value(const std::vector<Element>& elements, Function get_value) {
  const auto differs = [&](const Element& element) { return get_value(element) != get_value(elements[0]); };
  if (elements.empty() || std::ranges::any_of(elements, differs)) return {};
  return get_value(elements[0]);
}

std::optional<bool> find_common_append_flag(const auto& submissions, const Transfer& transfer) {
  return find_common_value(submissions,
                           [&](const Submission& submission) { return is_appending(submission, transfer); });
}

bool are_single_requests(const std::vector<Submission>& submissions, const Transfer& transfer) {
  return std::ranges::all_of(submissions, [&](const Submission& submission) {
    return !uses_position(submission, transfer) && !begins_earlier(submission, transfer) &&
           is_single_request(submission, transfer);
  });
}

Result<TransferCall> identify_libaio_call(const CallerThread& thread,
                                          const std::vector<Submission>& all_submissions,
                                          const Transfer& transfer) {
  const std::vector<Submission> submissions = filter_by_request(all_submissions, transfer);
  TransferCall call{.is_identified = true,
                    .is_libaio = true,
                    .has_explicit_offset = true,
                    .is_append = find_common_append_flag(submissions, transfer)};
  if (call.is_append && are_single_requests(submissions, transfer)) {
    call.size = transfer.size;
    return call;
  }

  std::vector<Candidate> candidates = select_candidates(thread, submissions, transfer);
  for (const Candidate& candidate : candidates)
    call.max_buffer_count = std::max(call.max_buffer_count, candidate.get_buffer_count());
  call.is_append = find_common_append_flag(candidates, transfer);
  const std::optional<uint64_t> size = find_common_value(candidates, std::mem_fn(&Candidate::size));
  // Writes that have the same first request can differ in the rest.
  const bool needs_buffers =
      transfer.direction == Direction::kWrite && (size > transfer.size || lacks_data(transfer));
  const auto get_buffer_identity = [&](const Candidate& candidate) {
    return std::pair(candidate.address,
                     begins_earlier(candidate, transfer) ? candidate.offset : transfer.offset);
  };
  if (size < transfer.size || (needs_buffers && !find_common_value(candidates, get_buffer_identity))) {
    // The next request of a split append would be taken for a first one, so the call must be refused.
    const auto is_split_append = [&](const Candidate& candidate) {
      return is_appending(candidate, transfer) && candidate.match == MatchLevel::kExact &&
             candidate.size > transfer.size;
    };
    if (transfer.may_be_append && std::ranges::any_of(candidates, is_split_append)) call.is_append = true;
    return call;
  }
  RETURN_IF_ERROR(set_call_buffers(thread, std::move(candidates[0]), transfer, call));
  if (call.size > transfer.size) call.submissions = all_submissions;
  return call;
}

// True if a descriptor of the thread has the file of `transfer`, and its offset as the position.
bool has_descriptor_at_offset(const CallerThread& thread, const Transfer& transfer) {
  const uint64_t table_size =
      find_labelled_number(thread.read_file("status").value_or(""), "FDSize:").value_or(0);
  for (uint64_t descriptor = 0; descriptor < table_size; ++descriptor) {
    const Submission submission{.descriptor = static_cast<int>(descriptor)};
    if (has_same_file(thread, submission, transfer).value_or(false)) return true;
  }
  return false;
}

// Before Linux 5.12, the workers of io_uring are threads of the kernel, and /proc does not show their queues.
bool is_ring_kernel_thread(const CallerThread& thread) {
  const std::string name = thread.read_name();
  return name.starts_with("io_wq") || name.starts_with("io_uring") || absl::StrContains(name, "io_ring");
}

// Derives the flags of the request from those `entries` that may have caused it.
TransferCall match_ring_entries(const CallerThread& thread, std::vector<Submission> entries,
                                const Transfer& transfer) {
  const std::vector<Submission> matching_entries = filter_by_request(entries, transfer);
  const bool needs_flags =
      transfer.has_append_descriptor || transfer.may_be_append || transfer.may_be_overtaken_append;
  if (!needs_flags && find_common_append_flag(matching_entries, transfer) == false &&
      are_single_requests(matching_entries, transfer)) {
    return {.is_identified = true};
  }

  TransferCall call;
  std::vector<Candidate> candidates =
      select_candidates(thread, matching_entries, transfer, needs_flags ? SIZE_MAX : kSampleSize);
  // An entry for an unknown descriptor may be one for a socket, where the offset -1 is usual.
  const bool has_offset = std::ranges::any_of(
      candidates, [&](const Candidate& candidate) { return !uses_position(candidate, transfer); });
  for (const Candidate& candidate : candidates) {
    call.uses_ring_position |= transfer.has_offset_defect && uses_position(candidate, transfer) &&
                               has_same_file(thread, candidate, transfer)
                                   .value_or(candidate.match == MatchLevel::kExact && !has_offset);
  }
  if (candidates.empty()) {
    std::erase_if(entries, [&](const Submission& entry) { return !begins_earlier(entry, transfer); });
    candidates = select_candidates(thread, std::move(entries), transfer);
  }
  for (const Candidate& candidate : candidates) {
    if (candidate.match == MatchLevel::kUnconfirmed || candidate.size > transfer.size)
      call.max_buffer_count = std::max(call.max_buffer_count, candidate.get_buffer_count());
  }
  call.is_identified = !candidates.empty() && candidates[0].match != MatchLevel::kUnconfirmed;
  if (call.is_identified) call.is_append = find_common_append_flag(candidates, transfer);
  call.has_no_candidate_entry = candidates.empty();
  // A read that is longer may be the one that this request continues.
  if (call.is_identified && transfer.direction == Direction::kRead)
    call.is_identified = candidates[0].match == MatchLevel::kExact;
  return call;
}

Result<TransferCall> identify_ring_entry(const CallerThread& thread, const SystemCall& system_call,
                                         const Transfer& transfer) {
  ASSIGN_OR_RETURN(const RingContents rings, read_ring_submissions(thread, transfer.direction));
  if (rings.is_kernel_thread)
    return is_ring_kernel_thread(thread) ? TransferCall{.has_unreadable_queue = true}
                                         : make_kernel_call(transfer);
  TransferCall call = match_ring_entries(thread, rings.submissions, transfer);
  call.has_unreadable_queue = rings.has_unreadable_queue;
  call.has_no_candidate_entry &= rings.has_entries;
  if (!transfer.has_offset_defect) return call;

  call.has_replaced_entry = rings.has_entries && !call.is_identified;
  if (call.has_replaced_entry && transfer.repeats_replaced_entry && !transfer.has_append_descriptor)
    call.uses_ring_position |= has_descriptor_at_offset(thread, transfer);
  if (transfer.direction == Direction::kWrite) {
    ASSIGN_OR_RETURN(const uint64_t file_size_limit, thread.read_file_size_limit());
    call.ends_at_size_limit =
        transfer.offset + transfer.size == std::min(file_size_limit, transfer.max_file_size);
  } else if (system_call.has_no_user_code) {
    // The polling thread of a ring has no user code either.
    call.is_ring_worker = thread.read_name().starts_with("iou-wrk");
  }
  const auto may_be_waiting = [&](const Submission& entry) {
    return (rings.is_submitting || entry.is_deferred) &&
           (begins_earlier(entry, transfer) ||
            (may_begin_with(entry, transfer) && (entry.is_vector || entry.length == transfer.size ||
                                                 transfer.limit.can_be_filled_by(transfer.size, 1))));
  };
  if (!call.is_ring_worker)
    call.waiting_entry_count = std::ranges::count_if(rings.submissions, may_be_waiting);
  return call;
}

bool is_kernel_transfer(const SystemCall& call) {
  constexpr std::array kNumbers{SYS_sendfile, SYS_splice,   SYS_copy_file_range,
                                SYS_execve,   SYS_execveat, SYS_finit_module};
  return std::ranges::find(kNumbers, call.number) != kNumbers.end();
}

// Returns the descriptor that the kernel transfer `call` accesses in `direction`.
std::optional<int> find_transfer_descriptor(const SystemCall& call, Direction direction) {
  const bool is_read = direction == Direction::kRead;
  if (call.number == SYS_sendfile) return static_cast<int>(call.arguments[is_read ? 1 : 0]);
  if (call.number == SYS_splice || call.number == SYS_copy_file_range)
    return static_cast<int>(call.arguments[is_read ? 0 : 2]);
  if (call.number == SYS_finit_module && is_read) return static_cast<int>(call.arguments[0]);
  return std::nullopt;
}

// Returns true if the kernel stack shows that io_uring has sent the thread's WRITE, and false if a function
// whose name contains `call_function` has. A kernel may be built without stack traces or symbols.
std::optional<bool> is_in_ring_write(const CallerThread& thread, const char* call_function) {
  const std::string stack = thread.read_file("stack").value_or("");
  if (absl::StrContains(stack, " io_write") || absl::StrContains(stack, "io_issue_sqe")) return true;
  if (absl::StrContains(stack, call_function)) return false;
  return std::nullopt;
}

// For a thread whose registers show `submission`. A call that is returning can have the file, the offset and
// the first bytes of a ring's WRITE, so the data decides only if the stack does not.
bool is_ring_request(const CallerThread& thread, const Submission& submission, const Transfer& transfer) {
  if (!transfer.may_interrupt_system_call) return false;
  const std::optional<bool> is_ring_write =
      transfer.direction == Direction::kWrite ? is_in_ring_write(thread, "vfs_write") : std::nullopt;
  return is_ring_write ? *is_ring_write : may_be_ring_request(thread, submission, transfer);
}

// Returns `call`, which the registers show, unless io_uring may have sent the WRITE `transfer` during it.
// Only the stack tells an entry in progress from a finished one with equal data.
Result<TransferCall> exclude_ring_write(const CallerThread& thread, const SystemCall& system_call,
                                        const Transfer& transfer, TransferCall call) {
  if (transfer.direction == Direction::kRead || !transfer.may_interrupt_system_call) return call;
  const std::optional<bool> is_ring_write = is_in_ring_write(thread, call.is_libaio ? "aio_write" : "splice");
  if (is_ring_write == true) return identify_ring_entry(thread, system_call, transfer);
  if (is_ring_write == false) return call;
  ASSIGN_OR_RETURN(const RingContents rings, read_ring_submissions(thread, transfer.direction));
  const bool is_ambiguous = std::ranges::any_of(
      select_candidates(thread, filter_by_request(rings.submissions, transfer), transfer),
      [&](const Candidate& entry) {
        return entry.match != MatchLevel::kUnconfirmed && is_appending(entry, transfer) != call.is_append;
      });
  return is_ambiguous ? TransferCall() : call;
}

}  // namespace

TransferCall make_kernel_call(const Transfer& transfer) {
  return {.is_identified = true, .size = transfer.size, .is_append = transfer.has_append_descriptor};
}

bool is_plain_system_call(const CallerThread& thread, const Transfer& transfer) {
  if (lacks_data(transfer) || transfer.limit.can_be_filled_by(transfer.size, 1)) return false;
  // A thread that has not left its processor yet has no stack, or an incomplete one.
  const std::string stack = thread.read_stack();
  return absl::StrContains(stack, " fuse_") &&
         absl::StrContains(stack, transfer.direction == Direction::kRead ? " vfs_read+" : " vfs_write+");
}

Result<TransferCall> inspect_transfer(const CallerThread& thread, const Transfer& transfer) {
  ASSIGN_OR_RETURN(const SystemCall system_call, thread.get_system_call());
  if (const std::optional<Submission> submission = decode_system_call(system_call, transfer.direction)) {
    ASSIGN_OR_RETURN(std::optional<TransferCall> call, identify_system_call(thread, *submission, transfer));
    if (call && !is_ring_request(thread, *submission, transfer)) return *std::move(call);
  } else if (system_call.number == SYS_io_submit) {
    ASSIGN_OR_RETURN(const auto submissions,
                     read_libaio_submissions(thread, system_call, transfer.direction));
    if (!filter_by_request(submissions, transfer).empty()) {
      ASSIGN_OR_RETURN(TransferCall call, identify_libaio_call(thread, submissions, transfer));
      return exclude_ring_write(thread, system_call, transfer, std::move(call));
    }
  } else if (is_kernel_transfer(system_call)) {
    const Submission arguments{.descriptor = find_transfer_descriptor(system_call, transfer.direction),
                               .offset = transfer.offset};
    if (has_same_file(thread, arguments, transfer).value_or(false))
      return exclude_ring_write(thread, system_call, transfer, make_kernel_call(transfer));
    if (!may_be_ring_request(thread, arguments, transfer)) return make_kernel_call(transfer);
  }
  if (transfer.direction == Direction::kRead && !transfer.has_offset_defect) {
    if (!transfer.limit.can_be_filled_by(transfer.size, IOV_MAX)) return TransferCall();
    const TransferCall call = identify_ring_entry(thread, system_call, transfer).value_or(TransferCall());
    return TransferCall{.max_buffer_count = call.max_buffer_count};
  }
  return identify_ring_entry(thread, system_call, transfer);
}

Result<bool> is_first_ring_request(const CallerThread& thread, const Transfer& transfer) {
  ASSIGN_OR_RETURN(const std::string stack, thread.read_file("stack"));
  if (!absl::StrContains(stack, "io_submit_sqes")) return false;
  // A kernel may also continue a short read within the submission, so an entry must start at the offset.
  ASSIGN_OR_RETURN(const RingContents rings, read_ring_submissions(thread, transfer.direction));
  const std::vector<Candidate> candidates =
      select_candidates(thread, filter_by_first_request(rings.submissions, transfer), transfer);
  return !candidates.empty() && candidates[0].match == MatchLevel::kExact;
}

Result<bool> is_ring_writer(const CallerThread& thread) {
  ASSIGN_OR_RETURN(const SystemCall call, thread.get_untranslated_system_call());
  return is_in_ring_write(thread, " fuse_")
      .value_or(call.has_no_user_code || call.number == SYS_io_uring_enter);
}

Result<bool> is_same_call(const CallerThread& thread, const TransferCall& call, const Transfer& transfer) {
  ASSIGN_OR_RETURN(const SystemCall system_call, thread.get_system_call());
  if (!call.is_libaio) {
    if (decode_system_call(system_call, transfer.direction) != call.submissions.at(0)) return false;
    return !call.finished_call_count ||
           thread.count_finished_calls(get_call_counter(transfer)).value_or(UINT64_MAX) ==
               call.finished_call_count;
  }
  // An asynchronous call has ended if a submission that is newer than its first request explains this one.
  if (system_call.number != SYS_io_submit) return false;
  ASSIGN_OR_RETURN(auto submissions, read_libaio_submissions(thread, system_call, transfer.direction));
  submissions = filter_by_first_request(std::move(submissions), transfer);
  std::erase_if(submissions, [&](const Submission& submission) {
    return std::ranges::find(call.submissions, submission) != call.submissions.end();
  });
  const std::vector<Candidate> candidates = select_candidates(thread, std::move(submissions), transfer);
  return candidates.empty() || candidates[0].match == MatchLevel::kUnconfirmed;
}

}  // namespace gyrefs::fuse
