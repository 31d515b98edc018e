// Returns each packet that is sent to a TUN device after a fixed delay. It replaces the delay of netem, which
// some kernels lack. The device must exist, and have the flag vnet_hdr.
#include <fcntl.h>
#include <linux/if.h>
#include <linux/if_tun.h>
#include <poll.h>
#include <sys/ioctl.h>
#include <unistd.h>

#include <CLI/CLI.hpp>
#include <chrono>
#include <deque>

#include "base/check.h"

namespace {

using Clock = std::chrono::steady_clock;

// A segmentation offload packet, and its headers.
constexpr size_t kMaxPacketSize = 68 * 1024;

struct Packet {
  Clock::time_point due_time;
  std::vector<char> bytes;
};

int open_device(const std::string& name) {
  const int device = open("/dev/net/tun", O_RDWR | O_NONBLOCK);
  ifreq request{};
  name.copy(request.ifr_name, IFNAMSIZ - 1);
  request.ifr_flags = IFF_TUN | IFF_NO_PI | IFF_VNET_HDR;
  GYREFS_CHECK(ioctl(device, TUNSETIFF, &request) == 0);
  GYREFS_CHECK(ioctl(device, TUNSETOFFLOAD, TUN_F_CSUM | TUN_F_TSO4) == 0);
  return device;
}

[[noreturn]] void delay_packets(int device, std::chrono::microseconds delay) {
  std::deque<Packet> packets;
  std::vector<char> buffer(kMaxPacketSize);
  while (true) {
    for (ssize_t size = 0; (size = read(device, buffer.data(), buffer.size())) > 0;)
      packets.push_back({Clock::now() + delay, {buffer.begin(), buffer.begin() + size}});
    for (; !packets.empty() && packets.front().due_time <= Clock::now(); packets.pop_front())
      GYREFS_CHECK(write(device, packets.front().bytes.data(), packets.front().bytes.size()) > 0);
    const std::chrono::nanoseconds wait =
        packets.empty() ? std::chrono::seconds(1) : packets.front().due_time - Clock::now();
    const std::ldiv_t parts = std::ldiv(std::max<long>(wait.count(), 0), std::nano::den);
    const timespec timeout{parts.quot, parts.rem};
    pollfd entry{.fd = device, .events = POLLIN};
    ppoll(&entry, 1, &timeout, nullptr);
  }
}

}  // namespace

int main(int argument_count, char** arguments) try {
  std::string device_name;
  uint32_t microseconds = 0;
  CLI::App parser("Returns the packets of a TUN device after a delay");
  parser.add_option("DEVICE", device_name)->required();
  parser.add_option("MICROSECONDS", microseconds)->required();
  CLI11_PARSE(parser, argument_count, arguments);
  delay_packets(open_device(device_name), std::chrono::microseconds(microseconds));
} catch (const std::exception& error) {
  std::fprintf(stderr, "%s\n", error.what());
  return 1;
}
