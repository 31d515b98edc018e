#include "runtime/linux/memory_lock.h"

#include <link.h>
#include <sys/mman.h>

#include <span>

namespace gyrefs::inline runtime {

void lock_program_pages() {
  dl_iterate_phdr(
      [](dl_phdr_info* object, size_t, void*) {
        for (const auto& segment : std::span(object->dlpi_phdr, object->dlpi_phnum)) {
          // NOLINTNEXTLINE(performance-no-int-to-ptr): the loader gives addresses as integers.
          const void* start = reinterpret_cast<const void*>(object->dlpi_addr + segment.p_vaddr);
          if (segment.p_type == PT_LOAD) mlock2(start, segment.p_memsz, MLOCK_ONFAULT);
        }
        return 0;
      },
      nullptr);
}

}  // namespace gyrefs::inline runtime
