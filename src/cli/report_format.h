#pragma once

#include <nlohmann/json.hpp>

#include "base/types.h"

// The output of the administrative commands. Each builds a JSON report, and prints that or tables of it.
namespace gyrefs::cli {

using Json = nlohmann::json;
using TableRow = std::vector<std::string>;

// Has a resolution of 1 ms.
Json encode_seconds(Duration duration);

// Returns null if `user_id` has no name on this machine.
Json find_user_name(uint32_t user_id);

// Prints one line if `is_compact`. Replaces invalid UTF-8.
void print_json(const Json& report, bool is_compact = false);
// Prints aligned columns. The first row is the heading.
void print_table(const std::vector<TableRow>& rows);

// These return "-" for null.
// Returns a string without quotes and with control characters escaped, or the elements of an array.
std::string format_text(const Json& value);
// Rounds to one decimal place of a binary unit.
std::string format_bytes(const Json& byte_count);
std::string format_seconds(const Json& seconds);
// Formats the "begin" and "end" of `entry`. An end of null is infinite.
std::string format_range(const Json& entry);

}  // namespace gyrefs::cli
