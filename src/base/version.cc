#include "base/version.h"

namespace gyrefs {

std::string get_program_version() { return GYREFS_VERSION; }

}  // namespace gyrefs
