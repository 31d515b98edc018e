#include <absl/strings/match.h>
#include <sys/stat.h>

#include <numeric>

#include "simulation/cells.h"
#include "simulation/quota_commands.h"
#include "simulation/workload.h"

namespace gyrefs {
namespace {

// What the clients have done to one buffered file. Each cell is a register, and the moments count the starts
// and ends of all calls.
struct BufferedFile {
  struct Write {
    uint32_t value = 0;
    Incarnation incarnation = kNoIncarnation;
    uint64_t start_moment = 0;
    // kInfinity unless the call has succeeded.
    uint64_t end_moment = kInfinity;
  };

  InodeId inode = 0;
  std::map<uint64_t, std::vector<std::shared_ptr<Write>>> writes_by_cell;
  // The offset of these is unknown, because the call is in progress or has failed.
  std::set<uint32_t> unplaced_values;
  RangeSet synced_cells;
  std::set<Incarnation> writers;
  // In cells. A call that has returned has shown it.
  uint64_t minimum_size = 0;
  uint64_t write_count = 0;
};

// A read returns the last write. It may fail instead if a writer's incarnation has ended, unless the cell is
// synced. No operation makes a hole, so a synced cell stays synced.
class BufferedWorkload final : public Workload {
 public:
  BufferedWorkload(Simulator& simulator, std::string name, bool has_quota)
      : name_(std::move(name)),
        cell_size_(uint64_t{16} << 2 * simulator.get_random_below(6)),
        has_quota_(has_quota) {}

  Task<> set_up(Client& client) override {
    directory_ = co_await create_in_root(client, name_, S_IFDIR);
    const Status status = co_await client.call([&](fs::FileSystem& fs) -> Task<Status> {
      CO_RETURN_IF_ERROR(co_await fs.set_attributes(directory_, {.is_buffered = true}));
      if (!has_quota_) co_return Status();
      CO_RETURN_IF_ERROR(co_await run_scan(fs, directory_, proto::QuotaCommand::CREATE_PROJECT));
      co_return co_await set_hard_limits(fs, {fs::AccountKind::kProject, directory_},
                                         {static_cast<int64_t>(kQuotaCellCount * cell_size_), 0});
    });
    if (!status.ok()) client.report_violation("cannot set up the buffered directory: " + status.ToString());
  }

  Task<> run_operation(Client& client) override {
    // Another node's access retires an intent, so each client mostly uses a file of its own.
    BufferedFile*& own_file = own_files_[client.name];
    if (own_file == nullptr ||
        (own_file->write_count > kWriteCountPerFile && files_.size() < kMaxFileCount)) {
      const std::string name = std::to_string(++last_name_);
      const auto created = co_await client.call(
          [&](fs::FileSystem& fs) { return fs.create(directory_, name, {.mode = S_IFREG}); });
      if (!created.ok()) co_return;
      own_file = &files_.emplace_back(BufferedFile{.inode = created->inode});
    }
    const size_t age = client.get_random_below(std::min<size_t>(files_.size(), 5));
    BufferedFile& file = client.get_random_below(4) == 0 ? files_[files_.size() - 1 - age] : *own_file;
    fs::FileHandle& handle = client.files[file.inode];
    if (!co_await client.ensure_open(file.inode, handle)) co_return;
    const bool appends = client.get_random_below(4) == 0;
    for (uint64_t count = 1 + client.get_random_below(12); count > 0; --count) {
      const uint64_t choice = client.get_random_below(24);
      const Status status =
          co_await (choice == 0   ? flush_file(client, file, handle)
                    : choice == 1 ? check_size(client, file)
                    : choice < 5  ? read_cells(client, file, handle, pick_range(client, file))
                                  : write_cells(client, file, handle, appends));
      if (status.ok()) continue;
      if (!std::set{EIO, ENOSPC, EDQUOT}.contains(get_error_number(status)))
        client.report_violation("buffered file: " + status.ToString());
      co_await client.close(handle);
      co_return;
    }
  }

  Task<> read_final_state(Client& client) override {
    for (BufferedFile& file : files_) {
      fs::FileHandle handle;
      if (!co_await client.ensure_open(file.inode, handle))
        co_return client.report_violation("cannot open a file");
      (co_await check_size(client, file)).IgnoreError();
      for (const auto& [index, writes] : file.writes_by_cell)
        (co_await read_cells(client, file, handle, {index, index + 1})).IgnoreError();
      co_await client.close(handle);
    }
  }

