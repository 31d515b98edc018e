#pragma once

#include <CLI/App.hpp>
#include <CLI/Config.hpp>
#include <CLI/Formatter.hpp>
#include <functional>

#include "base/result.h"

namespace gyrefs::cli {

// Each adds one subcommand of `gyrefs`.
void add_format_command(CLI::App& parent);
void add_block_server_command(CLI::App& parent);
void add_manager_command(CLI::App& parent);
void add_mount_command(CLI::App& parent);
void add_fsck_command(CLI::App& parent);
void add_disk_command(CLI::App& parent);
void add_cluster_command(CLI::App& parent);
void add_stats_command(CLI::App& parent);
void add_status_command(CLI::App& parent);
void add_waiters_command(CLI::App& parent);
void add_top_command(CLI::App& parent);
void add_inspect_command(CLI::App& parent);
void add_node_command(CLI::App& parent);
void add_scrub_command(CLI::App& parent);
void add_usage_command(CLI::App& parent);
void add_policy_command(CLI::App& parent);
void add_quota_command(CLI::App& parent);
void add_project_command(CLI::App& parent);
void add_snapshot_command(CLI::App& parent);
void add_bench_command(CLI::App& parent);
// Adds a subcommand of `gyrefs quota`.
void add_quota_show_command(CLI::App& quota);

// Flushes stdout, and prints the error of `status` or of the flush. Returns true if there is none.
bool report_status(Status status);

// Runs `action` if `command` is selected. After a failure, the program prints its message and exits with 1.
void set_action(CLI::App& command, std::function<Status()> action);

// Adds the positional argument CONFIG.
void add_config_argument(CLI::App& command, std::string& config_path);

// Converts an option value such as "4GiB" to bytes.
CLI::Validator make_size_transform();
// Converts an option value such as "10s" to microseconds.
CLI::Validator make_microseconds_transform();

}  // namespace gyrefs::cli
