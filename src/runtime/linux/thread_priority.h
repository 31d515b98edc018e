#pragma once

namespace gyrefs::inline runtime {

// Gives the calling thread precedence over applications, because it renews leases or other machines wait for
// it. Its new threads and processes do not inherit that. Has no effect without CAP_SYS_NICE.
void raise_thread_priority();

}  // namespace gyrefs::inline runtime
