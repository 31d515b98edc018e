#pragma once

#include <cstdint>

#include "runtime/network.h"

namespace gyrefs::inline runtime {

// The precedence of a socket's packets in the queues of its host and of the switches.
enum class PacketClass : uint8_t {
  kData,     // The default of every socket, so that other programs cannot starve it.
  kMessage,  // Small requests, replies, and the TCP acknowledgements of data.
  kLease,
};

// Returns kData if `frame` has file data or is large, and otherwise kMessage.
PacketClass classify_frame(const Frame& frame, Lane lane);

// Sets the DSCP and the priority of the later packets of `socket`, which may use IPv4 or IPv6.
void set_packet_class(int socket, PacketClass packet_class);

// Returns whether the peer has acknowledged every byte that was passed to the TCP `socket`.
bool is_send_queue_empty(int socket);

}  // namespace gyrefs::inline runtime
