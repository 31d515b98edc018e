#include "fs/inspector.h"

#include <sys/stat.h>

#include <set>

#include "fs/client/file_reader.h"
#include "space/space_client.h"

namespace gyrefs::fs {
namespace {

constexpr int kMaxListedWaitCount = 64;
// Outdated entries can form a cycle.
constexpr int kMaxPathDepth = 64;

}  // namespace

Inspector::Inspector(const NodeContext& context, rpc::RpcServer& server, InodeCache& inodes)
    : context_(context),
      inodes_(inodes),
      gauges_(context.metrics.register_gauges([this](GaugeList& gauges) {
        const auto& waits = context_.tokens.get_remote_waits();
        gauges.add("longest_wait_seconds",
                   waits.empty() ? 0ns : context_.runtime.get_time() - waits.front().start_time);
      })),
      service_(context, server) {
  service_.add_method(this, &Inspector::list_waits);
}

Task<Result<FileInspection>> Inspector::inspect_file(InodeId id, uint64_t offset) {
  const InodeReference inode = inodes_.get(id);
  FileInspection inspection;
  CO_ASSIGN_OR_RETURN(inspection.holders, co_await token::list_token_holders(context_.membership, id));
  if (S_ISREG(inode->type) && offset < kMaxFileSize) {
    CO_ASSIGN_OR_RETURN(const auto reply,
                        co_await fetch_committed_map(context_, *inode, {offset, kMaxFileSize}));
    for (const proto::FileMapping& message : reply.mappings()) {
      if (inspection.mappings.size() == FileInspection::kMaxMappingCount) {
        inspection.next_offset = message.offset();
        break;
      }
      inspection.mappings.push_back(Mapping::parse(message));
    }
    CO_RETURN_IF_ERROR(co_await load_layouts(inspection));
  }
  inspection.view = context_.membership.get_view();
  co_return inspection;
}

Task<Status> Inspector::load_layouts(FileInspection& inspection) {
  proto::SpaceLookupRequest request;
  for (const Mapping& mapping : inspection.mappings) {
    if (mapping.kind == Mapping::Kind::kExtent)
      *request.add_extents() = space::encode_extent(mapping.get_extent());
  }
  space::SpaceClient space(context_, context_.membership);
  const auto reply = co_await space.call<proto::SpaceLookupReply>(std::move(request));
  for (const proto::SpaceLookupResult& result : reply.results()) {
    if (!result.has_layout()) continue;
    CO_ASSIGN_OR_RETURN(const space::RegionLayout layout, space::decode_layout(result.layout()));
    inspection.layouts[layout.id] = layout;
  }
  co_return Status();
}

Task<Result<proto::ListMemberWaitsReply>> Inspector::list_waits(const proto::ListMemberWaitsRequest& request,
                                                                rpc::CallContext& /*call*/) {
  proto::ListMemberWaitsReply reply;
  std::set<InodeId> inodes(request.inodes().begin(), request.inodes().end());
  for (const token::RemoteWait& wait : context_.tokens.get_remote_waits()) {
    if (reply.waits_size() == kMaxListedWaitCount) break;
    if (wait.peer == kNoIncarnation || wait.peer == context_.membership.get_incarnation()) continue;
    proto::ListMemberWaitsReply::Wait& entry = *reply.add_waits();
    entry.set_inode(wait.inode);
    entry.set_peer(wait.peer);
    entry.set_is_metanode_call(wait.is_metanode_call);
    entry.set_wait_nanoseconds((context_.runtime.get_time() - wait.start_time).count());
    inodes.insert(wait.inode);
  }
  for (const InodeId inode : inodes) {
    std::string path = get_cached_path(inode);
    if (path.empty()) continue;
    proto::ListMemberWaitsReply::Path& entry = *reply.add_paths();
    entry.set_inode(inode);
    entry.set_path(std::move(path));
  }
  co_return reply;
}

std::string Inspector::get_cached_path(InodeId id) const {
  if (id == kRootInode) return "/";
  std::string path;
  for (int depth = 0; id != kRootInode; ++depth) {
    const InodeReference inode = inodes_.find(id);
    if (inode == nullptr || inode->last_name.empty() || depth == kMaxPathDepth) {
      return path.empty() ? path : "..." + path;
    }
    path.insert(0, "/" + inode->last_name);
    id = inode->last_directory;
  }
  return path;
}

}  // namespace gyrefs::fs
