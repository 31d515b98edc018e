#include "fuse/caller/caller_job.h"

#include <absl/strings/numbers.h>
#include <absl/strings/str_split.h>
#include <absl/strings/strip.h>

#include "fuse/caller/caller_thread.h"

namespace gyrefs::fuse {
namespace {

constexpr size_t kMaxJobLength = 256;
constexpr Duration kCgroupReadTimeout = 10s;

// Slurm uses /slurm/uid_N/job_ID/... in version 1, and /system.slice/slurmstepd.scope/job_ID/... in
// version 2. From 26.05 on, the component before step_* is the SLUID of the job instead.
std::optional<std::string> find_slurm_job_id(absl::string_view path) {
  bool is_below_slurm = false;
  const std::vector<absl::string_view> components = absl::StrSplit(path, '/');
  for (size_t index = 0; index < components.size(); ++index) {
    absl::string_view component = components[index];
    uint64_t id = 0;
    if (is_below_slurm && absl::ConsumePrefix(&component, "job_") && absl::SimpleAtoi(component, &id))
      return std::to_string(id);
    if (index >= 2 && absl::EndsWith(components[index - 2], "slurmstepd.scope") &&
        absl::StartsWith(component, "step_"))
      return std::string(components[index - 1]);
    is_below_slurm |= absl::StrContains(component, "slurm");
  }
  return std::nullopt;
}

}  // namespace

std::string parse_job(std::string_view cgroup_text) {
  std::string job = "/";
  int job_priority = 0;
  for (const absl::string_view line : absl::StrSplit(std::string(cgroup_text), '\n')) {
    // The hierarchy id, the controllers and the path.
    const std::vector<absl::string_view> fields = absl::StrSplit(line, absl::MaxSplits(':', 2));
    if (fields.size() != 3 || fields[2].size() <= 1) continue;
    if (const std::optional<std::string> id = find_slurm_job_id(fields[2])) return "slurm:" + *id;
    const int priority = fields[1].empty() ? 3 : fields[1] == "name=systemd" ? 2 : 1;
    if (priority <= job_priority) continue;
    job_priority = priority;
    job = std::string(fields[2].substr(0, kMaxJobLength));
  }
  return job;
}

Task<std::optional<std::string>> read_caller_job(Runtime& runtime, BlockingThreadPool& pool,
                                                 uint32_t thread_id) {
  const auto text = std::make_shared<Result<std::string>>();
  BlockingThreadPool::Function read_cgroups = [text, thread_id](const std::atomic<bool>& is_cancelled) {
    *text = CallerThread(thread_id, is_cancelled).read_file("cgroup");
  };
  const bool is_finished = co_await pool.run_function(
      BlockingThreadPool::kCgroupQueue, std::move(read_cgroups), runtime.get_time() + kCgroupReadTimeout);
  if (!is_finished || !text->ok()) co_return std::nullopt;
  co_return parse_job(**text);
}

}  // namespace gyrefs::fuse
