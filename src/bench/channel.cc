#include "bench/channel.h"

#include <poll.h>
#include <spdlog/fmt/fmt.h>

#include <boost/asio/connect.hpp>
#include <boost/asio/generic/stream_protocol.hpp>
#include <boost/asio/io_context.hpp>
#include <boost/asio/ip/tcp.hpp>
#include <boost/asio/read.hpp>
#include <boost/asio/write.hpp>
#include <boost/endian/arithmetic.hpp>
#include <thread>

#include "runtime/network.h"

namespace gyrefs::bench {
namespace {

namespace asio = boost::asio;
using asio::ip::tcp;
using MessageSize = boost::endian::little_uint32_t;

constexpr uint32_t kMaxMessageSize = 256 * kMiB;
constexpr Duration kConnectRetryInterval = 200ms;
// A machine that loses power does not close its connections.
constexpr int kKeepAliveSeconds = 10;

Status make_socket_error(std::string_view action, const boost::system::error_code& error) {
  return make_error(ECONNRESET, fmt::format("{}: {}", action, error.message()));
}

void set_connection_options(tcp::socket& socket) {
  socket.set_option(tcp::no_delay(true));
  socket.set_option(tcp::socket::keep_alive(true));
  for (const int option : {TCP_KEEPIDLE, TCP_KEEPINTVL})
    ::setsockopt(socket.native_handle(), IPPROTO_TCP, option, &kKeepAliveSeconds, sizeof(kKeepAliveSeconds));
}

}  // namespace

// The context is not global, because ranks are forked and must not share an epoll instance.
struct Channel::Socket {
  std::shared_ptr<asio::io_context> context;
  asio::generic::stream_protocol::socket stream{*context};
};

struct ChannelListener::Acceptor {
  std::shared_ptr<asio::io_context> context = std::make_shared<asio::io_context>();
  tcp::acceptor socket{*context};
};

Channel::Channel(std::unique_ptr<Socket> socket) : socket_(std::move(socket)) {}
Channel::Channel(Channel&&) noexcept = default;
Channel& Channel::operator=(Channel&&) noexcept = default;
Channel::~Channel() = default;

Result<Channel> Channel::connect(const Address& address, Duration timeout) {
  std::unique_ptr<Socket> socket(new Socket{std::make_shared<asio::io_context>()});
  const auto deadline = std::chrono::steady_clock::now() + timeout;
  while (true) {
    try {
      tcp::socket stream(*socket->context);
      asio::connect(stream,
                    tcp::resolver(*socket->context).resolve(address.host, std::to_string(address.port)));
      set_connection_options(stream);
      socket->stream = std::move(stream);
      return Channel(std::move(socket));
    } catch (const boost::system::system_error& error) {
      if (error.code() != asio::error::connection_refused || std::chrono::steady_clock::now() > deadline) {
        return make_socket_error("cannot connect to the coordinator at " + address.to_string(), error.code());
      }
    }
    std::this_thread::sleep_for(kConnectRetryInterval);
  }
}

std::vector<Channel> Channel::adopt_sockets(const std::vector<int>& descriptors) {
  const auto context = std::make_shared<asio::io_context>();
  std::vector<Channel> channels;
  for (const int descriptor : descriptors) {
    std::unique_ptr<Socket> socket(new Socket{context});
    socket->stream.assign({AF_UNIX, 0}, descriptor);
    channels.push_back(Channel(std::move(socket)));
  }
  return channels;
}

Status Channel::send(const Json& message) {
  const std::vector<uint8_t> bytes = Json::to_cbor(message);
  const MessageSize size = bytes.size();
  const std::array buffers{asio::buffer(&size, sizeof(size)), asio::buffer(bytes)};
  boost::system::error_code error;
  asio::write(socket_->stream, buffers, error);
  return error ? make_socket_error("connection lost", error) : Status();
}

Result<Json> Channel::receive() {
  try {
    MessageSize size{};
    asio::read(socket_->stream, asio::buffer(&size, sizeof(size)));
    if (size > kMaxMessageSize) return make_error(EPROTO, "received an oversized message");
    std::vector<uint8_t> bytes(size);
    asio::read(socket_->stream, asio::buffer(bytes));
    Json message = Json::from_cbor(bytes, /*strict=*/true, /*allow_exceptions=*/false);
    if (!message.is_object()) return make_error(EPROTO, "received a malformed message");
    return Result<Json>(absl::in_place, std::move(message));
  } catch (const boost::system::system_error& error) {
    return make_socket_error("connection lost", error.code());
  }
}

int Channel::get_descriptor() const { return socket_->stream.native_handle(); }

ChannelListener::ChannelListener(std::unique_ptr<Acceptor> acceptor) : acceptor_(std::move(acceptor)) {}
ChannelListener::ChannelListener(ChannelListener&&) noexcept = default;
ChannelListener::~ChannelListener() = default;

Result<ChannelListener> ChannelListener::listen(const Address& address) {
  auto acceptor = std::make_unique<Acceptor>();
  try {
    const auto endpoints =
        tcp::resolver(*acceptor->context).resolve(address.host, std::to_string(address.port));
    acceptor->socket = tcp::acceptor(*acceptor->context, endpoints.begin()->endpoint());
    acceptor->socket.listen(kListenBacklog);
  } catch (const boost::system::system_error& error) {
    return make_socket_error("cannot listen on " + address.to_string(), error.code());
  }
  return ChannelListener(std::move(acceptor));
}

Address ChannelListener::get_address() const {
  const tcp::endpoint endpoint = acceptor_->socket.local_endpoint();
  return {endpoint.address().to_string(), endpoint.port()};
}

Result<Channel> ChannelListener::accept(Duration timeout) {
  if (wait_until_readable({acceptor_->socket.native_handle()}, timeout).empty()) {
    return make_error(ETIMEDOUT, "timed out");
  }
  std::unique_ptr<Channel::Socket> socket(new Channel::Socket{acceptor_->context});
  try {
    tcp::socket stream = acceptor_->socket.accept();
    set_connection_options(stream);
    socket->stream = std::move(stream);
    return Channel(std::move(socket));
  } catch (const boost::system::system_error& error) {
    return make_socket_error("accept failed", error.code());
  }
}

std::vector<size_t> wait_until_readable(const std::vector<int>& descriptors, Duration timeout) {
  std::vector<pollfd> entries;
  entries.reserve(descriptors.size());
  for (const int descriptor : descriptors) entries.push_back({.fd = descriptor, .events = POLLIN});
  ::poll(entries.data(), entries.size(), std::chrono::ceil<std::chrono::milliseconds>(timeout).count());
  std::vector<size_t> indices;
  for (size_t index = 0; index < entries.size(); ++index) {
    if (entries[index].revents != 0) indices.push_back(index);
  }
  return indices;
}

}  // namespace gyrefs::bench
