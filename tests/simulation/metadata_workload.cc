#include <sys/stat.h>

#include "simulation/cells.h"
#include "simulation/workload.h"

namespace gyrefs {
namespace {

class MetadataWorkload final : public Workload {
 public:
  explicit MetadataWorkload(std::string name) : name_(std::move(name)) {}

  Task<> set_up(Client& client) override { directory_ = co_await create_in_root(client, name_, S_IFDIR); }

  Task<> run_operation(Client& client) override {
    File& file = files_[client.name];
    if (file.inode == 0) {
      const auto created = co_await client.call([&](fs::FileSystem& fs) {
        file.number = ++file_count_;
        prior_snapshot_counts_[file.number] = client.root_snapshots->succeeded_count;
        return fs.create(directory_, std::to_string(file.number), {.mode = S_IFREG});
      });
      if (!check_status(client, created.status())) co_return;
      file.inode = created->inode;
    }
    fs::FileHandle& handle = client.files[file.inode];
    if (!co_await client.ensure_open(file.inode, handle)) co_return;
    Status status;
    switch (client.get_random_below(8)) {
      case 0:
        status = co_await shorten_file(client, file);
        break;
      case 1:
      case 2:
      case 3:
        status = co_await set_attributes(client, file);
        break;
      default:
        status = co_await write_records(client, file, handle);
    }
    check_status(client, status);
  }

  // Removal works however full the area is.
  Task<> read_final_state(Client& client) override {
    if (std::exchange(is_removal_started_, true)) co_return;
    for (const auto& [name, file] : files_) co_await verify_file(client, file);
    for (uint64_t number = 1; number <= file_count_; ++number) {
      const Status status = co_await client.call(
          [&](fs::FileSystem& fs) { return fs.unlink(directory_, std::to_string(number)); });
      if (has_error(status, ENOSPC) && !may_be_in_snapshot(client, number))
        client.report_violation("the removal of a file that is in no snapshot has failed with ENOSPC");
    }
  }

 private:
  static constexpr size_t kRecordSize = 1500;
  static constexpr size_t kStride = 2 * kRecordSize;
  static constexpr size_t kCallsPerOperation = 24;

  struct File {
    InodeId inode = 0;
    // The file name, in decimal.
    uint64_t number = 0;
    // The value of each record, or 0 if a failed call has left it unknown.
    std::vector<uint32_t> records;
  };

  // Extends the file, or changes many of its pages at once.
  Task<Status> write_records(Client& client, File& file, const fs::FileHandle& handle) {
    const bool overwrites = !file.records.empty() && client.get_random_below(3) == 0;
    for (size_t count = 0; count < kCallsPerOperation && handle.incarnation == client.current_incarnation;
         ++count) {
      const size_t index = overwrites ? client.get_random_below(file.records.size()) : file.records.size();
      if (!overwrites) file.records.push_back(0);
      const uint32_t previous = std::exchange(file.records[index], 0);
      const uint32_t value = ++write_count_;
      const Status status = co_await client.call([&](fs::FileSystem& fs) {
        return fs.write(handle, index * kStride, encode_cells({value}, kRecordSize));
      });
      if (has_error(status, ENOSPC)) file.records[index] = previous;
      if (!status.ok()) co_return status;
      file.records[index] = value;
    }
    co_return Status();
  }

  static Task<Status> set_attributes(Client& client, const File& file) {
    for (size_t count = 0; count < kCallsPerOperation / 3; ++count) {
      CO_RETURN_IF_ERROR(co_await client.call([&](fs::FileSystem& fs) {
        return fs.set_extended_attribute(file.inode, fmt::format("user.{}", client.get_random_below(64)),
                                         std::string(client.get_random_below(32 * kKiB), 'v'),
                                         fs::ExtendedAttributeMode::kCreateOrReplace);
      }));
    }
    co_return Status();
  }

  // Returns false if every snapshot is older than the file `number`. A deleted snapshot counts, because its
  // versions are removed asynchronously.
  bool may_be_in_snapshot(const Client& client, uint64_t number) const {
    return client.root_snapshots->started_count > prior_snapshot_counts_.at(number);
  }

  Task<Status> shorten_file(Client& client, File& file) {
    file.records.resize(client.get_random_below(file.records.size() + 1));
    const Status status = co_await client.call([&](fs::FileSystem& fs) -> Task<Status> {
      co_return (co_await fs.set_attributes(file.inode, {.size = file.records.size() * kStride})).status();
    });
    if (has_error(status, ENOSPC) && !may_be_in_snapshot(client, file.number))
      client.report_violation("the truncation of a file that is in no snapshot has failed with ENOSPC");
    co_return status;
  }

  static Task<> verify_file(Client& client, const File& file) {
    fs::FileHandle handle;
    if (file.inode == 0 || !co_await client.ensure_open(file.inode, handle)) co_return;
    for (size_t index = 0; index < file.records.size(); ++index) {
      if (file.records[index] == 0) continue;
      const auto data = co_await client.call(
          [&](fs::FileSystem& fs) { return fs.read(handle, index * kStride, kRecordSize); });
      if (!data.ok() || decode_cells(*data, kRecordSize) != Cells{file.records[index]})
        client.report_violation(fmt::format("record {} of inode {} is wrong", index, file.inode));
    }
    co_await client.close(handle);
  }

  static bool check_status(const Client& client, const Status& status) {
    const int error_number = get_error_number(status);
    if (error_number != 0 && error_number != EIO && error_number != ENOSPC)
      client.report_violation("metadata workload: " + status.ToString());
    return status.ok();
  }

  std::string name_;
  InodeId directory_ = 0;
  // By the name of the client that writes it.
  std::map<std::string, File> files_;
  // By file number: SnapshotCreations::succeeded_count at the start of the creation of the file.
  std::map<uint64_t, uint64_t> prior_snapshot_counts_;
  uint64_t file_count_ = 0;
  uint32_t write_count_ = 0;
  bool is_removal_started_ = false;
};

}  // namespace

std::unique_ptr<Workload> make_metadata_workload(std::string name) {
  return std::make_unique<MetadataWorkload>(std::move(name));
}

}  // namespace gyrefs
