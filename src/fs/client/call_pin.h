#pragma once

#include "base/timeouts.h"
#include "fs/client/cached_inode.h"
#include "fs/file_system.h"
#include "fs/node_context.h"

namespace gyrefs::fs {

// Keeps `retained` until `call` has finished. The next part may never come, or may wait for a call that waits
// for this pin, so the timeout ends every cycle.
inline Task<> keep_call_pin(const NodeContext& context, InodeReference inode,
                            std::unique_ptr<RetainedPin> retained, std::shared_ptr<PinnedCall> call) {
  const Duration timeout = LeaseTiming(context.config).kernel_wait_timeout / 2;
  if (!co_await call->finished.wait_until(context.runtime.get_time() + timeout))
    context.count_event("call_pin_timeout_count");
  call->finished.set();
  // `retained` may be linked into a list of `inode`.
  retained.reset();
  inode.reset();
}

}  // namespace gyrefs::fs
