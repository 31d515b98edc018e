#include "fs/load_table.h"

#include <gmock/gmock.h>

#include "proto/load.pb.h"
#include "rpc/rpc_client.h"
#include "runtime/combinators.h"
#include "simulator/assertions.h"
#include "simulator/simulator.h"

namespace gyrefs::fs {
namespace {

class LoadTableTest : public testing::Test {
 protected:
  using Rows = std::map<LoadKey, LoadCounters>;

  LoadTableTest() {
    process_.start([this](Environment environment) -> Task<> {
      const auto server = rpc::RpcServer::create(environment, address_).value();
      LoadTable table(environment, *server, std::bind_front(&LoadTableTest::read_job, this));
      table_ = &table;
      co_await wait_forever();
    });
    simulator_.run_for(1ms);
  }

  Task<std::optional<std::string>> read_job(uint32_t thread_id) {
    ++job_read_count_;
    co_await process_.sleep_for(1ms);
    if (!jobs_.contains(thread_id)) co_return std::nullopt;
    co_return jobs_[thread_id];
  }

  // The request takes no time, so it ends before the job of a new thread is known.
  void write_bytes(uint32_t user_id, uint32_t thread_id, uint64_t byte_count) {
    LoadTable::RequestScope(*table_, user_id, thread_id).add_bytes(0, byte_count);
    simulator_.run_for(2ms);
  }

  Result<proto::MeasureJobLoadReply> send_request(uint64_t interval_microseconds) {
    proto::MeasureJobLoadRequest request;
    request.set_interval_microseconds(interval_microseconds);
    return simulator_.run(client_.call<proto::MeasureJobLoadReply>({address_}, request));
  }

  Rows measure_load(Duration interval = 0s) {
    const proto::MeasureJobLoadReply reply = send_request(interval / 1us).value();
    Rows rows;
    for (const auto& row : reply.rows()) {
      rows[{row.user_id(), row.job()}] = {row.read_bytes(), row.write_bytes(), row.request_count(),
                                          Duration(row.wait_nanoseconds())};
    }
    return rows;
  }

  const Address address_{"node", 7000};
  std::map<uint32_t, std::string> jobs_{{1, "a"}, {2, "a"}, {3, "b"}};
  int job_read_count_ = 0;
  LoadTable* table_ = nullptr;
  Simulator simulator_{1};
  SimulatedProcess& process_ = simulator_.add_process("node");
  rpc::RpcClient client_{simulator_.get_environment(), kNoIncarnation};
};

TEST_F(LoadTableTest, SumsThreadsByUserAndJobWithOneReadForEachThread) {
  for (int round = 0; round < 100; ++round) {
    for (const uint32_t thread_id : {1, 2, 3, 4}) write_bytes(1000, thread_id, thread_id);
    write_bytes(1001, 1, 7);
  }
  EXPECT_EQ(measure_load(), (Rows{{{1000, "a"}, {0, 300, 200}},
                                  {{1000, "b"}, {0, 300, 100}},
                                  {{1000, "unknown"}, {0, 400, 100}},
                                  {{1001, "a"}, {0, 700, 100}}}));
  EXPECT_EQ(job_read_count_, 5);
}

TEST_F(LoadTableTest, IntervalHasOnlyItsOwnLoadIncludingUnfinishedRequests) {
  write_bytes(1000, 3, 1);
  const LoadTable::RequestScope first(*table_, 1000, 1);
  const LoadTable::RequestScope second(*table_, 1000, 2);
  simulator_.run_for(2 * LoadTable::kIdleRowTimeout);
  write_bytes(1000, 3, 1);
  EXPECT_EQ(measure_load(3s), (Rows{{{1000, "a"}, {.wait_time = 6s}}}));
  EXPECT_ERROR(EINVAL, send_request(UINT64_MAX));
}

TEST_F(LoadTableTest, FollowsAThreadToAnotherJobAndRemovesIdleRows) {
  write_bytes(1000, 1, 1);
  jobs_[1] = "b";
  simulator_.run_for(LoadTable::kJobRefreshInterval);
  write_bytes(1000, 1, 2);
  EXPECT_EQ(measure_load(), (Rows{{{1000, "a"}, {0, 1, 1}}, {{1000, "b"}, {0, 2, 1}}}));
  simulator_.run_for(LoadTable::kIdleRowTimeout);
  EXPECT_EQ(measure_load(), Rows());
}

TEST_F(LoadTableTest, BoundsTheRowsAndLosesNoByte) {
  for (uint32_t thread_id = 1; thread_id <= 1000; ++thread_id) {
    jobs_[thread_id] = std::to_string(thread_id);
    write_bytes(1000, thread_id, 1);
  }
  EXPECT_EQ((measure_load()[{1000, "other"}].write_bytes), 1000 - (LoadTable::kMaxJobRowCount - 1));
  write_bytes(1001, 1, 1);
  EXPECT_EQ((measure_load()[{1001, "other"}].write_bytes), 1);
  for (uint32_t user_id = 2000; user_id < 3000; ++user_id) write_bytes(user_id, 1, 1);
  const Rows rows = measure_load();
  EXPECT_EQ(rows.size(), LoadTable::kMaxUserRowCount);
  LoadCounters sum;
  for (const auto& [key, counters] : rows) sum += counters;
  EXPECT_EQ(sum, (LoadCounters{0, 2001, 2001}));
  EXPECT_EQ(process_.get_metrics().collect_gauges().size(), 4 * rows.size());
}

}  // namespace
}  // namespace gyrefs::fs
