#include "runtime/linux/packet_class.h"

#include <linux/pkt_sched.h>
#include <linux/sockios.h>
#include <netinet/in.h>
#include <netinet/ip.h>
#include <sys/ioctl.h>
#include <sys/socket.h>

namespace gyrefs::inline runtime {
namespace {

// A group commit of a few hundred appends is a message.
constexpr size_t kMaxControlMessageSize = 64 * kKiB;
constexpr size_t kMaxBulkMessageSize = 1 * kKiB;

// Both code points contain IPTOS_LOWDELAY, from which a Linux router derives the priority of a packet.
int get_type_of_service(PacketClass packet_class) {
  if (packet_class == PacketClass::kData) return 0;
  return packet_class == PacketClass::kLease ? IPTOS_DSCP_AF42 : IPTOS_DSCP_AF22;
}

}  // namespace

PacketClass classify_frame(const Frame& frame, Lane lane) {
  const bool has_sectors = frame.payload_check.kind != PayloadCheck::Kind::kFrameChecksum;
  const size_t max_size = lane == Lane::kControl ? kMaxControlMessageSize : kMaxBulkMessageSize;
  return has_sectors || frame.header.size() + get_total_size(frame.payload) > max_size
             ? PacketClass::kData
             : PacketClass::kMessage;
}

void set_packet_class(int socket, PacketClass packet_class) {
  const int type_of_service = get_type_of_service(packet_class);
  // An IPv6 socket uses IP_TOS for an IPv4 peer. An IPv4 socket refuses IPV6_TCLASS.
  setsockopt(socket, IPPROTO_IP, IP_TOS, &type_of_service, sizeof type_of_service);
  setsockopt(socket, IPPROTO_IPV6, IPV6_TCLASS, &type_of_service, sizeof type_of_service);
  const int priority = packet_class == PacketClass::kData ? TC_PRIO_BESTEFFORT : TC_PRIO_INTERACTIVE;
  setsockopt(socket, SOL_SOCKET, SO_PRIORITY, &priority, sizeof priority);
}

bool is_send_queue_empty(int socket) {
  int size = 0;
  return ioctl(socket, SIOCOUTQ, &size) == 0 && size == 0;
}

}  // namespace gyrefs::inline runtime
