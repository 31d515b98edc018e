#include "fs/load_table.h"

#include "proto/load.pb.h"

namespace gyrefs::fs {

LoadCounters& LoadCounters::operator+=(const LoadCounters& other) {
  read_bytes += other.read_bytes;
  write_bytes += other.write_bytes;
  request_count += other.request_count;
  wait_time += other.wait_time;
  return *this;
}

LoadTable::RequestScope::RequestScope(LoadTable& table, uint32_t user_id, uint32_t thread_id)
    : runtime_(table.runtime_), thread_(table.begin_request(user_id, thread_id)) {}

LoadTable::RequestScope::~RequestScope() {
  thread_.advance_wait_time(runtime_.get_time());
  --thread_.pending_request_count;
}

void LoadTable::RequestScope::add_bytes(uint64_t read_bytes, uint64_t write_bytes) {
  thread_.counters += {.read_bytes = read_bytes, .write_bytes = write_bytes};
}

void LoadTable::ThreadLoad::advance_wait_time(TimePoint now) {
  counters.wait_time += pending_request_count * (now - std::exchange(update_time, now));
}

LoadTable::LoadTable(const Environment& environment, rpc::RpcServer& server, JobReader read_job)
    : runtime_(environment.runtime),
      read_job_(std::move(read_job)),
      job_read_count_(environment.metrics.get_counter("cgroup_read_count")),
      gauges_(environment.metrics.register_gauges(std::bind_front(&LoadTable::add_metrics, this))),
      job_reads_(environment.tasks),
      service_(environment, server) {
  // This row never expires, so the metrics exist before the first request.
  select_row({kOtherUsersId, std::string(kOtherJobs)}).activity_time = TimePoint::max();
  service_.add_method(this, &LoadTable::measure_load);
}

LoadTable::ThreadLoad& LoadTable::begin_request(uint32_t user_id, uint32_t thread_id) {
  const TimePoint now = runtime_.get_time();
  if (now >= next_removal_time_) {
    next_removal_time_ = now + kJobRefreshInterval;
    remove_idle_threads();
  }
  ThreadLoad& thread = threads_[uint64_t{user_id} << 32 | thread_id];
  thread.key.user_id = user_id;
  thread.advance_wait_time(now);
  ++thread.pending_request_count;
  ++thread.counters.request_count;
  if (std::exchange(thread.needs_job_refresh, false) && !std::exchange(thread.is_reading_job, true))
    job_reads_.spawn(refresh_job(thread, thread_id));
  return thread;
}

Task<> LoadTable::refresh_job(ThreadLoad& thread, uint32_t thread_id) {
  const Mutex::Permit lock = co_await job_read_mutex_.acquire();
  ++job_read_count_;
  const std::optional<std::string> job = co_await read_job_(thread_id);
  if (job || thread.key.job.empty()) thread.key.job = job.value_or(std::string(kUnknownJob));
  thread.is_reading_job = false;
}

void LoadTable::remove_idle_threads() {
  update_rows();
  std::erase_if(threads_, [](const auto& entry) {
    return entry.second.pending_request_count == 0 && !entry.second.is_reading_job;
  });
  for (auto& [id, thread] : threads_) thread.needs_job_refresh = true;
}

void LoadTable::update_rows() {
  const TimePoint now = runtime_.get_time();
  for (auto& [id, thread] : threads_) {
    if (thread.key.job.empty()) continue;
    if (thread.pending_request_count > 0) thread.advance_wait_time(now);
    Row& row = select_row(thread.key);
    row.counters += std::exchange(thread.counters, {});
    row.activity_time = std::max(row.activity_time, thread.update_time);
  }
  std::erase_if(rows_,
                [now](const auto& entry) { return entry.second.activity_time < now - kIdleRowTimeout; });
}

LoadTable::Row& LoadTable::select_row(LoadKey key) {
  if (rows_.size() >= kMaxJobRowCount && !rows_.contains(key)) key.job = kOtherJobs;
  if (rows_.size() >= kMaxUserRowCount && !rows_.contains(key)) key.user_id = kOtherUsersId;
  Row& row = rows_[key];
  if (row.id == 0) row.id = ++last_row_id_;
  return row;
}

void LoadTable::add_metrics(GaugeList& gauges) {
  update_rows();
  for (const auto& [key, row] : rows_) {
    // Prometheus assigns the label "job" itself.
    const std::map<std::string, std::string> labels{
        {"user", key.user_id == kOtherUsersId ? "other" : std::to_string(key.user_id)}, {"job_id", key.job}};
    gauges.add("job_read_bytes_total", row.counters.read_bytes, labels);
    gauges.add("job_write_bytes_total", row.counters.write_bytes, labels);
    gauges.add("job_request_total", row.counters.request_count, labels);
    gauges.gauges.push_back(
        {"job_wait_seconds_total", std::chrono::duration<double>(row.counters.wait_time).count(), labels});
  }
}

Task<Result<proto::MeasureJobLoadReply>> LoadTable::measure_load(const proto::MeasureJobLoadRequest& request,
                                                                 rpc::CallContext& /*call*/) {
  if (std::cmp_greater(request.interval_microseconds(), kMaxLoadInterval / 1us))
    co_return make_error(EINVAL, "interval_microseconds exceeds kMaxLoadInterval");
  std::map<uint64_t, LoadCounters> initial_counters;
  if (request.interval_microseconds() > 0) {
    update_rows();
    for (const auto& [key, row] : rows_) initial_counters[row.id] = row.counters;
    co_await runtime_.sleep_for(std::chrono::microseconds(request.interval_microseconds()));
  }
  update_rows();
  proto::MeasureJobLoadReply reply;
  for (const auto& [key, row] : rows_) {
    const LoadCounters& initial = initial_counters[row.id];
    if (row.counters == initial) continue;
    proto::MeasureJobLoadReply::Row& entry = *reply.add_rows();
    entry.set_user_id(key.user_id);
    entry.set_job(key.job);
    entry.set_read_bytes(row.counters.read_bytes - initial.read_bytes);
    entry.set_write_bytes(row.counters.write_bytes - initial.write_bytes);
    entry.set_request_count(row.counters.request_count - initial.request_count);
    entry.set_wait_nanoseconds((row.counters.wait_time - initial.wait_time).count());
  }
  co_return reply;
}

}  // namespace gyrefs::fs
