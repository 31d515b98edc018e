// Damages a random file system beyond the fault tolerance, and then uses, repairs and empties it.
#include <sys/stat.h>

#include "file_system_fixture.h"
#include "fsck/fsck.h"
#include "simulation/snapshot_commands.h"
#include "simulator/seeds.h"
#include "storage/page_id.h"

namespace gyrefs::fs {
namespace {

class RandomDamageTest : public testing::TestWithParam<uint64_t> {
 protected:
  struct FileModel {
    // 0 for the root, and after the removal.
    InodeId directory = 0;
    std::string name;
    bool is_directory = false;
    // The contents after each change.
    std::vector<std::string> versions{""};
  };

  enum class DamageKind : uint8_t { kBlocks, kLogs, kDataSectors, kWipedDisks, kCorruptDisks };

  static constexpr uint64_t kDiskSize = 32 * kMiB;

  RandomDamageTest() {
    Config& config = simulator_.get_config();
    config.fault_tolerance = 1 + simulator_.get_random_below(2);
    config.page_size = uint64_t{128} << simulator_.get_random_below(4);
    config.pages_per_partition = 2;
    config.log_size = 64 * kKiB;
    if (simulator_.get_random_bool(0.5)) config.flush_interval = 1h;
    cluster_.emplace(simulator_, 2 * config.fault_tolerance + 1 + simulator_.get_random_below(4), kDiskSize,
                     2);
  }

  ~RandomDamageTest() override {
    for (const auto& process : simulator_.get_processes()) {
      if (!process->is_crashed()) process->crash();
    }
  }

  TestNode& mount_node() { return nodes_.emplace_back(add_process("node")); }

  SimulatedProcess& add_process(const std::string& role) {
    return simulator_.add_process(fmt::format("{}-{}", role, simulator_.get_processes().size()));
  }

  std::string make_random_data(size_t size) {
    std::string data(size, '\0');
    for (char& byte : data) byte = static_cast<char>(1 + simulator_.get_random_below(255));
    return data;
  }

  InodeId choose_inode(bool is_directory) {
    std::vector<InodeId> ids;
    for (const auto& [id, file] : files_) {
      if (file.is_directory == is_directory && (file.directory != 0 || id == kRootInode)) ids.push_back(id);
    }
    return ids.at(simulator_.get_random_below(ids.size()));
  }

  void create_inode(TestNode& node, bool is_directory) {
    const FileModel file{choose_inode(true), fmt::format("name-{}", files_.size()), is_directory};
    const NewInode properties{.mode = is_directory ? S_IFDIR | 0755U : S_IFREG | 0644U};
    files_[node.run([=](FileSystem& fs) { return fs.create(file.directory, file.name, properties); })
               ->inode] = file;
  }

