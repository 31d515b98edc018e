#pragma once

#include <toml++/toml.h>

#include <filesystem>

#include "base/config.h"
#include "base/result.h"

// The configuration file, which docs/configuration.md describes. Errors name the file, line, key and cause.
namespace gyrefs::cli {

Result<toml::table> parse_toml_file(const std::filesystem::path& path);
// Validates `table`. Relative paths are resolved against the directory of `path`.
Result<Config> convert_to_config(const toml::table& table, const std::filesystem::path& path);
Result<Config> load_config(const std::filesystem::path& path);

// Return the index of the entry called `name`. The error lists the valid names.
Result<DiskId> find_block_server(const Config& config, std::string_view name);
Result<size_t> find_manager(const Config& config, std::string_view name);

}  // namespace gyrefs::cli
