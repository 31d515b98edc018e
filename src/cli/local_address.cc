#include "cli/local_address.h"

#include <spdlog/fmt/fmt.h>

#include <boost/asio/connect.hpp>
#include <boost/asio/io_context.hpp>
#include <boost/asio/ip/tcp.hpp>
#include <boost/asio/ip/udp.hpp>
#include <fstream>
#include <random>

namespace gyrefs::cli {
namespace {

namespace asio = boost::asio;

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

}  // namespace

Result<std::string> find_local_host(const Config& config) {
  asio::io_context context;
  std::string last_error;
  for (const ManagerConfig& manager : config.managers) {
    try {
      asio::ip::udp::socket socket(context);
      asio::connect(socket, asio::ip::udp::resolver(context).resolve(manager.address.host,
                                                                     std::to_string(manager.address.port)));
      return socket.local_endpoint().address().to_string();
    } catch (const boost::system::system_error& error) {
      last_error = fmt::format("{}: {}", manager.address.host, error.code().message());
    }
  }
  return make_error(
      EHOSTUNREACH,
      fmt::format("no route to any manager ({}); check their addresses, or pass --listen", last_error));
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
