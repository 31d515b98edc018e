#pragma once

#include <deque>

#include "cluster/membership.h"
#include "storage/object_store.h"

namespace gyrefs::space {

// The object kRegionTableObject with a write buffer. The changes that are made without a suspension between
// them are atomic, and all become durable in order. No call can be cancelled in a way that loses one.
class TableObject {
 public:
  // Runs at the start of each transaction. It may add changes, and returns the header.
  using PrepareTransaction = std::function<std::string()>;
  using EntryVisitor = std::function<Status(const storage::ObjectEntry&)>;

  TableObject(const Environment& environment, cluster::Membership& membership, storage::ObjectStore& objects,
              storage::Object& object, PrepareTransaction prepare_transaction);

  // nullopt erases the key.
  void set_entry(std::string key, std::optional<std::string> value);
  void erase_entry(std::string key) { set_entry(std::move(key), std::nullopt); }
  // Returns true if `key` is erased by a change that no transaction includes yet. Directly after a scan,
  // these are all the erasures that it may have missed.
  bool has_buffered_erasure(const std::string& key) const;
  // Starts a transaction even if no entry changes.
  void mark_changed();

  // Returns up to `max_count` entries with begin <= key < end, after the earlier changes.
  Task<Result<std::vector<storage::ObjectEntry>>> scan(std::string begin, std::string end, size_t max_count);
  // Reads the pages with the first entries of each of the ascending `prefixes` into the cache, concurrently.
  Task<> prefetch_entries(std::vector<std::string> prefixes);
  // Visits the entries whose key starts with `prefix`, in steps of bounded duration. It may miss changes that
  // no transaction includes yet.
  Task<Status> visit_entries(std::string prefix, EntryVisitor visit);
  // Waits while the write buffer is full. Loops call it, to bound the size of a transaction.
  Task<> wait_for_buffer_space();

  // Returns once all earlier changes are durable, with a valid lease.
  Task<Status> commit();
  // Makes all later reads and commits fail with `damage`, and returns it. A failed read or transaction does
  // too.
  Status record_damage(Status damage);
  Task<> wait_for_damage() { return damage_found_.wait(); }
  // The count of changes so far, and whether that many are durable. For assertions: this asks the log.
  uint64_t get_change_count() const { return change_count_; }
  bool is_durable(uint64_t change_count) const;

 private:
  struct LoggedTransaction {
    uint64_t first_change = 0;
    storage::LogPosition position = 0;
  };

  Task<> run_transactions();
  Task<> wait_until_applied();
  Task<Result<std::vector<storage::ObjectEntry>>> read_entries(std::string begin, std::string end,
                                                               size_t max_count);

  Environment environment_;
  cluster::Membership& membership_;
  storage::ObjectStore& objects_;
  storage::Object& object_;
  PrepareTransaction prepare_transaction_;
  // The changes that no transaction includes yet.
  std::map<std::string, std::optional<std::string>> changed_entries_;
  uint64_t change_count_ = 0;
  uint64_t applied_change_count_ = 0;
  // Includes all transactions that are not durable, in log order.
  std::deque<LoggedTransaction> logged_transactions_;
  // The entries that were read since a reader last yielded.
  size_t read_entry_count_ = 0;
  Status failure_;
  Event damage_found_;
  Condition change_added_;
  Condition transaction_applied_;
  TaskGroup tasks_;
};

}  // namespace gyrefs::space
