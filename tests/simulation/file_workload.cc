#include <fmt/ranges.h>
#include <sys/stat.h>

#include <numeric>

#include "simulation/cells.h"
#include "simulation/size_checker.h"
#include "simulation/time_history.h"

namespace gyrefs {
namespace {

struct FileState {
  void grow(size_t size) { cells.resize(std::max(cells.size(), size)); }
  auto operator<=>(const FileState&) const = default;

  Cells cells;
};

using FileHistory = History<FileState>;
using ModeHistory = History<uint32_t>;

class FileWorkload final : public Workload {
 public:
  FileWorkload(Simulator& simulator, std::string name, bool has_large_cells) : name_(std::move(name)) {
    cell_size_ = std::array<size_t, 5>{5, 61, 509, 1531, 4099}[simulator.get_random_below(5)];
    span_ = uint64_t{8} << simulator.get_random_below(5);
    if (has_large_cells) {
      cell_size_ = 131'101;
      span_ = 8;
    }
    readable_fraction_ = std::array{0.1, 0.5, 1.0}[simulator.get_random_below(3)];
    // Each file omits some kinds of operation, which lets the others reach deeper states.
    for (const Step step : {&FileWorkload::write, &FileWorkload::append, &FileWorkload::read,
                            &FileWorkload::stat, &FileWorkload::truncate, &FileWorkload::allocate,
                            &FileWorkload::change_mode, &FileWorkload::set_time, &FileWorkload::reopen}) {
      steps_.insert(steps_.end(), simulator.get_random_below(3) * simulator.get_random_below(3), step);
    }
    steps_.insert(steps_.end(),
                  {&FileWorkload::read, &FileWorkload::stat,
                   simulator.get_random_bool(0.7) ? &FileWorkload::write : &FileWorkload::append});
  }

  void fail_calls(Incarnation incarnation) override {
    end_calls(std::bind_front(std::equal_to(), incarnation));
  }

  Task<> set_up(Client& client) override { inode_ = co_await create_in_root(client, name_, S_IFREG); }

  Task<> run_operation(Client& client) override {
    const bool is_readable = client.simulator.get_random_bool(readable_fraction_);
    if (co_await sizes_.ensure_open(client, inode_,
                                    is_readable ? fs::OpenMode::kReadable : fs::OpenMode::kUnreadable))
      co_await (this->*steps_[client.get_random_below(steps_.size())])(client, client.files[inode_]);
  }

  Task<> read_final_state(Client& client) override {
    fs::FileHandle& file = client.files[inode_];
    if (!co_await ensure_readable(client, file)) co_return client.report_violation("cannot open " + name_);
    co_await stat(client, file);
    co_await read_range(client, file, {0, last_size_ + span_ + 64});
  }

  void end_recovered_calls(const cluster::ClusterView& view) override {
    end_calls([&](Incarnation caller) { return view.get_state(caller) == cluster::MemberState::kRecovered; });
  }

  std::optional<std::string> find_violation(uint64_t& incomplete_count) const override {
    auto violation = history_.find_violation({}, incomplete_count);
    if (!violation) violation = times_.find_violation();
    return violation ? fmt::format("{} (cell size {}): {}", name_, cell_size_, *violation)
                     : mode_history_.find_violation(0, incomplete_count);
  }

 private:
  using Step = Task<> (FileWorkload::*)(Client&, fs::FileHandle&);

  void end_calls(const std::function<bool(Incarnation)>& has_ended) {
    history_.end_calls(has_ended);
    mode_history_.end_calls(has_ended);
    std::erase_if(changes_in_doubt_, [&](const auto& entry) {
      if (!has_ended(entry.second)) return false;
      times_.end_change(entry.first, false);
      return true;
    });
  }

