#include "block/client/disk_table_fetch.h"

#include <set>

#include "base/timeouts.h"
#include "block/disk_peer.h"
#include "block/disk_table_codec.h"
#include "block/placement.h"
#include "runtime/combinators.h"

namespace gyrefs::block {
namespace {

// From each of the table and the configuration.
constexpr size_t kSampledServerCount = 6;

}  // namespace

Task<Status> fetch_disk_table_from(const Environment& environment, rpc::RpcClient& rpc, Address address,
                                   bool sends_table) {
  proto::FetchDiskTableRequest request;
  request.set_known_epoch(environment.disk_directory.get_table().epoch);
  if (sends_table && request.known_epoch() != 0)
    *request.mutable_known_table() = encode_disk_table(environment.disk_directory.get_committed_table());
  const auto reply = co_await rpc.call<proto::FetchDiskTableReply>(
      rpc::Peer{address}, request, {.timeout = LeaseTiming(environment.config).disk_table_poll_interval});
  if (!reply.ok() || !reply->has_table()) co_return reply.status();
  CO_ASSIGN_OR_RETURN(const DiskTable table, decode_disk_table(reply->table()));
  environment.disk_directory.adopt_stored_table(table, environment.config);
  co_return Status();
}

Task<> fetch_disk_table(const Environment& environment, rpc::RpcClient& rpc, uint64_t first_index,
                        bool sends_table) {
  const DiskTable& table = environment.disk_directory.get_table();
  std::set<Address> addresses;
  const Placement placement(environment.config);
  for (const ReplicaSlot& slot :
       placement.get_group(table, placement.get_set(table, KeySpace::kClusterRecord, 0)).slots) {
    addresses.insert(get_disk_peer(environment, slot.disk).address);
  }
  const std::set<Address> replica_addresses = addresses;
  const auto add_sample = [&](const auto& servers) {
    for (size_t count = 0; count < std::min(kSampledServerCount, servers.size()); ++count)
      addresses.insert(servers[(first_index + count) % servers.size()].address);
  };
  add_sample(table.entries);
  add_sample(environment.config.block_servers);
  addresses.erase(Address());
  std::vector<Task<Status>> calls;
  calls.reserve(addresses.size());
  for (const Address& address : addresses) {
    calls.push_back(
        fetch_disk_table_from(environment, rpc, address, sends_table && replica_addresses.contains(address)));
  }
  co_await collect_all(environment.runtime, std::move(calls));
}

}  // namespace gyrefs::block
