#pragma once

#include <map>

#include "base/range_set.h"
#include "block/placement.h"
#include "simulator/simulator.h"

namespace gyrefs::storage {

// A VersionedStore with random delays, for coroutines of the simulator's driver. A cancelled write or
// deletion stays in doubt, and takes effect at a random later read of its key, or never.
class MemoryStore final : public block::VersionedStore {
 public:
  struct RequestCounts {
    uint64_t read_count = 0;
    uint64_t write_count = 0;
    uint64_t erase_count = 0;

    uint64_t get_total() const { return read_count + write_count + erase_count; }
  };

  explicit MemoryStore(Simulator& simulator) : simulator_(simulator) {}

  Task<block::VersionedValue> read(block::BlockKey key) override;
  Task<> write(block::BlockKey key, block::Version version, std::string value) override;
  Task<> erase(block::KeySpace space, uint64_t owner, std::vector<Range> indexes) override;
  // Includes the keys of writes in doubt.
  Task<std::vector<block::BlockKey>> list_keys(block::KeySpace space) override;
  std::optional<block::MetadataReservation> try_reserve_space(
      block::MetadataUse use, std::span<const block::SpaceDemand> demands) override;
  Task<Status> request_credit(block::MetadataUse, std::span<const block::SpaceDemand>) override {
    co_return make_error(ClusterError::kUnavailable);
  }
  Task<> erase_reservations(block::ReservationKind, std::vector<Range>) override { co_return; }
  bool is_congested() const override { return is_congested_; }
  uint64_t get_step_size() const override { return step_size_; }
  uint32_t get_set_count() const override { return set_count_; }
  bool accepts_pages(block::KeySpace space, uint64_t owner) const override {
    return !page_filter_ || page_filter_(block::get_replica_set(space, owner, set_count_));
  }

  void set_set_count(uint32_t set_count) { set_count_ = set_count; }
  void set_step_size(uint64_t step_size) { step_size_ = step_size; }
  // Decides accepts_pages for each replica set.
  void set_page_filter(std::function<bool(block::ReplicaSetId)> filter) { page_filter_ = std::move(filter); }
  // Makes the store congested, and refuses each reservation with `refusal_probability`.
  void set_congestion(uint64_t step_size, double refusal_probability) {
    is_congested_ = true;
    step_size_ = step_size;
    refusal_probability_ = refusal_probability;
  }
  // Every request then takes exactly `latency`.
  void set_fixed_latency(Duration latency) { fixed_latency_ = latency; }
  // Called at the start of each write. If it returns false, the write stays in doubt and never returns.
  void set_write_filter(std::function<bool(block::BlockKey)> filter) { write_filter_ = std::move(filter); }
  void set_surface_probability(double probability) { surface_probability_ = probability; }

  RequestCounts& get_counts(block::KeySpace space) { return counts_[space]; }
  std::map<block::BlockKey, block::VersionedValue>& get_blocks() { return blocks_; }
  // Descriptions of the requests that broke the contract of VersionedStore.
  const std::vector<std::string>& get_violations() const { return violations_; }

 private:
  using Owner = std::pair<block::KeySpace, uint64_t>;

  // Waits for one direction of a round trip.
  WaitOperation wait_for_transfer();
  bool is_deleted(block::BlockKey key);
  void apply_write(block::BlockKey key, block::VersionedValue value);
  void apply_erase(Owner owner, Range indexes);

  Simulator& simulator_;
  std::optional<Duration> fixed_latency_;
  std::function<bool(block::BlockKey)> write_filter_;
  std::function<bool(block::ReplicaSetId)> page_filter_;
  uint32_t set_count_ = 1;
  double surface_probability_ = 0.3;
  bool is_congested_ = false;
  uint64_t step_size_ = kGiB;
  double refusal_probability_ = 0;
  std::map<block::KeySpace, RequestCounts> counts_;
  std::vector<std::string> violations_;

  std::map<block::BlockKey, block::VersionedValue> blocks_;
  std::map<Owner, RangeSet> deleted_indexes_;
  std::map<block::BlockKey, std::map<block::Version, std::string>> writes_in_doubt_;
  std::map<Owner, RangeSet> deletions_in_doubt_;
};

}  // namespace gyrefs::storage
