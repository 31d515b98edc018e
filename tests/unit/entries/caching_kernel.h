#pragma once

#include <deque>

#include "../fs/file_system_fixture.h"
#include "fake_kernel.h"
#include "fuse/entries/entry_tracker.h"

namespace gyrefs::fuse {

// A model of the kernel's caches of inodes and entries, and of the supervisor, on top of the MetadataCache
// and the EntryTracker of a simulated node. The test decides when a thread runs.
class CachingKernel final : public FakeKernel, private cluster::LeaseListener {
 public:
  // A request whose reply its thread has not applied.
  struct PendingRequest {
    Request request;
    // The value of attribute_version_ when the request was sent.
    uint64_t attribute_version = 0;
    std::optional<Reply> reply;
  };
  // A stat of the path `names`, which starts at the directory `node_id`.
  struct StatCall {
    bool has_reply() const { return pending != nullptr && pending->reply.has_value(); }

    uint32_t thread_id = 1;
    std::deque<std::string> names;
    NodeId node_id = FUSE_ROOT_ID;
    // The attributes of each directory on the path, and then those of the result.
    std::vector<fuse_attr> attributes;
    // The thread has checked the permissions of `node_id`.
    bool has_attributes = false;
    std::shared_ptr<PendingRequest> pending;
    // Set at the end of the call.
    std::optional<Status> status;
  };

  explicit CachingKernel(fs::TestNode& node);
  ~CachingKernel() override;

  bool invalidate_attributes(NodeId id) override;
  Task<> wait_until_reply_is_applied(fuse_in_header header) override;

  // Lets the thread of `call` apply a reply, use a cache or send a request.
  void run_thread_step(StatCall& call);
  // Invalidates the grants once after each end of the lease.
  void run_supervisor_step();
  // Drops the entry and the inode of `id`, as under memory pressure.
  void evict_inode(NodeId id);
  // Runs a RENAME after the lookups of its names, and moves the entry with its timeout.
  Status rename_entry(const Location& source, const Location& target);
  // Records an OPEN of `id`.
  void open_file(NodeId id);
  // Returns the copy with which chmod and unlink check the owner, whether it has expired or not.
  const fuse_attr& get_inode_attributes(NodeId id) const { return inodes_.at(id).attributes; }
  uint64_t get_request_count() const { return request_count_; }
  MetadataCache& get_metadata_cache() { return metadata_; }
  Request make_request(uint32_t opcode, uint32_t thread_id, NodeId id, std::string arguments = {});

  // Each delays the daemon: between its handler and MetadataCache::prepare_reply, and between that and the
  // write of the reply. The second one represents a pause, so only one thread may use it.
  Duration handler_delay{};
  Duration write_delay{};

 private:
  struct Inode {
    fuse_attr attributes{};
    TimePoint expiry_time = TimePoint::min();
    // The value of attribute_version_ at the last update or invalidation.
    uint64_t version = 0;
    uint64_t lookup_count = 0;
  };
  struct Entry {
    NodeId node_id = 0;
    TimePoint expiry_time;
  };

  void set_lease_end(TimePoint end) override;
  Task<> end_lease() override;
  void send_request(StatCall& call, uint32_t opcode, std::string name = {});
  Task<> serve_request(std::shared_ptr<PendingRequest> pending);
  Task<Reply> handle_getattr(const Request& request);
  void apply_reply(StatCall& call);
  void update_inode(NodeId id, const fuse_attr& attributes, TimePoint expiry_time, uint64_t request_version);
  TimePoint get_expiry_time(uint64_t seconds, uint32_t nanoseconds) const;

  fs::TestNode& node_;
  const Environment environment_ = node_.get_process().get_environment();
  const std::shared_ptr<SharedState> shared_state_ = SharedState::create().value();
  bool is_invalidation_due_ = false;
  std::map<NodeId, Inode> inodes_{{FUSE_ROOT_ID, {}}};
  absl::flat_hash_map<Location, Entry> entries_;
  std::set<uint64_t> pending_request_ids_;
  uint64_t attribute_version_ = 0;
  uint64_t request_count_ = 0;
  NodeTable table_{environment_.metrics};
  OpenFileTable files_{*shared_state_};
  BlockingThreadPool pool_{environment_};
  CallTracker calls_{environment_, pool_, {}, {}};
  KernelCache cache_{environment_, table_, *this};
  AgentLauncher launcher_{environment_.runtime, {}, kDevice, [] {}};
  MetadataCache metadata_{environment_, node_.get_node(), table_, files_, *this, *shared_state_, 38};
  EntryTracker tracker_{environment_,
                        node_.get_node(),
                        table_,
                        calls_,
                        cache_,
                        launcher_,
                        [](fs::FileHandle, const std::shared_ptr<Event>&) {},
                        &metadata_};
  TaskGroup tasks_{environment_.tasks};
};

}  // namespace gyrefs::fuse
