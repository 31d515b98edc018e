#pragma once

#include <deque>
#include <map>

#include "base/range_set.h"
#include "runtime/disk.h"
#include "runtime/synchronization.h"
#include "simulator/event_queue.h"

namespace gyrefs {

struct DiskOptions {
  // Concurrent operations complete in random order. Raise these for a slow disk.
  Duration minimum_latency = 20us;
  Duration maximum_latency = 500us;
  // Probabilities of EIO. A failed write may take effect, and a failed sync makes nothing durable.
  double read_error_probability = 0;
  double write_error_probability = 0;
  double sync_error_probability = 0;
  // The time that the device spends on a read of an unreadable sector.
  Duration media_error_latency{};
};

// A sparse disk that starts zeroed. It belongs to the process that used it last, whose crash completes the
// operations in flight (CrashKind::kKill) or calls lose_power. A misaligned operation fails with EINVAL.
class SimulatedDisk final : public Disk {
 public:
  // The non-zero sectors by sector number. Cheap to copy, since it shares the bytes.
  using Snapshot = absl::btree_map<uint64_t, Buffer>;

  SimulatedDisk(EventQueue& events, uint64_t size) : events_(events), size_(size) {}

  uint64_t get_size() const override { return size_; }
  Task<Result<Buffer>> read(uint64_t offset, size_t size) override;
  Task<Status> write(uint64_t offset, Buffer data) override;
  Task<Status> sync() override;
  // Like RWF_DSYNC on a device with FUA, it syncs no other write.
  Task<Status> write_durably(uint64_t offset, Buffer data) override;

  // May be changed at any time.
  DiskOptions& get_options() { return options_; }
  uint64_t get_write_count() const { return write_count_ + durable_write_count_; }
  uint64_t get_sync_count() const { return sync_count_; }

  // `observer` is called after each write has taken effect.
  void set_write_observer(std::function<void()> observer) { write_observer_ = std::move(observer); }

  // Keeps, drops or tears each sector of the writes that are unsynced or in flight. Operations in flight
  // fail with EIO.
  void lose_power();
  void wipe() { restore_snapshot({}); }
  // Includes unsynced writes.
  Snapshot take_snapshot() const;
  void restore_snapshot(Snapshot snapshot);
  // Inverts one random bit of the sector with the number `sector`.
  void corrupt_sector(uint64_t sector);
  // Reads that include `sector` fail with EIO until it is written.
  void make_unreadable(uint64_t sector) { unreadable_sectors_.insert({sector, sector + 1}); }
  uint64_t count_unreadable_sectors() const { return unreadable_sectors_.get_total_length(); }
  // No operation completes while the disk is hung. A crash of its process still ends them.
  void set_hung(bool is_hung);
  // Access without latency, faults or alignment. The write is durable.
  Buffer read_now(uint64_t offset, size_t size) const;
  void write_now(uint64_t offset, std::string_view bytes);

 private:
  friend class SimulatedProcess;
  struct Write {
    uint64_t offset = 0;
    Buffer data;
    bool is_durable = false;
  };
  struct Operation {
    std::optional<Write> write;
    Event completed;
    bool has_failed = false;
  };

  Task<Status> execute_write(Write write, double error_probability);
  Task<Status> execute(std::optional<Write> write, double error_probability);
  void complete(uint64_t operation_id);
  void schedule_completion(uint64_t operation_id);
  void complete_all();
  void make_durable(uint64_t end_write_count);

  EventQueue& events_;
  uint64_t size_;
  DiskOptions options_;
  std::function<void()> write_observer_;
  const Runtime* owner_ = nullptr;
  Snapshot durable_sectors_;
  RangeSet unreadable_sectors_;
  bool is_hung_ = false;
  // The operations whose latency has passed while the disk was hung.
  std::vector<uint64_t> held_operations_;
  // The last completed writes, in completion order.
  std::deque<Write> unsynced_writes_;
  std::map<uint64_t, std::shared_ptr<Operation>> operations_;
  uint64_t next_operation_id_ = 0;
  // The writes that have entered unsynced_writes_, and those that were durable on completion.
  uint64_t write_count_ = 0;
  uint64_t durable_write_count_ = 0;
  uint64_t sync_count_ = 0;
};

}  // namespace gyrefs
