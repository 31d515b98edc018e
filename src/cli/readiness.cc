#include "cli/readiness.h"

#include <absl/strings/numbers.h>
#include <absl/strings/strip.h>
#include <poll.h>
#include <sys/socket.h>
#include <sys/un.h>
#include <unistd.h>

#include <array>
#include <system_error>

namespace gyrefs::cli {
namespace {

constexpr const char* kVariableName = "NOTIFY_SOCKET";
constexpr const char* kMessagePrefix = "READY=1\nMAINPID=";
constexpr size_t kPathOffset = offsetof(sockaddr_un, sun_path);

int open_datagram_socket() { return ::socket(AF_UNIX, SOCK_DGRAM | SOCK_CLOEXEC, 0); }

}  // namespace

void notify_readiness() {
  const char* path = std::getenv(kVariableName);
  if (path == nullptr) return;
  sockaddr_un address{.sun_family = AF_UNIX};
  const size_t path_size = std::string_view(path).copy(address.sun_path, sizeof(address.sun_path));
  // A leading @ denotes the abstract namespace.
  if (address.sun_path[0] == '@') address.sun_path[0] = '\0';
  const std::string message = kMessagePrefix + std::to_string(::getpid());
  const int descriptor = open_datagram_socket();
  // A failure means that nobody waits for the notification any more.
  ::sendto(descriptor, message.data(), message.size(), MSG_NOSIGNAL, reinterpret_cast<sockaddr*>(&address),
           kPathOffset + path_size);
  ::close(descriptor);
}

ReadinessListener::ReadinessListener() : descriptor_(open_datagram_socket()) {
  // Without a path, bind selects an unused abstract name.
  const sockaddr_un address{.sun_family = AF_UNIX};
  if (descriptor_ < 0 || ::bind(descriptor_, reinterpret_cast<const sockaddr*>(&address), kPathOffset) != 0) {
    throw std::system_error(errno, std::generic_category(), "cannot create the readiness socket");
  }
}

ReadinessListener::~ReadinessListener() { ::close(descriptor_); }

std::string ReadinessListener::get_environment_entry() const {
  sockaddr_un address{};
  socklen_t address_size = sizeof(address);
  ::getsockname(descriptor_, reinterpret_cast<sockaddr*>(&address), &address_size);
  return std::string(kVariableName) + "=@" + (address.sun_path + 1);
}

std::vector<pid_t> ReadinessListener::receive_notifications(Duration timeout) const {
  pollfd entry{.fd = descriptor_, .events = POLLIN};
  ::poll(&entry, 1, std::chrono::ceil<std::chrono::milliseconds>(timeout).count());
  std::vector<pid_t> pids;
  std::array<char, 64> buffer;
  for (ssize_t size = 0; (size = ::recv(descriptor_, buffer.data(), buffer.size(), MSG_DONTWAIT)) >= 0;) {
    absl::string_view message(buffer.data(), size);
    pid_t pid = 0;
    if (absl::ConsumePrefix(&message, kMessagePrefix) && absl::SimpleAtoi(message, &pid)) pids.push_back(pid);
  }
  return pids;
}

}  // namespace gyrefs::cli