  // In cells. Half of the ranges are near the end of the file.
  Range pick_range(const Client& client) const {
    const uint64_t base =
        client.get_random_below(2) == 0 ? 0 : last_size_ - std::min(last_size_, span_ * 3 / 4);
    const uint64_t begin = base + client.get_random_below(span_);
    return {begin, begin + 1 + client.get_random_below(client.get_random_below(2) == 0 ? 3 : 16)};
  }

  Cells make_cells(size_t count) {
    Cells cells(count);
    std::iota(cells.begin(), cells.end(), next_value_);
    next_value_ += count;
    return cells;
  }

  Task<bool> ensure_readable(Client& client, fs::FileHandle& file) {
    if (!client.watchers.contains(inode_)) co_await client.close(file);
    co_return co_await sizes_.ensure_open(client, inode_, fs::OpenMode::kReadable);
  }

  // Like Client::call, for an operation that changes the times.
  template <typename Operation>
  std::invoke_result_t<Operation, fs::FileSystem&> call_change(Client& client, TimeHistory::Change kind,
                                                               Operation operation,
                                                               std::function<void(Incarnation)> on_start) {
    std::optional<size_t> index;
    const fs::SizeVersion announced = sizes_.get_announced_version();
    auto result = co_await client.call(operation, [&](Incarnation incarnation) {
      if (!index) index = times_.begin_change(kind);
      changes_in_doubt_[*index] = incarnation;
      on_start(incarnation);
    });
    if (index) {
      changes_in_doubt_.erase(*index);
      times_.end_change(*index, result.ok());
    }
    if constexpr (std::is_same_v<decltype(result), Result<fs::Attributes>>) {
      if (result.ok()) sizes_.check_attributes(client, *result, announced);
    }
    co_return result;
  }

  // `end_size` is the size in cells that the operation raises the file to, if any.
  template <typename State, typename Operation>
  Task<> modify(History<State>& history, Client& client, std::string description, Operation operation,
                typename History<State>::Transition transition, uint64_t end_size = 0,
                TimeHistory::Change kind = TimeHistory::Change::kContents) {
    const fs::SizeVersion version{sizes_.get_generation(), end_size * cell_size_};
    const size_t id = history.begin(client.name + " " + description);
    const Status status =
        get_status(co_await call_change(client, kind, operation, [&](Incarnation incarnation) {
          history.mark_in_doubt(id, incarnation, transition);
        }));
    if (status.ok() && end_size > 0) sizes_.check_watchers(client, version);
    if (!check_status(client, status)) co_return history.fail(id);
    history.finish(id, status.ok() ? transition : nullptr, false, status.ToString());
  }

  // Returns false if the operation is in doubt.
  static bool check_status(const Client& client, const Status& status) {
    const int error_number = get_error_number(status);
    if (error_number != 0 && error_number != ENOSPC && error_number != EIO)
      client.report_violation(status.ToString());
    return error_number != EIO;
  }

  static Task<Status> prepare_and_write(fs::FileSystem& fs, fs::FileHandle file, uint64_t offset,
                                        Buffer expected_data, Buffer data) {
    const auto is_obsolete = std::make_shared<Event>();
    (co_await fs.prepare_write(file, offset, std::move(expected_data), is_obsolete)).IgnoreError();
    const Status status = co_await fs.write(file, offset, std::move(data));
    is_obsolete->set();
    co_return status;
  }

