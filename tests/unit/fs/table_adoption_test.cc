// A manager that finds no leader sends its disk table to the block servers.
#include "block/client/disk_table_fetch.h"
#include "file_system_fixture.h"

namespace gyrefs::fs {
namespace {

using TableAdoptionTest = FileSystemFixture;

TEST_F(TableAdoptionTest, TableOfAManagerFromBeforeTheFormatIsIgnored) {
  DiskTable table = get_view().disk_table;
  table.epoch += 1000;
  table.entries.push_back(
      make_disk_entry({"added", {"added", 7000}, "added", "added", 64 * kMiB, false, true}));
  table.groups.push_back(table.groups.at(0));
  table.groups.back().slots[0] = {.disk = 3, .term = 1};
  SimulatedProcess& manager = simulator_.add_process("previous-manager");
  const Environment environment = manager.get_environment();
  environment.disk_directory.adopt_table(table);
  const auto send_table = [&]() -> Task<> {
    rpc::RpcClient rpc(environment, kNoIncarnation);
    co_await block::fetch_disk_table(environment, rpc, 0, /*sends_table=*/true);
  };
  manager.run(send_table(), 60s);
  for (SimulatedProcess* server : cluster_.block_servers)
    EXPECT_LT(server->get_environment().disk_directory.get_table().epoch, table.epoch);
}

}  // namespace
}  // namespace gyrefs::fs