  void observe_view(const cluster::ClusterView& view) override {
    for (const BufferedFile& file : files_) {
      for (const Incarnation writer : file.writers) {
        if (view.get_state(writer) != cluster::MemberState::kActive) ended_incarnations_.insert(writer);
      }
    }
  }

 private:
  static constexpr uint64_t kWriteCountPerFile = 60;
  static constexpr size_t kMaxFileCount = 20;
  static constexpr uint64_t kQuotaCellCount = 1500;

  // Most ranges are at the end of the file.
  static Range pick_range(const Client& client, const BufferedFile& file) {
    const uint64_t distance = std::array<uint64_t, 4>{1, 1, 8, 200}[client.get_random_below(4)];
    const uint64_t end = file.minimum_size + client.get_random_below(2) * client.get_random_below(4);
    const uint64_t begin = end - std::min(end, client.get_random_below(distance));
    return {begin, begin + 1 + client.get_random_below(client.get_random_below(4) == 0 ? 8 : 2)};
  }

  Task<Status> write_cells(Client& client, BufferedFile& file, fs::FileHandle handle, bool appends) {
    Range range = pick_range(client, file);
    Cells cells(range.get_length());
    std::iota(cells.begin(), cells.end(), std::exchange(next_value_, next_value_ + cells.size()));
    const uint64_t start_moment = ++moment_;
    const uint64_t old_size = file.minimum_size;
    std::vector<std::shared_ptr<BufferedFile::Write>> writes;
    const auto place_writes = [&] {
      for (const uint32_t value : cells) {
        writes.push_back(std::make_shared<BufferedFile::Write>(value, kNoIncarnation, start_moment));
        file.writes_by_cell[range.begin + value - cells[0]].push_back(writes.back());
      }
    };
    ++file.write_count;
    if (appends) file.unplaced_values.insert(cells.begin(), cells.end());
    if (!appends) place_writes();
    Incarnation incarnation = kNoIncarnation;
    const Result<uint64_t> offset = co_await client.call(
        [&](fs::FileSystem& fs) {
          return write_data(fs, handle, appends ? std::nullopt : std::optional(range.begin * cell_size_),
                            encode_cells(cells, cell_size_));
        },
        [&](Incarnation caller) { file.writers.insert(incarnation = caller); });
    if (!offset.ok()) co_return offset.status();
    if (appends) {
      range = {*offset / cell_size_, *offset / cell_size_ + cells.size()};
      if (*offset % cell_size_ != 0 || range.begin < old_size)
        client.report_violation(fmt::format("an append has offset {} after {} cells", *offset, old_size));
      place_writes();
      for (const uint32_t value : cells) file.unplaced_values.erase(value);
    }
    for (const auto& write : writes) *write = {write->value, incarnation, start_moment, ++moment_};
    file.minimum_size = std::max(file.minimum_size, range.end);
    co_return Status();
  }

  static Task<Result<uint64_t>> write_data(fs::FileSystem& fs, fs::FileHandle handle,
                                           std::optional<uint64_t> offset, Buffer data) {
    if (!offset) co_return co_await fs.append(handle, std::move(data));
    CO_RETURN_IF_ERROR(co_await fs.write(handle, *offset, std::move(data)));
    co_return *offset;
  }

  bool has_ended_writer(const BufferedFile& file) const {
    return std::ranges::any_of(file.writers,
                               [&](Incarnation writer) { return ended_incarnations_.contains(writer); });
  }

  // The result is false if an fsync has reported a lost range.
  static Task<Result<bool>> try_to_flush(fs::FileSystem& fs, fs::FileHandle handle, fs::FlushCause cause) {
    const Status status = co_await fs.flush(handle, cause);
    if (status.ok()) co_return true;
    if (cause == fs::FlushCause::kFsync && has_error(status, EIO) &&
        absl::EndsWith(status.message(), "bytes of the file are lost"))
      co_return false;
    co_return status;
  }

