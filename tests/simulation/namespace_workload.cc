#include <sys/stat.h>

#include "simulation/namespace_model.h"
#include "simulation/workload.h"

namespace gyrefs {
namespace {

using Tag = NamespaceModel::Tag;
using Path = NamespaceModel::Path;

constexpr char kNameCount = 4;

// The tag of an inode is stored as its user id.
class NamespaceWorkload final : public Workload {
 public:
  Task<> set_up(Client& client) override { inodes_[0] = co_await create_in_root(client, "tree", S_IFDIR); }

  Task<> run_operation(Client& client) override {
    const Path path = pick_path(client);
    const InodeId directory = inodes_.at(path.first);
    const std::string name(1, path.second);
    const uint64_t choice = client.get_random_below(12);
    if (choice < 3) {
      const Tag tag = ++tag_count_ * 2 + client.get_random_below(2);
      const fs::NewInode properties{.mode = uint32_t(NamespaceModel::is_directory(tag) ? S_IFDIR : S_IFREG)};
      co_await modify(
          client, fmt::format("create {} {}", describe(path), tag),
          [&](fs::FileSystem& fs) { return fs.create(directory, name, properties, {.user_id = tag}); },
          [=](NamespaceModel& model) { return model.add(path, tag, false); });
      co_await lookup(client, path);
    } else if (choice < 4 && !recent_files_.empty()) {
      const Tag tag = recent_files_[client.get_random_below(recent_files_.size())];
      co_await modify(
          client, fmt::format("link {} {}", describe(path), tag),
          [&](fs::FileSystem& fs) { return fs.link(inodes_.at(tag), directory, name); },
          [=](NamespaceModel& model) { return model.add(path, tag, true); });
    } else if (choice < 7) {
      const bool is_directory = client.get_random_below(2) == 0;
      co_await modify(
          client, fmt::format("{} {}", is_directory ? "rmdir" : "unlink", describe(path)),
          [&](fs::FileSystem& fs) {
            return is_directory ? fs.remove_directory(directory, name) : fs.unlink(directory, name);
          },
          [=](NamespaceModel& model) { return model.remove(path, is_directory); });
    } else if (choice < 9) {
      const Path target = pick_path(client);
      const auto mode = static_cast<fs::RenameMode>(client.get_random_below(3));
      co_await modify(
          client,
          fmt::format("rename {} {} mode {}", describe(path), describe(target), static_cast<int>(mode)),
          [&](fs::FileSystem& fs) {
            return fs.rename(directory, name, inodes_.at(target.first), {target.second}, mode);
          },
          [=](NamespaceModel& model) { return model.rename(path, target, mode); });
    } else {
      co_await (choice < 11 ? lookup(client, path) : list(client, path.first));
    }
  }

  Task<> read_final_state(Client& client) override {
    for (const Tag directory : std::vector(recent_directories_)) {
      co_await list(client, directory);
      for (char index = 0; index < kNameCount; ++index) co_await lookup(client, {directory, 'a' + index});
    }
  }

  void end_recovered_calls(const cluster::ClusterView& view) override { history_.observe_view(view); }
  void fail_calls(Incarnation incarnation) override {
    history_.end_calls(std::bind_front(std::equal_to(), incarnation));
  }
  std::optional<std::string> find_violation(uint64_t& incomplete_count) const override {
    return history_.find_violation({}, incomplete_count);
  }

 private:
  static std::string describe(Path path) { return fmt::format("{}/{}", path.first, path.second); }
  // A directory that is removed gives ENOENT at first, and ESTALE once it is deleted.
  static int get_normalized_error(const Status& status) {
    return has_error(status, ESTALE) ? ENOENT : get_error_number(status);
  }

  Path pick_path(const Client& client) const {
    return {recent_directories_[client.get_random_below(recent_directories_.size())],
            'a' + client.get_random_below(kNameCount)};
  }

  template <typename Operation, typename Change>
  Task<> modify(Client& client, std::string description, Operation operation, Change change) {
    const auto id = history_.begin(client.name + " " + description);
    const auto succeeds = [change](NamespaceModel& model) { return change(model).empty(); };
    Status status;
    // A mount repeats the call with a new permit after a lapse.
    do {
      status = get_status(co_await client.call(
          operation, [&](Incarnation incarnation) { history_.mark_in_doubt(id, incarnation, succeeds); }));
    } while (has_error(status, ClusterError::kMissingMovePermit));
    const int error_number = get_normalized_error(status);
    if (error_number == 0) {
      history_.finish(id, succeeds, false, "ok");
    } else if (error_number == ENOSPC) {
      history_.finish(id, nullptr, false, "ENOSPC");
    } else if (error_number == EIO) {
      history_.fail(id);
    } else {
      const auto fails = [=](NamespaceModel model) { return change(model).contains(error_number); };
      history_.finish(id, fails, true, strerrorname_np(error_number));
    }
  }

  Task<> lookup(Client& client, Path path) {
    const auto id = history_.begin(client.name + " lookup " + describe(path));
    const auto found = co_await client.call(
        [&](fs::FileSystem& fs) { return fs.lookup(inodes_.at(path.first), {path.second}); });
    if (!found.ok() && get_normalized_error(found.status()) != ENOENT) co_return;
    const std::optional<Tag> tag = found.ok() ? std::optional(found->user_id) : std::nullopt;
    history_.finish(
        id, [=](const NamespaceModel& model) { return model.find(path) == tag; }, true,
        tag ? std::to_string(*tag) : "ENOENT");
    if (!tag) co_return;
    inodes_[*tag] = found->inode;
    std::vector<Tag>& recent = NamespaceModel::is_directory(*tag) ? recent_directories_ : recent_files_;
    if (std::ranges::count(recent, *tag) > 0) co_return;
    if (recent.size() == 5) recent.erase(recent.begin() + 1);
    recent.push_back(*tag);
  }

  Task<> list(Client& client, Tag directory) {
    const auto id = history_.begin(fmt::format("{} list {}", client.name, directory));
    const auto entries = co_await client.call(
        [&](fs::FileSystem& fs) { return fs.read_directory(inodes_.at(directory), 0, 100); });
    if (!entries.ok() && get_normalized_error(entries.status()) != ENOENT) co_return;
    std::string names;
    for (const fs::DirectoryEntry& entry : entries.value_or(std::vector<fs::DirectoryEntry>())) {
      if (entry.name[0] != '.') names += entry.name;
    }
    std::ranges::sort(names);
    history_.finish(
        id, [=](const NamespaceModel& model) { return model.list(directory) == names; }, true, names);
  }

  History<NamespaceModel> history_;
  std::map<Tag, InodeId> inodes_;
  std::vector<Tag> recent_directories_{0};
  std::vector<Tag> recent_files_;
  Tag tag_count_ = 0;
};

}  // namespace

std::unique_ptr<Workload> make_namespace_workload() { return std::make_unique<NamespaceWorkload>(); }

}  // namespace gyrefs
