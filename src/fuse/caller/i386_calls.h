#pragma once

#include "fuse/caller/caller_thread.h"

namespace gyrefs::fuse {

// If `thread` has made `call` through the 32-bit interface of x86, returns it with the number and the
// arguments of the 64-bit interface. Otherwise returns `call`. Blocks like CallerThread.
SystemCall translate_i386_call(const CallerThread& thread, SystemCall call);

}  // namespace gyrefs::fuse