  // An fsync covers the writes of all incarnations, including those that have ended.
  Task<Status> flush_file(Client& client, BufferedFile& file, fs::FileHandle handle) {
    const fs::FlushCause cause =
        client.get_random_below(2) == 0 ? fs::FlushCause::kFsync : fs::FlushCause::kClose;
    const uint64_t start_moment = ++moment_;
    CO_ASSIGN_OR_RETURN(const bool is_synced, co_await client.call([&](fs::FileSystem& fs) {
      return try_to_flush(fs, handle, cause);
    }));
    if (!is_synced) {
      if (!has_ended_writer(file))
        client.report_violation(
            fmt::format("inode {}: fsync has failed although no writer has ended", file.inode));
      co_return Status();
    }
    for (const auto& [index, writes] : file.writes_by_cell) {
      for (const auto& write : writes) {
        const bool is_covered =
            cause == fs::FlushCause::kFsync || (write->incarnation == client.node.get_incarnation() &&
                                                !ended_incarnations_.contains(write->incarnation));
        if (is_covered && write->end_moment < start_moment) file.synced_cells.insert({index, index + 1});
      }
    }
    co_return Status();
  }

  Task<Status> check_size(Client& client, BufferedFile& file) const {
    const uint64_t old_size = file.minimum_size;
    CO_ASSIGN_OR_RETURN(const fs::Attributes attributes, co_await client.call([&](fs::FileSystem& fs) {
      return fs.get_attributes(file.inode);
    }));
    if (attributes.size < old_size * cell_size_)
      client.report_violation(fmt::format("the size is {} after {} cells", attributes.size, old_size));
    file.minimum_size = std::max(file.minimum_size, attributes.size / cell_size_);
    co_return Status();
  }

  // The result is nullopt for a lost range.
  static Task<Result<std::optional<BufferList>>> read_data(fs::FileSystem& fs, fs::FileHandle handle,
                                                           Range bytes) {
    Result<BufferList> data = co_await fs.read(handle, bytes.begin, bytes.get_length());
    if (has_error(data, EIO) && data.status().message() == "the file range is lost") co_return std::nullopt;
    co_return data;
  }

  Task<Status> read_cells(Client& client, BufferedFile& file, fs::FileHandle handle, Range range) {
    const uint64_t start_moment = ++moment_;
    const uint64_t old_size = file.minimum_size;
    const bool is_synced = file.synced_cells.contains(range);
    CO_ASSIGN_OR_RETURN(const std::optional<BufferList> data, co_await client.call([&](fs::FileSystem& fs) {
      return read_data(fs, handle, {range.begin * cell_size_, range.end * cell_size_});
    }));
    const auto report = [&](const std::string& problem) {
      client.report_violation(fmt::format("inode {}: the read of cells [{}, {}) {}", file.inode, range.begin,
                                          range.end, problem));
    };
    if (!data) {
      if (is_synced) report("has failed although they are synced");
      if (!has_ended_writer(file)) report("has failed although no writer has ended");
      co_return Status();
    }
    const std::optional<Cells> cells = decode_cells(*data, cell_size_);
    if (!cells || cells->size() < range.intersect({0, old_size}).get_length()) {
      report("has a wrong length, or bytes that were never written");
      co_return Status();
    }
    for (uint64_t index = range.begin; const uint32_t value : *cells) {
      if (!is_possible_value(file, index++, value, start_moment))
        report(fmt::format("has the outdated value {} in cell {}", value, index - 1));
    }
    co_return Status();
  }

  // A value is outdated once a write that has started after the end of its own write has returned.
  static bool is_possible_value(const BufferedFile& file, uint64_t index, uint32_t value,
                                uint64_t read_moment) {
    if (file.unplaced_values.contains(value)) return true;
    const auto entry = file.writes_by_cell.find(index);
    if (entry == file.writes_by_cell.end()) return value == 0;
    const auto& writes = entry->second;
    const auto source = std::ranges::find(writes, value, &BufferedFile::Write::value);
    if (source == writes.end() && value != 0) return false;
    const uint64_t end_moment = value == 0 ? 0 : (*source)->end_moment;
    return std::ranges::none_of(writes, [&](const auto& write) {
      return write->start_moment > end_moment && write->end_moment < read_moment;
    });
  }

  std::string name_;
  // A power of two, because recovery raises the size by multiples of 64 KiB.
  uint64_t cell_size_;
  bool has_quota_;
  InodeId directory_ = 0;
  uint32_t last_name_ = 0;
  std::deque<BufferedFile> files_;
  std::map<std::string, BufferedFile*> own_files_;
  std::set<Incarnation> ended_incarnations_;
  uint32_t next_value_ = 1;
  uint64_t moment_ = 0;
};

}  // namespace

std::unique_ptr<Workload> make_buffered_workload(Simulator& simulator, std::string name, bool has_quota) {
  return std::make_unique<BufferedWorkload>(simulator, std::move(name), has_quota);
}

}  // namespace gyrefs
