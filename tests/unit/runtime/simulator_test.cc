#include "simulator/simulator.h"

#include <set>

#include "simulator/assertions.h"

namespace gyrefs {
namespace {

Task<> count_ticks(Runtime& runtime, int& tick_count) {
  while (true) {
    co_await runtime.sleep_for(1s);
    ++tick_count;
  }
}

TEST(SimulatorTest, PausesCrashesAndRestartsProcess) {
  int tick_count = 0;
  Simulator simulator;
  SimulatedProcess& process = simulator.add_process("host");
  process.start([&](Environment environment) { return count_ticks(environment.runtime, tick_count); });
  const auto count_ticks_in_10s = [&] {
    simulator.run_for(10s);
    return std::exchange(tick_count, 0);
  };
  EXPECT_EQ(count_ticks_in_10s(), 10);
  process.pause(3);
  EXPECT_EQ(count_ticks_in_10s(), 3);
  process.resume();
  EXPECT_EQ(count_ticks_in_10s(), 11);
  process.crash();
  EXPECT_EQ(count_ticks_in_10s(), 0);
  process.restart();
  process.set_clock_drift(0.25);
  EXPECT_EQ(count_ticks_in_10s(), 12);
}

TEST(SimulatorTest, TimeLimitEndsBusyLoop) {
  Simulator simulator;
  const auto loop_forever = [&]() -> Task<> {
    while (true) co_await simulator.get_driver().yield();
  };
  EXPECT_THROW(simulator.run(loop_forever, 10ms), std::runtime_error);
}

TEST(SimulatorTest, HeldFramesOutliveTheirSender) {
  Simulator simulator;
  SimulatedProcess& sender = simulator.add_process("sender");
  const auto listener = simulator.get_driver().get_network().listen({"driver", 1}).value();
  const auto output = sender.run(sender.get_network().connect({"driver", 1}, Lane::kControl)).value();
  const auto input = simulator.run(listener->accept());
  const auto receive_within_1min = [&] {
    return simulator.run(run_with_timeout(simulator.get_driver(), 1min, input->receive()));
  };
  simulator.get_network().partition_one_way("sender", "driver");
  output->send({"held"});
  sender.crash(CrashKind::kPowerLoss);
  EXPECT_FALSE(receive_within_1min().has_value());
  simulator.get_network().heal_all();
  EXPECT_EQ(receive_within_1min().value().value().header, "held");
  input->send({"unanswered"});
  EXPECT_FALSE(receive_within_1min().has_value());
  sender.restart();
  EXPECT_FALSE(receive_within_1min().value().has_value());
}

// Returns a sector that held synced 'a' and then unsynced 'b' before a crash.
std::string get_sector_after_crash(uint64_t seed, CrashKind kind) {
  Simulator simulator(seed);
  SimulatedProcess& process = simulator.add_process("host");
  SimulatedDisk& disk = simulator.add_disk(kGiB);
  EXPECT_OK(process.run(disk.write(kMiB, Buffer::copy_from(std::string(kSectorSize, 'a')))));
  EXPECT_OK(process.run(disk.sync()));
  EXPECT_OK(process.run(disk.write(kMiB, Buffer::copy_from(std::string(kSectorSize, 'b')))));
  process.crash(kind);
  return std::string(simulator.run(disk.read(kMiB, kSectorSize))->get_view());
}

TEST(SimulatedDiskTest, PowerLossKeepsDropsOrTearsReproducibly) {
  std::set<std::set<char>> outcomes;
  for (uint64_t seed = 0; seed < 100; ++seed) {
    EXPECT_EQ(get_sector_after_crash(seed, CrashKind::kKill), std::string(kSectorSize, 'b'));
    const std::string sector = get_sector_after_crash(seed, CrashKind::kPowerLoss);
    EXPECT_EQ(sector, get_sector_after_crash(seed, CrashKind::kPowerLoss));
    outcomes.emplace(sector.begin(), sector.end());
  }
  EXPECT_EQ(outcomes, (std::set<std::set<char>>{{'a'}, {'b'}, {'a', 'b'}}));
}

TEST(SimulatedDiskTest, CorruptsRollsBackWipesAndFails) {
  Simulator simulator;
  SimulatedDisk& disk = simulator.add_disk(kMiB);
  const Buffer data = Buffer::copy_from(std::string(kSectorSize, 'a'));
  ASSERT_OK(simulator.run(disk.write(0, data)));
  const SimulatedDisk::Snapshot snapshot = disk.take_snapshot();
  disk.corrupt_sector(0);
  EXPECT_NE(disk.read_now(0, kSectorSize).get_view(), data.get_view());
  disk.restore_snapshot(snapshot);
  EXPECT_EQ(disk.read_now(0, kSectorSize).get_view(), data.get_view());
  disk.wipe();
  EXPECT_EQ(disk.read_now(0, kSectorSize).get_view(), std::string(kSectorSize, '\0'));
  EXPECT_ERROR(EINVAL, simulator.run(disk.write(kMiB, data)));
  disk.get_options().read_error_probability = 1;
  EXPECT_ERROR(EIO, simulator.run(disk.read(0, kSectorSize)));
}

}  // namespace
}  // namespace gyrefs
