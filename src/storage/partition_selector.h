#pragma once

#include "storage/tree.h"

namespace gyrefs::storage {

block::SpaceDemand make_space_demand(ObjectId id, Partition partition, uint64_t byte_count);

// Decides how many partitions an object has, and which of them gets the pages that its tree changes.
// See docs/internals/object-partitions.md.
class PartitionSelector {
 public:
  PartitionSelector(ObjectContext& context, ObjectId id, Tree& tree, Partition last_partition)
      : context_(context), id_(id), tree_(tree), last_partition_(last_partition) {}

  Partition get_last_partition() const { return last_partition_; }
  bool is_partitioned() const { return last_partition_ != kHomePartition; }
  // Adds the partitions that the size of the tree calls for. Called between a snapshot and the write of its
  // root block, so a stored root block lists each partition before it gets a page.
  void add_partitions();

  // Returns the partition for the next change, or nullopt if the change has to be deferred. The mutable pages
  // of the tree are all in one partition, which is the one in which they may grow.
  std::optional<Partition> select_partition() const;
  bool accepts_pages(Partition partition) const;

  // The partitions share VersionedStore::get_step_size(), because several of them can be on one disk.
  uint64_t get_step_size() const { return context_.store.get_step_size() / (last_partition_ + 1); }
  struct Step {
    // The bytes of changed pages after which the step ends.
    uint64_t size = 0;
    block::MetadataReservation reservation;
  };
  // Directs the pages of a step to a partition. If no partition grants its reservation at the first request,
  // each page stays in its own. The remaining operations have `byte_count` bytes.
  Task<Step> reserve_step(size_t operation_count, uint64_t byte_count);

 private:
  // Returns all partitions, in the order in which they are tried.
  std::vector<Partition> list_candidates() const;

  ObjectContext& context_;
  ObjectId id_;
  Tree& tree_;
  Partition last_partition_;
};

}  // namespace gyrefs::storage
