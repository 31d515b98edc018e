#include "space/server/table_salvage.h"

#include "space/region_table_format.h"
#include "space/server/record_recovery.h"

namespace gyrefs::space {
namespace {

constexpr size_t kSalvageStepCount = 1024;

// Visits the entries of a table in ascending order, writes those of valid regions again, and erases the
// others.
class EntryFilter {
 public:
  EntryFilter(size_t disk_count, storage::Object& object) : disk_count_(disk_count), object_(object) {}

  void visit_entry(const storage::ObjectEntry& entry, storage::Transaction& transaction) {
    const bool is_region_entry =
        entry.key.size() > sizeof(RegionId) && TablePrefix{entry.key[0]} == TablePrefix::kRegion;
    if (!is_region_entry || get_key_number(entry.key, 0) != region_.layout.id) finish_region(transaction);
    if (is_region_entry && parse_region_entry(entry, disk_count_, region_).ok()) {
      // The disks may have lost the page, which this process has read from its tree cache.
      transaction.put(object_, entry.key, entry.value);
    } else {
      transaction.erase(object_, entry.key);
    }
  }

  void finish_region(storage::Transaction& transaction) {
    const Region region = std::exchange(region_, {});
    last_region_ = std::max(last_region_, region.layout.id);
    if (region.layout.id == 0 || region.is_open() || !region.live_bytes.is_empty()) return;
    transaction.erase(object_, make_table_key(TablePrefix::kRegion, {region.layout.id}));
  }

  RegionId get_last_region() const { return last_region_; }

 private:
  size_t disk_count_;
  storage::Object& object_;
  Region region_;
  RegionId last_region_ = 0;
};

// Stores `header`, and the keys of the unreadable pages.
Task<Status> start_salvage(const proto::SpaceTableHeader& header, storage::ObjectStore& objects,
                           storage::Object& object) {
  co_await objects.wait_for_space();
  const Mutex::Permit permit = co_await object.lock();
  co_await object.drop_unreadable_pages();
  storage::Transaction transaction;
  transaction.allow_overdraft();
  transaction.set_header(object, header.SerializeAsString());
  co_return co_await objects.apply(std::move(transaction));
}

}  // namespace

Task<Status> salvage_region_table(Environment environment, cluster::Membership& membership,
                                  storage::ObjectStore& objects, storage::Object& object) {
  Runtime& runtime = environment.runtime;
  const auto old_header = parse_table_header(object.get_header()).value_or(make_empty_table_header());
  proto::SpaceTableHeader header;
  // Shards of lost regions remain until a repair, and must not count as proof of a further loss.
  header.set_next_region(
      std::max(old_header.next_region(), get_first_table_number(membership.get_incarnation())));
  header.set_move_count(old_header.move_count());
  header.set_table_id(runtime.get_random_number());
  header.set_needs_salvage(true);
  const Shard absent_shard{.version = allocate_shard_version(header, membership.get_incarnation()),
                           .verified_boot_id = runtime.get_random_number()};
  CO_RETURN_IF_ERROR(co_await start_salvage(header, objects, object));
  CO_RETURN_IF_ERROR(co_await RecordRecovery(environment, membership, objects, object, absent_shard).run());
  EntryFilter filter(membership.get_view().disk_table.entries.size(), object);
  for (std::string begin; header.needs_salvage(); co_await runtime.sleep_for(1us)) {
    co_await objects.wait_for_space();
    const Mutex::Permit permit = co_await object.lock();
    CO_ASSIGN_OR_RETURN(const auto entries,
                        co_await object.scan(begin, std::string(storage::Object::kMaxKeySize + 1, '\xff'),
                                             kSalvageStepCount));
    storage::Transaction transaction;
    transaction.allow_overdraft();
    for (const storage::ObjectEntry& entry : entries) filter.visit_entry(entry, transaction);
    if (entries.size() == kSalvageStepCount) {
      begin = entries.back().key + '\0';
    } else {
      filter.finish_region(transaction);
      header.set_next_region(std::max(header.next_region(), filter.get_last_region() + 1));
      header.set_needs_salvage(false);
      transaction.set_header(object, header.SerializeAsString());
      transaction.clear_lost_keys(object);
    }
    CO_RETURN_IF_ERROR(co_await objects.apply(std::move(transaction)));
  }
  co_return Status();
}

bool needs_salvage(const storage::Object& object) {
  if (!object.get_lost_keys().empty()) return true;
  if (!object.exists()) return false;
  const auto header = parse_table_header(object.get_header());
  return !header.ok() || header->needs_salvage();
}

}  // namespace gyrefs::space
