#pragma once

#include <memory>
#include <optional>
#include <string>

#include "base/buffer.h"
#include "base/config.h"
#include "base/result.h"
#include "runtime/task.h"

namespace gyrefs {

// Each lane has its own connections, so that file data cannot delay control messages.
enum class Lane : uint8_t {
  kControl,  // Served by the event loop, for latency.
  kBulk,     // Served by worker threads, for throughput.
};

struct Frame {
  // The limit for the header, and for the payload. A larger frame breaks the connection.
  static constexpr size_t kMaxPartSize = 64 * kMiB;

  std::string header;
  // A received frame has at most one buffer, from Buffer::allocate.
  BufferList payload{};
};

// A reliable, ordered stream of frames. Destruction closes it.
class Connection {
 public:
  virtual ~Connection() = default;

  // Queues `frame`. A broken connection discards it.
  virtual void send(Frame frame) = 0;
  // Returns the next frame, or nullopt once the connection is broken. One caller at a time.
  virtual Task<std::optional<Frame>> receive() = 0;
  // Lowers or restores Frame::kMaxPartSize for the frames that arrive from now on; none is read before the
  // first receive. A transport within one address space has no untrusted peer, and ignores it.
  virtual void limit_frame_size(size_t /*max_part_size*/) {}
  // For log messages and per-host limits.
  virtual std::string get_peer_host() const = 0;
};

class Listener {
 public:
  virtual ~Listener() = default;

  virtual uint16_t get_port() const = 0;
  virtual Task<std::unique_ptr<Connection>> accept() = 0;
};

class Network {
 public:
  virtual ~Network() = default;

  // Port 0 selects a free port.
  virtual Result<std::unique_ptr<Listener>> listen(const Address& address) = 0;
  // May wait forever if the peer is unreachable.
  virtual Task<Result<std::unique_ptr<Connection>>> connect(Address address, Lane lane) = 0;
};

}  // namespace gyrefs
