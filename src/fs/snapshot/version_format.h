#pragma once

#include "fs/inode_format.h"
#include "fs/mapping.h"

// A version is a replaced entry or header that a snapshot still contains. See docs/disk-format.md.
namespace gyrefs::fs {

struct Version {
  bool is_mapping() const { return key.starts_with(static_cast<char>(KeyPrefix::kMapping)); }
  bool is_header() const { return key == make_key(KeyPrefix::kHeader); }
  // For a version that is_mapping.
  Mapping get_mapping() const;

  // Both as in the live entry.
  std::string key;
  std::string value;
  // The snapshots with birth < id <= death contain it.
  Epoch birth = 0;
  Epoch death = 0;
};

// Returns a lower bound of the keys of the versions of `key`, and of all later keys.
inline std::string make_version_prefix(const std::string& key) { return make_key(KeyPrefix::kVersion, key); }
std::string make_version_key(const Version& version);
std::string serialize_version(const Version& version);
// Fails with EIO if the entry, or the mapping or header in it, is malformed.
Result<Version> parse_version(std::string_view key, std::string_view value);
// `mapping` is no hole.
Version make_mapping_version(const Mapping& mapping, Epoch death);

// For the header version `header` of `inode`, which is in `project`.
proto::VersionRegistration make_registration(InodeId inode, InodeId project, const Version& header);
// Of the root directory's entry for `registration`.
std::string make_registration_key(const proto::VersionRegistration& registration);

}  // namespace gyrefs::fs
