#pragma once

#include <absl/container/flat_hash_map.h>
#include <absl/functional/function_ref.h>
#include <sys/uio.h>

#include <array>
#include <atomic>
#include <map>
#include <memory>
#include <span>
#include <vector>

#include "base/range.h"
#include "base/types.h"
#include "cluster/cluster_view.h"
#include "fuse/channel/request.h"

namespace gyrefs::fuse {

// The first bytes of a request, which are the whole of a READ.
struct RequestPrefix {
  // Only reads that fill the page cache lack a lock owner.
  bool is_page_read() const {
    return header.opcode == FUSE_READ && read.size > 0 && (read.read_flags & FUSE_READ_LOCKOWNER) == 0;
  }

  fuse_in_header header{};
  fuse_read_in read{};
};

// An unanswered READ, whose pages are locked.
struct PageRead {
  uint64_t unique = 0;
  uint64_t node_id = 0;
  Range range;
  // The daemon has yet to check its lease for this READ, so its pages stay invalid while there is no lease.
  bool awaits_lease_check = false;
};

struct RegisteredNode {
  uint64_t id = 0;
  // Its inode if record_short_page has been called for it, or 0.
  InodeId short_page_inode = 0;
  // From record_cached_pages. They only divide the work of an invalidation.
  uint64_t cached_size = 0;
  uint64_t cached_end = 0;
};

// The record of one request in shared memory. The kernel itself writes it, so it is complete even if the
// reader stops as its system call returns.
class RequestSlot {
 public:
  // Brackets the time from before the last lease check of a page READ until the write of its reply.
  void set_replying(bool is_replying) { state_ = is_replying ? State::kReplying : State::kWaiting; }

 private:
  friend class SharedState;
  enum class State : uint8_t { kFree, kReceiving, kWaiting, kReplying };

  RequestPrefix load_prefix() const;

  std::atomic<State> state_;
  RequestPrefix prefix_;
};

// The memory that a daemon shares with its supervisor. It has no lock, because either process may stop at any
// instruction. Thread-safe, except as noted. docs/internals/supervisor.md has the protocol.
class SharedState : public std::enable_shared_from_this<SharedState> {
 public:
  // The lease has ended at first.
  static Result<std::shared_ptr<SharedState>> create();
  // Takes ownership of `descriptor`, which comes from get_descriptor.
  static Result<std::shared_ptr<SharedState>> attach(int descriptor);
  SharedState(const SharedState&) = delete;
  SharedState& operator=(const SharedState&) = delete;
  ~SharedState();

  int get_descriptor() const { return descriptor_; }

  // The time until which the kernel may use its caches.
  TimePoint get_lease_end() const;
  void set_lease_end(TimePoint end);

  // Lists a request until its destruction. The daemon's event loop only.
  class RequestEntry {
   public:
    RequestEntry(SharedState& state, uint64_t unique);
    RequestEntry(const RequestEntry&) = delete;
    RequestEntry& operator=(const RequestEntry&) = delete;
    ~RequestEntry();

    // Marks a change, which can take effect after the daemon's death, but not after `deadline`.
    void set_change_deadline(TimePoint deadline);
    // As in list_requests.
    TimePoint get_failure_time() const;
    // Keeps the request listed after the destruction of this object.
    void leave_to_supervisor() { is_left_to_supervisor_ = true; }

   private:
    SharedState& state_;
    const size_t index_;
    bool is_left_to_supervisor_ = false;
  };
  // Returns the unique ids of the listed requests, by the time from which they can be failed without a later
  // effect. That is TimePoint::min() for all but the changes.
  std::multimap<TimePoint, uint64_t> list_requests() const;

  // Records the node's current incarnation. The daemon's event loop only.
  void record_lease_holder(cluster::LeaseHolder holder);
  // Returns the last one. If the daemon died while it recorded that, the result identifies no lease.
  cluster::LeaseHolder get_lease_holder() const;
  // Returns the last kMaxIncarnationCount recorded incarnations.
  std::vector<Incarnation> list_incarnations() const;

