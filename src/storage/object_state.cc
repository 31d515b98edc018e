#include "storage/object_state.h"

#include <absl/strings/str_cat.h>

#include "base/check.h"
#include "base/invariant.h"
#include "storage/concurrency.h"

namespace gyrefs::storage {
namespace {

// Each page is written once.
constexpr block::Version kPageVersion{0, 1};

void insert_ranges(RangeSet& target, const RangeSet& source) {
  for (const Range& range : source.get_ranges()) target.insert(range);
}

// Returns part `index` of `ranges`, when they are divided into parts of `part_size`.
std::span<const Range> get_part(std::span<const Range> ranges, size_t index, size_t part_size) {
  return ranges.subspan(index * part_size, std::min(part_size, ranges.size() - index * part_size));
}

// Pins about kMaxObjectRequests pages for the first of the sorted `operations`, with one round trip for each
// level of the tree. Returns the number of those operations. An unreadable page stays missing.
Task<size_t> prefetch_pages(Tree& tree, std::span<const Operation> operations, PinnedPages& pins) {
  while (true) {
    MissingPages missing;
    const size_t previous_pin_count = pins.size();
    size_t count = 0;
    while (count < operations.size() &&
           missing.size() + pins.size() - previous_pin_count < kMaxObjectRequests) {
      const auto part = operations.subspan(count, std::min(operations.size() - count, kMaxObjectRequests));
      missing.merge(tree.pin_paths(part, pins));
      count += part.size();
    }
    operations = operations.first(count);
    if (missing.empty() || !(co_await tree.read_pages(std::move(missing), pins)).ok()) co_return count;
  }
}

}  // namespace

ObjectState::ObjectState(ObjectContext& context, ObjectId id, ObjectRoot root)
    : context_(context),
      id_(id),
      exists_(root.header.has_value()),
      is_removed_(root.is_deleted),
      header_(std::move(root.header).value_or("")),
      tree_(context, id, std::move(root.node), root.next_page_number),
      partitions_(context, id, tree_, root.last_partition),
      change_counter_(root.change_counter),
      lost_keys_(std::move(root.lost_keys)),
      loss_count_(root.loss_count),
      stored_version_(root.version),
      stored_change_counter_(root.change_counter),
      garbage_(std::move(root.garbage)),
      stored_next_page_number_(root.next_page_number) {}

Task<> ObjectState::drop_unreadable_pages() {
  co_await tree_.drop_unreadable_pages(lost_keys_);
  has_deferred_loss_ = false;
  // Bounds the root block.
  constexpr size_t kMaxLostRangeCount = 512;
  if (lost_keys_.size() > kMaxLostRangeCount) lost_keys_ = {LostKeyRange()};
}

void ObjectState::skip_lost_changes(uint64_t change_counter) {
  change_counter_ = change_counter - 1;
  lost_keys_ = {LostKeyRange()};
}

Status ObjectState::validate_change(std::span<const Operation> operations) const {
  bool is_removed = is_removed_;
  for (const Operation& operation : operations) {
    if (operation.type == OperationType::kRemove) {
      is_removed = true;
    } else if (is_removed) {
      return make_error(EINVAL, absl::StrCat("object ", id_, " is changed after its removal"));
    }
  }
  return {};
}

void ObjectState::apply_header_operations(std::span<const Operation> operations) {
  ++change_counter_;
  for (const Operation& operation : operations) {
    if (operation.type == OperationType::kRemove) is_removed_ = true;
    if (operation.type == OperationType::kClearLostKeys)
      std::erase(lost_keys_,
                 LostKeyRange{std::string(operation.entry.key), std::string(operation.entry.value)});
    if (operation.type != OperationType::kSetHeader) continue;
    exists_ = true;
    header_ = operation.entry.value;
  }
  if (is_removed_) {
    exists_ = false;
    header_.clear();
    lost_keys_.clear();
    tree_.discard();
    deferred_operations_.clear();
  }
}

void ObjectState::apply_change(std::span<const Operation> operations, const PinnedPages& pins) {
  GYREFS_CHECK(!has_deferred_operations());
  apply_header_operations(operations);
  if (!is_removed_) tree_.apply(operations, pins);
}

void ObjectState::defer_change(std::span<const Operation> operations) {
  for (const Operation& operation : operations) {
    if (!operation.is_tree_operation()) continue;
    deferred_operations_.push_back(static_cast<char>(operation.type));
    append_entry(deferred_operations_, operation.entry);
  }
  apply_header_operations(operations);
}

// The root block of a step keeps the stored change counter. A replay then repeats the operations that it
// includes, which gives the same result because none depends on the previous value.
Task<block::MetadataReservation> ObjectState::apply_deferred_operations() {
  std::vector<Operation> operations = parse_operations(deferred_operations_).value();
  // In key order, each page is written about once. The operations on one key keep their order.
  std::ranges::sort(operations, {}, [](const Operation& operation) {
    return std::pair(operation.entry.key, operation.entry.key.data());
  });
  const auto pin_paths = [&](std::span<const Operation> part, PinnedPages& pins) -> Task<Status> {
    for (MissingPages missing; !(missing = tree_.pin_paths(part, pins)).empty();)
      CO_RETURN_IF_ERROR(co_await tree_.read_pages(std::move(missing), pins));
    co_return Status();
  };
  PinnedPages pins;
  PartitionSelector::Step step{.size = partitions_.get_step_size()};
  uint64_t max_dirty_bytes = step.size;
  size_t prefetch_end = 0;
  for (size_t index = 0; index < operations.size(); ++index) {
    const bool is_step_complete = tree_.get_dirty_bytes() > max_dirty_bytes;
    if (is_step_complete) {
      context_.environment.count_event("probe_checkpoint_step");
      co_await write_snapshot(GYREFS_GUARD(step_change_counter) ? stored_change_counter_ : change_counter_,
                              nullptr, 0);
      co_await erase_garbage();
      step.reservation = {};
    }
    const auto remainder = std::span(operations).subspan(index);
    if (index == 0 || is_step_complete)
      step = co_await partitions_.reserve_step(remainder.size(), deferred_operations_.size());
    if (index == prefetch_end) {
      pins.clear();
      prefetch_end += co_await prefetch_pages(tree_, remainder, pins);
    }
    while (!(co_await pin_paths(remainder.first(1), pins)).ok()) {
      co_await drop_unreadable_pages();
      has_deferred_loss_ = true;
    }
    tree_.apply(remainder.first(1), pins);
    // One path can exceed the size of a step. The further operations on its pages then share its copy.
    if (index == 0 || is_step_complete) {
      const uint64_t path_bytes = GYREFS_GUARD(step_beyond_first_path) ? tree_.get_dirty_bytes() : 0;
      max_dirty_bytes = std::max(step.size, path_bytes + step.size / 4);
    }
  }
  deferred_operations_ = {};
  co_return std::move(step.reservation);
}

Task<> ObjectState::write_checkpoint(RecoveryLog* log, LogPosition position) {
  const uint64_t change_counter = change_counter_;
  if (is_removed_) {
    if (log != nullptr) co_await log->wait_until_durable(position);
    if (stored_version_ != block::Version{})
      co_await erase_object(context_, id_, partitions_.get_last_partition());
    garbage_ = {};
    stored_change_counter_ = change_counter;
    co_return;
  }
  block::MetadataReservation reservation;
  if (has_deferred_operations()) {
    if (log != nullptr) co_await log->wait_until_durable(position);
    reservation = co_await apply_deferred_operations();
  }
  co_await write_snapshot(change_counter, log, position);
}

Task<> ObjectState::write_snapshot(uint64_t change_counter, RecoveryLog* log, LogPosition position) {
  TreeSnapshot snapshot = tree_.take_snapshot();
  partitions_.add_partitions();
  ObjectRoot root{.change_counter = change_counter,
                  .node = std::move(snapshot.root),
                  .last_partition = partitions_.get_last_partition(),
                  .lost_keys = lost_keys_,
                  .loss_count = loss_count_};
  if (exists_) root.header = header_;
  RangeSet new_garbage = std::move(snapshot.replaced_pages);
  new_garbage.insert(garbage_.overflow_pages);
  root.garbage.pages = garbage_.pages;
  insert_ranges(root.garbage.pages, new_garbage);
  const std::vector<Range> garbage_ranges = root.garbage.pages.get_ranges();
  const size_t ranges_per_block = std::min(context_.get_page_size() / 16, kMaxRangesPerBlock);
  if (garbage_ranges.size() > ranges_per_block) {
    context_.environment.count_event("probe_garbage_overflow");
    root.garbage.overflow_pages =
        tree_.reserve_page_ids(divide_rounding_up(garbage_ranges.size(), ranges_per_block));
  } else {
    root.inline_garbage = root.garbage.pages;
  }
  root.next_page_number = tree_.get_next_page_number();
  GYREFS_CHECK(root.next_page_number - stored_next_page_number_ <= kPageNumberWindow);

  if (GYREFS_GUARD(write_ahead) && log != nullptr) co_await log->wait_until_durable(position);
  const size_t tree_page_count = snapshot.new_pages.size();
  const auto write_page = [&](size_t index) -> Task<> {
    const Semaphore::Permit slot = co_await context_.request_slots.acquire();
    context_.environment.count_event("page_write_count");
    if (index < tree_page_count) {
      const auto& [page_id, node] = snapshot.new_pages[index];
      if (get_partition(page_id) != kHomePartition)
        context_.environment.count_event("probe_partitioned_page");
      co_await context_.store.write(get_block_key(id_, page_id), kPageVersion, node->serialize());
    } else {
      const size_t part = index - tree_page_count;
      co_await context_.store.write(
          get_block_key(id_, root.garbage.overflow_pages.begin + part), kPageVersion,
          serialize_overflow_page(get_part(garbage_ranges, part, ranges_per_block)));
    }
  };
  co_await run_for_each_index(context_.environment.runtime,
                              tree_page_count + root.garbage.overflow_pages.get_length(), kMaxWritesPerObject,
                              write_page);
  // A root block that is ahead of the log would keep a part of a transaction that a crash discards.
  GYREFS_CHECK_INVARIANT(I4, log == nullptr || position <= log->get_durable_position());
  co_await write_root(root);

  tree_.finish_snapshot(snapshot);
  insert_ranges(garbage_.pages, new_garbage);
  garbage_.overflow_pages = root.garbage.overflow_pages;
}

Task<> ObjectState::write_root(const ObjectRoot& root) {
  const Semaphore::Permit slot = co_await context_.request_slots.acquire();
  context_.environment.count_event("root_write_count");
  ++stored_version_.counter;
  co_await context_.store.write(get_block_key(id_, kRootBlock), stored_version_, serialize_object_root(root));
  stored_change_counter_ = root.change_counter;
  stored_next_page_number_ = root.next_page_number;
}

Task<> ObjectState::erase_garbage() {
  const std::vector<Range> ranges = garbage_.pages.get_ranges();
  const Range overflow_pages = garbage_.overflow_pages;
  co_await erase_pages(context_, id_, ranges);
  for (const Range& range : ranges) garbage_.pages.erase(range);
  if (overflow_pages.is_empty()) co_return;
  co_await erase_pages(context_, id_, std::vector<Range>(1, overflow_pages));
  if (garbage_.overflow_pages == overflow_pages) garbage_.overflow_pages = {};
}

}  // namespace gyrefs::storage
