#include "runtime/linux/event_loop.h"

#include <fcntl.h>
#include <gtest/gtest.h>
#include <sys/eventfd.h>

#include <boost/asio/post.hpp>

namespace gyrefs {
namespace {

// A connection of one lane has pending handlers in both contexts. ASan detects a wrong order of destruction.
TEST(EventLoopTest, DestroysPendingHandlersThatOwnDescriptorsOfTheOtherContext) {
  const int loop_descriptor = eventfd(0, EFD_CLOEXEC);
  const int worker_descriptor = eventfd(0, EFD_CLOEXEC);
  {
    EventLoop loop(1, 0s);
    loop.get_worker_context().stop();
    asio::post(loop.get_worker_context(),
               [descriptor = std::make_shared<Descriptor>(loop.get_context(), loop_descriptor)] {});
    asio::post(loop.get_context(),
               [descriptor = std::make_shared<Descriptor>(loop.get_worker_context(), worker_descriptor)] {});
  }
  EXPECT_EQ(fcntl(loop_descriptor, F_GETFD), -1);
  EXPECT_EQ(fcntl(worker_descriptor, F_GETFD), -1);
}

}  // namespace
}  // namespace gyrefs
