#pragma once

#include "base/disk_table.h"
#include "base/result.h"
#include "proto/cluster.pb.h"

namespace gyrefs::block {

proto::ClusterDiskEntry encode_disk_entry(const DiskEntry& entry);
proto::ClusterDiskTable encode_disk_table(const DiskTable& table);
// Each fails with EINVAL if a field is out of range.
Result<DiskEntry> decode_disk_entry(const proto::ClusterDiskEntry& message);
Result<DiskTable> decode_disk_table(const proto::ClusterDiskTable& message);

}  // namespace gyrefs::block
