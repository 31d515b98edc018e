#pragma once

namespace gyrefs::inline runtime {

// Keeps each page of the program and its libraries in memory from its first use on. Under memory pressure the
// kernel would otherwise evict them, and a renewal would wait for the file system that holds them. The heap
// stays unlocked, because the allocator could not return it. Has no effect beyond RLIMIT_MEMLOCK without
// CAP_IPC_LOCK.
void lock_program_pages();

}  // namespace gyrefs::inline runtime
