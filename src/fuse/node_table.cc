#include "fuse/node_table.h"

#include <linux/fuse.h>
#include <sys/stat.h>

#include "base/check.h"

namespace gyrefs::fuse {
namespace {

bool needs_new_id(const KernelNode& node) {
  const uint32_t mode = node.attributes.mode;
  if (S_ISDIR(mode) || S_ISFIFO(mode) || S_ISSOCK(mode) || node.pending_change_count > 0) return false;
  return node.has_outdated_permissions || node.size.may_be_too_high();
}

}  // namespace

void KernelNode::record_attributes(const Attributes& latest) {
  size.record_size(latest.generation, latest.size);
  if (latest.permission_version < attributes.permission_version) return;
  has_outdated_permissions |= latest.permission_version > attributes.permission_version;
  if (latest.permission_version > attributes.permission_version) approval_time = TimePoint::max();
  attributes = latest;
}

Attributes KernelNode::get_attributes() const {
  Attributes newest = attributes;
  newest.generation = size.get_generation();
  newest.size = size.get_size();
  return newest;
}

NodeTable::NodeTable() : next_id_(FUSE_ROOT_ID) {
  // The kernel starts with a root that has no permission bits, and never forgets it.
  add_node({.inode = kRootInode, .mode = S_IFDIR, .link_count = 2}, {})->lookup_count = 1;
}

NodeReference NodeTable::find_node(NodeId id) const {
  const auto entry = nodes_.find(id);
  return entry == nodes_.end() ? nullptr : entry->second;
}

NodeReference NodeTable::find_current_node(InodeId inode) const {
  for (const NodeReference& node : get_nodes(inode)) {
    if (!node->is_superseded) return node;
  }
  return nullptr;
}

NodeTable::NodeList NodeTable::get_nodes(InodeId inode) const {
  const auto entry = nodes_by_inode_.find(inode);
  return entry == nodes_by_inode_.end() ? NodeList() : entry->second;
}

NodeReference NodeTable::add_lookup(const Attributes& attributes, Location location) {
  NodeReference node = find_current_node(attributes.inode);
  if (node == nullptr) {
    node = add_node(attributes, std::move(location));
  } else {
    node->record_attributes(attributes);
    node->is_superseded = needs_new_id(*node);
    if (node->is_superseded) {
      node = add_node(node->get_attributes(), std::move(location));
    } else if (!S_ISDIR(attributes.mode) || node->location.parent == location.parent) {
      // The kernel can fail to move a directory to another parent.
      node->location = std::move(location);
    }
  }
  ++node->lookup_count;
  return node;
}

NodeReference NodeTable::add_private_lookup(const Attributes& attributes, Location location) {
  NodeReference node = add_node(attributes, std::move(location));
  node->is_superseded = true;
  ++node->lookup_count;
  return node;
}

NodeReference NodeTable::forget_lookups(NodeId id, uint64_t count) {
  NodeReference node = find_node(id);
  if (node == nullptr || id == FUSE_ROOT_ID) return nullptr;
  node->lookup_count -= std::min(count, node->lookup_count);
  if (node->lookup_count > 0) return nullptr;
  nodes_.erase(id);
  const auto entry = nodes_by_inode_.find(node->attributes.inode);
  GYREFS_CHECK(entry != nodes_by_inode_.end());
  entry->second.erase(std::ranges::find(entry->second, node));
  if (entry->second.empty()) nodes_by_inode_.erase(entry);
  return node;
}

NodeReference NodeTable::add_node(const Attributes& attributes, Location location) {
  auto node = std::make_shared<KernelNode>();
  node->id = next_id_++;
  node->attributes = attributes;
  node->size.record_size(attributes.generation, attributes.size);
  node->size.record_cached_size(attributes.size);
  node->location = std::move(location);
  nodes_[node->id] = node;
  nodes_by_inode_[attributes.inode].push_back(node);
  return node;
}

}  // namespace gyrefs::fuse
