#include "cli/local_address.h"

#include <spdlog/fmt/fmt.h>

#include <boost/asio/io_context.hpp>
#include <boost/asio/ip/tcp.hpp>
#include <boost/asio/ip/udp.hpp>
#include <fstream>
#include <map>
#include <random>

#include "cli/machine.h"

namespace gyrefs::cli {
namespace {

namespace asio = boost::asio;

constexpr Duration kAddressCheckInterval = 1s;
// Registered services mostly use lower ports.
constexpr uint32_t kFirstCandidatePort = 10'000;

std::vector<uint16_t> list_non_ephemeral_ports() {
  uint32_t first_ephemeral_port = 32768;
  uint32_t last_ephemeral_port = 60999;
  std::ifstream("/proc/sys/net/ipv4/ip_local_port_range") >> first_ephemeral_port >> last_ephemeral_port;
  std::vector<uint16_t> ports;
  for (uint32_t port = kFirstCandidatePort; port <= std::numeric_limits<uint16_t>::max(); ++port) {
    if (port < first_ephemeral_port || port > last_ephemeral_port) ports.push_back(port);
  }
  return ports;
}

std::map<std::string, std::shared_future<IpAddresses>> start_server_lookups(const Config& config) {
  std::map<std::string, std::shared_future<IpAddresses>> lookups;
  for (const ManagerConfig& manager : config.managers)
    lookups[manager.address.host] = start_host_lookup(manager.address.host);
  for (const BlockServerConfig& server : config.block_servers) {
    if (!server.is_removed) lookups[server.address.host] = start_host_lookup(server.address.host);
  }
  return lookups;
}

// Returns the local address of the route to the first of `addresses` that has one.
Result<std::string> find_source_address(const IpAddresses& addresses, uint16_t port) {
  Status status = make_error(EHOSTUNREACH, "the host name does not resolve");
  for (const asio::ip::address& address : addresses) {
    try {
      asio::io_context context;
      asio::ip::udp::socket socket(context);
      socket.connect({address, port});
      return socket.local_endpoint().address().to_string();
    } catch (const boost::system::system_error& error) {
      status = make_error(EHOSTUNREACH, error.code().message());
    }
  }
  return status;
}

}  // namespace

Result<std::string> find_local_host(const Config& config) {
  std::string last_error;
  for (const ManagerConfig& manager : config.managers) {
    auto host = find_source_address(start_host_lookup(manager.address.host).get(), manager.address.port);
    if (host.ok()) return host;
    last_error = fmt::format("{}: {}", manager.address.host, std::string(host.status().message()));
  }
  return make_error(
      EHOSTUNREACH,
      fmt::format("no route to any manager ({}); check their addresses, or pass --listen", last_error));
}

Task<std::string> wait_for_address_change(Environment environment, std::string host) {
  const IpAddresses own_addresses = co_await resolve_host(environment.runtime, host);
  while (true) {
    co_await environment.runtime.sleep_for(kAddressCheckInterval);
    // Unlike a listing of the interfaces, this takes no lock that a reconfiguration of the network holds. The
    // route to an own address has that address as its source.
    if (const auto source = find_source_address(own_addresses, 1); source.ok() && *source == host) continue;
    for (const ManagerConfig& manager : environment.config.managers) {
      const IpAddresses addresses = co_await resolve_host(environment.runtime, manager.address.host);
      const auto source = find_source_address(addresses, manager.address.port);
      if (source.ok() && *source != host && !has_any_address(describe_local_machine(), own_addresses))
        co_return *source;
    }
  }
}

void resolve_server_hosts(const Environment& environment) {
  for (const auto& [host, lookup] : start_server_lookups(environment.config)) {
    if (lookup.get().empty())
      environment.logger.warn("The host name {} does not resolve; check the name servers or /etc/hosts",
                              host);
  }
}

Result<std::unique_ptr<rpc::RpcServer>> create_server(const Environment& environment,
                                                      const Address& address) {
  // The lookups also fill the cache, for the first connections of the process.
  const auto lookups = start_server_lookups(environment.config);
  const IpAddresses own_addresses = start_host_lookup(address.host).get();
  const std::string own_address = own_addresses.empty() ? address.host : own_addresses.front().to_string();
  if (own_address != address.host && own_addresses.front().is_loopback()) {
    const std::string cause =
        fmt::format("{} resolves to the loopback address {}", address.host, own_address);
    const Machine machine = describe_local_machine();
    for (const auto& [host, lookup] : lookups) {
      if (lookup.get().empty() || has_any_address(machine, lookup.get())) continue;
      return make_error(
          EADDRNOTAVAIL,
          fmt::format("cannot listen on {}: {}, which {} cannot reach; correct /etc/hosts, or use "
                      "a numeric address",
                      address.to_string(), cause, host));
    }
    environment.logger.warn("{}, which other machines cannot reach", cause);
  }
  return rpc::RpcServer::create(environment, address);
}

Result<std::vector<Address>> select_loopback_addresses(size_t count) {
  std::mt19937 generator(std::random_device{}());
  std::uniform_int_distribution<int> octets(1, 254);
  const std::string host =
      fmt::format("127.{}.{}.{}", octets(generator), octets(generator), octets(generator));

  std::vector<uint16_t> ports = list_non_ephemeral_ports();
  std::ranges::shuffle(ports, generator);
  // Port 0 is the last resort, for a machine whose ephemeral range covers all candidates.
  ports.resize(ports.size() + count);

  asio::io_context context;
  std::vector<asio::ip::tcp::acceptor> acceptors;
  std::vector<Address> addresses;
  for (const uint16_t port : ports) {
    try {
      acceptors.emplace_back(context, asio::ip::tcp::endpoint(asio::ip::make_address(host), port));
      addresses.push_back({host, acceptors.back().local_endpoint().port()});
      if (addresses.size() == count) return addresses;
    } catch (const boost::system::system_error& error) {
      if (error.code() != asio::error::address_in_use) {
        return make_error(EADDRNOTAVAIL,
                          fmt::format("cannot listen on {}: {}", host, error.code().message()));
      }
    }
  }
  return make_error(EADDRINUSE, fmt::format("{} has fewer than {} free ports", host, count));
}

}  // namespace gyrefs::cli
