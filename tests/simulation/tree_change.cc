#include "simulation/tree_change.h"

#include <sys/stat.h>

namespace gyrefs {
namespace {

// Returns a random path whose mode starts with the octal digits `type`, or an empty string.
std::string pick_path(Simulator& simulator, const TreeState& state, std::string_view type) {
  std::vector<std::string> paths;
  for (const auto& [path, text] : state) {
    if (text.starts_with("mode " + std::string(type))) paths.push_back(path);
  }
  return paths.empty() ? "" : paths[simulator.get_random_below(paths.size())];
}

}  // namespace

TreeChange::TreeChange(Simulator& simulator, const TreeState& state) {
  constexpr size_t kMaxPathCount = 6;
  const auto pick = [&](uint64_t bound) { return simulator.get_random_below(bound); };
  kind_ = pick(3) == 0 ? Kind::kWrite : static_cast<Kind>(pick(static_cast<uint64_t>(Kind::kRename) + 1));
  path_ = pick_path(simulator, state, kind_ <= Kind::kTruncate || kind_ == Kind::kLink ? "10" : "");
  if (path_.empty() || (path_ == "." && kind_ >= Kind::kRemove)) {
    kind_ = Kind::kCreate;
    path_ = ".";
  }
  if (state.size() > kMaxPathCount && (kind_ == Kind::kCreate || kind_ == Kind::kLink)) {
    kind_ = Kind::kRemove;
    path_ = state.rbegin()->first;
  }
  directory_ = pick_path(simulator, state, "4");
  name_ = std::string(1 + pick(2), static_cast<char>('a' + pick(2)));
  type_ = std::array<uint32_t, 5>{S_IFREG, S_IFREG, S_IFREG, S_IFDIR, S_IFLNK}[pick(5)];
  offset_ = pick(uint64_t{1} << (4 + pick(13)));
  data_.resize(1 + pick(uint64_t{1} << (kind_ <= Kind::kTruncate ? 3 + pick(13) : 7)));
  for (uint64_t value = pick(UINT32_MAX); char& byte : data_) byte = static_cast<char>('A' + value++ % 53);
}

Task<Status> TreeChange::apply(fs::FileSystem& file_system, InodeId root) const {
  const size_t separator = path_.rfind('/');
  const std::string old_name = path_.substr(separator + 1);
  if (!*targets_) {
    Targets targets;
    CO_ASSIGN_OR_RETURN(targets.parent, co_await resolve_path(file_system, root, path_.substr(0, separator)));
    CO_ASSIGN_OR_RETURN(targets.inode, co_await resolve_path(file_system, root, path_));
    CO_ASSIGN_OR_RETURN(targets.directory, co_await resolve_path(file_system, root, directory_));
    *targets_ = targets;
  }
  const auto [parent, inode, directory] = targets_->value();
  if (kind_ < Kind::kTruncate) {
    CO_ASSIGN_OR_RETURN(const fs::FileHandle file,
                        co_await file_system.open(inode, fs::OpenMode::kUnreadable));
    const Status status = co_await change_contents(file_system, file);
    CO_RETURN_IF_ERROR(co_await file_system.close(file));
    co_return status;
  }
  if (kind_ <= Kind::kChangeMode) {
    fs::AttributeChanges changes;
    if (kind_ == Kind::kTruncate) changes.size = offset_;
    if (kind_ == Kind::kChangeMode) changes.mode = offset_ & ACCESSPERMS;
    co_return (co_await file_system.set_attributes(inode, changes)).status();
  }
  if (kind_ <= Kind::kRemoveAttribute) {
    const auto value = kind_ == Kind::kSetAttribute ? std::optional(data_) : std::nullopt;
    co_return co_await file_system.set_extended_attribute(inode, "user." + name_, value,
                                                          fs::ExtendedAttributeMode::kCreateOrReplace);
  }
  if (kind_ == Kind::kCreate) {
    const fs::NewInode properties{.mode = type_ | 0755, .symlink_target = S_ISLNK(type_) ? data_ : ""};
    co_return (co_await file_system.create(directory, name_, properties)).status();
  }
  if (kind_ == Kind::kLink) co_return (co_await file_system.link(inode, directory, name_)).status();
  if (kind_ == Kind::kRename) {
    const auto mode = offset_ % 4 == 0 ? fs::RenameMode::kExchange : fs::RenameMode::kReplace;
    co_return co_await file_system.rename(parent, old_name, directory, name_, mode);
  }
  const Status status = co_await file_system.unlink(parent, old_name);
  co_return has_error(status, EISDIR) ? co_await file_system.remove_directory(parent, old_name) : status;
}

Task<Status> TreeChange::change_contents(fs::FileSystem& file_system, fs::FileHandle file) const {
  if (kind_ == Kind::kWrite) co_return co_await file_system.write(file, offset_, Buffer::copy_from(data_));
  if (kind_ == Kind::kAppend)
    co_return (co_await file_system.append(file, Buffer::copy_from(data_))).status();
  const bool is_hole = kind_ == Kind::kPunchHole;
  co_return co_await file_system.allocate(file, {offset_, offset_ + data_.size()}, is_hole, is_hole);
}

}  // namespace gyrefs
