#pragma once

#include <memory>
#include <nlohmann/json.hpp>

#include "base/config.h"
#include "base/result.h"

namespace gyrefs::bench {

using Json = nlohmann::json;

// A blocking connection that carries JSON objects.
class Channel {
 public:
  // Retries until `timeout`, because the coordinator may start later.
  static Result<Channel> connect(const Address& address, Duration timeout);
  // Takes ownership of the Unix stream sockets `descriptors`.
  static std::vector<Channel> adopt_sockets(const std::vector<int>& descriptors);
  Channel(Channel&&) noexcept;
  Channel& operator=(Channel&&) noexcept;
  ~Channel();

  Status send(const Json& message);
  Result<Json> receive();
  int get_descriptor() const;

 private:
  friend class ChannelListener;
  struct Socket;

  explicit Channel(std::unique_ptr<Socket> socket);

  std::unique_ptr<Socket> socket_;
};

class ChannelListener {
 public:
  // Port 0 selects a free port.
  static Result<ChannelListener> listen(const Address& address);
  ChannelListener(ChannelListener&&) noexcept;
  ~ChannelListener();

  Address get_address() const;
  Result<Channel> accept(Duration timeout);

 private:
  struct Acceptor;

  explicit ChannelListener(std::unique_ptr<Acceptor> acceptor);

  std::unique_ptr<Acceptor> acceptor_;
};

// Returns the indices of the descriptors that are readable or closed, or none after `timeout`.
std::vector<size_t> wait_until_readable(const std::vector<int>& descriptors, Duration timeout);

}  // namespace gyrefs::bench
