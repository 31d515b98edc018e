#pragma once

#include <map>
#include <optional>
#include <unordered_map>

#include "rpc/rpc_server.h"
#include "runtime/synchronization.h"

namespace gyrefs::proto {
class MeasureJobLoadRequest;
class MeasureJobLoadReply;
}  // namespace gyrefs::proto

namespace gyrefs::fs {

constexpr Duration kMaxLoadInterval = 60s;
// These stand for the users and the jobs that have found no free row.
constexpr uint32_t kOtherUsersId = UINT32_MAX;
constexpr std::string_view kOtherJobs = "other";
// The job of a thread that has exited before its cgroup was read.
constexpr std::string_view kUnknownJob = "unknown";

struct LoadKey {
  auto operator<=>(const LoadKey&) const = default;

  uint32_t user_id = 0;
  std::string job;
};

struct LoadCounters {
  bool operator==(const LoadCounters&) const = default;
  LoadCounters& operator+=(const LoadCounters& other);

  uint64_t read_bytes = 0;
  uint64_t write_bytes = 0;
  uint64_t request_count = 0;
  // The sum of the durations of the requests, including the elapsed part of those in progress.
  Duration wait_time{};
};

// Counts the requests of one node by user and job, for `gyrefs top` and the metrics. A request updates only
// the counters of its thread, which are added to the rows when those are read. See docs/top.md.
class LoadTable {
  struct ThreadLoad;

 public:
  // With this many rows, a new job gets the row of its user with kOtherJobs.
  static constexpr size_t kMaxJobRowCount = 128;
  // With this many, a new user gets the row of kOtherUsersId.
  static constexpr size_t kMaxUserRowCount = kMaxJobRowCount + 64;
  static constexpr Duration kIdleRowTimeout = 2min;
  // A thread can move to another cgroup, and its id can be reused.
  static constexpr Duration kJobRefreshInterval = 10s;

  // Returns the job of a thread, or nullopt if it cannot be read. No request waits for it.
  using JobReader = std::function<Task<std::optional<std::string>>(uint32_t thread_id)>;

  // Counts one request, which is in progress for the lifetime of this object.
  class RequestScope {
   public:
    RequestScope(LoadTable& table, uint32_t user_id, uint32_t thread_id);
    RequestScope(const RequestScope&) = delete;
    RequestScope& operator=(const RequestScope&) = delete;
    ~RequestScope();

    void add_bytes(uint64_t read_bytes, uint64_t write_bytes);

   private:
    Runtime& runtime_;
    ThreadLoad& thread_;
  };

  LoadTable(const Environment& environment, rpc::RpcServer& server, JobReader read_job);

 private:
  struct ThreadLoad {
    void advance_wait_time(TimePoint now);

    // The job is empty until it has been read.
    LoadKey key;
    // What has not been added to a row yet.
    LoadCounters counters;
    int64_t pending_request_count = 0;
    // counters.wait_time covers the time until then.
    TimePoint update_time;
    bool needs_job_refresh = true;
    bool is_reading_job = false;
  };

  struct Row {
    // Distinguishes the row from an expired one with the same key.
    uint64_t id = 0;
    LoadCounters counters;
    TimePoint activity_time = TimePoint::min();
  };

  ThreadLoad& begin_request(uint32_t user_id, uint32_t thread_id);
  Task<> refresh_job(ThreadLoad& thread, uint32_t thread_id);
  void remove_idle_threads();
  // Adds the counters of the threads to the rows, and removes the idle rows.
  void update_rows();
  Row& select_row(LoadKey key);
  void add_metrics(GaugeList& gauges);
  Task<Result<proto::MeasureJobLoadReply>> measure_load(const proto::MeasureJobLoadRequest& request,
                                                        rpc::CallContext& call);

  Runtime& runtime_;
  const JobReader read_job_;
  // The start of many ranks would otherwise start as many reading threads.
  Mutex job_read_mutex_;
  uint64_t& job_read_count_;
  // By user id, in the upper half, and thread id.
  std::unordered_map<uint64_t, ThreadLoad> threads_;
  TimePoint next_removal_time_ = TimePoint::min();
  std::map<LoadKey, Row> rows_;
  uint64_t last_row_id_ = 0;
  const GaugeRegistration gauges_;
  TaskGroup job_reads_;
  rpc::RpcService service_;
};

}  // namespace gyrefs::fs
