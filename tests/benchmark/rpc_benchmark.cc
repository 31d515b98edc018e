// Measures calls between two processes over loopback.

#include <spdlog/spdlog.h>
#include <sys/resource.h>
#include <sys/wait.h>
#include <unistd.h>

#include <csignal>
#include <fstream>

#include "base/check.h"
#include "runtime/linux/linux_runtime.h"
#include "unit/rpc/echo_service.h"
#include "unit/rpc/linux_process.h"

namespace gyrefs {
namespace {

constexpr Duration kWorkloadDuration = 1s;

struct Workload {
  std::string_view name;
  Lane lane = Lane::kControl;
  // Sent and returned by each call.
  size_t payload_size = 0;
  int calls_per_client = 1;
  int client_count = 1;
  bool is_local = false;
};

constexpr Workload kWorkloads[] = {
    {.name = "own server", .is_local = true},
    {.name = "control"},
    {.name = "control, 64 in flight", .calls_per_client = 64},
    {.name = "bulk 4 KiB", .lane = Lane::kBulk, .payload_size = 4 * kKiB},
    {.name = "bulk 1 MiB, 8 in flight", .lane = Lane::kBulk, .payload_size = kMiB, .calls_per_client = 8},
    {"bulk 1 MiB, 4 x 8 in flight", Lane::kBulk, kMiB, 8, 4},
    {"bulk 4 MiB, 4 x 4 in flight", Lane::kBulk, 4 * kMiB, 4, 4},
};

int64_t get_page_fault_count() {
  rusage usage{};
  getrusage(RUSAGE_SELF, &usage);
  return usage.ru_minflt;
}

Task<> repeat_calls(Runtime& runtime, rpc::RpcClient& client, Address address, Workload workload,
                    Histogram& latencies) {
  // Each call sends the payload that the previous one received.
  Buffer payload = Buffer::allocate_zeroed(workload.payload_size);
  for (const TimePoint end = runtime.get_time() + kWorkloadDuration; runtime.get_time() < end;) {
    const TimePoint start = runtime.get_time();
    const auto reply =
        co_await call_echo(client, {address}, rpc::make_echo_request("text"),
                           {.lane = workload.lane, .payload = {payload}, .reply_payload = &payload});
    GYREFS_CHECK(reply.ok() && *reply == "text" && payload.size() == workload.payload_size);
    latencies.record(runtime.get_time() - start);
  }
}

Task<> run_workload(Environment environment, Address address, Workload workload) {
  Histogram latencies;
  std::vector<std::unique_ptr<rpc::RpcClient>> clients;
  std::vector<Task<>> tasks;
  for (int index = 0; index < workload.client_count * workload.calls_per_client; ++index) {
    if (index % workload.calls_per_client == 0)
      clients.push_back(std::make_unique<rpc::RpcClient>(environment, 1));
    tasks.push_back(repeat_calls(environment.runtime, *clients.back(), address, workload, latencies));
  }
  const int64_t initial_fault_count = get_page_fault_count();
  const TimePoint start = environment.runtime.get_time();
  co_await run_all(environment.runtime, std::move(tasks));
  const std::chrono::duration<double> elapsed = environment.runtime.get_time() - start;
  const double call_rate = static_cast<double>(latencies.get_count()) / elapsed.count();
  fmt::print("{:28} {:8.0f} calls/s {:6.2f} GB/s  p50 {:8.1f} us  p99 {:8.1f} us {:7} page faults\n",
             workload.name, call_rate, 2e-9 * call_rate * static_cast<double>(workload.payload_size),
             latencies.get_percentile(0.5) / 1.0us, latencies.get_percentile(0.99) / 1.0us,
             get_page_fault_count() - initial_fault_count);
}

void print_idle_footprint(LinuxRuntime& runtime) {
  runtime.run([](Runtime& idle_runtime) -> Task<> { co_await idle_runtime.sleep_for(6s); }(runtime));
  std::ifstream status("/proc/self/status");
  for (std::string line; std::getline(status, line);) {
    if (line.starts_with("VmRSS") || line.starts_with("Threads")) fmt::print("after 6 s idle: {}\n", line);
  }
}

// Both processes run this. `address_pipe` carries the port of the child's server to the parent.
void run_benchmark(pid_t child, const std::array<int, 2>& address_pipe) {
  rpc::LinuxProcess process;
  const auto server = rpc::RpcServer::create(process.environment, {"127.0.0.1", 0}).value();
  const rpc::EchoService service(process.environment, *server);
  Address address = server->get_address();
  if (child == 0) {
    GYREFS_CHECK(write(address_pipe[1], &address.port, sizeof address.port) > 0);
    process.runtime.run(process.runtime.wait_for_termination_signal());
    return;
  }
  GYREFS_CHECK(read(address_pipe[0], &address.port, sizeof address.port) > 0);
  for (const Workload& workload : kWorkloads) {
    process.runtime.run(
        run_workload(process.environment, workload.is_local ? server->get_address() : address, workload));
  }
  kill(child, SIGTERM);
  waitpid(child, nullptr, 0);
  print_idle_footprint(process.runtime);
}

}  // namespace
}  // namespace gyrefs

int main() {  // NOLINT(bugprone-exception-escape)
  std::array<int, 2> address_pipe{};
  GYREFS_CHECK(pipe(address_pipe.data()) == 0);
  const pid_t child = fork();
  GYREFS_CHECK(child >= 0);
  gyrefs::run_benchmark(child, address_pipe);
}
