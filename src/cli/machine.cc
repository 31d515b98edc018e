#include "cli/machine.h"

#include <ifaddrs.h>
#include <netdb.h>
#include <spdlog/fmt/fmt.h>
#include <sys/stat.h>

#include <array>
#include <fstream>

namespace gyrefs::cli {
namespace {

Task<> fetch_machine(AdminClient client, Address address, Duration timeout, Machine& machine) {
  const auto reply = co_await client.rpc.call<Machine>(rpc::Peer{address}, proto::DescribeMachineRequest(),
                                                       {.timeout = timeout});
  if (reply.ok()) machine = *reply;
}

}  // namespace

Machine describe_local_machine() {
  Machine machine;
  std::string boot_id;
  struct stat network_namespace{};
  if (std::ifstream("/proc/sys/kernel/random/boot_id") >> boot_id &&
      stat("/proc/self/ns/net", &network_namespace) == 0) {
    machine.set_machine_id(fmt::format("{}/{}", boot_id, network_namespace.st_ino));
  }
  ifaddrs* interfaces = nullptr;
  if (getifaddrs(&interfaces) != 0) return machine;
  for (const ifaddrs* entry = interfaces; entry != nullptr; entry = entry->ifa_next) {
    std::array<char, NI_MAXHOST> host{};
    if (entry->ifa_addr == nullptr) continue;
    const socklen_t size = entry->ifa_addr->sa_family == AF_INET ? sizeof(sockaddr_in) : sizeof(sockaddr_in6);
    if (getnameinfo(entry->ifa_addr, size, host.data(), host.size(), nullptr, 0, NI_NUMERICHOST) == 0)
      machine.add_addresses(host.data());
  }
  freeifaddrs(interfaces);
  return machine;
}

bool has_any_address(const Machine& machine, const IpAddresses& addresses) {
  return std::ranges::any_of(addresses, [&](const boost::asio::ip::address& address) {
    return address.is_loopback() || std::ranges::count(machine.addresses(), address.to_string()) > 0;
  });
}

Task<std::vector<Machine>> fetch_machines(AdminClient client, const DiskTable& disks, Duration timeout) {
  std::vector<Machine> machines(disks.entries.size());
  TaskGroup calls(client.runtime);
  for (size_t index = 0; index < machines.size(); ++index) {
    const DiskEntry& disk = disks.entries[index];
    if (disk.has_address()) calls.spawn(fetch_machine(client, disk.address, timeout, machines[index]));
  }
  co_await calls.join();
  co_return machines;
}

MachineService::MachineService(const Environment& environment, rpc::RpcServer& server)
    : service_(environment, server) {
  service_.add_method(this, &MachineService::describe_machine);
}

// NOLINTNEXTLINE(readability-convert-member-functions-to-static): add_method takes a member function.
Task<Result<Machine>> MachineService::describe_machine(const proto::DescribeMachineRequest& /*request*/,
                                                       rpc::CallContext& /*context*/) {
  co_return describe_local_machine();
}

}  // namespace gyrefs::cli
