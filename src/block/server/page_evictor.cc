#include "block/server/page_evictor.h"

#include "base/check.h"
#include "base/guard.h"
#include "runtime/combinators.h"

namespace gyrefs::block {

PageEvictor::PageEvictor(const Environment& environment, Disk& disk, MetadataStore& store)
    : environment_(environment),
      disk_(disk),
      store_(store),
      index_(store.get_index()),
      area_(store.get_page_area()),
      tasks_(environment.tasks) {
  tasks_.spawn(run_evictions());
}

uint64_t PageEvictor::get_excess_bytes() const {
  return Range{store_.get_resident_limit() / 4 * 3, index_.get_resident_bytes()}.get_length();
}

void PageEvictor::update_demand() {
  constexpr uint64_t kMinSpareBytes = 64 * kKiB;
  constexpr uint64_t kMaxSpareBytes = 64 * kMiB;
  const uint64_t resident_bytes = index_.get_resident_bytes();
  const uint64_t limit = store_.get_resident_limit();
  const uint64_t spare_count = std::clamp(get_excess_bytes(), kMinSpareBytes, kMaxSpareBytes) / kSectorSize;
  uint64_t max_count = resident_bytes > limit / 2 ? 2 * spare_count : 0;
  // The sectors of a promoted page stay in the quota until its entries have returned to a page.
  if (!store_.get_promoted_ranges().empty()) max_count = kInfinity;
  area_.set_demand(resident_bytes > limit ? spare_count : 0, max_count);
}

uint64_t PageEvictor::count_available_sectors() const {
  uint64_t needed_count = 0;
  for (const MetadataStore::PromotedRange& range : store_.get_promoted_ranges())
    needed_count += range.sector_count;
  return Range{needed_count, area_.get_spare_count()}.get_length();
}

// Pages grow with the area, which bounds their number, and with it the memory and the time of a restart.
uint64_t PageEvictor::get_page_size() const {
  constexpr uint64_t kTargetPageCount = 1 << 19;
  const uint64_t limit = store_.get_resident_limit();
  const uint64_t base_size =
      std::min(limit / 4, std::clamp(round_up_to_sector(limit / kSplitLimit), 16 * kKiB, 64 * kKiB));
  return std::clamp(area_.get_used_count() / kTargetPageCount * kSectorSize, base_size, 512 * kKiB);
}

// An incarnation numbers its objects consecutively, so its next one is at the end of its range. A page that
// spans two such ranges is promoted by that creation, and is therefore kept small.
bool PageEvictor::can_merge(const PageDescriptor& first, const PageDescriptor& second) const {
  if (first.keys.last.space != second.keys.last.space) return false;
  const bool has_one_creator = first.keys.first.owner >> 32 == second.keys.last.owner >> 32;
  const uint64_t limit = std::min(get_page_size(), has_one_creator ? kInfinity : 2 * kSectorSize);
  return first.size + second.size <= limit && first.record_bytes + second.record_bytes <= 2 * limit;
}

bool PageEvictor::is_complete(const Step& step) const {
  constexpr uint64_t kMaxRecordCount = 4096;
  constexpr uint64_t kMaxSize = 4 * kMiB;
  return step.size >= std::min(get_excess_bytes(), kMaxSize) || step.record_count >= kMaxRecordCount;
}

auto PageEvictor::plan_page(BucketId id, const KeyRange& range, const EntryHashes* hashes,
                            uint64_t max_size) const -> std::optional<Plan> {
  const MetadataIndex::Bucket& bucket = index_.get_bucket(id);
  std::optional<Plan> plan;
  EntryKey end_key = range.last;
  if (range.first > range.last) return plan;
  for (const auto& [key, entry] : bucket.get_entries(range)) {
    const PageDescriptor part = PageDescriptor::describe_entry(key, entry.version, entry.location.size);
    const bool is_eligible = (hashes == nullptr || hashes->contains(part.digest)) &&
                             part.record_bytes <= store_.get_unit_size() && part.size <= max_size;
    if (plan && (!is_eligible || key > end_key || !can_merge(plan->page, part) ||
                 plan->page.size + part.size > max_size))
      break;
    if (!is_eligible) continue;
    if (plan) {
      plan->page.merge(part);
    } else {
      plan = {id, part};
      if (const auto page = bucket.pages.upper_bound(key); page != bucket.pages.end()) end_key = page->first;
    }
    plan->records.push_back({StoreKey::make(id, key), entry});
  }
  return plan;
}

// A page is rewritten only if it grows by half, which bounds the write amplification.
void PageEvictor::add_neighbors(Plan& plan, const Step& step) const {
  const MetadataIndex::Bucket& bucket = index_.get_bucket(plan.bucket);
  const auto try_add = [&](const PageDescriptor& first, const PageDescriptor& second,
                           std::vector<PageDescriptor>& pages) {
    const PageDescriptor& neighbor = &first == &plan.page ? second : first;
    const auto next_entry = bucket.entries.upper_bound(first.keys.last);
    if ((next_entry != bucket.entries.end() && next_entry->first < second.keys.first) ||
        neighbor.size > std::max<uint64_t>(2 * plan.page.size, 2 * kSectorSize) ||
        !can_merge(first, second) ||
        plan.page.get_sector_count() + neighbor.get_sector_count() > count_available_sectors())
      return false;
    plan.page.merge(neighbor);
    pages.push_back(neighbor);
    return true;
  };
  const auto is_taken = [&](const EntryKey& key) {
    return !step.plans.empty() && step.plans.back().bucket == plan.bucket &&
           step.plans.back().page.keys.contains(key);
  };
  auto next = bucket.pages.upper_bound(plan.page.keys.last);
  for (auto page = std::make_reverse_iterator(next); page != bucket.pages.rend(); ++page) {
    if (is_taken(page->first) || !try_add(page->second.descriptor, plan.page, plan.preceding_pages)) break;
  }
  while (next != bucket.pages.end() && try_add(plan.page, next->second.descriptor, plan.following_pages))
    ++next;
}

void PageEvictor::add_plan(Step& step, Plan plan) {
  if (!area_.allocate_sectors(plan.page)) return;
  step.size += plan.page.size;
  step.record_count += plan.records.size();
  step.plans.push_back(std::move(plan));
}

PageEvictor::Step PageEvictor::plan_next_buckets() {
  Step step;
  const auto& buckets = index_.get_buckets();
  // A bucket in which the previous step has ended is the only one that this step can visit twice.
  for (size_t count = 0; count < buckets.size() + (step.plans.empty() ? 1 : 0); ++count) {
    auto bucket = buckets.lower_bound(next_bucket_);
    if (bucket == buckets.end()) bucket = buckets.begin();
    if (std::exchange(next_bucket_, bucket->first) != bucket->first) next_key_ = {};
    while (StoreKey::is_object_bucket(next_bucket_.bucket)) {
      std::optional<Plan> plan = plan_page(next_bucket_, {next_key_});
      if (!plan) break;
      add_neighbors(*plan, step);
      next_key_ = plan->page.keys.last.get_successor();
      if (plan->page.get_sector_count() > count_available_sectors()) return step;
      add_plan(step, *std::move(plan));
      if (is_complete(step)) return step;
    }
    ++next_bucket_.bucket;
    next_key_ = {};
  }
  return step;
}

// On a full disk, a further sector for a page that has grown would leave another whole page in the log.
void PageEvictor::plan_promoted_range(Step& step, const MetadataStore::PromotedRange& range,
                                      const EntryHashes& hashes) {
  uint64_t sector_count = range.sector_count;
  for (const auto& [key, page] : index_.get_bucket(range.bucket).get_pages(range.keys))
    sector_count -= std::min(sector_count, page.descriptor.get_sector_count());
  KeyRange keys = range.keys;
  while (std::optional<Plan> plan =
             plan_page(range.bucket, keys, &hashes,
                       GYREFS_GUARD(promoted_range_size) ? sector_count * kSectorSize : kInfinity)) {
    sector_count -= plan->page.get_sector_count();
    keys.first = plan->page.keys.last.get_successor();
    add_plan(step, *std::move(plan));
  }
}

Task<bool> PageEvictor::write_page(Plan& plan, std::span<const std::optional<std::string>> values) {
  std::string bytes;
  for (size_t index = 0; index < values.size(); ++index) {
    const MetadataStore::LiveRecord& record = plan.records[index];
    const std::optional<std::string>& value = values[index];
    if (!value) co_return false;
    append_page_entry({record.key.get_entry_key(), record.entry.version, *value}, bytes);
  }
  for (const std::vector<PageDescriptor>* pages : {&plan.preceding_pages, &plan.following_pages}) {
    for (const PageDescriptor& page : *pages) {
      const PageHandle contents = co_await store_.read_page(plan.bucket, page);
      if (!contents) co_return false;
      environment_.count_event("probe_metadata_pages_merged");
      bytes.insert(pages == &plan.preceding_pages ? 0 : bytes.size(),
                   contents->bytes.get_view().substr(0, page.size));
    }
  }
  GYREFS_CHECK(bytes.size() == plan.page.size);
  plan.page.checksum = compute_crc32c(bytes.data(), bytes.size());
  environment_.metrics.get_counter("metadata_page_write_bytes") += bytes.size();
  co_return (co_await area_.write_page(plan.page, bytes)).ok();
}

Task<size_t> PageEvictor::run_step(Step step) {
  std::vector<MetadataStore::LiveRecord> records;
  for (const Plan& plan : step.plans) records.insert(records.end(), plan.records.begin(), plan.records.end());
  co_await store_.flush();
  const std::vector<std::optional<std::string>> values = co_await store_.read_values(records);
  std::vector<Task<bool>> writes;
  for (size_t offset = 0; Plan & plan : step.plans) {
    writes.push_back(write_page(plan, std::span(values).subspan(offset, plan.records.size())));
    offset += plan.records.size();
  }
  const std::vector<bool> is_written = co_await collect_all(environment_.runtime, std::move(writes));
  // After a failure of the disk, no record becomes durable any more.
  if (GYREFS_GUARD(page_durability)) (co_await disk_.sync()).IgnoreError();
  constexpr size_t kMaxRecordCountPerTurn = 1024;
  size_t stored_count = 0;
  size_t record_count = 0;
  for (size_t index = 0; index < step.plans.size(); ++index) {
    const Plan& plan = step.plans[index];
    record_count += plan.records.size();
    if (record_count > kMaxRecordCountPerTurn) {
      record_count = plan.records.size();
      co_await environment_.runtime.yield();
    }
    co_await store_.wait_for_space();
    if (is_written[index] && store_.store_page(plan.bucket, plan.page)) {
      ++stored_count;
    } else {
      environment_.count_event("probe_metadata_page_outdated");
      area_.release_sectors(plan.page.sectors);
    }
  }
  co_return stored_count;
}

// An attempt fails if an entry is written meanwhile. The last ones leave out such entries, so they cannot
// fail for ever. That splits a page, whose parts need more sectors than the promotion has freed.
Task<> PageEvictor::evict_promoted_ranges() {
  constexpr int kMaxUnsplitAttemptCount = 8;
  const std::vector<MetadataStore::PromotedRange> ranges = store_.get_promoted_ranges();
  EntryHashes hashes;
  int attempt_count = 0;
  for (bool is_finished = false; !is_finished;) {
    co_await area_.wait_for_releases();
    if (attempt_count++ < kMaxUnsplitAttemptCount) {
      hashes.clear();
      for (const MetadataStore::PromotedRange& range : ranges) {
        for (const auto& [key, entry] : index_.get_bucket(range.bucket).get_entries(range.keys))
          hashes.insert(hash_entry(key, entry.version));
      }
    }
    Step step;
    for (const MetadataStore::PromotedRange& range : ranges) plan_promoted_range(step, range, hashes);
    const size_t plan_count = step.plans.size();
    is_finished = plan_count == 0 || co_await run_step(std::move(step)) == plan_count;
  }
  store_.finish_promoted_ranges(ranges.size());
}

Task<> PageEvictor::run_evictions() {
  while (true) {
    if (!store_.get_promoted_ranges().empty()) {
      environment_.count_event("probe_promoted_range_evicted");
      co_await evict_promoted_ranges();
    }
    const bool is_needed = index_.get_resident_bytes() > store_.get_resident_limit();
    Step step = is_needed && count_available_sectors() > 0 ? plan_next_buckets() : Step();
    update_demand();
    if (!step.plans.empty()) {
      co_await run_step(std::move(step));
    } else if (store_.get_promoted_ranges().empty()) {
      co_await store_.get_log().get_progress_condition().wait();
    }
  }
}

}  // namespace gyrefs::block
