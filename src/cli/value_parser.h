#pragma once

#include "base/config.h"
#include "base/duration_format.h"
#include "base/result.h"

// The syntax of values in the configuration file and on the command line.
namespace gyrefs::cli {

// Accepts a whole number with an optional unit: B, KiB to PiB (or K to P), or the decimal KB to PB.
Result<uint64_t> parse_size(std::string_view text);
// Returns the exact value in the largest binary unit that divides it.
std::string format_size(uint64_t size);

// Accepts numbers with the units us, ms, s, m and h, such as "10s", "0.5s" or "1m30s".
Result<Duration> parse_duration(std::string_view text);

// Accepts HOST:PORT, with an IPv6 address in brackets. Unless `requires_port`, the port may be 0 or absent.
Result<Address> parse_address(std::string_view text, bool requires_port = true);
// The same for an address that other processes connect to, so it refuses a wildcard.
Result<Address> parse_advertised_address(std::string_view text, bool requires_port = true);

}  // namespace gyrefs::cli
