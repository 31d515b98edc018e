#pragma once

#include "rpc/rpc_client.h"

namespace gyrefs::block {

// Returns the number of sectors in the data area of a disk of `disk_size` bytes.
uint64_t get_data_sector_count(uint64_t disk_size);

// Reads and writes the data areas of the block servers. Each call is one attempt with a bounded duration.
// Sector numbers are relative to the data area.
class BlockClient {
 public:
  static constexpr uint64_t kMaxRequestSectors = 1024;

  BlockClient(const Environment& environment, rpc::RpcClient& rpc);

  // Succeeds once `data` is durable. After a failure, the write may be in flight until drain_writes returns.
  // Passing the `checksum_seed` with which all sectors of `data` are valid saves a pass over them.
  Task<Status> write_sectors(DiskId disk, uint64_t first_sector, Buffer data,
                             std::optional<uint32_t> checksum_seed = std::nullopt);
  // `use_cache` allows an answer from the block server's read cache, which only the sectors' own checksums
  // protect in transit. Without it, an invalid sector is invalid on the disk.
  Task<Result<Buffer>> read_sectors(DiskId disk, uint64_t first_sector, uint64_t sector_count,
                                    bool use_cache = true);
  // Returns once no earlier write of this client can reach `disk`. Waits for as long as the disk is down and
  // not removed.
  Task<> drain_writes(DiskId disk);

 private:
  template <typename Request>
  Task<Status> call_server(DiskId disk, const Request& request, rpc::CallOptions options);
  // Returns an error once the DiskDirectory shows `disk` out of service.
  Task<Status> wait_until_hung(DiskId disk);

  Environment environment_;
  rpc::RpcClient& rpc_;
};

}  // namespace gyrefs::block
