#include "fs/client/directory_client.h"

#include <sys/stat.h>

#include "fs/client/file_claims.h"
#include "fs/client/metanode_client.h"
#include "fs/snapshot/snapshot_gate.h"

namespace gyrefs::fs {

Status check_entry_name(const std::string& name) {
  if (name.size() > kMaxNameLength) return make_error(ENAMETOOLONG);
  const bool is_reserved = name.empty() || name == "." || name == "..";
  if (is_reserved || name.find_first_of(std::string_view("/\0", 2)) != std::string::npos)
    return make_error(EINVAL);
  return {};
}

Task<Result<Attributes>> DirectoryClient::create(InodeId directory, std::string name, NewInode properties,
                                                 Credentials caller) {
  proto::DirectoryChangeRequest request;
  request.mutable_create()->set_mode(properties.mode);
  request.mutable_create()->set_device(properties.device);
  request.mutable_create()->set_symlink_target(std::move(properties.symlink_target));
  request.mutable_create()->set_is_unnamed(properties.is_unnamed);
  request.mutable_create()->set_umask(properties.umask);
  proto::Inode last_record;
  set_permissions(
      last_record,
      {.mode = properties.mode & ~properties.umask, .user_id = caller.user_id, .group_id = caller.group_id});
  last_record.set_device(properties.device);
  CO_ASSIGN_OR_RETURN(const auto reply,
                      co_await send_change(directory, name, request, std::move(caller), &properties));
  inodes_.get(reply.created_inode())->record_entry(directory, name, properties.mode & S_IFMT);
  if (S_ISDIR(properties.mode)) watches_.start_token_prefetch(reply.created_inode());
  if (reply.has_created_record()) {
    inodes_.get(reply.created_inode())->access.observe_record(reply.created_record());
    co_return make_attributes(reply.created_inode(), reply.created_record());
  }
  co_return co_await get_result_attributes(reply.created_inode(), last_record);
}

// A change has succeeded even if its inode is deleted already. The attributes are then those of
// `last_record`.
Task<Result<Attributes>> DirectoryClient::get_result_attributes(InodeId inode, proto::Inode last_record) {
  Result<Attributes> attributes = co_await metadata_.get_attributes(inode);
  if (has_error(attributes, ESTALE)) co_return make_attributes(inode, last_record);
  co_return attributes;
}

Task<Result<Attributes>> DirectoryClient::link(InodeId inode, InodeId directory, std::string name,
                                               Credentials caller) {
  proto::DirectoryChangeRequest request;
  request.mutable_link()->set_inode(inode);
  proto::Inode last_record;
  last_record.set_mode(inodes_.get(inode)->type);
  // After a lapse, the cache lacks the type, and the inode may be deleted.
  if (ChangeOutcome* const outcome = co_await GetChangeOutcome();
      outcome != nullptr && GYREFS_GUARD(linked_inode_type)) {
    if (last_record.mode() == 0 && outcome->attributes != nullptr)
      last_record.set_mode(outcome->attributes->mode);
    if (last_record.mode() == 0 && !outcome->has_change_to_skip && !is_snapshot_inode(inode))
      last_record.set_mode((co_await metadata_.get_mode(inodes_.get(inode))).value_or(0) & S_IFMT);
    outcome->attributes = std::make_unique<Attributes>(make_attributes(inode, last_record));
  }
  CO_RETURN_IF_ERROR(co_await send_change(directory, std::move(name), std::move(request), std::move(caller)));
  co_return co_await get_result_attributes(inode, last_record);
}

Task<Status> DirectoryClient::remove(InodeId directory, std::string name, bool is_directory,
                                     Credentials caller) {
  proto::DirectoryChangeRequest request;
  request.mutable_remove()->set_is_directory(is_directory);
  CO_ASSIGN_OR_RETURN(const auto reply, co_await send_change(directory, std::move(name), std::move(request),
                                                             std::move(caller)));
  co_await watches_.notify_watchers(reply, {});
  co_return Status();
}

Task<Status> DirectoryClient::rename(InodeId source_directory, std::string source_name,
                                     InodeId target_directory, std::string target_name, RenameMode mode,
                                     Credentials caller) {
  CO_RETURN_IF_ERROR(check_entry_name(target_name));
  proto::DirectoryChangeRequest request;
  request.mutable_rename()->set_target_directory(target_directory);
  request.mutable_rename()->set_target_name(target_name);
  request.mutable_rename()->set_mode(static_cast<uint32_t>(mode));
  CO_ASSIGN_OR_RETURN(const auto reply, co_await send_change(source_directory, source_name,
                                                             std::move(request), std::move(caller)));
  co_await watches_.notify_watchers(reply, {std::move(target_name), std::move(source_name)});
  co_return Status();
}

Task<Result<proto::DirectoryChangeReply>> DirectoryClient::send_change(InodeId directory, std::string name,
                                                                       proto::DirectoryChangeRequest request,
                                                                       Credentials caller,
                                                                       const NewInode* creation) {
  const std::shared_ptr<Event> released = creation == nullptr ? nullptr : creation->released;
  if (!request.create().is_unnamed()) CO_RETURN_IF_ERROR(check_entry_name(name));
  if (is_snapshot_inode(directory) || is_snapshot_inode(request.rename().target_directory()))
    co_return make_error(EROFS);
  if (is_snapshot_inode(request.link().inode())) co_return make_error(EXDEV);
  ChangeOutcome* const outcome = co_await GetChangeOutcome();
  if (take_applied_change(outcome) != nullptr) {
    proto::DirectoryChangeReply reply;
    reply.set_created_inode(outcome->result);
    reply.mutable_moved_directories()->Add(outcome->moved_directories.begin(),
                                           outcome->moved_directories.end());
    co_return reply;
  }
  // A MovePermit ends with its incarnation.
  if (outcome != nullptr && outcome->follows_lapse && GYREFS_GUARD(lapsed_move_permit))
    caller.movable_directories.emplace();
  const InodeReference inode = inodes_.get(directory);
  const Mutex::Permit lock = co_await inode->requests.mutex.acquire();
  const SnapshotGate::Pass pass = co_await context_.snapshot_gate.acquire_pass();
  // The directory stores the result for a retry, so it must outlast its removal by another node.
  const token::TokenPin open_pin =
      co_await context_.tokens.acquire(inode->get_key(token::TokenKind::kOpen), token::TokenMode::kRead);
  if (released != nullptr)
    co_await retainer_.prepare_creation(directory, *request.mutable_create(), released);
  CO_RETURN_IF_ERROR(co_await context_.check_deadline());
  RequestLeases::Request leased_request(context_.request_leases, co_await GetCallDeadline());
  const std::shared_ptr<void> registration =
      released == nullptr ? nullptr : retainer_.register_creation(leased_request.get_id(), released);
  request.set_name(name);
  *request.mutable_caller() = serialize_credentials(caller);
  request.set_sequence(++last_sequence_);
  co_await sample_metanode_clock(context_, *inode);
  if (outcome != nullptr) {
    outcome->begin_change(ChangeOutcome::State::kAtMetanode, context_.membership.get_incarnation(), directory,
                          request.sequence());
  }
  bool has_attempt_in_doubt = false;
  CO_ASSIGN_OR_RETURN(auto reply,
                      co_await send_leased_change<proto::DirectoryChangeReply>(
                          context_, *inode, std::move(request), leased_request, has_attempt_in_doubt));
  if (outcome != nullptr) {
    outcome->end_request(reply.error_code() == 0, reply.created_inode(),
                         {reply.moved_directories().begin(), reply.moved_directories().end()});
  }
  retainer_.record_offer(directory, reply.offered_inode());
  if (reply.existing_inode() != 0 && creation != nullptr && creation->existing_inode != nullptr) {
    inodes_.get(reply.existing_inode())->record_entry(directory, name, S_IFREG);
    record_existing_file(reply, *creation);
  }
  if (reply.error_code() != 0) co_return make_error(reply.error_code());
  co_return reply;
}

// The prefetches overlap the query with which the caller checks its permissions. Their token requests share
// one message.
void DirectoryClient::record_existing_file(const proto::DirectoryChangeReply& reply,
                                           const NewInode& creation) {
  context_.count_event("probe_creation_returned_existing_inode");
  const InodeReference inode = inodes_.get(reply.existing_inode());
  *creation.existing_inode = inode->id;
  if (reply.existing_inode_metanode() != kNoIncarnation) inode->metanode = reply.existing_inode_metanode();
  if (!creation.will_write) return;
  tasks_.spawn(prefetch_write_claim(context_, inode));
  tasks_.spawn(prefetch_mode(inode));
}

// A write needs the mode for its set-id bits, and the lookups of the other ranks need the same record.
Task<> DirectoryClient::prefetch_mode(InodeReference inode) {
  (co_await metadata_.get_mode(std::move(inode))).IgnoreError();
}

}  // namespace gyrefs::fs
