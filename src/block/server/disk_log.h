#pragma once

#include <deque>
#include <functional>

#include "block/disk_layout.h"
#include "block/store_key.h"
#include "runtime/disk.h"
#include "runtime/environment.h"

namespace gyrefs::block {

using Integrity = proto::ReplicaState::Integrity;

struct MetadataRecord {
  enum class Type : uint8_t {
    kPut = 1,
    // Removes the tombstones of key.replica_set whose purge round is below version.epoch: all, or those in
    // the bucket key.index - 1.
    kPurge = 2,
    // Removes every entry of key.replica_set.
    kDiscard = 3,
    // Sectors of the data area, for the disk offset key.index.
    kSectors = 4,
    // Removes the local entry `key`.
    kErase = 5,
    // Moves the entries of key.replica_set to their sets among version.epoch sets.
    kSplit = 6,
    // A StoredPage that replaces the entries and pages from {version.epoch, version.counter}, as owner and
    // index, to `key`.
    kPage = 7,
    // Removes the page whose last key is `key`.
    kErasePage = 8,
    // The first record of a batch. key.index identifies the live records at the end of the batch.
    kIndexDigest = 15,
  };
  static constexpr uint64_t kHeaderSize = 42;

  Type type = Type::kPut;
  StoreKey key;
  Version version;
  std::string_view value;
};

// Where the value of a record is. Positions count the bytes that were ever appended to the log.
struct ValueLocation {
  uint64_t get_position() const { return batch_position + offset; }

  uint64_t batch_position = 0;
  uint32_t offset = 0;
  uint32_t size = 0;
};

// The circular log in the metadata area. Records are group-committed in checksummed batches, with one write
// and one sync each. One batch is in flight at a time and shares no sector with its predecessor, so a torn
// write damages nothing that was acknowledged. After a disk failure nothing more becomes durable.
class DiskLog {
 public:
  using RecordVisitor = std::function<void(const MetadataRecord&, ValueLocation)>;

  // Creates an empty log under a new random id, which invalidates the batches on the disk.
  static Task<Status> format(Runtime& runtime, Disk& disk, Integrity initial_integrity);

  DiskLog(const Environment& environment, Disk& disk, const DiskLayout& layout);

  // Visits the records from the tail to the head, in order, except for the kSectors records before the
  // sector replay position. Called once, first.
  Task<Status> recover(RecordVisitor visit);
  // `handler` gets an error, and commits end, if a batch would overwrite the tail. Without a handler, that
  // aborts the process.
  void set_overflow_handler(std::function<void(const Status&)> handler) { on_overflow_ = std::move(handler); }
  // The argument of format, or DAMAGED if both anchors were lost.
  Integrity get_initial_integrity() const;
  // The end of the last acknowledged batch that recover could not read, or 0.
  uint64_t get_damage_end() const { return damage_end_; }
  // The digest that was set for the last durable batch, or 0. It shows whether the damage hit a live record.
  uint64_t get_durable_index_digest() const { return durable_index_digest_; }
  // Sets the digest of the live records after the last appended one.
  void set_index_digest(uint64_t digest);

  // Queues `record`. The caller ensures that get_end() stays within get_capacity() of get_tail().
  ValueLocation append(const MetadataRecord& record);
  // Makes the next records, of `size` bytes in total, share one batch, so that a crash keeps all or none.
  void reserve_batch_space(uint64_t size);
  Task<> wait_until_durable(uint64_t end);
  // Reads durable bytes, without verification.
  Task<Result<Buffer>> read(Range positions);
  // Durably discards the batches before `tail`, and records the durable end.
  Task<Status> write_anchors(uint64_t tail);
  // Durably excludes the kSectors records before `position` from recovery. Needs no space in the log.
  Task<Status> advance_sector_replay_position(uint64_t position);

  // A number in the anchors, which recover resets to 0 if it finds damage.
  uint64_t get_write_counter() const { return write_counter_; }
  // Durably raises the write counter, to at least `minimum`.
  Task<Status> advance_write_counter(uint64_t minimum);

  // When the last completed background scrub began, or else the format. 0 if an older version wrote the
  // anchors.
  WallTime get_scrub_time() const { return static_cast<WallTime>(anchor_.scrub_time); }
  Task<Status> store_scrub_time(WallTime time);

  // Rewrites the anchors if one is invalid, and returns the number of invalid ones.
  Task<uint32_t> scrub_anchors();
  // Returns the end of the run of valid batches that begin in `positions`, which are durable.
  Task<uint64_t> skip_valid_batches(Range positions);
  // Writes zeros to the sectors at the disk `offsets` that hold no batch.
  Task<> clear_free_sectors(Range offsets);

  uint64_t get_capacity() const { return capacity_; }
  uint64_t get_max_batch_size() const { return max_batch_size_; }
  uint64_t get_max_value_size() const { return get_max_batch_size() - kSectorSize; }
  uint64_t get_tail() const { return tail_; }
  uint64_t get_end() const { return end_; }
  uint64_t get_durable_end() const { return durable_end_; }
  uint64_t get_anchored_end() const { return anchor_.durable_end; }
  // Notified when the durable end or the tail has advanced.
  Condition& get_progress_condition() { return progress_; }

 private:
  struct Anchor {
    DiskUint64 log_id;
    DiskUint64 tail;
    DiskUint64 durable_end;
    DiskUint32 initial_integrity;
    DiskUint64 sector_replay_position;
    // At durable_end.
    DiskUint64 index_digest;
    DiskUint64 write_counter;
    DiskUint64 scrub_time;
  };
  struct Batch {
    uint64_t position = 0;
    std::string contents;
    uint64_t index_digest = 0;
  };
  // The part of the log that recover has read ahead.
  struct ScanWindow {
    uint64_t position = 0;
    Buffer bytes;
  };

  static Task<Status> store_anchor(Disk& disk, Anchor anchor, uint64_t first_slot);
  Task<Result<bool>> load_anchor();
  Task<Result<std::string_view>> read_ahead(ScanWindow& window, uint64_t position, uint64_t size);
  // Returns the block whose header claims `position`, without verification, or an empty one.
  Task<Result<std::string_view>> read_batch(ScanWindow& window, uint64_t position);
  // Returns the size of the batch at `position` after visiting its records, or 0 if there is no valid one.
  Task<Result<uint64_t>> replay_batch(ScanWindow& window, uint64_t position, const RecordVisitor& visit);
  Task<Status> commit_batch(Batch batch);
  Task<> run_commits();
  // Records `end` as durable in one anchor, so that recovery cannot take a batch before it for a torn one.
  Task<Status> write_spare_anchor(uint64_t end, uint64_t index_digest);
  // Anchors the last batch once no other has followed it for some time.
  Task<> run_idle_anchor_writes();

  Environment environment_;
  Disk& disk_;
  uint64_t capacity_;
  uint64_t max_batch_size_;
  Anchor anchor_{};
  // The slot that can be overwritten without the loss of the only valid anchor.
  uint64_t spare_anchor_slot_ = 0;
  Mutex anchor_mutex_;
  uint64_t tail_ = 0;
  uint64_t end_ = 0;
  uint64_t durable_end_ = 0;
  uint64_t damage_end_ = 0;
  uint64_t index_digest_ = 0;
  uint64_t durable_index_digest_ = 0;
  uint64_t write_counter_ = 0;
  std::function<void(const Status&)> on_overflow_;
  // Held during each write to the log.
  Mutex write_mutex_;
  std::deque<Batch> queued_batches_;
  Condition batch_queued_;
  Condition progress_;
  TaskGroup tasks_;
};

}  // namespace gyrefs::block
