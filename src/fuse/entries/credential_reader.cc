#include "fuse/entries/credential_reader.h"

#include <linux/capability.h>

#include <fstream>
#include <iterator>
#include <sstream>

namespace gyrefs::fuse {
namespace {

// Returns the rest of the line of `text` that starts with `key`, or a failed stream.
std::istringstream find_status_line(const std::string& text, const std::string& key) {
  std::istringstream line;
  const size_t position = text.find('\n' + key);
  if (position == std::string::npos) {
    line.setstate(std::ios::failbit);
  } else {
    const size_t begin = position + 1 + key.size();
    line.str(text.substr(begin, text.find('\n', begin) - begin));
  }
  return line;
}

std::vector<uint32_t> parse_ids(std::istringstream stream) {
  return {std::istream_iterator<uint32_t>(stream), std::istream_iterator<uint32_t>()};
}

}  // namespace

Result<fs::Credentials> parse_thread_status(const std::string& text) {
  // The real, effective, saved and file system id.
  const std::vector<uint32_t> user_ids = parse_ids(find_status_line(text, "Uid:"));
  const std::vector<uint32_t> group_ids = parse_ids(find_status_line(text, "Gid:"));
  fs::Privileges privileges{.supplementary_group_ids = parse_ids(find_status_line(text, "Groups:"))};
  const bool has_capabilities =
      !(find_status_line(text, "CapEff:") >> std::hex >> privileges.capabilities).fail();
  if (user_ids.size() != 4 || group_ids.size() != 4 || !has_capabilities)
    return make_error(EPROTO, "unknown format of /proc/TID/status");
  const bool keeps_set_id_bits = (privileges.capabilities >> CAP_FSETID & 1) != 0;
  return fs::Credentials{user_ids.back(), group_ids.back(), std::move(privileges), keeps_set_id_bits, {}, {}};
}

std::vector<Range> parse_id_map(const std::string& text) {
  std::istringstream stream(text);
  std::vector<Range> ranges;
  for (uint64_t inner_id = 0, outer_id = 0, count = 0; stream >> inner_id >> outer_id >> count;)
    ranges.push_back({outer_id, outer_id + count});
  return ranges;
}

CredentialReader::CredentialReader() {
  std::ifstream("/proc/sys/fs/protected_hardlinks") >> settings_.protects_hard_links;
  std::ifstream("/proc/sys/fs/protected_regular") >> settings_.regular_file_protection_level;
  std::getline(std::ifstream("/proc/self/uid_map"), own_user_id_map_, '\0');
}

Result<fs::Credentials> CredentialReader::read_credentials(const CallerThread& thread) const {
  ASSIGN_OR_RETURN(const std::string status, thread.read_file("status"));
  ASSIGN_OR_RETURN(fs::Credentials credentials, parse_thread_status(status));
  fs::Privileges& privileges = *credentials.privileges;
  apply_settings(privileges);
  // A kernel without user namespaces has no map.
  if (privileges.capabilities == 0 || own_user_id_map_.empty()) return credentials;
  ASSIGN_OR_RETURN(const std::string user_id_map, thread.read_file("uid_map"));
  if (user_id_map == own_user_id_map_) return credentials;
  ASSIGN_OR_RETURN(const std::string group_id_map, thread.read_file("gid_map"));
  privileges.mapped_user_ids = parse_id_map(user_id_map);
  privileges.mapped_group_ids = parse_id_map(group_id_map);
  credentials.keeps_set_id_bits = false;
  return credentials;
}

fs::Credentials CredentialReader::assume_credentials(uint32_t user_id, uint32_t group_id) const {
  fs::Credentials credentials{.user_id = user_id, .group_id = group_id, .keeps_set_id_bits = user_id == 0};
  if (user_id != 0) credentials.privileges->capabilities = 0;
  apply_settings(*credentials.privileges);
  return credentials;
}

void CredentialReader::apply_settings(fs::Privileges& privileges) const {
  privileges.protects_hard_links = settings_.protects_hard_links;
  privileges.regular_file_protection_level = settings_.regular_file_protection_level;
}

}  // namespace gyrefs::fuse
