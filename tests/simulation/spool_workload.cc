#include <absl/cleanup/cleanup.h>
#include <fmt/format.h>
#include <sys/stat.h>

#include "simulation/workload.h"

namespace gyrefs {
namespace {

class SpoolWorkload final : public Workload {
 public:
  Task<> set_up(Client& client) override { directory_ = co_await create_in_root(client, "spool", S_IFDIR); }

  Task<> run_operation(Client& client) override {
    const std::string name = std::to_string(client.get_random_below(kNameCount));
    const uint64_t choice = client.get_random_below(4);
    if (choice == 0) co_return co_await create_file(client, name);
    const Result<fs::Attributes> file =
        co_await client.call([&](fs::FileSystem& fs) { return fs.lookup(directory_, name); });
    if (!file.ok()) co_return;
    observed_owners_.insert(file->user_id);
    if (choice > 1) co_return co_await change_owner(client, file->inode);
    (co_await client.call([&](fs::FileSystem& fs) { return fs.unlink(directory_, name); })).IgnoreError();
  }

  std::optional<std::string> find_violation(uint64_t&) const override {
    for (const uint32_t owner : refused_owners_) {
      if (observed_owners_.contains(owner))
        return fmt::format("the chown to {} has taken effect, and has failed without EIO", owner);
    }
    return std::nullopt;
  }

 private:
  static constexpr uint64_t kNameCount = 3;

  // Makes the calls of a CREATE request.
  Task<> create_file(Client& client, std::string name) {
    const fs::NewInode properties{.mode = S_IFREG,
                                  .released = std::make_shared<Event>(),
                                  .existing_inode = std::make_shared<InodeId>(),
                                  .will_write = true};
    const absl::Cleanup end_retention = [&] { properties.released->set(); };
    const Incarnation session = client.current_incarnation;
    const Result<fs::Attributes> created =
        co_await client.call([&](fs::FileSystem& fs) { return fs.create(directory_, name, properties); });
    const InodeId inode = created.ok() ? created->inode : *properties.existing_inode;
    if (inode != 0 && names_.try_emplace(inode, name).first->second != name)
      client.report_violation(fmt::format("the creation of {} has returned the inode of another name", name));
    if (!created.ok()) co_return;
    // Long enough for the deletion of an unlinked file.
    if (client.get_random_below(8) == 0) co_await client.runtime.sleep_for(1500ms);
    Result<fs::FileHandle> file = co_await client.call(
        [inode](fs::FileSystem& fs) { return fs.open(inode, fs::OpenMode::kUnreadable); });
    if (has_error(file, ESTALE) && session == client.current_incarnation)
      client.report_violation("a new file has been deleted before its open");
    if (file.ok()) co_await client.close(*file);
  }

  Task<> change_owner(Client& client, InodeId inode) {
    const fs::AttributeChanges changes{.user_id = ++last_owner_};
    const Result<fs::Attributes> result =
        co_await client.call([=](fs::FileSystem& fs) { return fs.set_attributes(inode, changes); });
    if (!result.ok() && get_error_number(result.status()) != EIO) refused_owners_.insert(*changes.user_id);
  }

  InodeId directory_ = 0;
  std::map<InodeId, std::string> names_;
  // Each chown has its own user id, which no other workload uses.
  uint32_t last_owner_ = 1'000'000;
  std::set<uint32_t> observed_owners_;
  std::set<uint32_t> refused_owners_;
};

}  // namespace

std::unique_ptr<Workload> make_spool_workload() { return std::make_unique<SpoolWorkload>(); }

}  // namespace gyrefs
