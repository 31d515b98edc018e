#include "fuse/requests/page_read_requests.h"

#include <set>

namespace gyrefs::fuse {

// If the daemon stops after the check below, the supervisor fails the READ, and the kernel refuses the reply.
Task<Reply> PageReadRequests::read_pages(const Request& request) {
  const auto input = request.get_argument<fuse_read_in>();
  context_.files.record_thread(input.fh, request.header.pid);
  // The pages are locked while the file is reopened, so that wait is part of the pending READ.
  const auto read = [&] { return reopener_.run_request(request, [&] { return read_data(request); }); };
  while (!is_shutting_down_) {
    CO_ASSIGN_OR_RETURN(BufferList data, co_await context_.cache.read_pages(
                                             request, {input.offset, input.offset + input.size}, read));
    if (get_total_size(data) < input.size) shared_state_.record_short_page(request.node->id, request.inode);
    request.slot->set_replying(true);
    const bool has_lease = context_.runtime.get_time() < shared_state_.get_lease_end();
    // A supervisor can set a marker just after a renewal.
    if (has_lease && !remove_size_markers()) co_return data;
    request.slot->set_replying(false);
  }
  co_return make_error(ENOTCONN);
}

Task<Reply> PageReadRequests::read_data(const Request& request) {
  const auto input = request.get_argument<fuse_read_in>();
  if (request.node->has_unclaimed_program)
    co_return make_error(EIO, "the running program may have been overwritten");
  CO_ASSIGN_OR_RETURN(const fs::FileHandle file, context_.files.find_handle(input.fh));
  CachedSize& size = request.node->size;
  if (size.marker_removal != nullptr) {
    const Range range{input.offset, input.offset + input.size};
    co_return co_await context_.call(request, &fs::FileSystem::read_below_size, file, range,
                                     size.get_upper_bound());
  }
  CO_ASSIGN_OR_RETURN(BufferList data,
                      co_await context_.call(request, &fs::FileSystem::read, file, input.offset, input.size));
  // KernelCache replaces an obsolete size that the file has outgrown, and the announcement may still be in
  // transit.
  if (size.may_be_obsolete() && input.offset + get_total_size(data) >= size.get_lower_bound()) {
    context_.count_event("probe_page_read_at_obsolete_size");
    CO_ASSIGN_OR_RETURN(const fs::Attributes attributes,
                        co_await context_.call(request, &fs::FileSystem::get_attributes, request.inode));
    size.record_size(attributes.generation, attributes.size);
  }
  co_return data;
}

bool PageReadRequests::remove_size_markers() {
  reopener_.start_reopening();
  const std::vector<NodeId> node_ids = shared_state_.take_marked_nodes();
  if (node_ids.empty()) return false;
  std::set<NodeId> readable_ids;
  for (const auto& [number, file] : context_.files.get_files()) {
    if (file.read_node != nullptr && file.get_newest_handle().incarnation == context_.node.get_incarnation())
      readable_ids.insert(file.read_node->id);
  }
  for (const NodeId id : node_ids) {
    const NodeReference node = context_.nodes.find_node(id);
    if (node == nullptr) continue;
    node->size.is_watched = node->reader_count == 0 || readable_ids.contains(id);
    context_.cache.remove_size_marker(node);
  }
  return true;
}

}  // namespace gyrefs::fuse
