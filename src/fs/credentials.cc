#include "fs/credentials.h"

#include "proto/fs.pb.h"

namespace gyrefs::fs {
namespace {

using IdRangeMessages = google::protobuf::RepeatedPtrField<proto::Credentials::IdRange>;

void serialize_id_ranges(const std::vector<Range>& ranges, IdRangeMessages& messages) {
  for (const Range range : ranges) {
    proto::Credentials::IdRange& message = *messages.Add();
    message.set_begin(range.begin);
    message.set_end(range.end);
  }
}

std::vector<Range> parse_id_ranges(const IdRangeMessages& messages) {
  std::vector<Range> ranges;
  for (const proto::Credentials::IdRange& message : messages)
    ranges.push_back({message.begin(), message.end()});
  return ranges;
}

}  // namespace

proto::Credentials serialize_credentials(const Credentials& credentials) {
  proto::Credentials message;
  message.set_user_id(credentials.user_id);
  message.set_group_id(credentials.group_id);
  if (const std::optional<Privileges>& privileges = credentials.privileges) {
    proto::Credentials::Privileges& output = *message.mutable_privileges();
    for (const uint32_t id : privileges->supplementary_group_ids) output.add_supplementary_group_ids(id);
    output.set_capabilities(privileges->capabilities);
    serialize_id_ranges(privileges->mapped_user_ids, *output.mutable_mapped_user_ids());
    serialize_id_ranges(privileges->mapped_group_ids, *output.mutable_mapped_group_ids());
    output.set_protects_hard_links(privileges->protects_hard_links);
  }
  for (const auto& [inode, permissions] : credentials.approvals) {
    proto::Credentials::Approval& approval = *message.add_approvals();
    approval.set_inode(inode);
    approval.set_mode(permissions.mode);
    approval.set_user_id(permissions.user_id);
    approval.set_group_id(permissions.group_id);
    approval.set_access_acl(permissions.access_acl);
  }
  if (const MovableDirectories& directories = credentials.movable_directories)
    message.mutable_movable_directories()->mutable_inodes()->Add(directories->begin(), directories->end());
  return message;
}

Credentials parse_credentials(const proto::Credentials& message) {
  Credentials credentials{message.user_id(), message.group_id(), std::nullopt, std::nullopt, {}, {}};
  if (message.has_privileges()) {
    const proto::Credentials::Privileges& input = message.privileges();
    credentials.privileges = {.supplementary_group_ids = {input.supplementary_group_ids().begin(),
                                                          input.supplementary_group_ids().end()},
                              .capabilities = input.capabilities(),
                              .mapped_user_ids = parse_id_ranges(input.mapped_user_ids()),
                              .mapped_group_ids = parse_id_ranges(input.mapped_group_ids()),
                              .protects_hard_links = input.protects_hard_links()};
  }
  for (const proto::Credentials::Approval& approval : message.approvals())
    credentials.approvals[approval.inode()] = {approval.mode(), approval.user_id(), approval.group_id(),
                                               approval.access_acl()};
  if (message.has_movable_directories()) {
    const auto& inodes = message.movable_directories().inodes();
    credentials.movable_directories.emplace(inodes.begin(), inodes.end());
  }
  return credentials;
}

}  // namespace gyrefs::fs
