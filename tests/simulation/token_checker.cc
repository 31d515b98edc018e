#include "simulation/token_checker.h"

#include "base/invariant.h"

namespace gyrefs {
namespace {

using Instances = std::vector<fs::NodeInstance*>;

bool holds_token(fs::NodeInstance& instance, token::TokenKey key, token::TokenMode mode, uint64_t offset) {
  return !instance.get_context().tokens.get_held_range(key, mode, offset).is_empty();
}

// Returns a description if an instance other than `writer` holds `key` at `offset`.
std::optional<std::string> find_other_holder(const Instances& instances, fs::NodeInstance& writer,
                                             token::TokenKey key, uint64_t offset) {
  for (fs::NodeInstance* other : instances) {
    if (other == &writer || !holds_token(*other, key, token::TokenMode::kRead, offset)) continue;
    return fmt::format(
        "incarnation {} holds the {} token of inode {} at offset {}, where incarnation {} writes",
        other->get_context().membership.get_incarnation(),
        token::kTokenKindNames[static_cast<size_t>(key.kind)], key.inode, offset,
        writer.get_context().membership.get_incarnation());
  }
  return std::nullopt;
}

// Returns the offsets at which `instance` relies on an exclusive token of `inode`: the ends of the token's
// range, and the first byte of each dirty mapping.
std::vector<std::pair<token::TokenKey, uint64_t>> list_exclusive_offsets(fs::NodeInstance& instance,
                                                                         const fs::CachedInode& inode) {
  std::vector<std::pair<token::TokenKey, uint64_t>> offsets;
  for (const token::TokenKind kind : {token::TokenKind::kOpen, token::TokenKind::kData,
                                      token::TokenKind::kAttributes, token::TokenKind::kMetanode}) {
    for (const uint64_t offset : {uint64_t{0}, kInfinity - 1}) {
      if (holds_token(instance, inode.get_key(kind), token::TokenMode::kWrite, offset))
        offsets.emplace_back(inode.get_key(kind), offset);
    }
  }
  for (const fs::DirtyWrites::Write& write : inode.dirty.get_writes()) {
    for (const proto::FileMapping& mapping : write.record.mappings())
      offsets.emplace_back(inode.get_key(token::TokenKind::kData), mapping.offset());
  }
  return offsets;
}

}  // namespace

void TokenChecker::add_instance(fs::NodeInstance& instance) {
  instances_[instance.get_context().membership.get_incarnation()] = &instance;
}

std::optional<std::string> TokenChecker::find_violation() const {
  if (!are_invariants_checked) return std::nullopt;
  Instances leased_instances;
  for (const auto& [incarnation, instance] : instances_) {
    if (instance->get_context().membership.has_lease()) leased_instances.push_back(instance);
  }
  for (fs::NodeInstance* instance : leased_instances) {
    for (const fs::InodeReference& inode : instance->get_inodes().get_all()) {
      for (const auto& [key, offset] : list_exclusive_offsets(*instance, *inode)) {
        if (auto violation = find_other_holder(leased_instances, *instance, key, offset)) return violation;
      }
    }
  }
  return std::nullopt;
}

}  // namespace gyrefs
