#include "fuzz_input.h"

extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  gyrefs::FuzzInput input(data, size);
  gyrefs::run_fuzz_case(input);
  return 0;
}
