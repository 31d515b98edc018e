#pragma once

#include <functional>
#include <set>
#include <string>
#include <vector>

#include "base/range.h"
#include "rpc/rpc_server.h"

namespace gyrefs::fsck {

struct DamagedFile {
  enum class Kind : uint8_t {
    // Reads of `ranges` give EIO.
    kLostRanges,
    // Nothing can be read until the file is truncated to size 0. A directory may lack entries.
    kLostContents,
    // A directory entry remains of the file.
    kLostInode,
    // A lost log may have held changes of the file.
    kSuspect,
    // Reads of the file in a snapshot give EIO.
    kLostInSnapshot,
  };

  std::string describe() const;

  std::string path;
  Kind kind = Kind::kLostRanges;
  std::vector<Range> ranges{};
};

struct FsckReport {
  // Empty if the file system is clean.
  std::vector<std::string> problems;
  // In the order of their paths. A clean file system has those whose loss a repair has recorded.
  std::vector<DamagedFile> damaged_files;
  uint64_t inode_count = 0;
  uint64_t region_count = 0;
  uint64_t data_bytes = 0;
};

constexpr std::string_view kNoLeaderMessage =
    "no cluster manager answers; fsck needs the block servers and one manager";

constexpr std::string_view kDamagedMetadataMessage =
    "more than fault_tolerance replicas of some metadata are damaged, so it is unavailable; run gyrefs fsck "
    "--repair";

// Receives the description of each step of a repair, before the step is taken.
using RepairLog = std::function<void(const std::string&)>;

// Checks a file system whose block servers and managers run. It joins the cluster, lets recovery and repair
// finish, and then reads every object and every live sector. Fails with EBUSY if a node is mounted, with
// ETIMEDOUT if no leader answers, with EUCLEAN if only a repair can make the metadata available, and with
// ENOSPC if it needs a full disk that has missed metadata.
Task<Result<FsckReport>> check_file_system(Environment environment, rpc::RpcServer& server);

// Like check_file_system, but makes the file system consistent first. No node can join meanwhile. Each step
// is atomic, so a repair can be interrupted and repeated. Fails with EHOSTDOWN if a block server that it
// needs does not answer. After a loss beyond the fault tolerance, it also expels the nodes, admits the
// waiting disks, and acknowledges the loss. `absent_disks` names the block servers that need not answer.
Task<Result<FsckReport>> repair_file_system(Environment environment, rpc::RpcServer& server, RepairLog log,
                                            std::set<std::string> absent_disks = {});

}  // namespace gyrefs::fsck
