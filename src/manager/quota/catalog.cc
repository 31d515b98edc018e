#include "manager/quota/catalog.h"

#include "base/key_encoding.h"
#include "cluster/damage_reporting.h"
#include "fs/quota/grace_period.h"

namespace gyrefs::manager {
namespace {

// The first byte of each key, which an AccountKind and an id follow. Other first bytes are for later uses.
constexpr char kLimitsPrefix = 'L';
constexpr char kUsagePrefix = 'U';
constexpr size_t kAccountKeySize = 2 + sizeof(uint64_t);
// The length of CatalogContents::recent_request_ids.
constexpr size_t kMaxRecentRequestCount = 256;
// Upper bound of the bytes that the usage of one account takes in the log and in a page.
constexpr uint64_t kLoggedAccountSize = 64;

std::string make_account_key(char prefix, Account account) {
  return std::string{prefix, static_cast<char>(account.kind)} + encode_key_number(account.id);
}

// Returns false if `entry` is malformed.
bool add_catalog_entry(const storage::ObjectEntry& entry, CatalogContents& contents) {
  if (!entry.key.starts_with(kLimitsPrefix) && !entry.key.starts_with(kUsagePrefix)) return true;
  if (entry.key.size() != kAccountKeySize ||
      static_cast<uint8_t>(entry.key[1]) >= storage::kAccountKindNames.size())
    return false;
  const Account account{static_cast<fs::AccountKind>(entry.key[1]), decode_key_number(entry.key, 2)};
  if (entry.key.front() == kUsagePrefix) {
    proto::AccountUsage usage;
    if (!usage.ParseFromString(entry.value)) return false;
    contents.base_usage.add(account, storage::parse_usage(usage));
    return true;
  }
  proto::QuotaLimits limits;
  if (!limits.ParseFromString(entry.value)) return false;
  contents.limits[account] = std::move(limits);
  return true;
}

std::map<std::string, std::string> serialize_entries(const CatalogContents& contents) {
  std::map<std::string, std::string> entries;
  for (const auto& [account, limits] : contents.limits)
    entries[make_account_key(kLimitsPrefix, account)] = limits.SerializeAsString();
  for (const auto& [account, usage] : contents.base_usage.get_entries()) {
    proto::AccountUsage message;
    serialize_usage(Account(), usage, message);
    entries[make_account_key(kUsagePrefix, account)] = message.SerializeAsString();
  }
  return entries;
}

bool has_any_limit(const proto::QuotaLimits& limits) {
  return (limits.bytes().hard() | limits.bytes().soft() | limits.inodes().hard() | limits.inodes().soft()) !=
         0;
}

}  // namespace

CatalogContents CatalogContents::parse(const std::string& header,
                                       const std::vector<storage::ObjectEntry>& entries) {
  CatalogContents contents;
  proto::CatalogHeader message;
  if (message.ParseFromString(header)) {
    contents.retired_members.insert(message.retired_members().begin(), message.retired_members().end());
    contents.retiring_member = message.retiring_member();
    contents.retired_account_count = message.retired_account_count();
    contents.recent_request_ids.assign(message.recent_request_ids().begin(),
                                       message.recent_request_ids().end());
  } else {
    contents.malformed_keys.emplace_back();
  }
  for (const storage::ObjectEntry& entry : entries) {
    if (!add_catalog_entry(entry, contents)) contents.malformed_keys.push_back(entry.key);
  }
  return contents;
}

Task<> Catalog::open() {
  const Mutex::Permit permit = co_await mutex_.acquire();
  // This fails only for an object that is open already.
  object_ = (co_await objects_.open(kCatalogObject)).value();
  {
    const Mutex::Permit lock = co_await object_->lock();
    Result<std::vector<storage::ObjectEntry>> entries = co_await read_entries();
    while (!entries.ok()) {
      co_await object_->drop_unreadable_pages();
      entries = co_await read_entries();
    }
    contents_ = CatalogContents::parse(object_->get_header(), *entries);
  }
  retirement_finished_.notify_all();
  if (object_->get_lost_keys().empty() && contents_.malformed_keys.empty()) co_return;
  co_await report_damage();
  co_await commit(contents_);
}

Task<Result<std::vector<storage::ObjectEntry>>> Catalog::read_entries() {
  return object_->scan({}, std::string(storage::Object::kMaxKeySize + 1, '\xff'), UINT32_MAX);
}

Task<> Catalog::report_damage() {
  context_.logger.error("the catalog has lost entries; run gyrefs fsck --repair, and check the quota limits");
  const cluster::DamageReport damage{.damaged_objects = {kCatalogObject}};
  co_await cluster::update_damage_report(context_.runtime, context_.membership, damage);
}

Task<> Catalog::retire_members(std::map<Incarnation, std::optional<UsageTable>> totals) {
  const Mutex::Permit permit = co_await mutex_.acquire();
  const size_t step_count =
      GYREFS_GUARD(retirement_steps) ? context_.blocks.get_step_size() / kLoggedAccountSize : SIZE_MAX;
  // The header describes only one unfinished retirement.
  if (const auto unfinished = totals.extract(contents_.retiring_member))
    co_await retire_in_steps(unfinished.key(), unfinished.mapped().value_or(UsageTable()), step_count);
  size_t account_count = 0;
  for (auto entry = totals.begin(); entry != totals.end();) {
    const size_t count = entry->second ? entry->second->get_entries().size() : 0;
    if (account_count + count <= step_count) {
      account_count += count;
      ++entry;
      continue;
    }
    co_await retire_in_steps(entry->first, entry->second.value(), step_count);
    entry = totals.erase(entry);
  }
  CatalogContents contents = contents_;
  std::erase_if(contents.retired_members,
                [&](Incarnation member) { return !context_.membership.get_view().members.contains(member); });
  bool has_changes = false;
  for (const auto& [member, member_totals] : totals) {
    contents.retired_members.insert(member);
    // Even totals of 0 need the mark, because a successor may read a part of a log whose deletion is in
    // doubt.
    has_changes |= member_totals.has_value();
    if (member_totals) contents.base_usage.add(*member_totals);
  }
  if (has_changes) {
    co_await commit(std::move(contents));
  } else {
    contents_ = std::move(contents);
  }
  retirement_finished_.notify_all();
}

// The totals of a recovered member are final, so a successor continues after the stored count. A step waits
// in an overfull area, where it would otherwise take the space for removals (I11).
Task<> Catalog::retire_in_steps(Incarnation member, const UsageTable& totals, size_t step_count) {
  const auto& entries = totals.get_entries();
  const bool is_continued = contents_.retiring_member == member && GYREFS_GUARD(retirement_progress);
  uint64_t count = is_continued ? std::min<uint64_t>(contents_.retired_account_count, entries.size()) : 0;
  auto entry = std::next(entries.begin(), static_cast<ptrdiff_t>(count));
  do {
    CatalogContents contents = contents_;
    for (const uint64_t end = count + step_count; count < end && entry != entries.end(); ++count, ++entry)
      contents.base_usage.add(entry->first, entry->second);
    const bool is_last_step = entry == entries.end();
    contents.retiring_member = is_last_step ? kNoIncarnation : member;
    contents.retired_account_count = is_last_step ? 0 : count;
    if (is_last_step) contents.retired_members.insert(member);
    co_await commit(std::move(contents), /*rewrites_all=*/false, /*may_overdraw=*/false);
    context_.count_event("retirement_step_count");
  } while (entry != entries.end());
  retirement_finished_.notify_all();
}

bool Catalog::is_retired(Incarnation member) const {
  return contents_.retired_members.contains(member) ||
         !context_.membership.get_view().members.contains(member);
}

Task<> Catalog::wait_for_retirement(Incarnation member) {
  while (!is_retired(member)) co_await retirement_finished_.wait();
  // Its commit may still be in progress.
  co_await mutex_.acquire();
}

Task<> Catalog::store_limits(LimitTable changes, uint64_t request_id) {
  const Mutex::Permit permit = co_await mutex_.acquire();
  CatalogContents contents = contents_;
  std::vector<uint64_t>& request_ids = contents.recent_request_ids;
  if (request_id != 0) request_ids.push_back(request_id);
  if (request_ids.size() > kMaxRecentRequestCount) request_ids.erase(request_ids.begin());
  for (auto& [account, limits] : changes) {
    contents.limits.erase(account);
    if (has_any_limit(limits) || fs::get_grace_period(limits) != fs::kDefaultGracePeriod)
      contents.limits[account] = std::move(limits);
  }
  co_await commit(std::move(contents));
}

Task<> Catalog::rewrite() {
  const Mutex::Permit permit = co_await mutex_.acquire();
  co_await commit(contents_, /*rewrites_all=*/true);
}

Task<> Catalog::commit(CatalogContents contents, bool rewrites_all, bool may_overdraw) {
  proto::CatalogHeader header;
  if (GYREFS_GUARD(usage_retirement_mark))
    header.mutable_retired_members()->Add(contents.retired_members.begin(), contents.retired_members.end());
  header.set_retiring_member(contents.retiring_member);
  header.set_retired_account_count(contents.retired_account_count);
  header.mutable_recent_request_ids()->Add(contents.recent_request_ids.begin(),
                                           contents.recent_request_ids.end());
  const std::map<std::string, std::string> entries = serialize_entries(contents);
  const std::map<std::string, std::string> old_entries = serialize_entries(contents_);
  co_await objects_.wait_for_space();
  Mutex::Permit lock = co_await object_->lock();
  // The entries of an unreadable page are in memory, so a second attempt restores them.
  for (;; rewrites_all = true) {
    storage::Transaction transaction;
    // The recovery of a member waits for this transaction.
    if (may_overdraw) transaction.allow_overdraft();
    transaction.set_header(*object_, header.SerializeAsString());
    for (const std::string& key : contents.malformed_keys) transaction.erase(*object_, key);
    for (const auto& [key, value] : old_entries) {
      if (!entries.contains(key)) transaction.erase(*object_, key);
    }
    for (const auto& [key, value] : entries) {
      const auto old_entry = old_entries.find(key);
      if (rewrites_all || old_entry == old_entries.end() || old_entry->second != value)
        transaction.put(*object_, key, value);
    }
    if (!object_->get_lost_keys().empty()) transaction.clear_lost_keys(*object_);
    const Status status = co_await objects_.apply(std::move(transaction));
    if (status.ok()) break;
    GYREFS_CHECK(has_error(status, EIO));
    co_await object_->drop_unreadable_pages();
  }
  lock.reset();
  contents.malformed_keys.clear();
  contents_ = std::move(contents);
  co_await objects_.checkpoint_all();
  context_.count_event("catalog_commit_count");
}

}  // namespace gyrefs::manager
