"""Where the data of a file is stored, for tests that damage it."""

import json

from harness import run_gyrefs, wait_until

# The format of a sector is in docs/internals/space.md.
SECTOR_SIZE = 4096
PAYLOAD_SIZE = 4080
# With this setting, no sector awaits a write-back from a disk log, which would undo its damage.
DIRECT_SHARD_WRITES = {"logged_shard_limit": 0}


def list_mappings(path):
    """Returns the layout of `gyrefs inspect`, which lacks the writes that are not yet flushed."""
    mappings, offset = [], 0
    while offset is not None:
        report = json.loads(run_gyrefs("inspect", path, "--json", "--offset", offset).stdout)
        mappings += report["layout"]
        offset = report["next_offset"]
    return mappings


def list_disks(mapping):
    return mapping["data_disks"] + mapping["parity_disks"]


def write_full_stripes(cluster, name, data):
    """Writes a file through node-0, with a shard of each extent on every disk.

    A node avoids a disk whose shard write is 100 ms later than the others, which the load of the machine
    can cause. The restart of the node discards that observation.
    """
    path = cluster.mounts[0] / name
    disk_count = len(cluster.load_config()["block_server"])

    def write_and_check_stripes():
        path.write_bytes(data)
        wait_until(lambda: sum(mapping["length"] for mapping in list_mappings(path)) == len(data))
        extents = [mapping for mapping in list_mappings(path) if mapping["region"] is not None]
        if all(len(list_disks(extent)) == disk_count for extent in extents):
            return True
        path.unlink()
        cluster.terminate("node-0")
        cluster.start("node-0")
        return False

    wait_until(write_and_check_stripes)


def has_avoided_a_disk(cluster):
    """Returns true if a node has written narrower stripes, as write_full_stripes explains."""
    return any("probe_space_slow_disk_avoided" in cluster.get_stats(index)
               for index in range(len(cluster.mounts)))


def wait_for_widening(cluster):
    """Narrow stripes cost more space until the data mover has copied them, which it starts after 30 s."""
    def count_regions():
        status = json.loads(run_gyrefs("status", cluster.config_path, "--json", check=False).stdout)
        return status["rebalance"] and status["rebalance"]["compaction_region_count"]

    wait_until(lambda: count_regions() == 0, timeout=120)


def list_regions(path):
    return {mapping["region"] for mapping in list_mappings(path)}


def split_into_sectors(disk):
    return [disk[offset:offset + SECTOR_SIZE] for offset in range(0, len(disk), SECTOR_SIZE)]


def get_region(sector):
    """Returns the region id in the trailer of a sector of file data."""
    return int.from_bytes(sector[PAYLOAD_SIZE:PAYLOAD_SIZE + 8], "little")


def read_sectors(disk_path, regions):
    """Returns the sectors of `regions` on a disk, by index. Others may hold a freed copy of their data."""
    sectors = split_into_sectors(disk_path.read_bytes())
    return {index: sector for index, sector in enumerate(sectors) if get_region(sector) in regions}
