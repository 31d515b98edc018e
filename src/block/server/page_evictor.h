#pragma once

#include "block/server/metadata_store.h"

namespace gyrefs::block {

// Moves resident entries of objects from the disk log into pages, while they exceed the store's limit. It
// visits the buckets in turn. It also tells the PageArea how many sectors it needs.
class PageEvictor {
 public:
  PageEvictor(const Environment& environment, Disk& disk, MetadataStore& store);

 private:
  using EntryHashes = absl::btree_set<uint64_t>;
  // A page that is not written yet. In key order it has `preceding_pages`, `records` and `following_pages`.
  struct Plan {
    BucketId bucket;
    PageDescriptor page;
    std::vector<MetadataStore::LiveRecord> records{};
    // Nearest first.
    std::vector<PageDescriptor> preceding_pages{};
    std::vector<PageDescriptor> following_pages{};
  };
  // The plans that share one sync.
  struct Step {
    std::vector<Plan> plans;
    uint64_t size = 0;
    uint64_t record_count = 0;
  };

  // Returns the resident bytes above three quarters of their limit, which one step tries to evict.
  uint64_t get_excess_bytes() const;
  void update_demand();
  // Returns the spare sectors that no promoted range needs.
  uint64_t count_available_sectors() const;
  uint64_t get_page_size() const;
  bool can_merge(const PageDescriptor& first, const PageDescriptor& second) const;
  bool is_complete(const Step& step) const;
  // Returns the next page of the entries in `range`, of at most `max_size` bytes. Given `hashes`, it takes
  // only entries with one of them.
  std::optional<Plan> plan_page(BucketId id, const KeyRange& range, const EntryHashes* hashes = nullptr,
                                uint64_t max_size = kInfinity) const;
  // Adds the adjacent pages that are not much larger, and that no plan of `step` has.
  void add_neighbors(Plan& plan, const Step& step) const;
  // Does nothing if the quota has no sectors for `plan`.
  void add_plan(Step& step, Plan plan);
  Step plan_next_buckets();
  // Adds the pages that fit into the sectors which the promotion of `range` has freed.
  void plan_promoted_range(Step& step, const MetadataStore::PromotedRange& range, const EntryHashes& hashes);

  // `values` are those of plan.records. Returns false if one of the parts is gone.
  Task<bool> write_page(Plan& plan, std::span<const std::optional<std::string>> values);
  // Returns the number of pages that were stored. The others had changed meanwhile.
  Task<size_t> run_step(Step step);
  Task<> evict_promoted_ranges();
  Task<> run_evictions();

  Environment environment_;
  Disk& disk_;
  MetadataStore& store_;
  const MetadataIndex& index_;
  PageArea& area_;
  BucketId next_bucket_;
  EntryKey next_key_;
  TaskGroup tasks_;
};

}  // namespace gyrefs::block
