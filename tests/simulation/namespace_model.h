#pragma once

#include <algorithm>
#include <cerrno>
#include <map>
#include <set>

#include "fs/types.h"

namespace gyrefs {

// A sequential directory tree. An inode is identified by a tag, which is even for a directory; the top is 0.
// A change returns the errors that apply to it, and takes effect only if there is none.
class NamespaceModel {
 public:
  using Tag = uint32_t;
  using Path = std::pair<Tag, char>;
  using Errors = std::set<int>;

  static bool is_directory(Tag tag) { return tag % 2 == 0; }

  std::optional<Tag> find(Path path) const {
    const auto entry = entries_.find(path);
    return entry == entries_.end() ? std::nullopt : std::optional(entry->second);
  }

  std::string list(Tag directory) const {
    std::string names;
    for (const auto& [path, tag] : entries_) {
      if (path.first == directory) names += path.second;
    }
    return names;
  }

  Errors add(Path path, Tag tag, bool is_link) {
    Errors errors;
    if (!exists(path.first) || (is_link && !exists(tag))) errors.insert(ENOENT);
    if (find(path)) errors.insert(EEXIST);
    if (errors.empty()) entries_[path] = tag;
    return errors;
  }

  Errors remove(Path path, bool expects_directory) {
    const std::optional<Tag> tag = find(path);
    if (!tag) return {ENOENT};
    const Errors errors = check_removable(*tag, expects_directory);
    if (errors.empty()) entries_.erase(path);
    return errors;
  }

  Errors rename(Path source, Path target, fs::RenameMode mode) {
    const std::optional<Tag> moved = find(source);
    const std::optional<Tag> replaced = find(target);
    if (!moved || !exists(target.first) || (!replaced && mode == fs::RenameMode::kExchange)) return {ENOENT};
    if (replaced && mode == fs::RenameMode::kNoReplace) return {EEXIST};
    if (moved == replaced) return {};
    Errors errors;
    if (replaced && mode != fs::RenameMode::kExchange)
      errors = check_removable(*replaced, is_directory(*moved));
    if (is_ancestor(*moved, target.first)) errors.insert(EINVAL);
    if (replaced && is_ancestor(*replaced, source.first))
      errors.insert(mode == fs::RenameMode::kExchange ? EINVAL : ENOTEMPTY);
    if (!errors.empty()) return errors;
    entries_.erase(source);
    entries_[target] = *moved;
    if (mode == fs::RenameMode::kExchange) entries_[source] = *replaced;
    return {};
  }

  auto operator<=>(const NamespaceModel&) const = default;

 private:
  std::optional<Tag> find_parent(Tag tag) const {
    const auto entry =
        std::ranges::find_if(entries_, [&](const auto& candidate) { return candidate.second == tag; });
    return entry == entries_.end() ? std::nullopt : std::optional(entry->first.first);
  }
  bool exists(Tag tag) const { return tag == 0 || find_parent(tag); }
  bool is_ancestor(Tag ancestor, std::optional<Tag> tag) const {
    while (tag && tag != ancestor) tag = find_parent(*tag);
    return tag.has_value();
  }
  Errors check_removable(Tag tag, bool expects_directory) const {
    if (is_directory(tag) != expects_directory) return {expects_directory ? ENOTDIR : EISDIR};
    return list(tag).empty() ? Errors() : Errors{ENOTEMPTY};
  }

  std::map<Path, Tag> entries_;
};

}  // namespace gyrefs
