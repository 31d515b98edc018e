"""The combinations of workloads and settings. Other than "default", each makes a rare mechanism frequent."""

from collections.abc import Callable
from dataclasses import dataclass, field

from audit_client import Client


@dataclass
class Scenario:
    # Each runs in its own process on each mount.
    workloads: list[Callable[[Client], None]]
    node_count: int = 4
    disk_size: str = "256MiB"
    settings: dict[str, int | str] = field(default_factory=dict)
    # Whether the workloads may need more than the capacity, so that a write may fail with ENOSPC.
    allows_enospc: bool = False


LONG_LIVED_DATA_WORKLOADS = [Client.replace_archive, Client.overwrite_fragments, Client.overwrite_segments]
# Reads reach the block servers, with the layouts and block maps that the node has cached.
SMALL_DATA_CACHE: dict[str, int | str] = {"data_cache_size": "4MiB"}

SCENARIOS = {
    "default": Scenario([Client.overwrite_segments, Client.overwrite_segments, Client.write_checkpoint,
                         Client.append_record, Client.truncate_file, Client.publish_file,
                         Client.change_entries, Client.increment_counter, Client.remove_open_directory]),
    "long-lived": Scenario(LONG_LIVED_DATA_WORKLOADS, disk_size="384MiB", settings=SMALL_DATA_CACHE),
    "full": Scenario(LONG_LIVED_DATA_WORKLOADS, disk_size="88MiB", settings=SMALL_DATA_CACHE,
                     allows_enospc=True),
    "relays": Scenario([Client.append_record] * 2, node_count=7,
                       settings={"append_relay_threshold": 1, "append_group_size": 3}),
    "hot-reads": Scenario([Client.read_hot_segments] * 2, node_count=6,
                          settings={"data_cache_size": 0, "block_server_cache_size": "2MiB"}),
}
