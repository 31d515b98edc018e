#include "bench/history/recording_client.h"

#include <fcntl.h>
#include <spdlog/fmt/fmt.h>

#include <cmath>

#include "bench/data_pattern.h"

namespace gyrefs::bench {
namespace {

using enum OperationKind;

// A small and a large file for overlapping writes.
constexpr const char* kSmallFile = "small";
constexpr const char* kLargeFile = "large";
constexpr const char* kTruncatedFile = "truncated";
constexpr const char* kCheckpointFile = "checkpoint";
constexpr const char* kLogFile = "log";
constexpr const char* kCounterFile = "counter";
constexpr std::array kFiles{kSmallFile, kLargeFile, kTruncatedFile, kCheckpointFile, kLogFile, kCounterFile};
constexpr std::array kNames{"name-0", "name-1", "name-2", "name-3"};

constexpr uint64_t kSmallCellCount = 4096;

// Returns the number of cells in the file that the write `write_id` renames to a name.
uint64_t get_version_length(uint64_t write_id) { return 1 + compute_hash(0, write_id) % kSmallCellCount; }

}  // namespace

Status RecordingClient::create_files(const std::filesystem::path& directory) {
  RETURN_IF_ERROR(make_directory(directory));
  for (const char* name : kFiles) RETURN_IF_ERROR(File::open(directory / name, O_RDONLY | O_CREAT));
  return {};
}

RecordingClient::RecordingClient(const RecordOptions& options, size_t mount_index, Recorder& recorder)
    : options_(options),
      mount_index_(mount_index),
      recorder_(recorder),
      max_cell_count_(options.max_write_size / kCellSize) {
  // Each step with its relative frequency.
  const std::map<std::string, std::pair<Step, size_t>> workloads{
      {"overwrite", {&RecordingClient::run_overwrite_step, 8}},
      {"truncate", {&RecordingClient::run_truncate_step, 2}},
      {"checkpoint", {&RecordingClient::run_checkpoint_step, 2}},
      {"append", {&RecordingClient::run_append_step, 4}},
      {"namespace", {&RecordingClient::run_namespace_step, 2}},
      {"counter", {&RecordingClient::run_counter_step, 1}}};
  for (const std::string& name : options.workloads) {
    const auto [step, weight] = workloads.at(name);
    steps_.insert(steps_.end(), weight, step);
  }
}

Status RecordingClient::run_random_step() { return run_step(steps_[get_random_below(steps_.size())]); }

Status RecordingClient::run_final_pass() {
  return recorder_.record(kFinalPass, "", [this] { return run_step(&RecordingClient::read_all_files); });
}

Status RecordingClient::close_files() {
  while (!files_.empty()) RETURN_IF_ERROR(close_file(std::string(files_.begin()->first)));
  return {};
}

Status RecordingClient::run_step(Step step) {
  if (!directory_) {
    RETURN_IF_ERROR(recorder_.record(kOpen, "", [this]() -> Status {
      const std::filesystem::path path = options_.mounts[mount_index_] / options_.directory_name;
      ASSIGN_OR_RETURN(File directory, File::open(path, O_PATH | O_DIRECTORY));
      directory_.emplace(std::move(directory));
      return {};
    }));
  }
  Status status = (this->*step)();
  if (!status.ok()) {
    files_.clear();
    directory_.reset();
  }
  return status;
}

Status RecordingClient::run_overwrite_step() {
  return get_random_below(2) == 0 ? access_randomly(kSmallFile, kSmallCellCount)
                                  : access_randomly(kLargeFile, 4 * max_cell_count_);
}

Status RecordingClient::run_truncate_step() {
  const uint64_t span = 8 * kSmallCellCount;
  if (get_random_below(10) > 0) return access_randomly(kTruncatedFile, span);
  ASSIGN_OR_RETURN(const File* file, get_file(kTruncatedFile));
  Operation operation = recorder_.make_operation(kTruncate, kTruncatedFile, get_random_below(span));
  return recorder_.record(operation, [&] { return file->truncate(operation.offset * kCellSize); });
}

Status RecordingClient::access_randomly(const std::string& name, uint64_t span) {
  const uint64_t offset = get_random_below(span);
  const uint64_t choice = get_random_below(20);
  const uint64_t max_count = std::min(span, max_cell_count_);
  if (choice < 9) return write_cells(name, offset, get_random_count(max_count));
  if (choice < 16) return read_cells(name, offset, get_random_count(max_count)).status();
  if (choice < 18) return get_size(name).status();
  return choice == 18 ? sync_file(name) : close_file(name);
}

Status RecordingClient::run_checkpoint_step() {
  const uint64_t rank_count = options_.rank_count == 0 ? options_.mounts.size() : options_.rank_count;
  const uint64_t step_count =
      divide_rounding_up(options_.checkpoint_size, options_.max_write_size * rank_count);
  const uint64_t region_index =
      checkpoint_step_++ % step_count * rank_count + options_.first_rank + mount_index_;
  RETURN_IF_ERROR(write_cells(kCheckpointFile, region_index * max_cell_count_, max_cell_count_));
  if (get_random_below(4) == 0) RETURN_IF_ERROR(sync_file(kCheckpointFile));
  if (get_random_below(4) > 0) return {};
  ASSIGN_OR_RETURN(const uint64_t size, get_size(kCheckpointFile));
  return read_cells(kCheckpointFile, get_random_below(size + 1), get_random_count(max_cell_count_)).status();
}

Status RecordingClient::run_append_step() {
  if (is_log_full_ || get_random_below(4) == 0) {
    ASSIGN_OR_RETURN(const uint64_t size, get_size(kLogFile));
    is_log_full_ = size * kCellSize >= options_.log_size;
    const uint64_t count = get_random_count(kSmallCellCount);
    return read_cells(kLogFile, size - std::min(size, count), 2 * count).status();
  }
  ASSIGN_OR_RETURN(const File* file, get_file(kLogFile));
  const uint64_t count = get_random_count(get_random_below(20) == 0 ? max_cell_count_ : 100);
  Operation operation = recorder_.make_operation(kAppend, kLogFile, 0, count);
  const std::span<char> data = get_buffer(count);
  encode_cells(operation.id, data);
  RETURN_IF_ERROR(recorder_.record(operation, [&] { return file->append(data); }));
  return get_random_below(10) == 0 ? sync_file(kLogFile) : Status();
}

Status RecordingClient::run_namespace_step() {
  const std::string name = kNames[get_random_below(kNames.size())];
  const uint64_t choice = get_random_below(8);
  if (choice < 4) return read_name(name);
  if (choice < 7) return replace_name(name);
  Operation operation = recorder_.make_operation(kTruncate, name);
  return recorder_.record(operation, [&] { return remove_path(get_path(name)); });
}

Status RecordingClient::replace_name(const std::string& name) {
  Operation operation = recorder_.make_operation(kRename, name, 0, 1);
  const std::filesystem::path directory = get_path(fmt::format("temporary-{}", operation.id));
  const std::span<char> data = get_buffer(get_version_length(operation.id));
  encode_cells(operation.id, data);
  std::optional<File> file;
  const std::initializer_list<std::function<Status()>> calls{
      [&] { return make_directory(directory); },
      [&]() -> Status {
        ASSIGN_OR_RETURN(File created, File::open(directory / name, O_WRONLY | O_CREAT | O_EXCL));
        file.emplace(std::move(created));
        return {};
      },
      [&] { return file->write(0, data); }, [&] { return file->close(); }};
  for (const auto& call : calls) RETURN_IF_ERROR(recorder_.record(kPrivateCall, name, call));
  RETURN_IF_ERROR(recorder_.record(operation, [&] { return rename_path(directory / name, get_path(name)); }));
  return recorder_.record(kPrivateCall, name, [&] { return remove_path(directory); });
}

Status RecordingClient::read_name(const std::string& name) {
  Operation operation = recorder_.make_operation(kRead, name, 0, 1);
  return recorder_.record(operation, [&]() -> Status {
    const Result<File> file = File::open(get_path(name), O_RDONLY);
    if (!file.ok()) return get_error_number(file.status()) == ENOENT ? Status() : file.status();
    const std::span<char> data = get_buffer(kSmallCellCount + 1);
    ASSIGN_OR_RETURN(const size_t size, file->read(0, data));
    const std::vector<CellRun> runs = decode_cells(data.first(size));
    const bool is_whole = runs.size() == 1 && size == get_version_length(runs[0].write_id) * kCellSize;
    operation.size = kCellSize;
    operation.runs = {is_whole ? CellRun{runs[0].write_id, runs[0].first_index, 1}
                               : CellRun{kInfinity, 0, 1}};
    return {};
  });
}

Status RecordingClient::run_counter_step() {
  ASSIGN_OR_RETURN(const File* file, get_file(kCounterFile));
  RETURN_IF_ERROR(recorder_.record(kLock, kCounterFile, [&] { return file->set_lock(F_WRLCK); }));
  ASSIGN_OR_RETURN(const std::vector<CellRun> runs, read_cells(kCounterFile, 0, 1));
  RETURN_IF_ERROR(write_cells(kCounterFile, 0, 1, runs.empty() ? 0 : runs[0].write_id));
  return recorder_.record(kLock, kCounterFile, [&] { return file->set_lock(F_UNLCK); });
}

Status RecordingClient::read_all_files() {
  for (const char* name : kFiles) {
    ASSIGN_OR_RETURN(const uint64_t size, get_size(name));
    for (uint64_t offset = 0; offset < size; offset += max_cell_count_) {
      RETURN_IF_ERROR(read_cells(name, offset, max_cell_count_));
    }
  }
  for (const char* name : kNames) RETURN_IF_ERROR(read_name(name));
  return close_files();
}

Status RecordingClient::write_cells(const std::string& name, uint64_t offset, uint64_t count,
                                    std::optional<uint64_t> predecessor_id) {
  ASSIGN_OR_RETURN(const File* file, get_file(name));
  Operation operation = recorder_.make_operation(kWrite, name, offset, count);
  operation.predecessor_id = predecessor_id;
  const std::span<char> data = get_buffer(count);
  encode_cells(operation.id, data);
  return recorder_.record(operation, [&] { return file->write(offset * kCellSize, data); });
}

Result<std::vector<CellRun>> RecordingClient::read_cells(const std::string& name, uint64_t offset,
                                                         uint64_t count) {
  ASSIGN_OR_RETURN(const File* file, get_file(name));
  Operation operation = recorder_.make_operation(kRead, name, offset, count);
  const std::span<char> data = get_buffer(count);
  RETURN_IF_ERROR(recorder_.record(operation, [&]() -> Status {
    ASSIGN_OR_RETURN(operation.size, file->read(offset * kCellSize, data));
    operation.runs = decode_cells(data.first(operation.size));
    return {};
  }));
  return std::move(operation.runs);
}

Result<uint64_t> RecordingClient::get_size(const std::string& name) {
  ASSIGN_OR_RETURN(const File* file, get_file(name));
  Operation operation = recorder_.make_operation(kStat, name);
  RETURN_IF_ERROR(recorder_.record(operation, [&]() -> Status {
    ASSIGN_OR_RETURN(operation.size, file->get_size());
    return {};
  }));
  return operation.size / kCellSize;
}

Status RecordingClient::sync_file(const std::string& name) {
  ASSIGN_OR_RETURN(const File* file, get_file(name));
  return recorder_.record(kSync, name, [&] { return file->sync(); });
}

Status RecordingClient::close_file(const std::string& name) {
  const auto entry = files_.extract(name);
  return entry ? recorder_.record(kSync, name, [&] { return entry.mapped().close(); }) : Status();
}

Result<File*> RecordingClient::get_file(const std::string& name) {
  if (!files_.contains(name)) {
    RETURN_IF_ERROR(recorder_.record(kOpen, name, [&]() -> Status {
      ASSIGN_OR_RETURN(File file, File::open(get_path(name), O_RDWR | (name == kLogFile ? O_APPEND : 0)));
      files_.emplace(name, std::move(file));
      return {};
    }));
  }
  return &files_.at(name);
}

// Relative to the open directory, so that an unmounted file system is not taken for a missing name.
std::filesystem::path RecordingClient::get_path(const std::string& name) const {
  return fmt::format("/proc/self/fd/{}/{}", directory_->get_descriptor(), name);
}

std::span<char> RecordingClient::get_buffer(uint64_t cell_count) {
  buffer_.resize(std::max(buffer_.size(), cell_count * kCellSize));
  return std::span(buffer_).first(cell_count * kCellSize);
}

uint64_t RecordingClient::get_random_below(uint64_t limit) { return generator_() % limit; }

uint64_t RecordingClient::get_random_count(uint64_t limit) {
  return std::pow(limit, std::uniform_real_distribution()(generator_));
}

}  // namespace gyrefs::bench
