#include "space/server/table_object.h"

#include "base/invariant.h"
#include "space/region_table_format.h"

namespace gyrefs::space {
namespace {

// Reading or changing this many entries takes a few milliseconds.
constexpr size_t kStepEntryCount = 1024;
// Unlike a yield, a sleep lets the event loop end its turn and poll.
constexpr Duration kStepInterval = 1us;
constexpr size_t kFirstStepEntryCount = 16;

}  // namespace

TableObject::TableObject(const Environment& environment, cluster::Membership& membership,
                         storage::ObjectStore& objects, storage::Object& object,
                         PrepareTransaction prepare_transaction)
    : environment_(environment),
      membership_(membership),
      objects_(objects),
      object_(object),
      prepare_transaction_(std::move(prepare_transaction)),
      tasks_(environment.tasks) {
  tasks_.spawn(run_transactions());
}

void TableObject::set_entry(std::string key, std::optional<std::string> value) {
  changed_entries_[std::move(key)] = std::move(value);
  mark_changed();
}

bool TableObject::has_buffered_erasure(const std::string& key) const {
  const auto change = changed_entries_.find(key);
  return change != changed_entries_.end() && !change->second;
}

void TableObject::mark_changed() {
  ++change_count_;
  change_added_.notify_all();
}

Task<Result<std::vector<storage::ObjectEntry>>> TableObject::scan(std::string begin, std::string end,
                                                                  size_t max_count) {
  co_await wait_until_applied();
  co_return co_await read_entries(std::move(begin), std::move(end), max_count);
}

Task<> TableObject::prefetch_entries(std::vector<std::string> prefixes) {
  const Mutex::Permit permit = co_await object_.lock();
  std::string end = make_table_end_key(prefixes.back());
  // The read of the entries reports an unreadable page.
  (co_await object_.prefetch_scans(std::move(prefixes), std::move(end))).IgnoreError();
}

Task<Status> TableObject::visit_entries(std::string prefix, EntryVisitor visit) {
  const std::string end = make_table_end_key(prefix);
  for (size_t max_count = kFirstStepEntryCount;; max_count = kStepEntryCount) {
    CO_ASSIGN_OR_RETURN(const auto entries, co_await read_entries(std::move(prefix), end, max_count));
    for (const storage::ObjectEntry& entry : entries) CO_RETURN_IF_ERROR(record_damage(visit(entry)));
    if (entries.size() < max_count) co_return Status();
    prefix = entries.back().key + '\0';
  }
}

Task<> TableObject::wait_for_buffer_space() {
  while (changed_entries_.size() >= kStepEntryCount) co_await transaction_applied_.wait();
}

Task<Status> TableObject::commit() {
  co_await wait_until_applied();
  if (GYREFS_GUARD(region_table_durability)) co_await object_.wait_until_durable();
  const TimePoint answer_time = environment_.runtime.get_time();
  if (GYREFS_GUARD(region_table_lease)) co_await membership_.wait_for_lease();
  GYREFS_CHECK_INVARIANT(I7, answer_time < membership_.get_lease_end());
  co_return failure_;
}

Status TableObject::record_damage(Status damage) {
  if (damage.ok() || !failure_.ok()) return damage;
  environment_.logger.error("the region table is damaged: {}", damage.ToString());
  failure_ = damage;
  damage_found_.set();
  return damage;
}

bool TableObject::is_durable(uint64_t change_count) const {
  return change_count <= applied_change_count_ &&
         std::ranges::all_of(logged_transactions_, [&](const LoggedTransaction& transaction) {
           return transaction.first_change > change_count || object_.is_durable(transaction.position);
         });
}

Task<> TableObject::run_transactions() {
  for (;;) {
    while (applied_change_count_ == change_count_) co_await change_added_.wait();
    co_await objects_.wait_for_space();
    Mutex::Permit permit = co_await object_.lock();
    storage::Transaction transaction;
    // Every free waits for this transaction.
    transaction.allow_overdraft();
    transaction.set_header(object_, prepare_transaction_());
    const uint64_t change_count = change_count_;
    for (const auto& [key, value] : std::exchange(changed_entries_, {})) {
      value ? transaction.put(object_, key, *value) : transaction.erase(object_, key);
    }
    if (failure_.ok()) record_damage(co_await objects_.apply(std::move(transaction))).IgnoreError();
    permit.reset();
    environment_.count_event("region_table_transaction_count");
    while (!logged_transactions_.empty() && object_.is_durable(logged_transactions_.front().position)) {
      logged_transactions_.pop_front();
    }
    logged_transactions_.push_back({applied_change_count_ + 1, object_.get_last_position()});
    applied_change_count_ = change_count;
    transaction_applied_.notify_all();
    co_await environment_.runtime.sleep_for(kStepInterval);
  }
}

Task<> TableObject::wait_until_applied() {
  for (const uint64_t change_count = change_count_; applied_change_count_ < change_count;) {
    co_await transaction_applied_.wait();
  }
}

Task<Result<std::vector<storage::ObjectEntry>>> TableObject::read_entries(std::string begin, std::string end,
                                                                          size_t max_count) {
  const Mutex::Permit permit = co_await object_.lock();
  if (read_entry_count_ >= kStepEntryCount) {
    read_entry_count_ = 0;
    co_await environment_.runtime.sleep_for(kStepInterval);
  }
  // The object lacks the changes of the failed transaction.
  CO_RETURN_IF_ERROR(failure_);
  auto entries = co_await object_.scan(std::move(begin), std::move(end), max_count);
  CO_RETURN_IF_ERROR(record_damage(entries.status()));
  read_entry_count_ += kFirstStepEntryCount + entries->size();
  co_return entries;
}

}  // namespace gyrefs::space