  Task<> write(Client& client, fs::FileHandle& file) {
    const Range range = pick_range(client);
    const Cells cells = make_cells(range.get_length());
    const size_t id = history_.get_next_id();
    // The first operation that begins after this one has returned.
    const auto end_id = std::make_shared<size_t>(SIZE_MAX);
    co_await modify(
        history_, client, fmt::format("write [{}, {}) from {}", range.begin, range.end, cells[0]),
        [&](fs::FileSystem& fs) {
          const uint64_t offset = range.begin * cell_size_;
          const Buffer data = encode_cells(cells, cell_size_);
          if (id % 8 > 1) return fs.write(file, offset, data);
          return prepare_and_write(fs, file, offset,
                                   id % 8 == 0 ? data : Buffer::allocate_zeroed(data.size()), data);
        },
        [this, range, cells, end_id](FileState& state) {
          state.grow(range.end);
          for (size_t index = range.begin; index < range.end; ++index) {
            // Both rules only prune the search: a cell that a later read returns was not overwritten by this
            // write, and cells that no read returns need not be told apart.
            const auto old_read = last_read_ids_.find(state.cells[index]);
            if (old_read != last_read_ids_.end() && old_read->second >= *end_id) return false;
            const uint32_t value = cells[index - range.begin];
            state.cells[index] = last_read_ids_.contains(value) ? value : UINT32_MAX;
          }
          return true;
        },
        range.end);
    if (history_.has_returned(id)) *end_id = history_.get_next_id();
  }

  Task<> append(Client& client, fs::FileHandle& file) {
    const Cells cells = make_cells(pick_range(client).get_length());
    const auto make_transition = [&](std::optional<uint64_t> offset) {
      return [cells, offset, cell_size = cell_size_](FileState& state) {
        if (offset && *offset != state.cells.size() * cell_size) return false;
        state.cells.insert(state.cells.end(), cells.begin(), cells.end());
        return true;
      };
    };
    const auto id = history_.begin(fmt::format("{} append {} from {}", client.name, cells.size(), cells[0]));
    const uint64_t generation = sizes_.get_generation();
    const auto offset = co_await call_change(
        client, TimeHistory::Change::kContents,
        [&](fs::FileSystem& fs) { return fs.append(file, encode_cells(cells, cell_size_)); },
        [&](Incarnation incarnation) { history_.mark_in_doubt(id, incarnation, make_transition({})); });
    if (offset.ok()) {
      sizes_.check_watchers(client, {generation, *offset + cells.size() * cell_size_});
      history_.finish(id, make_transition(*offset), false, std::to_string(*offset / cell_size_));
    } else if (check_status(client, offset.status())) {
      history_.finish(id, nullptr, false, offset.status().ToString());
    } else {
      history_.fail(id);
    }
  }

  Task<> truncate(Client& client, fs::FileHandle& /*file*/) {
    const uint64_t size = pick_range(client).begin;
    co_await modify(
        history_, client, fmt::format("truncate {}", size),
        [&](fs::FileSystem& fs) { return fs.set_attributes(inode_, {.size = size * cell_size_}); },
        [=](FileState& state) {
          state.cells.resize(size);
          return true;
        });
  }

  Task<> allocate(Client& client, fs::FileHandle& file) {
    const Range range = pick_range(client);
    const bool punches = client.get_random_below(3) > 0;
    co_await modify(
        history_, client, fmt::format("{} [{}, {})", punches ? "punch" : "allocate", range.begin, range.end),
        [&](fs::FileSystem& fs) {
          return fs.allocate(file, {range.begin * cell_size_, range.end * cell_size_}, punches, punches);
        },
        [=](FileState& state) {
          if (!punches) state.grow(range.end);
          for (size_t index = range.begin; punches && index < std::min(range.end, state.cells.size());
               ++index) {
            state.cells[index] = 0;
          }
          return true;
        },
        punches ? 0 : range.end);
  }

  Task<> change_mode(Client& client, fs::FileHandle& /*file*/) {
    const uint32_t mode = client.get_random_below(0777);
    co_await modify(
        mode_history_, client, fmt::format("chmod {:o}", mode),
        [&](fs::FileSystem& fs) { return fs.set_attributes(inode_, {.mode = mode}); },
        [=](uint32_t& state) {
          state = mode;
          return true;
        },
        0, TimeHistory::Change::kMode);
  }

  Task<> set_time(Client& client, fs::FileHandle& /*file*/) {
    const WallTime time = ++last_explicit_time_;
    co_await modify(
        mode_history_, client, "utimes",
        [&](fs::FileSystem& fs) { return fs.set_attributes(inode_, {.modification_time = time}); }, nullptr,
        0, TimeHistory::Change::kExplicitTime);
  }