  // Records that the kernel may cache pages of `node_id`. The daemon's event loop only.
  void register_node(uint64_t node_id);
  void unregister_node(uint64_t node_id);
  // Precedes the last lease check of a READ that fills a page with zeros after the end of `inode`. The
  // daemon's event loop only.
  void record_short_page(uint64_t node_id, InodeId inode);
  // The kernel has about `size` bytes of `node_id`, below the offset `end`. The daemon's event loop only.
  void record_cached_pages(uint64_t node_id, uint64_t size, uint64_t end);
  std::vector<RegisteredNode> list_nodes() const;

  // Records that the kernel may have attributes of `node_id` with a timeout. Returns false if the table is
  // full. The daemon's event loop only.
  bool try_to_register_attributes(uint64_t node_id);
  void unregister_attributes(uint64_t node_id);
  std::vector<uint64_t> list_nodes_with_attributes() const;
  // Returns a reply that refers to the only shared copy of `entry`, so that clear_entry_timeouts affects it
  // until it is sent. The daemon's event loop only.
  Reply share_entry_reply(const fuse_entry_out& entry);
  void clear_entry_timeouts();

  // Called before the node ids are listed, and after each of them has got kSizeMarker.
  void count_marker_step();
  // lseek(SEEK_END) returns the cached size after the reply to its GETATTR, so that reply and the write of
  // kSizeMarker must be `margin` apart. Each side records its intent, and then checks the other's.
  // Returns false if the reply to `unique` may not be written now. The daemon's event loop only.
  bool try_begin_seek_reply(uint64_t unique, Duration margin);
  // Returns the time from which kSizeMarker may be written, once the reply of get_last_seek is written or
  // has failed.
  TimePoint get_earliest_marker_time() const;
  // Returns the unique id of the last successful try_begin_seek_reply call, or 0.
  uint64_t get_last_seek() const;
  // Returns false if the lease has been renewed.
  bool try_begin_marker_write();
  // Returns the node ids that may have got kSizeMarker since the last call. The daemon's event loop only.
  std::vector<uint64_t> take_marked_nodes();

  // For the daemon: reads a request from `device` into `message`, and returns its size. For a page READ,
  // `slot` receives its record, which must exist until the reply has been written.
  Result<size_t> receive_request(int device, std::span<char> message, std::shared_ptr<RequestSlot>& slot);
  // Like receive_request, for the backlog. The daemon's event loop only. Fails with EAGAIN if it is empty.
  Result<size_t> receive_forwarded_request(std::span<char> message, std::shared_ptr<RequestSlot>& slot);
  // For the supervisor: moves one request from `device` to the backlog, through `buffer`. Fails with the
  // error of read(2).
  Status forward_request(int device, std::span<char> buffer);
  // Returns the unique id of the request that a supervisor was forwarding when it died, or 0.
  uint64_t take_lost_request();

  // Returns the page READs that have left the kernel's queue and may be unanswered.
  std::vector<PageRead> list_page_reads() const;

 private:
  struct Layout;
  // Reads one request into the vectors, like readv(2).
  using ReadFunction = absl::FunctionRef<ssize_t(std::span<const iovec>)>;

  SharedState(int descriptor, Layout* layout) : descriptor_(descriptor), layout_(layout) {}

  RequestSlot& acquire_slot();
  Result<size_t> record_request(ReadFunction read, std::span<char> message,
                                std::shared_ptr<RequestSlot>& slot);
  // Calls `read` with the prefix going to `slot`, and completes `message` from there.
  static Result<size_t> read_through_slot(ReadFunction read, std::span<char> message, RequestSlot& slot);

  const int descriptor_;
  Layout* const layout_;
  // The other members are private to the daemon.
  absl::flat_hash_map<uint64_t, size_t> node_indexes_;
  std::vector<size_t> free_node_indexes_;
  absl::flat_hash_map<uint64_t, size_t> attribute_indexes_;
  std::vector<size_t> free_attribute_indexes_;
  std::vector<size_t> free_request_indexes_;
  uint64_t known_marker_step_count_ = 0;
  std::vector<uint64_t> unregistered_marked_nodes_;
};

}  // namespace gyrefs::fuse
