#include "fs/snapshot/version_format.h"

namespace gyrefs::fs {
namespace {

// A zero byte, which no name contains, and the death.
constexpr size_t kVersionSuffixSize = 1 + sizeof(Epoch);

}  // namespace

Mapping Version::get_mapping() const {
  Mapping mapping = Mapping::parse(parse_block_map_entry(key, value).value());
  mapping.birth = birth;
  return mapping;
}

std::string make_version_key(const Version& version) {
  return make_version_prefix(version.key) + '\0' + encode_key_number(version.death);
}

std::string serialize_version(const Version& version) {
  proto::StoredVersion message;
  message.set_birth(version.birth);
  message.set_value(version.value);
  return message.SerializeAsString();
}

Result<Version> parse_version(std::string_view key, std::string_view value) {
  if (key.size() <= 1 + kVersionSuffixSize) return make_error(EIO, "the key of a version is too short");
  ASSIGN_OR_RETURN(auto message, parse_stored<proto::StoredVersion>(value));
  Version version{.key = std::string(key.substr(1, key.size() - 1 - kVersionSuffixSize)),
                  .value = std::move(*message.mutable_value()),
                  .birth = message.birth(),
                  .death = decode_key_number(key, key.size() - sizeof(Epoch))};
  if (version.is_mapping()) RETURN_IF_ERROR(parse_block_map_entry(version.key, version.value));
  if (version.is_header()) RETURN_IF_ERROR(parse_inode(version.value));
  return version;
}

Version make_mapping_version(const Mapping& mapping, Epoch death) {
  proto::FileMapping message;
  mapping.serialize(message);
  message.clear_offset();
  return {make_key(KeyPrefix::kMapping, mapping.range.end), message.SerializeAsString(), mapping.birth,
          death};
}

proto::VersionRegistration make_registration(InodeId inode, InodeId project, const Version& header) {
  proto::VersionRegistration registration;
  registration.set_inode(inode);
  registration.set_project(project);
  registration.set_birth(header.birth);
  registration.set_death(header.death);
  return registration;
}

std::string make_registration_key(const proto::VersionRegistration& registration) {
  return make_key(KeyPrefix::kRegistration, registration.death()) + encode_key_number(registration.inode());
}

}  // namespace gyrefs::fs
