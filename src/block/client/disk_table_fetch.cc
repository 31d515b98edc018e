#include "block/client/disk_table_fetch.h"

#include <map>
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

// The number of block servers that have reported each instance id.
using InstanceCounts = std::map<uint64_t, size_t>;

Task<Status> fetch_and_count_instance(const Environment& environment, rpc::RpcClient& rpc, Address address,
                                      bool sends_table, InstanceCounts& instance_counts) {
  proto::FetchDiskTableRequest request;
  request.set_known_epoch(environment.disk_directory.get_table().epoch);
  if (sends_table && request.known_epoch() != 0)
    *request.mutable_known_table() = encode_disk_table(environment.disk_directory.get_committed_table());
  const auto reply = co_await rpc.call<proto::FetchDiskTableReply>(
      rpc::Peer{address}, request, {.timeout = LeaseTiming(environment.config).disk_table_poll_interval});
  if (!reply.ok()) co_return reply.status();
  if (reply->has_instance_id()) {
    ++instance_counts[reply->instance_id()];
    CO_RETURN_IF_ERROR(environment.disk_directory.adopt_instance_id(reply->instance_id()));
  }
  if (!reply->has_table()) co_return Status();
  CO_ASSIGN_OR_RETURN(const DiskTable table, decode_disk_table(reply->table()));
  environment.disk_directory.adopt_stored_table(table, environment.config);
  co_return Status();
}

}  // namespace

Task<Status> fetch_disk_table_from(const Environment& environment, rpc::RpcClient& rpc, Address address) {
  InstanceCounts instance_counts;
  co_return co_await fetch_and_count_instance(environment, rpc, address, /*sends_table=*/false,
                                              instance_counts);
}

Task<std::optional<uint64_t>> fetch_disk_table(const Environment& environment, rpc::RpcClient& rpc,
                                               uint64_t first_index, bool sends_table) {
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
  InstanceCounts instance_counts;
  std::vector<Task<Status>> calls;
  calls.reserve(addresses.size());
  for (const Address& address : addresses) {
    calls.push_back(fetch_and_count_instance(
        environment, rpc, address, sends_table && replica_addresses.contains(address), instance_counts));
  }
  co_await collect_all(environment.runtime, std::move(calls));
  size_t report_count = 0;
  for (const auto& [instance_id, count] : instance_counts) report_count += count;
  for (const auto& [instance_id, count] : instance_counts) {
    if (count > environment.config.fault_tolerance && 2 * count > report_count) co_return instance_id;
  }
  co_return std::nullopt;
}

}  // namespace gyrefs::block
