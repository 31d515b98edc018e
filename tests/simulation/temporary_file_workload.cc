#include <sys/stat.h>

#include <numeric>

#include "simulation/cells.h"
#include "simulation/workload.h"

namespace gyrefs {
namespace {

class TemporaryFileWorkload final : public Workload {
 public:
  explicit TemporaryFileWorkload(bool fills_disks) : fills_disks_(fills_disks) {}

  Task<> set_up(Client& client) override {
    directory_ = co_await create_in_root(client, "temporary", S_IFDIR);
  }

  Task<> run_operation(Client& client) override {
    const std::string name = std::to_string(++file_count_);
    const auto created = co_await client.call(
        [&](fs::FileSystem& fs) { return fs.create(directory_, name, {.mode = S_IFREG}); });
    fs::FileHandle file;
    if (!created.ok() || !co_await client.ensure_open(created->inode, file)) co_return;
    const bool fills_disks = std::exchange(fills_disks_, false);
    const auto unlink = [&](fs::FileSystem& fs) { return fs.unlink(directory_, name); };
    const bool unlinks_first = fills_disks || client.get_random_below(2) == 0;
    if (unlinks_first) check_status(client, co_await client.call(unlink));

    const size_t cell_size = fills_disks ? 65537 : 1 + (size_t{4} << client.get_random_below(11));
    Cells contents;
    // The result of a write that has failed with EIO, if it has taken effect.
    std::optional<Cells> extended_contents;
    for (uint64_t count = fills_disks ? kInfinity : client.get_random_below(12); count > 0; --count) {
      Cells cells(1 + client.get_random_below(8));
      std::iota(cells.begin(), cells.end(), file_count_ * 1000 + contents.size());
      if (file.incarnation != client.current_incarnation) co_return;
      const Status status = co_await client.call([&](fs::FileSystem& fs) {
        return fs.write(file, contents.size() * cell_size, encode_cells(cells, cell_size));
      });
      if (has_error(status, EIO)) {
        extended_contents = contents;
        extended_contents->insert(extended_contents->end(), cells.begin(), cells.end());
      }
      if (!check_status(client, status)) break;
      contents.insert(contents.end(), cells.begin(), cells.end());
    }
    // Long enough for the deletion of the unlinked file to be attempted.
    if (client.get_random_below(8) == 0) co_await client.runtime.sleep_for(1500ms);

    if (file.incarnation != client.current_incarnation) co_return;
    const auto data = co_await client.call([&](fs::FileSystem& fs) {
      return fs.read(file, 0, (extended_contents.value_or(contents).size() + 1) * cell_size);
    });
    if (has_error(data, ClusterError::kHandleExpired) && file.incarnation == client.current_incarnation)
      client.report_violation("the temporary file " + name + " has not outlasted a lapse");
    if (check_status(client, data.status()) && decode_cells(*data, cell_size) != contents &&
        decode_cells(*data, cell_size) != extended_contents.value_or(contents)) {
      client.report_violation("the temporary file " + name + " has wrong contents");
    }
    co_await client.close(file);
    if (!unlinks_first && client.get_random_below(4) > 0) check_status(client, co_await client.call(unlink));
  }

 private:
  static bool check_status(const Client& client, const Status& status) {
    const int error_number = get_error_number(status);
    if (error_number != 0 && error_number != EIO && error_number != ENOSPC) {
      client.report_violation("temporary file: " + status.ToString());
    }
    return status.ok();
  }

  bool fills_disks_;
  InodeId directory_ = 0;
  uint32_t file_count_ = 0;
};

}  // namespace

std::unique_ptr<Workload> make_temporary_file_workload(bool fills_disks) {
  return std::make_unique<TemporaryFileWorkload>(fills_disks);
}

}  // namespace gyrefs