  void change_random_file(TestNode& node) {
    const InodeId id = choose_inode(false);
    std::string contents = files_.at(id).versions.back();
    if (simulator_.get_random_bool(0.05)) {
      contents.resize(simulator_.get_random_below(contents.size() + 1));
      ASSERT_OK(node.truncate_file(id, contents.size()));
    } else {
      const size_t offset = simulator_.get_random_below(contents.size() + 100);
      const std::string data =
          make_random_data(1 + simulator_.get_random_below(simulator_.get_random_bool(0.25) ? 40'000 : 100));
      node.write(id, offset, data);
      contents.resize(std::max(contents.size(), offset + data.size()));
      contents.replace(offset, data.size(), data);
    }
    files_.at(id).versions.push_back(std::move(contents));
  }

  void move_or_remove_random_file(TestNode& node) {
    FileModel& file = files_.at(choose_inode(false));
    const InodeId source =
        std::exchange(file.directory, simulator_.get_random_bool(0.5) ? choose_inode(true) : 0);
    ASSERT_OK(node.run([=](FileSystem& fs) {
      return file.directory == 0
                 ? fs.unlink(source, file.name)
                 : fs.rename(source, file.name, file.directory, file.name, RenameMode::kReplace);
    }));
    create_inode(node, false);
  }

  void run_workload(size_t operation_count) {
    const std::array writers{&mount_node(), &mount_node()};
    create_inode(*writers[0], false);
    for (size_t index = 0; index < operation_count; ++index) {
      TestNode& node = *writers.at(simulator_.get_random_below(2));
      const uint64_t choice = simulator_.get_random_below(100);
      if (choice < 15) {
        create_inode(node, choice < 5);
      } else if (choice < 20) {
        move_or_remove_random_file(node);
      } else {
        change_random_file(node);
      }
      if (takes_snapshots_ && index % 50 == 25) take_snapshot(node);
    }
  }

  void take_snapshot(TestNode& node) {
    const std::string name = fmt::format("snapshot-{}", snapshot_names_.size());
    ASSERT_OK(node.run([=](FileSystem& fs) { return create_snapshot(fs, kRootInode, name); }));
    snapshot_names_.push_back(name);
    for (const auto& [id, file] : files_) {
      if (file.is_directory || file.directory == 0) continue;
      std::string path;
      for (InodeId ancestor = id; ancestor != kRootInode; ancestor = files_.at(ancestor).directory)
        path.insert(0, "/" + files_.at(ancestor).name);
      snapshot_contents_[fmt::format(".snapshots/{}{}", name, path)] = file.versions.back();
    }
  }

  void check_snapshots(TestNode& node) {
    for (const auto& [path, contents] : snapshot_contents_) {
      const Result<InodeId> id =
          node.run([path = path](FileSystem& fs) { return resolve_path(fs, kRootInode, path); });
      const Result<std::string> data = id.ok() ? node.try_to_read(*id) : id.status();
      if (data.ok()) {
        EXPECT_TRUE(*data == contents || may_be_outdated_) << path << " has wrong bytes";
      } else {
        // A lost metadata log makes no directory suspect.
        const bool may_lack_entry = kind_ == DamageKind::kLogs && has_error(data, ENOENT);
        EXPECT_TRUE(has_error(data, EIO) || may_lack_entry || may_be_outdated_)
            << path << ": " << data.status();
      }
    }
  }

  void unmount_nodes() {
    for (TestNode& node : nodes_) node.shut_down();
    simulator_.run_for(5s);
  }

  static void restart_processes(const std::vector<SimulatedProcess*>& processes) {
    for (SimulatedProcess* process : processes) {
      if (!process->is_crashed()) process->crash();
      process->restart();
    }
  }

  // Replaces some blocks of `space` by malformed ones, or deletes them, on every replica.
  void damage_blocks(TestNode& editor, block::KeySpace space) {
    block::VersionedStore& store = editor.get_instance().get_context().blocks;
    SimulatedProcess& process = editor.get_process();
    const double probability = 0.3 / static_cast<double>(1 + simulator_.get_random_below(10));
    for (const block::BlockKey& key : process.run(store.list_keys(space))) {
      const bool is_object = space == block::KeySpace::kObject || space == block::KeySpace::kObjectPage;
      if (!simulator_.get_random_bool(probability) || (!is_object && key.owner == editor.get_incarnation()))
        continue;
      // A node that runs would write the version that the malformed root block has taken.
      if (!process.run(store.read(key)).value || (keeps_nodes_ && key.index == 0)) continue;
      if (is_object && key.index != 0 && simulator_.get_random_bool(0.5)) {
        editor.erase_block(key);
      } else {
        editor.exchange_block(key, "\xff");
      }
      if (is_object) damaged_ids_.insert(storage::get_object_id(key));
    }
  }

  void corrupt_sectors(SimulatedDisk& disk, Range offsets, double probability) {
    for (const auto& [sector, bytes] : disk.take_snapshot()) {
      if (offsets.contains(Range{sector * kSectorSize, sector * kSectorSize + 1}) &&
          simulator_.get_random_bool(probability))
        disk.corrupt_sector(sector);
    }
  }

  void damage_disks() {
    for (SimulatedProcess* process : cluster_->block_servers) process->crash();
    const std::vector<SimulatedDisk*>& disks = cluster_->disks;
    const size_t tolerance = simulator_.get_config().fault_tolerance;
    const size_t count = tolerance + 1 + simulator_.get_random_below(disks.size() - tolerance);
    const size_t first = simulator_.get_random_below(disks.size());
    const double probability = 0.5 / static_cast<double>(1 + simulator_.get_random_below(20));
    constexpr uint64_t kDataOffset = kDiskSize / 8;
    for (size_t index = first; index < first + count; ++index) {
      SimulatedDisk& disk = *disks[index % disks.size()];
      if (kind_ == DamageKind::kWipedDisks) disk.wipe();
      if (kind_ == DamageKind::kDataSectors) corrupt_sectors(disk, {kDataOffset, kDiskSize}, 0.5);
      if (kind_ == DamageKind::kCorruptDisks)
        corrupt_sectors(disk, {4 * kSectorSize, kDiskSize}, probability);
    }
    restart_processes(cluster_->block_servers);
    if (!keeps_nodes_ || simulator_.get_random_bool(0.5)) restart_processes(cluster_->managers);
  }

  void inject_damage() {
    if (!keeps_nodes_ && simulator_.get_random_bool(0.5) && kind_ != DamageKind::kLogs) unmount_nodes();
    // Every replica receives the last writes, so a replica that survives is not outdated.
    simulator_.run_for(50ms);
    for (TestNode& node : nodes_) {
      if (!keeps_nodes_ && !node.get_process().is_crashed()) node.get_process().crash();
    }
    if (kind_ != DamageKind::kBlocks && kind_ != DamageKind::kLogs) return damage_disks();
    if (kind_ == DamageKind::kBlocks) {
      damage_blocks(*editor_, block::KeySpace::kObject);
      damage_blocks(*editor_, block::KeySpace::kObjectPage);
    } else {
      damage_blocks(*editor_, block::KeySpace::kWriteLog);
      damage_blocks(*editor_, block::KeySpace::kMetadataLog);
    }
    if (simulator_.get_random_bool(0.5) || damaged_ids_.contains(kRegionTableObject))
      restart_processes(cluster_->managers);
  }

  // Returns nullopt if the process is killed after `time_limit`.
  std::optional<Result<fsck::FsckReport>> run_fsck(bool repairs, Duration time_limit = 1h) {
    SimulatedProcess& process = add_process("fsck");
    std::optional<Result<fsck::FsckReport>> report;
    const fsck::RepairLog log = [&](const std::string& line) {
      process.get_environment().logger.info("{}", line);
      may_be_outdated_ |= line.starts_with("Accepting that");
    };
    process.start([&](Environment environment) -> Task<> {
      const auto server = create_server(process);
      report = co_await (repairs ? fsck::repair_file_system(environment, *server, log)
                                 : fsck::check_file_system(environment, *server));
    });
    simulator_.run_until([&] { return report.has_value(); }, time_limit);
    process.crash();
    // A merge without any complete replica keeps the older values of corrupt ones.
    may_be_outdated_ |=
        kind_ == DamageKind::kCorruptDisks && simulator_.get_counter_total("probe_total_metadata_loss") > 0;
    return report;
  }

  fsck::FsckReport expect_clean_fsck(bool repairs) {
    const Result<fsck::FsckReport> report = run_fsck(repairs).value();
    EXPECT_OK(report);
    EXPECT_THAT(report.value().problems, testing::IsEmpty());
    return report.value();
  }

  // Returns false if the read has failed, which it may only with EIO.
  bool check_read(TestNode& node, InodeId id, Range range) {
    const TimePoint start_time = node.get_process().get_time();
    const Result<std::string> data = node.try_to_read(id, range);
    EXPECT_LT(node.get_process().get_time() - start_time, simulator_.get_config().operation_timeout);
    if (!data.ok()) {
      EXPECT_EQ(get_error_number(data.status()), EIO) << data.status();
      return false;
    }
    const std::vector<std::string>& versions = files_.at(id).versions;
    const std::string& expected = versions.back();
    if (*data == expected.substr(std::min<size_t>(range.begin, expected.size()), range.get_length()))
      return true;
    EXPECT_TRUE(may_be_outdated_) << "inode " << id << " has wrong bytes from offset " << range.begin;
    for (size_t index = 0; index < data->size(); ++index) {
      const auto has_byte = [&](const std::string& version) {
        return range.begin + index < version.size() && version[range.begin + index] == (*data)[index];
      };
      if ((*data)[index] == '\0' || std::ranges::any_of(versions, has_byte)) continue;
      ADD_FAILURE() << "inode " << id << " has never had the byte at offset " << range.begin + index;
      break;
    }
    return true;
  }

  // Adds the path of each regular file that can be looked up below `directory`.
  void list_files(TestNode& node, InodeId directory, const std::string& path,
                  std::map<std::string, InodeId>& paths) {
    const auto entries =
        node.run([=](FileSystem& fs) { return fs.read_directory(directory, kParentCookie, 1000); });
    if (!entries.ok()) {
      EXPECT_ERROR(EIO, entries);
      return;
    }
    for (const DirectoryEntry& entry : *entries) {
      const auto attributes = node.run([=](FileSystem& fs) { return fs.lookup(directory, entry.name); });
      if (!attributes.ok()) {
        EXPECT_ERROR(EIO, attributes);
      } else if (S_ISDIR(attributes->mode)) {
        list_files(node, entry.inode, path + "/" + entry.name, paths);
      } else {
        paths[path + "/" + entry.name] = entry.inode;
      }
    }
  }

  // Returns the paths of the files, and sets `readable_ids_`.
  std::map<std::string, InodeId> check_files(TestNode& node) {
    std::map<std::string, InodeId> paths;
    list_files(node, kRootInode, "", paths);
    check_snapshots(node);
    readable_ids_.clear();
    for (const auto& [path, id] : paths) {
      if (!files_.contains(id)) continue;
      const uint64_t size = files_.at(id).versions.back().size();
      if (check_read(node, id, {0, size + 1})) {
        readable_ids_.insert(id);
        continue;
      }
      for (int count = 0; count < 8; ++count) {
        const uint64_t offset = simulator_.get_random_below(size + 1);
        check_read(node, id, {offset, offset + 1 + simulator_.get_random_below(300)});
      }
    }
    return paths;
  }

  // A repair makes a file reachable even if one of its ancestors is damaged.
  void expect_undamaged_files_readable(bool is_repaired) {
    if (kind_ != DamageKind::kBlocks || damaged_ids_.contains(kRegionTableObject)) return;
    for (const auto& [id, file] : files_) {
      bool is_damaged = damaged_ids_.contains(id);
      for (InodeId ancestor = file.directory; ancestor != 0 && !is_repaired;
           ancestor = files_.at(ancestor).directory)
        is_damaged |= damaged_ids_.contains(ancestor);
      EXPECT_TRUE(file.is_directory || file.directory == 0 || is_damaged || readable_ids_.contains(id))
          << "inode " << id;
    }
  }

  // The contents are the same whether or not a write takes effect.
  void rewrite_first_bytes(TestNode& node) {
    for (const auto& [id, file] : files_) {
      if (file.is_directory || file.directory == 0) continue;
      const Status status =
          node.run([id, data = file.versions.back().substr(0, 10)](FileSystem& fs) -> Task<Status> {
            CO_ASSIGN_OR_RETURN(const FileHandle handle, co_await fs.open(id, OpenMode::kUnreadable));
            const Status write_status = co_await fs.write(handle, 0, Buffer::copy_from(data));
            CO_RETURN_IF_ERROR(co_await fs.close(handle));
            co_return write_status;
          });
      EXPECT_THAT(get_error_number(status), testing::AnyOf(0, EIO, ESTALE));
    }
  }

  void expect_new_file_works(TestNode& node) {
    const std::string name = fmt::format("new-{}", files_.size());
    const InodeId id = node.create_file(name);
    ASSERT_FALSE(files_.contains(id));
    files_[id] = {kRootInode, name, false, {"", make_random_data(50'000)}};
    node.write(id, 0, files_[id].versions.back());
    EXPECT_TRUE(check_read(node, id, {0, 50'000}));
  }

  // The report lists exactly the bytes that give EIO, and writing them makes the file readable.
  void check_damaged_file(TestNode& node, InodeId id, const fsck::DamagedFile& file) {
    if (file.kind == fsck::DamagedFile::Kind::kLostContents) {
      EXPECT_ERROR(EIO, node.try_to_read(id, {0, 1}));
      ASSERT_OK(node.truncate_file(id, 0));
    }
    for (const Range& range : file.ranges) {
      EXPECT_ERROR(EIO, node.try_to_read(id, {range.begin, range.begin + 1}));
      EXPECT_ERROR(EIO, node.try_to_read(id, {range.end - 1, range.end}));
      node.write(id, range.begin, make_random_data(range.get_length()));
    }
    EXPECT_OK(node.try_to_read(id, {0, kMiB}));
  }

  void remove_tree(TestNode& node, InodeId directory) {
    const auto entries =
        node.run([=](FileSystem& fs) { return fs.read_directory(directory, kParentCookie, 1000); });
    for (const DirectoryEntry& entry : entries.value()) {
      if (S_ISDIR(entry.type)) remove_tree(node, entry.inode);
      ASSERT_OK(node.run([=](FileSystem& fs) {
        return S_ISDIR(entry.type) ? fs.remove_directory(directory, entry.name)
                                   : fs.unlink(directory, entry.name);
      }));
    }
  }

  void run_scenario();

  Simulator simulator_{GetParam()};
  const DamageKind kind_ = static_cast<DamageKind>(GetParam() % 5);
  // The nodes stay mounted. After a wipe, the repair expels them.
  const bool keeps_nodes_ =
      GetParam() % 3 == 0 && kind_ != DamageKind::kLogs && kind_ != DamageKind::kCorruptDisks;
  std::optional<SimulatedCluster> cluster_;
  std::deque<TestNode> nodes_;
  std::optional<TestNode> editor_;
  std::map<InodeId, FileModel> files_{{kRootInode, {.is_directory = true}}};
  std::set<ObjectId> damaged_ids_;
  std::set<InodeId> readable_ids_;
  // A repair has said that files may lack changes.
  bool may_be_outdated_ = false;
  bool takes_snapshots_ = false;
  std::vector<std::string> snapshot_names_;
  // By the path from the root.
  std::map<std::string, std::string> snapshot_contents_;
};

void RandomDamageTest::run_scenario() {
  run_workload(150);
  unmount_nodes();
  run_workload(simulator_.get_random_below(60));
  if (kind_ == DamageKind::kBlocks || kind_ == DamageKind::kLogs) editor_.emplace(add_process("editor"));
  inject_damage();
  simulator_.run_for(1min);
  if (editor_) editor_->shut_down();
  const bool repairs_beside_nodes = keeps_nodes_ && kind_ == DamageKind::kWipedDisks;
  if (repairs_beside_nodes) {
    expect_clean_fsck(true);
    simulator_.run_for(1min);
  }
  if (keeps_nodes_) {
    rewrite_first_bytes(nodes_.back());
    check_files(nodes_.back());
    unmount_nodes();
  }

  // Only a loss of disks or replicas keeps the cluster from mounting.
  const Result<fsck::FsckReport> first_report = run_fsck(false).value();
  if (first_report.ok()) {
    TestNode& node = mount_node();
    check_files(node);
    expect_undamaged_files_readable(false);
    expect_new_file_works(node);
    unmount_nodes();
  } else {
    EXPECT_ERROR(EUCLEAN, first_report);
    ASSERT_TRUE(kind_ == DamageKind::kCorruptDisks ||
                (kind_ == DamageKind::kWipedDisks && !repairs_beside_nodes));
    if (simulator_.get_random_bool(0.5)) run_fsck(true, simulator_.get_random_duration(0s, 20s));
  }

  if (simulator_.get_random_bool(0.5)) run_fsck(true, simulator_.get_random_duration(0ms, 300ms));
  const fsck::FsckReport report = expect_clean_fsck(true);
  TestNode& node = mount_node();
  const std::map<std::string, InodeId> paths = check_files(node);
  expect_undamaged_files_readable(true);
  for (const fsck::DamagedFile& file : report.damaged_files) {
    if (file.kind == fsck::DamagedFile::Kind::kLostInSnapshot) continue;
    EXPECT_FALSE(readable_ids_.contains(paths.at(file.path)) && !may_be_outdated_) << file.path;
    check_damaged_file(node, paths.at(file.path), file);
  }
  for (const auto& [path, id] : paths) EXPECT_OK(node.try_to_read(id, {0, kMiB})) << path;
  expect_new_file_works(node);
  remove_tree(node, kRootInode);
  check_snapshots(node);
  for (const std::string& name : snapshot_names_)
    EXPECT_OK(node.run([=](FileSystem& fs) { return delete_snapshot(fs, name); }));
  const cluster::ClusterView& view = node.get_instance().get_context().membership.get_view();
  if (takes_snapshots_)
    EXPECT_TRUE(simulator_.run_until([&] { return view.snapshots.entries.empty(); }, 1min));
  unmount_nodes();
  const fsck::FsckReport last_report = expect_clean_fsck(false);
  EXPECT_EQ(last_report.inode_count, 1);
  EXPECT_EQ(last_report.region_count, 0);
}

TEST_P(RandomDamageTest, ReadsAreRightOrFailAndRepairEndsClean) { run_scenario(); }

TEST_P(RandomDamageTest, ReadsOfSnapshotsAreRightOrFailAndRepairEndsClean) {
  takes_snapshots_ = true;
  run_scenario();
}

INSTANTIATE_TEST_SUITE_P(Seeds, RandomDamageTest, testing::ValuesIn(list_seeds(1, 15)),
                         testing::PrintToStringParamName());

}  // namespace
}  // namespace gyrefs::fs
