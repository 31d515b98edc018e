#include "simulator/simulated_disk.h"

#include <algorithm>
#include <array>
#include <cstring>

#include "base/range.h"

namespace gyrefs {
namespace {

// co_await yields the Runtime of the calling coroutine, without suspending it.
struct CurrentRuntime : std::suspend_always {
  template <typename Promise>
  bool await_suspend(std::coroutine_handle<Promise> caller) {
    runtime = caller.promise().runtime;
    return false;
  }
  Runtime* await_resume() const { return runtime; }

  Runtime* runtime = nullptr;
};

Range get_sector_range(uint64_t offset, uint64_t size) {
  return {offset / kSectorSize, (offset + size) / kSectorSize};
}

void store_sectors(SimulatedDisk::Snapshot& sectors, uint64_t offset, const Buffer& data) {
  static constexpr std::array<uint8_t, kSectorSize> kZeroSector{};
  for (size_t position = 0; position < data.size(); position += kSectorSize) {
    const uint64_t sector = (offset + position) / kSectorSize;
    if (std::memcmp(data.data() + position, kZeroSector.data(), kSectorSize) == 0) {
      sectors.erase(sector);
    } else {
      sectors[sector] = data.get_slice(position, kSectorSize);
    }
  }
}

// Copies the bytes that two buffers, at the given disk offsets, have in common.
void copy_overlap(uint64_t source_offset, std::string_view source, uint64_t target_offset, Buffer& target) {
  const Range overlap = Range{source_offset, source_offset + source.size()}.intersect(
      {target_offset, target_offset + target.size()});
  if (overlap.is_empty()) return;
  std::memcpy(target.data() + (overlap.begin - target_offset),
              source.data() + (overlap.begin - source_offset), overlap.get_length());
}

}  // namespace

Task<Result<Buffer>> SimulatedDisk::read(uint64_t offset, size_t size) {
  CO_RETURN_IF_ERROR(check_range(offset, size));
  CO_RETURN_IF_ERROR(co_await execute(std::nullopt, options_.read_error_probability));
  if (unreadable_sectors_.overlaps(get_sector_range(offset, size))) {
    co_await (co_await CurrentRuntime())->sleep_for(options_.media_error_latency);
    co_return make_error(EIO, "simulated media error");
  }
  co_return read_now(offset, size);
}

Task<Status> SimulatedDisk::write(uint64_t offset, Buffer data) {
  return execute_write({offset, std::move(data)}, options_.write_error_probability);
}

Task<Status> SimulatedDisk::write_durably(uint64_t offset, Buffer data) {
  return execute_write({offset, std::move(data), true},
                       std::max(options_.write_error_probability, options_.sync_error_probability));
}

Task<Status> SimulatedDisk::execute_write(Write write, double error_probability) {
  CO_RETURN_IF_ERROR(check_range(write.offset, write.data.size()));
  if (reinterpret_cast<uintptr_t>(write.data.data()) % kSectorSize != 0) {
    co_return make_error(EINVAL, "the buffer address is not a multiple of kSectorSize");
  }
  write.data = Buffer::copy_from(write.data.get_view());
  co_return co_await execute(std::move(write), error_probability);
}

Task<Status> SimulatedDisk::sync() {
  const uint64_t end_write_count = write_count_;
  CO_RETURN_IF_ERROR(co_await execute(std::nullopt, options_.sync_error_probability));
  make_durable(end_write_count);
  ++sync_count_;
  co_return Status();
}

Task<Status> SimulatedDisk::execute(std::optional<Write> write, double error_probability) {
  owner_ = co_await CurrentRuntime();
  const auto operation = std::make_shared<Operation>();
  operation->has_failed = events_.get_random_bool(error_probability);
  if (!operation->has_failed || events_.get_random_bool(0.5)) operation->write = std::move(write);
  const uint64_t operation_id = next_operation_id_++;
  operations_[operation_id] = operation;
  schedule_completion(operation_id);
  co_await operation->completed.wait();
  co_return operation->has_failed ? make_error(EIO, "simulated disk error") : Status();
}

void SimulatedDisk::schedule_completion(uint64_t operation_id) {
  events_.schedule_after(
      events_.get_random_duration(options_.minimum_latency, options_.maximum_latency),
      [this, operation_id] { is_hung_ ? held_operations_.push_back(operation_id) : complete(operation_id); });
}

void SimulatedDisk::set_hung(bool is_hung) {
  is_hung_ = is_hung;
  for (const uint64_t operation_id : std::exchange(held_operations_, {})) schedule_completion(operation_id);
}

void SimulatedDisk::complete(uint64_t operation_id) {
  const auto entry = operations_.extract(operation_id);
  if (entry.empty()) return;
  Operation& operation = *entry.mapped();
  const bool is_write = operation.write.has_value();
  if (operation.write && !operation.has_failed)
    unreadable_sectors_.erase(get_sector_range(operation.write->offset, operation.write->data.size()));
  if (operation.write && operation.write->is_durable && !operation.has_failed) {
    write_now(operation.write->offset, operation.write->data.get_view());
    ++durable_write_count_;
  } else if (operation.write) {
    unsynced_writes_.push_back(*std::move(operation.write));
    ++write_count_;
  }
  if (is_write && write_observer_) write_observer_();
  operation.completed.set();
}

void SimulatedDisk::complete_all() {
  // An interrupted durable write has not reached its sync.
  for (const auto& [operation_id, operation] : operations_) {
    if (operation->write) operation->write->is_durable = false;
  }
  while (!operations_.empty()) complete(operations_.begin()->first);
}

void SimulatedDisk::make_durable(uint64_t end_write_count) {
  while (write_count_ - unsynced_writes_.size() < end_write_count) {
    store_sectors(durable_sectors_, unsynced_writes_.front().offset, unsynced_writes_.front().data);
    unsynced_writes_.pop_front();
  }
}

void SimulatedDisk::lose_power() {
  for (const auto& [operation_id, operation] : operations_) operation->has_failed = true;
  complete_all();
  for (const Write& write : std::exchange(unsynced_writes_, {})) {
    // Independent sectors alone would almost never keep or drop the whole of a large write.
    const double keep_probability = std::array{0.0, 0.5, 0.9, 1.0}[events_.get_random_below(4)];
    if (keep_probability == 0) continue;
    for (size_t position = 0; position < write.data.size(); position += kSectorSize) {
      Range kept{0, kSectorSize};
      if (!events_.get_random_bool(keep_probability)) {
        if (events_.get_random_bool(0.5)) continue;
        (events_.get_random_bool(0.5) ? kept.begin : kept.end) = events_.get_random_below(kSectorSize);
      }
      write_now(write.offset + position + kept.begin,
                write.data.get_view().substr(position + kept.begin, kept.get_length()));
    }
  }
}

SimulatedDisk::Snapshot SimulatedDisk::take_snapshot() const {
  Snapshot snapshot = durable_sectors_;
  for (const Write& write : unsynced_writes_) store_sectors(snapshot, write.offset, write.data);
  return snapshot;
}

void SimulatedDisk::restore_snapshot(Snapshot snapshot) {
  complete_all();
  unsynced_writes_.clear();
  unreadable_sectors_ = {};
  durable_sectors_ = std::move(snapshot);
}

void SimulatedDisk::corrupt_sector(uint64_t sector) {
  const uint64_t offset = sector * kSectorSize + events_.get_random_below(kSectorSize);
  const Buffer byte = read_now(offset, 1);
  *byte.data() ^= 1U << events_.get_random_below(8);
  write_now(offset, byte.get_view());
}

Buffer SimulatedDisk::read_now(uint64_t offset, size_t size) const {
  Buffer result = Buffer::allocate_zeroed(size);
  for (auto entry = durable_sectors_.lower_bound(offset / kSectorSize);
       entry != durable_sectors_.end() && entry->first * kSectorSize < offset + size; ++entry) {
    copy_overlap(entry->first * kSectorSize, entry->second.get_view(), offset, result);
  }
  for (const Write& write : unsynced_writes_)
    copy_overlap(write.offset, write.data.get_view(), offset, result);
  return result;
}

void SimulatedDisk::write_now(uint64_t offset, std::string_view bytes) {
  const uint64_t begin = offset / kSectorSize * kSectorSize;
  Buffer sectors =
      read_now(begin, divide_rounding_up(offset + bytes.size(), kSectorSize) * kSectorSize - begin);
  copy_overlap(offset, bytes, begin, sectors);
  store_sectors(durable_sectors_, begin, sectors);
  for (Write& write : unsynced_writes_) {
    if (!Range{write.offset, write.offset + write.data.size()}.overlaps({offset, offset + bytes.size()}))
      continue;
    write.data = Buffer::copy_from(write.data.get_view());
    copy_overlap(offset, bytes, write.offset, write.data);
  }
}

}  // namespace gyrefs
