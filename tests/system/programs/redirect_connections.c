// A preloaded library that redirects each IPv4 loopback connection to 127.0.0.1:$PROXY_PORT.
// It first sends the original port and address to the proxy, as 6 bytes in network order.

#define _GNU_SOURCE
#include <arpa/inet.h>
#include <errno.h>
#include <poll.h>
#include <stdlib.h>
#include <sys/syscall.h>
#include <unistd.h>

int connect(int socket, const struct sockaddr* address, socklen_t size) {
  if (address->sa_family != AF_INET || address->sa_data[2] != IN_LOOPBACKNET) {
    return (int)syscall(SYS_connect, socket, address, size);
  }
  const struct sockaddr_in proxy = {AF_INET, htons(atoi(getenv("PROXY_PORT"))), {htonl(INADDR_LOOPBACK)}};
  if (syscall(SYS_connect, socket, &proxy, sizeof proxy) != 0 && errno != EINPROGRESS) return -1;
  poll(&(struct pollfd){socket, POLLOUT, 0}, 1, -1);
  return send(socket, address->sa_data, 6, MSG_NOSIGNAL) == 6 ? 0 : -1;
}
