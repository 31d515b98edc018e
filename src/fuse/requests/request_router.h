#pragma once

#include "fuse/entries/lookup_requests.h"
#include "fuse/requests/attribute_requests.h"
#include "fuse/requests/data_requests.h"
#include "fuse/requests/extension_watchdog.h"
#include "fuse/requests/namespace_requests.h"
#include "fuse/requests/page_read_requests.h"

namespace gyrefs::fuse {

// Owns the handlers in *_requests.h, and selects the one for each request.
class RequestRouter {
 public:
  RequestRouter(const SessionContext& context, SharedState& shared_state, RequestLimit limit);

  // Handles FORGET and INTERRUPT, which get no reply. Returns false for any other request.
  bool handle_one_way_request(const Request& request);
  // Waits for what the kernel's retry of a call needs. Called once for a request, before handle_request.
  Task<> prepare_request(const Request& request);
  Task<Reply> handle_request(Request& request);
  // For a `reply` of handle_request to a LOOKUP or GETATTR that is not sent.
  void discard_reply(const Request& request, const Reply& reply);
  // Ends the waits that have no deadline.
  void shut_down();

  OpenRequests& get_opens() { return opens_; }
  DataRequests& get_data() { return data_; }
  PageReadRequests& get_page_reads() { return page_reads_; }

 private:
  Task<Reply> route_request(Request& request);
  void forget_node(NodeId id, uint64_t count);

  SessionContext context_;
  LockRequests locks_{context_};
  OpenRequests opens_{context_, locks_};
  LookupRequests lookups_{context_, opens_};
  RenameSerializer renames_{context_};
  NamespaceRequests names_{context_, opens_, renames_};
  AttributeRequests attributes_{context_};
  FileReopener reopener_{context_};
  ExtensionWatchdog watchdog_{context_};
  DataRequests data_;
  PageReadRequests page_reads_;
};

}  // namespace gyrefs::fuse