  Task<> reopen(Client& client, fs::FileHandle& file) {
    check_status(client, co_await client.call([&](fs::FileSystem& fs) { return fs.flush(file); }));
    co_await client.close(file);
  }

  Task<> read(Client& client, fs::FileHandle& file) {
    if (!co_await ensure_readable(client, file)) co_return;
    co_await read_range(client, file, pick_range(client));
    if (!client.simulator.get_random_bool(readable_fraction_)) co_await client.close(file);
  }

  Task<> read_range(Client& client, fs::FileHandle& file, Range range) {
    const auto id = history_.begin(fmt::format("{} read [{}, {})", client.name, range.begin, range.end));
    const uint64_t generation = sizes_.get_generation();
    const auto data = co_await client.call([&](fs::FileSystem& fs) {
      return fs.read(file, range.begin * cell_size_, range.get_length() * cell_size_);
    });
    check_status(client, data.status());
    if (!data.ok()) co_return;
    const std::optional<Cells> cells = decode_cells(*data, cell_size_);
    if (!cells) co_return client.report_violation(name_ + ": a read returned bytes that were never written");
    if (!cells->empty())
      sizes_.check_watchers(client, {generation, (range.begin + cells->size()) * cell_size_}, false);
    for (const uint32_t value : *cells) {
      if (value != 0) last_read_ids_[value] = std::max(last_read_ids_[value], id);
    }
    const auto transition = [range, observed = *cells](const FileState& state) {
      return observed.size() == range.intersect({0, state.cells.size()}).get_length() &&
             (observed.empty() ||
              std::equal(observed.begin(), observed.end(), state.cells.begin() + range.begin));
    };
    history_.finish(id, transition, true, fmt::format("{}", *cells));
  }

  Task<> stat(Client& client, fs::FileHandle& /*file*/) {
    const auto id = history_.begin(client.name + " size");
    const TimeHistory::Moment begin = times_.get_moment();
    const fs::SizeVersion announced = sizes_.get_announced_version();
    const auto mode_id = mode_history_.begin(client.name + " mode");
    const auto attributes =
        co_await client.call([&](fs::FileSystem& fs) { return fs.get_attributes(inode_); });
    check_status(client, attributes.status());
    if (!attributes.ok()) co_return;
    if (attributes->size % cell_size_ != 0) client.report_violation(name_ + ": the size splits a cell");
    const uint64_t size = last_size_ = attributes->size / cell_size_;
    const uint32_t mode = attributes->mode & ALLPERMS;
    sizes_.check_attributes(client, *attributes, announced);
    times_.add_stat(begin, *attributes, client.name);
    history_.finish(
        id, [size](const FileState& state) { return state.cells.size() == size; }, true,
        std::to_string(size));
    mode_history_.finish(
        mode_id, [mode](uint32_t state) { return state == mode; }, true, fmt::format("{:o}", mode));
  }

  std::string name_;
  InodeId inode_ = 0;
  size_t cell_size_;
  uint64_t span_;
  std::vector<Step> steps_;
  uint32_t next_value_ = 1;
  uint64_t last_size_ = 0;
  std::map<uint32_t, size_t> last_read_ids_;
  FileHistory history_;
  ModeHistory mode_history_;
  // Of the handles.
  double readable_fraction_;
  SizeChecker sizes_;
  TimeHistory times_;
  // By the index in times_.
  std::map<size_t, Incarnation> changes_in_doubt_;
  WallTime last_explicit_time_ = 0;
};

}  // namespace

std::unique_ptr<Workload> make_file_workload(Simulator& simulator, std::string name, bool has_large_cells) {
  return std::make_unique<FileWorkload>(simulator, std::move(name), has_large_cells);
}

}  // namespace gyrefs
