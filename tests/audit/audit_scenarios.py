"""The combinations of workloads and settings. Other than "default", each makes a rare mechanism frequent."""

from collections.abc import Callable, Sequence
from dataclasses import dataclass, field
from typing import Any

from audit_acl_client import AclClient
from audit_cache_client import CacheClient
from audit_client import Client
from audit_kernel_client import KernelClient
from audit_metadata_client import MetadataClient
from audit_quota_client import QuotaClient
from audit_ring_client import RING_REQUEST_SIZE, RingClient
from audit_snapshot_client import SnapshotClient
from audit_transfers import MINIMUM_REQUEST_SIZE


@dataclass
class Scenario:
    # Each runs in its own process on each mount, and is a method of `client_type`.
    workloads: Sequence[Callable[[Any], None]]
    node_count: int = 4
    disk_size: str = "256MiB"
    settings: dict[str, int | str] = field(default_factory=dict)
    # The kinds of calls that may fail with ENOSPC, because the workloads exceed a capacity.
    enospc_kinds: tuple[str, ...] = ()
    disks_have_io_uring: bool = True
    # No kernel from Linux 4.20 on splits a call with one buffer of this size.
    single_request_size: int = 1016 << 10
    client_type: type[KernelClient] = KernelClient


LONG_LIVED_DATA_WORKLOADS = [Client.replace_archive, Client.overwrite_fragments, Client.overwrite_segments]
# Reads reach the block servers, with the layouts and block maps that the node has cached.
SMALL_DATA_CACHE: dict[str, int | str] = {"data_cache_size": "4MiB"}
# The product's default, which the harness replaces by 0.
LAPSES: dict[str, int | str] = {"expulsion_timeout": "30s"}
DEFAULT_WORKLOADS = [Client.overwrite_segments, Client.overwrite_segments, Client.write_checkpoint,
                     Client.append_record, Client.truncate_file, Client.publish_file, Client.change_entries,
                     Client.increment_counter, Client.remove_open_directory]
KERNEL_DATA_WORKLOADS = [KernelClient.overwrite_asynchronously, Client.append_record,
                         KernelClient.read_with_kernel_size, KernelClient.resize_file,
                         KernelClient.observe_busy_file, KernelClient.observe_idle_file,
                         KernelClient.observe_idle_file, KernelClient.append_slowly,
                         KernelClient.follow_idle_log]
KERNEL_NAME_WORKLOADS = [KernelClient.claim_task, KernelClient.move_directory,
                         KernelClient.observe_working_directory, KernelClient.change_permission,
                         KernelClient.probe_permission, KernelClient.probe_permission]
POLLING_WORKLOADS = [CacheClient.change_polled_path, CacheClient.change_permission_rarely,
                     CacheClient.poll_path, CacheClient.poll_path, KernelClient.probe_permission]

SCENARIOS = {
    "default": Scenario(DEFAULT_WORKLOADS),
    "lapses": Scenario(DEFAULT_WORKLOADS, settings=LAPSES),
    "lapses-kernel-data": Scenario(KERNEL_DATA_WORKLOADS, settings=LAPSES),
    "lapses-kernel-names": Scenario(KERNEL_NAME_WORKLOADS, settings=LAPSES),
    "ranks": Scenario([*[Client.stream_checkpoint] * 16, *[Client.append_record] * 8], node_count=3,
                      disk_size="512MiB", settings=LAPSES),
    "dense-ranks": Scenario([*[Client.stream_checkpoint] * 64, *[Client.append_record] * 64], node_count=3,
                            disk_size="512MiB", settings=LAPSES),
    "snapshots": Scenario([*DEFAULT_WORKLOADS[1:4], SnapshotClient.rotate_snapshots], disk_size="512MiB",
                          settings=LAPSES, client_type=SnapshotClient),
    "quotas": Scenario([QuotaClient.change_usage] * 3, settings=LAPSES, client_type=QuotaClient),
    "shared-mappings": Scenario([CacheClient.resize_closed_file, *[CacheClient.observe_shared_mapping] * 3],
                                settings=LAPSES | {"allow_read_only_mappings": True},
                                client_type=CacheClient),
    "polled-paths": Scenario(POLLING_WORKLOADS, settings=LAPSES, client_type=CacheClient),
    "acls": Scenario([AclClient.change_acl, *[KernelClient.probe_permission] * 3], settings=LAPSES,
                     client_type=AclClient),
    "no-io-uring": Scenario(DEFAULT_WORKLOADS, disks_have_io_uring=False),
    "kernel-data": Scenario(KERNEL_DATA_WORKLOADS),
    "kernel-names": Scenario(KERNEL_NAME_WORKLOADS),
    "split-calls": Scenario([*DEFAULT_WORKLOADS[1:4], *KERNEL_DATA_WORKLOADS[:3]],
                            settings={"fuse_request_size": "128KiB"},
                            single_request_size=MINIMUM_REQUEST_SIZE),
    "ring-writes": Scenario([RingClient.access_ring_file] * 2, client_type=RingClient,
                            settings={"fuse_request_size": RING_REQUEST_SIZE},
                            single_request_size=MINIMUM_REQUEST_SIZE),
    "locked-appends": Scenario([Client.append_under_lock] * 2),
    "huge-calls": Scenario([Client.overwrite_huge_range], disk_size="512MiB"),
    "timeouts": Scenario([*DEFAULT_WORKLOADS[1:7], KernelClient.resize_file, KernelClient.claim_task],
                         settings={"lease_duration": "3s", "operation_timeout": "12s"}),
    "long-lived": Scenario(LONG_LIVED_DATA_WORKLOADS, disk_size="384MiB", settings=SMALL_DATA_CACHE),
    "full": Scenario(LONG_LIVED_DATA_WORKLOADS, disk_size="88MiB", settings=SMALL_DATA_CACHE,
                     enospc_kinds=("write", "prepare")),
    "metadata-full": Scenario([Client.fill_metadata, Client.overwrite_segments, Client.append_record,
                               Client.truncate_file, Client.change_entries], disk_size="64MiB",
                              enospc_kinds=("setxattr", "open", "create", "write", "append")),
    "metadata-pages": Scenario([*[MetadataClient.access_catalog] * 3, MetadataClient.use_program,
                                Client.append_record, Client.truncate_file, Client.change_entries],
                               disk_size="96MiB", client_type=MetadataClient,
                               settings={"page_size": "4KiB", "page_cache_size": "1MiB",
                                         "inode_cache_count": 64, "block_server_cache_size": "2MiB"}),
    "read-only": Scenario([KernelClient.resize_file, KernelClient.append_slowly,
                           *[KernelClient.observe_read_only] * 4]),
    "relays": Scenario([Client.append_record] * 2, node_count=7,
                       settings={"append_relay_threshold": 1, "append_group_size": 3}),
    "streams": Scenario([Client.stream_checkpoint] * 2, node_count=7, disk_size="512MiB",
                        settings={"logged_payload_limit": 0, "append_group_size": 3}),
    "hot-reads": Scenario([Client.read_hot_segments] * 2, node_count=6,
                          settings={"data_cache_size": 0, "block_server_cache_size": "2MiB"}),
}
