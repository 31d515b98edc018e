#pragma once

#include <string>

namespace gyrefs {

// Returns the version of the project in CMakeLists.txt, which is also that of the packages.
std::string get_program_version();

}  // namespace gyrefs
