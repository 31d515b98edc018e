#include "cli/failure_groups.h"

#include <absl/strings/ascii.h>
#include <absl/strings/str_replace.h>
#include <absl/strings/str_split.h>
#include <spdlog/fmt/fmt.h>

#include <array>
#include <map>
#include <set>

#include "base/timeouts.h"

namespace gyrefs::cli {
namespace {

// With the Unicode spaces and dashes that text from a web page or a word processor contains.
constexpr std::array kGroupNameSeparators{"\t",     "-",      "_",      "\u00a0", "\u2002", "\u2003",
                                          "\u2007", "\u2009", "\u200b", "\u2010", "\u2011", "\u2013",
                                          "\u2014", "\u202f", "\u2060", "\u3000", "\ufeff"};

bool has_default_group(const DiskEntry& disk) { return disk.failure_group == disk.address.host; }

bool is_loopback(const IpAddresses& addresses) {
  return !addresses.empty() && std::ranges::all_of(addresses, &boost::asio::ip::address::is_loopback);
}

std::string describe_spelling_split(const DiskEntry& first, const DiskEntry& second) {
  return fmt::format("the failure groups [{}] of {} and [{}] of {} differ only in spelling",
                     first.failure_group, first.name, second.failure_group, second.name);
}

std::string describe_machine_split(const DiskEntry& first, const DiskEntry& second) {
  return fmt::format(
      "{} and {} are on the same machine, but in the failure groups [{}] and [{}], "
      "because the default failure_group is the host of the address",
      first.name, second.name, first.failure_group, second.failure_group);
}

Status make_split_error(const std::string& description) {
  return make_error(EINVAL, description +
                                "; set failure_group to one value for block servers that can fail together, "
                                "and to different names for the others");
}

// Returns the number of failures that affect at most `fault_tolerance` groups, if each failure affects the
// largest remaining set of groups. `representatives` maps each group to one member of its set.
size_t count_tolerated_failures(const std::map<std::string, std::string>& representatives,
                                size_t fault_tolerance) {
  std::map<std::string, size_t> group_counts;
  for (const auto& [group, representative] : representatives) ++group_counts[representative];
  std::multiset<size_t, std::greater<>> sorted_counts;
  for (const auto& [representative, count] : group_counts) sorted_counts.insert(count);
  size_t failure_count = 0;
  size_t failed_group_count = 0;
  for (const size_t count : sorted_counts) {
    failed_group_count += count;
    if (failed_group_count <= fault_tolerance) ++failure_count;
  }
  return failure_count;
}

}  // namespace

std::string normalize_group_name(std::string_view name) {
  std::string text = absl::AsciiStrToLower(std::string(name));
  if (text.ends_with('.')) text.pop_back();
  for (const char* separator : kGroupNameSeparators) absl::StrReplaceAll({{separator, " "}}, &text);
  std::string normalized_name;
  for (const auto word : absl::StrSplit(text, ' ', absl::SkipEmpty())) {
    if (!normalized_name.empty() && absl::ascii_isdigit(normalized_name.back()) &&
        absl::ascii_isdigit(word[0]))
      normalized_name += ' ';
    normalized_name += std::string(word);
  }
  return normalized_name;
}

FailureGroupSplits find_group_splits(const std::vector<DiskEntry>& disks,
                                     const std::vector<Machine>& machines, size_t fault_tolerance) {
  FailureGroupSplits splits;
  if (fault_tolerance == 0) return splits;
  std::map<std::string, std::string> representatives;
  const auto merge_groups = [&](const DiskEntry& first, const DiskEntry& second, auto describe_split) {
    const std::string kept_group = representatives.at(first.failure_group);
    const std::string merged_group = representatives.at(second.failure_group);
    if (kept_group == merged_group) return;
    splits.descriptions.push_back(describe_split(first, second));
    for (auto& [group, representative] : representatives) {
      if (representative == merged_group) representative = kept_group;
    }
  };
  std::map<std::string, const DiskEntry*> disk_by_spelling;
  std::map<std::string, std::vector<const DiskEntry*>> disks_by_machine;
  for (size_t index = 0; index < disks.size(); ++index) {
    const DiskEntry& disk = disks[index];
    if (disk.phase == DiskPhase::kRemoved) continue;
    representatives.emplace(disk.failure_group, disk.failure_group);
    const auto entry = disk_by_spelling.emplace(normalize_group_name(disk.failure_group), &disk).first;
    merge_groups(*entry->second, disk, describe_spelling_split);
    if (machines[index].machine_id().empty()) continue;
    std::vector<const DiskEntry*>& colocated_disks = disks_by_machine[machines[index].machine_id()];
    for (const DiskEntry* other : colocated_disks) {
      if (has_default_group(*other) || has_default_group(disk))
        merge_groups(*other, disk, describe_machine_split);
    }
    colocated_disks.push_back(&disk);
  }
  splits.fault_tolerance = splits.descriptions.empty()
                               ? fault_tolerance
                               : count_tolerated_failures(representatives, fault_tolerance);
  return splits;
}

Status check_initial_groups(const Config& config) {
  std::vector<DiskEntry> disks;
  std::vector<std::shared_future<IpAddresses>> lookups;
  for (const BlockServerConfig& server : config.block_servers) {
    if (!server.is_initial()) continue;
    disks.push_back(make_disk_entry(server));
    lookups.push_back(start_host_lookup(server.address.host));
  }
  const Machine local_machine = describe_local_machine();
  std::vector<Machine> machines(disks.size());
  const bool is_trial = std::ranges::all_of(lookups, is_loopback, &std::shared_future<IpAddresses>::get);
  for (size_t index = 0; index < disks.size() && !is_trial; ++index) {
    if (has_any_address(local_machine, lookups[index].get())) machines[index].set_machine_id("local");
  }
  const FailureGroupSplits splits = find_group_splits(disks, machines, config.fault_tolerance);
  return splits.descriptions.empty() ? Status() : make_split_error(splits.descriptions.front());
}

Task<Status> check_added_group(AdminClient client, DiskEntry server) {
  const LeaseTiming timing(client.config);
  // The timeout is that of the other requests of DiskOperations.
  CO_ASSIGN_OR_RETURN(const cluster::MembershipStatus membership,
                      co_await cluster::fetch_membership_status(client.get_environment(), client.rpc,
                                                                3 * timing.base_period));
  const DiskTable& table = membership.view.disk_table;
  std::vector<DiskEntry> disks = table.entries;
  const auto is_server = [&](const DiskEntry& disk) {
    return disk.name == server.name && disk.phase != DiskPhase::kRemoved;
  };
  if (std::ranges::any_of(disks, is_server)) co_return Status();
  std::vector<Machine> machines = co_await fetch_machines(client, table, timing.peer_timeout);
  const IpAddresses addresses = co_await resolve_host(client.runtime, server.address.host);
  const auto machine = std::ranges::find_if(machines, [&](const Machine& candidate) {
    return !candidate.machine_id().empty() && has_any_address(candidate, addresses);
  });
  bool is_trial = is_loopback(addresses);
  for (const DiskEntry& disk : disks) {
    if (is_trial && disk.has_address())
      is_trial = is_loopback(co_await resolve_host(client.runtime, disk.address.host));
  }
  const size_t tolerance = client.config.fault_tolerance;
  const size_t known_count = find_group_splits(disks, machines, tolerance).descriptions.size();
  machines.push_back(is_trial || machine == machines.end() ? Machine() : *machine);
  disks.push_back(std::move(server));
  const FailureGroupSplits splits = find_group_splits(disks, machines, tolerance);
  co_return splits.descriptions.size() == known_count ? Status()
                                                      : make_split_error(splits.descriptions.back());
}

}  // namespace gyrefs::cli
