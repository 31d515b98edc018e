#include "caching_kernel.h"

#include "fuse/channel/conversions.h"

namespace gyrefs::fuse {
namespace {

constexpr Duration kKernelTickDuration = 10ms;
constexpr uint32_t kRenamingThreadId = 99;

}  // namespace

CachingKernel::CachingKernel(fs::TestNode& node) : node_(node) { node.get_node().set_lease_listener(this); }

CachingKernel::~CachingKernel() { node_.get_node().set_lease_listener(nullptr); }

bool CachingKernel::invalidate_attributes(NodeId id) {
  const auto inode = inodes_.find(id);
  if (inode == inodes_.end()) return false;
  inode->second.expiry_time = TimePoint::min();
  inode->second.version = ++attribute_version_;
  return true;
}

Task<> CachingKernel::wait_until_reply_is_applied(fuse_in_header header) {
  while (pending_request_ids_.contains(header.unique)) co_await environment_.runtime.sleep_for(1ms);
}

void CachingKernel::run_thread_step(StatCall& call) {
  if (call.pending != nullptr) {
    if (call.has_reply()) apply_reply(call);
    return;
  }
  const TimePoint now = environment_.runtime.get_time();
  if (!call.has_attributes) {
    const Inode& inode = inodes_.at(call.node_id);
    if (now >= inode.expiry_time) return send_request(call, FUSE_GETATTR);
    call.attributes.push_back(inode.attributes);
    call.has_attributes = true;
  } else if (call.names.empty()) {
    call.status = Status();
  } else {
    const auto entry = entries_.find({call.node_id, call.names.front()});
    if (entry == entries_.end() || now >= entry->second.expiry_time)
      return send_request(call, FUSE_LOOKUP, call.names.front());
    call.node_id = entry->second.node_id;
    call.names.pop_front();
    call.has_attributes = false;
  }
}

void CachingKernel::run_supervisor_step() {
  if (environment_.runtime.get_time() < shared_state_->get_lease_end() ||
      !std::exchange(is_invalidation_due_, false))
    return;
  shared_state_->clear_entry_timeouts();
  for (const NodeId id : shared_state_->list_nodes_with_attributes()) invalidate_attributes(id);
}

void CachingKernel::evict_inode(NodeId id) {
  absl::erase_if(entries_, [id](const auto& entry) { return entry.second.node_id == id; });
  tracker_.forget_node(id, inodes_.extract(id).mapped().lookup_count);
}

Status CachingKernel::rename_entry(const Location& source, const Location& target) {
  const fuse_rename_in input{.newdir = target.parent};
  const Request request =
      make_request(FUSE_RENAME, kRenamingThreadId, source.parent,
                   std::string(get_structure_bytes(input)) + source.name + '\0' + target.name);
  RETURN_IF_ERROR(node_.get_process().run(tracker_.rename_entry(request)).status());
  const Entry entry = entries_.extract(source).mapped();
  entries_[target] = entry;
  for (const NodeId id : {source.parent, target.parent, entry.node_id}) invalidate_attributes(id);
  return {};
}

void CachingKernel::open_file(NodeId id) {
  const InodeId inode = table_.find_node(id)->attributes.inode;
  files_.add_file({.handle = node_.get_handle(inode), .node_id = id});
  metadata_.revoke_attributes(inode);
}

Request CachingKernel::make_request(uint32_t opcode, uint32_t thread_id, NodeId id, std::string arguments) {
  Request request{.header = {.opcode = opcode, .unique = ++request_count_, .nodeid = id, .pid = thread_id},
                  .arguments = std::move(arguments),
                  .node = table_.find_node(id)};
  request.inode = request.node->attributes.inode;
  calls_.begin_request(request);
  return request;
}

void CachingKernel::set_lease_end(TimePoint end) {
  shared_state_->set_lease_end(end);
  is_invalidation_due_ = true;
}

Task<> CachingKernel::end_lease() {
  set_lease_end(TimePoint());
  run_supervisor_step();
  co_return;
}

void CachingKernel::send_request(StatCall& call, uint32_t opcode, std::string name) {
  call.pending = std::make_shared<PendingRequest>(
      make_request(opcode, call.thread_id, call.node_id, std::move(name)), attribute_version_);
  pending_request_ids_.insert(call.pending->request.header.unique);
  tasks_.spawn(serve_request(call.pending));
}

Task<> CachingKernel::serve_request(std::shared_ptr<PendingRequest> pending) {
  Runtime& runtime = environment_.runtime;
  const Request& request = pending->request;
  const TimePoint start_time = runtime.get_time();
  const bool is_lookup = request.has_opcode(FUSE_LOOKUP);
  Task<Reply> handler = is_lookup ? tracker_.look_up_entry(request) : handle_getattr(request);
  Reply reply = co_await handler;
  if (is_lookup && handler_delay > 0s) co_await runtime.sleep_for(handler_delay);
  calls_.end_request(request, reply, start_time);
  metadata_.prepare_reply(request, reply);
  if (is_lookup && write_delay > 0s) co_await runtime.sleep_for(write_delay);
  pending->reply = reply.ok() ? BufferList{Buffer::copy_from(reply->front().get_view())} : reply;
}

Task<Reply> CachingKernel::handle_getattr(const Request& request) {
  co_await tracker_.get_mounts().begin_path_step(request);
  while (true) {
    CO_RETURN_IF_ERROR(co_await metadata_.wait_for_outdated_entries(request.inode, request.deadline));
    CO_ASSIGN_OR_RETURN(
        const fs::Attributes attributes,
        co_await node_.get_node().call(request.deadline, &fs::FileSystem::get_attributes, request.inode));
    request.node->record_attributes(attributes);
    if (!metadata_.has_outdated_entries(request.inode)) co_return make_reply(encode_attributes(attributes));
  }
}

void CachingKernel::apply_reply(StatCall& call) {
  const std::shared_ptr<PendingRequest> pending = std::move(call.pending);
  pending_request_ids_.erase(pending->request.header.unique);
  const Reply reply = pending->reply.value_or(make_error(EIO));
  if (!reply.ok()) {
    call.status = reply.status();
  } else if (pending->request.has_opcode(FUSE_GETATTR)) {
    const auto output = decode_reply<fuse_attr_out>(*reply);
    update_inode(call.node_id, output.attr, get_expiry_time(output.attr_valid, output.attr_valid_nsec),
                 pending->attribute_version);
    call.attributes.push_back(output.attr);
    call.has_attributes = true;
  } else {
    const auto entry = decode_reply<fuse_entry_out>(*reply);
    update_inode(entry.nodeid, entry.attr, get_expiry_time(entry.attr_valid, entry.attr_valid_nsec),
                 pending->attribute_version);
    ++inodes_.at(entry.nodeid).lookup_count;
    entries_[{call.node_id, call.names.front()}] = {
        entry.nodeid, get_expiry_time(entry.entry_valid, entry.entry_valid_nsec)};
    call.node_id = entry.nodeid;
    call.names.pop_front();
    call.has_attributes = false;
  }
}

// The kernel drops the attributes of a reply if the inode has been updated or invalidated since the request.
void CachingKernel::update_inode(NodeId id, const fuse_attr& attributes, TimePoint expiry_time,
                                 uint64_t request_version) {
  Inode& inode = inodes_[id];
  if (inode.version > request_version) return;
  inode.attributes = attributes;
  inode.expiry_time = expiry_time;
  inode.version = ++attribute_version_;
}

// The timeout starts when the thread applies the reply, and the kernel rounds it up to ticks.
TimePoint CachingKernel::get_expiry_time(uint64_t seconds, uint32_t nanoseconds) const {
  const Duration timeout = std::chrono::seconds(seconds) + Duration(nanoseconds);
  return timeout == 0s ? TimePoint::min() : environment_.runtime.get_time() + timeout + kKernelTickDuration;
}

}  // namespace gyrefs::fuse
