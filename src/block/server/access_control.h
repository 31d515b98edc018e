#pragma once

#include "base/timeouts.h"
#include "block/fence_table.h"
#include "block/lease.h"
#include "block/server/metadata_store.h"
#include "rpc/rpc_server.h"

namespace gyrefs::block {

// The fence table and the lease of a block server.
class AccessControl {
 public:
  static const StoreKey kFenceTableKey;

  // While it exists, apply_fence_table does not return for a table that fences its caller.
  class AcceptedWrite : public ListHook {
   public:
    AcceptedWrite(AccessControl& access, Incarnation caller, bool is_background = false);
    ~AcceptedWrite();
    Incarnation get_caller() const { return caller_; }
    bool is_background() const { return is_background_; }

   private:
    AccessControl& access_;
    Incarnation caller_;
    bool is_background_;
  };

  AccessControl(const Environment& environment, MetadataStore& store)
      : environment_(environment), store_(store) {}

  Task<> load_fence_table();
  void store_fence_table();
  Task<> apply_fence_table(FenceTable table);
  // The next fence table removes that verdict.
  Task<> store_outdated_verdict();
  bool has_outdated_verdict() const { return has_outdated_verdict_; }
  const FenceTable& get_fence_table() const { return table_; }
  Epoch get_fence_epoch() const { return applied_table_.epoch; }
  const DiskStamp& get_durable_stamp() const { return applied_table_.stamp; }
  void extend_lease(TimePoint deadline);
  bool has_lease() const { return lease_.is_valid(); }
  bool has_had_lease() const { return has_had_lease_; }
  Duration get_remaining_lease_time() const { return std::max(lease_.get_remaining_time(), 0ns); }

  // No node waits for the background writes of the data mover.
  bool has_foreground_writes() const {
    return std::ranges::any_of(accepted_writes_,
                               [](const AcceptedWrite& write) { return !write.is_background(); });
  }
  // The first check of a request. Waits briefly if the server has no lease and the caller is not fenced.
  Task<Status> admit_caller(const rpc::CallContext& context);
  // Called without a suspension before a write is submitted, and again before any reply.
  Status check_access(Incarnation caller) const;

 private:
  Environment environment_;
  MetadataStore& store_;
  FenceTable table_;
  // The last table that is durable and drained.
  FenceTable applied_table_;
  Lease lease_{environment_.runtime};
  bool has_had_lease_ = false;
  bool has_outdated_verdict_ = false;
  Condition lease_extended_;
  IntrusiveList<AcceptedWrite> accepted_writes_;
  Condition write_finished_;
};

}  // namespace gyrefs::block
