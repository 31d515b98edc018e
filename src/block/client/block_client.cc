#include "block/client/block_client.h"

#include "block/disk_layout.h"
#include "block/disk_peer.h"
#include "proto/block.pb.h"
#include "runtime/backoff.h"
#include "runtime/combinators.h"

namespace gyrefs::block {

uint64_t get_data_sector_count(uint64_t disk_size) { return DiskLayout(disk_size).data_sector_count; }

BlockClient::BlockClient(const Environment& environment, rpc::RpcClient& rpc)
    : environment_(environment), rpc_(rpc) {}

// The duration of a call depends on the load, so only the state of the disk can tell that it will not end.
Task<Status> BlockClient::wait_until_hung(DiskId disk) {
  do {
    co_await environment_.runtime.sleep_for(kDiskStatePollInterval);
  } while (!environment_.disk_directory.is_unavailable(disk));
  environment_.count_event("probe_disk_call_abandoned");
  co_return make_error(ETIMEDOUT, fmt::format("disk {} is out of service", disk));
}

template <typename Request>
Task<Status> BlockClient::call_server(DiskId disk, const Request& request, rpc::CallOptions options) {
  co_return (
      co_await rpc_.call<proto::SectorsReply>(get_disk_peer(environment_, disk), request, std::move(options)))
      .status();
}

Task<Status> BlockClient::write_sectors(DiskId disk, uint64_t first_sector, Buffer data,
                                        std::optional<uint32_t> checksum_seed) {
  proto::WriteSectorsRequest request;
  request.set_first_sector(first_sector);
  environment_.metrics.get_counter("disk_write_bytes") += data.size();
  // As for a small read, the control lane saves the hops between threads.
  constexpr uint64_t kMaxControlWriteSize = 32 * kKiB;
  const Lane lane = data.size() <= kMaxControlWriteSize ? Lane::kControl : Lane::kBulk;
  rpc::CallOptions options{.lane = lane, .payload = {std::move(data)}};
  if (checksum_seed) options.payload_check = {PayloadCheck::Kind::kSectorChecksums, *checksum_seed};
  co_return co_await run_until_first(environment_.runtime, call_server(disk, request, std::move(options)),
                                     wait_until_hung(disk));
}

Task<Result<Buffer>> BlockClient::read_sectors(DiskId disk, uint64_t first_sector, uint64_t sector_count,
                                               bool use_cache) {
  proto::ReadSectorsRequest request;
  request.set_first_sector(first_sector);
  request.set_sector_count(sector_count);
  request.set_use_cache(use_cache);
  Buffer sectors;
  // The control lane saves four hops between threads, which are most of the latency of a small read.
  constexpr uint64_t kMaxControlSectorCount = 2;
  const Lane lane = sector_count <= kMaxControlSectorCount ? Lane::kControl : Lane::kBulk;
  CO_RETURN_IF_ERROR(co_await run_until_first(
      environment_.runtime, call_server(disk, request, {.lane = lane, .reply_payload = &sectors}),
      wait_until_hung(disk)));
  if (sectors.size() != sector_count * kSectorSize) {
    co_return make_error(
        EIO, fmt::format("disk {} returned {} bytes for {} sectors", disk, sectors.size(), sector_count));
  }
  environment_.metrics.get_counter("disk_read_bytes") += sectors.size();
  co_return sectors;
}

Task<> BlockClient::drain_writes(DiskId disk) {
  Backoff backoff(environment_.runtime, kPeerRetry);
  for (const Lane lane : {Lane::kControl, Lane::kBulk}) {
    while (!(co_await rpc_.drain(get_disk_peer(environment_, disk).address, lane)).ok()) {
      const std::vector<DiskEntry>& entries = environment_.disk_directory.get_table().entries;
      if (disk < entries.size() && entries[disk].phase == DiskPhase::kRemoved) co_return;
      co_await backoff.wait_for_retry();
    }
  }
}

}  // namespace gyrefs::block
