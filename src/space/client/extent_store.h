#pragma once

#include <functional>
#include <span>

#include "cluster/membership.h"
#include "space/client/space_demand.h"
#include "space/extent.h"

namespace gyrefs::space {

struct SpaceUsage {
  // Both in usable bytes, after redundancy. Space that nodes have reserved but not written counts as free.
  uint64_t total_bytes = 0;
  uint64_t free_bytes = 0;
};

// A node's access to file data: allocation, erasure coding, checksums and the data cache.
//
// The node reserves regions from the SpaceManager and allocates within them without messages. What a region
// keeps when it is released is decided by the write ring of the node's recovery log (I10): an extent is in
// use if a durable record names it. Every extent from write is passed to either commit or discard.
class ExtentStore {
 public:
  // `reclaim_space` is called when the cluster is short of space, and returns once this node has freed what
  // it can free promptly.
  ExtentStore(const Environment& environment, cluster::Membership& membership, rpc::RpcServer& server,
              std::function<Task<>()> reclaim_space);
  ~ExtentStore();

  // Writes `data` durably, with full redundancy, and returns its extents in order. Retries on other disks
  // until it succeeds. Fails with ENOSPC: after reclamation across the cluster, or, without
  // `wait_for_space`, as soon as the space manager has none or does not answer promptly. A write that takes
  // preallocated space may omit its last partial row, so that its padding stays within what the
  // preallocation has paid for. A write that still waits for space after `call_deadline` fails with EIO.
  // With `is_speculative`, the first refusal gives ENOSPC, without a reclamation. For `queue_time`, see
  // SpaceDemand.
  Task<Result<std::vector<Extent>>> write(Buffer data, bool wait_for_space = true,
                                          PreallocationCheck check = {},
                                          TimePoint call_deadline = TimePoint::max(),
                                          bool is_speculative = false,
                                          TimePoint queue_time = TimePoint::max());
  // Like a speculative write, but sets `allocated` once it has its space. It then fails only if a disk fails,
  // and no space is left for the repetition.
  Task<Result<std::vector<Extent>>> write_behind(Buffer data, Event& allocated);
  // Succeeds if this node has, or can reserve, `size` unwritten bytes. Sends no message in the common case.
  Task<Status> ensure_space(uint64_t size, PreallocationCheck check = {}, bool is_speculative = false);
  // Durably keeps `size` bytes free for writes whose PreallocationCheck covers them, until the result is
  // freed. It holds no data, and is committed or discarded like the result of write. Fails with ENOSPC.
  // With `allows_overdraft`, for a caller that frees as much, it may overdraw the balance.
  Task<Result<Extent>> preallocate(uint64_t size, bool allows_overdraft = false);
  // A record that names `extents` is durable.
  void commit(std::span<const Extent> extents);
  // No record names `extents`, and none will.
  void discard(std::span<const Extent> extents);
  // Returns the committed extents of the regions that this node has not released, for RecoveryLog::trim.
  std::string make_snapshot() const;
  // Releases every region. Used before leaving the cluster.
  Task<> release_regions();

  // Returns verified bytes, from the cache, the data shards, or by reconstruction. Waits while too many disks
  // are unreachable. Fails with kExtentFreed if the extent has been freed, and with EIO if it is lost.
  Task<Result<BufferList>> read(Extent extent);
  // Returns an event that is set when any read of this node next lacks shards, and has to wait for disks.
  std::shared_ptr<Event> get_next_read_stall() const;
  // Starts reading `extent` into the cache, unless too much is in flight already.
  void prefetch(Extent extent);
  // Starts fetching the layouts that reads of `extents` will need.
  void prefetch_layouts(std::span<const Extent> extents);

  // Durably frees `extents`, to which no durable metadata refers any more. Idempotent. Never fails.
  Task<> free(std::vector<Extent> extents);
  // Releases the regions of the fenced incarnation `owner`, keeping the extents in `snapshot` (from its
  // make_snapshot, or empty) and in `logged_extents`, or all bytes if `snapshot` is lost. Idempotent.
  Task<> release_regions_of(Incarnation owner, std::optional<std::string> snapshot,
                            std::vector<Extent> logged_extents);

  Task<SpaceUsage> get_usage();

 private:
  struct Components;
  std::unique_ptr<Components> components_;
};

}  // namespace gyrefs::space
