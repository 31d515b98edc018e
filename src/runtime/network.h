#pragma once

#include <array>
#include <memory>
#include <optional>
#include <string>

#include "base/buffer.h"
#include "base/config.h"
#include "base/result.h"
#include "runtime/task.h"

namespace gyrefs::inline runtime {

// Each lane has its own connections, so that file data cannot delay control messages.
enum class Lane : uint8_t {
  kControl,
  kBulk,
};

// Selects how corruption of a payload in transit is detected, so that no byte is checksummed twice.
struct PayloadCheck {
  enum class Kind : uint8_t {
    // The checksum of the frame covers the payload.
    kFrameChecksum,
    // Each buffer is whole sectors that satisfy has_valid_sector_checksum with `sector_seed`. The receiving
    // connection verifies that, and the checksum of the frame covers only the sectors' checksums.
    kSectorChecksums,
    // No checksum covers the payload. Its consumer verifies it.
    kNone,
  };

  Kind kind = Kind::kFrameChecksum;
  uint32_t sector_seed = 0;
};

struct Frame {
  // The limit for the header, and for the payload. A larger frame breaks the connection.
  static constexpr size_t kMaxPartSize = 64 * kMiB;

  std::string header;
  // A received frame has at most one buffer, from Buffer::allocate.
  BufferList payload{};
  PayloadCheck payload_check{};
};

// The secret of one direction of one connection.
struct FrameKey {
  std::array<uint8_t, 32> bytes{};
  // Earlier frames of the stream have no authentication code. By default, none has one.
  uint64_t first_frame_index = UINT64_MAX;
};

// A reliable, ordered stream of frames. Destruction closes it. A corrupt frame is not delivered, and breaks
// the connection.
class Connection {
 public:
  virtual ~Connection() = default;

  // Queues `frame`. A broken connection discards it.
  virtual void send(Frame frame) = 0;
  // Returns the next frame, or nullopt once the connection is broken. One caller at a time.
  virtual Task<std::optional<Frame>> receive() = 0;
  // Once receive has returned nullopt: EBADMSG for a corrupt frame, another error for other bytes that were
  // rejected, and OK if the connection broke or was closed.
  virtual Status get_receive_error() const { return {}; }
  // Lowers or restores Frame::kMaxPartSize for the frames that arrive from now on; none is read before the
  // first receive. A transport within one address space has no untrusted peer, and ignores it.
  virtual void limit_frame_size(size_t /*max_part_size*/) {}
  // Adds an authentication code to the sent frames, and treats a received frame without the right one as
  // corrupt. Call it once, before either side can send the first frame that a key covers. A transport within
  // one address space ignores it.
  virtual void set_frame_keys(const FrameKey& /*send_key*/, const FrameKey& /*receive_key*/) {}
  // From now on, the small frames of this connection do not queue behind the work of other connections.
  virtual void raise_priority() {}
  // For log messages and per-host limits.
  virtual std::string get_peer_host() const = 0;
};

// Holds both connections of each of 2,000 nodes. SOMAXCONN is 128 in glibc 2.28, for which the packages are
// built.
constexpr int kListenBacklog = 4096;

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

}  // namespace gyrefs::inline runtime
