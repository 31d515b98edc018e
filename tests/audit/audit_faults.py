"""Seeded faults within the fault model of a cluster that tolerates 2 failed block servers."""

import contextlib
import json
import os
import random
import re
import shutil
import signal
import subprocess
import time
from collections.abc import Callable, Iterator
from pathlib import Path
from typing import Any

from audit_disk_changes import DiskChanger
from audit_history import Fault
from audit_system import faulty_disk, harness

FAULT_TOLERANCE = 2
SECTOR_SIZE = 4096
# Below, near and above the default lease of 4 s.
DURATIONS = [0.1, 1, 4, 9, 11, 14, 25]
PROCESS_FAULTS = ["kill", "pause", "terminate"]
NETWORK_FAULTS = ["isolate", "partition"]
DISK_FAULTS = ["wipe", "roll_back", "corrupt"]
# These need a FUSE file over the disk, which cannot be wiped or exchanged.
DEVICE_FAULTS = ["unreadable_sectors", "read_errors", "disk_latency"]
BLOCK_SERVER_FAULTS = [*DISK_FAULTS, *DEVICE_FAULTS, "crash_loop"]
# Healthy, slow, hung, and without any completion.
DISK_LATENCIES_MS = [200, 1500, 12_000, 3_600_000]
# These make the leader place fewer shards on a disk, which stays in use.
SHORT_DISK_LATENCIES_MS = [10, 30, 80]
# Exceeds the default `expulsion_timeout` of 30 s.
EXPULSION_FAULT_DURATION = 40
# The superblocks and the anchors precede it.
FIRST_LOG_SECTOR = 4
CRASH_INTERVAL = 2
REPAIR_TIMEOUT = 120
COMMAND_TIMEOUT = 20
REFUSAL_TIMEOUT = 60
# Each rule changes one packet in this many.
CORRUPTION_INTERVAL = 1000
ROLES = ["node", "manager", "block-server"]
MIXES = {
    "nodes": (["node"], [*PROCESS_FAULTS, "isolate"]),
    "lapses": (["node", "node", "node", "manager"], ["pause", "isolate"]),
    "expulsions": (["node"], ["pause_until_expulsion", "isolate_until_expulsion", "expel"]),
    "servers": (["manager", "block-server"], ["kill", "pause", "isolate", "kill_leader"]),
    "slow-disks": (["block-server"], ["disk_latency", "short_disk_latency", "short_disk_latency", "slow"]),
    "processes": (ROLES, [*PROCESS_FAULTS, "kill", "pause", "kill_role"]),
    "network": (ROLES, NETWORK_FAULTS),
    "disks": (["block-server"], [*DISK_FAULTS, "kill", "pause"]),
    "supervisors": (["node"], ["kill", "pause", "pause", "isolate", "kill_supervisor", "pause_supervisor"]),
    "messages": (ROLES, ["corrupt_packets", "corrupt_packets", "corrupt_packets", "kill", "misconfigure"]),
    "stalls": (["manager", "block-server"], ["pause_role", "kill_role"]),
    "outages": (["block-server"], ["kill_role"]),
    "rotation": (["block-server"], ["slow", "slow", "wipe", "wipe", "kill", "kill_leader", "scrub"]),
    "all": (ROLES, [*PROCESS_FAULTS, *NETWORK_FAULTS, *DISK_FAULTS]),
    "devices": (ROLES, [*DEVICE_FAULTS, "disk_latency", "crash_loop", "kill", "pause"]),
    "disk-changes": (ROLES, [*PROCESS_FAULTS, *NETWORK_FAULTS, *DISK_FAULTS, "crash_loop", "kill_leader"]),
}


def handles_termination(pid: int) -> bool:
    masks = re.findall(r"Sig(?:Blk|Cgt):\s+(\w+)", Path(f"/proc/{pid}/status").read_text())
    return any(int(mask, 16) >> (signal.SIGTERM - 1) & 1 for mask in masks)


class FaultInjector:
    """Each round starts up to three faults on a NamespaceCluster, waits, and ends them."""

    def __init__(self, cluster: Any, mix: str, seed: int, time_scale: float) -> None:
        self.faults: list[Fault] = []
        self._cluster = cluster
        self._time_scale = time_scale
        self._rotates_damage = mix == "rotation"
        self._roles, self._kinds = MIXES[mix]
        self._random = random.Random(seed)
        self._nodes: list[str] = cluster.get_names("node")
        self._faulty_names: set[str] = set()
        self._paused_supervisors: list[int] = []
        # These disks count as failed for the whole run, or in the mix "rotation" until their repair ends.
        has_damage = {"wipe", "crash_loop", "disk_latency"} & {*self._kinds}
        self._damaged_names = self._draw_damaged_names() if has_damage else []
        self._crashing_names: list[str] = []
        self._device_faults: dict[str, Any] = {}
        self._disk_descriptors: dict[str, int] = {}
        self._disk_changer = (DiskChanger(cluster, self._random, self.faults) if mix == "disk-changes"
                              else None)

    @contextlib.contextmanager
    def attach_devices(self) -> Iterator[None]:
        """Encloses all rounds. Unreadable sectors stay so until they are written, or until its end."""
        with contextlib.ExitStack() as stack:
            if self._disk_changer:
                stack.callback(self._disk_changer.stop_command)
            if "disk_latency" in self._kinds:
                program = faulty_disk.compile_faulty_disk(self._cluster.directory)
                for name in self._damaged_names:
                    disk = stack.enter_context(self._cluster.get_disk_path(name).open("rb"))
                    self._disk_descriptors[name] = disk.fileno()
                    self._device_faults[name] = stack.enter_context(
                        faulty_disk.attach_faulty_disk(self._cluster, name, program))
            yield

    def run_round(self, deadline: float) -> None:
        def wait(duration: float) -> None:
            end_time = min(time.monotonic() + duration * self._time_scale, deadline)
            while self._crashing_names and time.monotonic() + CRASH_INTERVAL < end_time:
                time.sleep(CRASH_INTERVAL)
                for name in self._crashing_names:
                    self._cluster.restart(name)
            time.sleep(max(0, end_time - time.monotonic()))

        wait(self._random.uniform(1, 6))
        if self._disk_changer:
            self._disk_changer.advance_change(self._damaged_names)
        for _ in range(self._random.choice([1, 1, 2, 3])):
            kind = self._random.choice(self._kinds)
            names = self._list_candidates("block-server" if kind in BLOCK_SERVER_FAULTS else
                                          self._random.choice(self._roles))
            if names:
                inject: Callable[[str], None] = getattr(self, f"_inject_{kind}")
                inject(self._random.choice(names))
            wait(self._random.choice([0, 0.5, 3, 11]))
        wait(self._random.choice(DURATIONS))
        self.end_faults()
        if self._rotates_damage:
            self.wait_for_repair()
            self._damaged_names = self._draw_damaged_names()
            wait(self._random.choice([0, 0, 15]))

    def wait_for_repair(self) -> None:
        """Waits until `gyrefs status` reports no problem other than a lack of free space."""
        deadline = time.monotonic() + REPAIR_TIMEOUT
        while problems := [text for text in self._run_json_command("status").get("problems", ["no report"])
                           if "capacity is free" not in text]:
            if time.monotonic() > deadline:
                raise RuntimeError(f"status reports {problems} after {REPAIR_TIMEOUT} s without a fault")
            time.sleep(0.2)

    def check_loss_report(self) -> Iterator[str]:
        """Corrupts one disk too many, and requires the same report from each later leader."""
        self.wait_for_repair()
        for name in self._cluster.get_names("block-server")[:FAULT_TOLERANCE + 1]:
            harness.corrupt_data_area(self._cluster.get_disk_path(name))
        self._run_json_command("scrub")
        if not (lost_size := self._wait_for_lost_size()):
            yield "B10 status reports no loss after a scrub"
        for inject in (self._inject_kill_leader, self._inject_kill_role, self._inject_kill_leader):
            inject("manager-0")
            self.end_faults()
            if (size := self._wait_for_lost_size()) != lost_size:
                yield f"B10 status reports {size} lost bytes after a leader change, and {lost_size} before"

    def restart_all_processes(self) -> None:
        if self._disk_changer:
            self._disk_changer.finish_change()
        self._add_fault("kill", list(self._cluster.pids))
        self._cluster.kill_all()
        self.end_faults()

    def end_faults(self) -> None:
        self._cluster.heal()
        self._crashing_names.clear()
        for device_faults in self._device_faults.values():
            device_faults.latency_ms = device_faults.fails_all_reads = 0
        while self._paused_supervisors:
            with contextlib.suppress(ProcessLookupError):
                os.kill(self._paused_supervisors.pop(), signal.SIGCONT)
        self._cluster.resume(*self._cluster.pids)
        dead_names = [name for name in self._cluster.addresses if name not in self._cluster.pids]
        if dead_names:
            self._cluster.run_command("start", *dead_names)
        self._faulty_names.clear()
        for fault in self.faults:
            fault.end = min(fault.end, time.monotonic())

    def _wait_for_lost_size(self) -> int:
        deadline = time.monotonic() + REPAIR_TIMEOUT
        while not (repair := self._run_json_command("status").get("repair")):
            if time.monotonic() > deadline:
                raise RuntimeError(f"status has no repair section after {REPAIR_TIMEOUT} s without a fault")
            time.sleep(0.2)
        return int(repair["lost_bytes"])

    def _draw_damaged_names(self) -> list[str]:
        return self._random.sample(self._cluster.get_names("block-server"), FAULT_TOLERANCE)

    def _run_json_command(self, subcommand: str) -> dict[str, Any]:
        """Returns an empty report if a fault blocks the command."""
        command = self._cluster.make_administration_command(subcommand, "--json")
        with contextlib.suppress(subprocess.TimeoutExpired):
            output = subprocess.run(command, capture_output=True, timeout=COMMAND_TIMEOUT).stdout
            return dict(json.loads(output or "{}"))
        return {}

    def _list_candidates(self, role: str) -> list[str]:
        names = self._cluster.get_names(role)
        maximum_count = FAULT_TOLERANCE if role == "block-server" else len(names) - 1
        if len(self._faulty_names.intersection(names)) >= maximum_count:
            return []
        if role == "block-server" and self._damaged_names:
            names = self._damaged_names
        return [name for name in names if name not in self._faulty_names]

    def _add_fault(self, kind: str, names: list[str], peers: list[str] | None = None) -> None:
        self._faulty_names.update(names)
        nodes = [name for name in [*names, *(peers or [])] if name in self._nodes]
        description = " ".join([kind, *names, *(["from", *peers] if peers else [])])
        self.faults.append(Fault(description, time.monotonic(), nodes=nodes, is_pause=kind == "pause"))

    def _inject_kill(self, name: str, kind: str = "kill") -> None:
        self._add_fault(kind, [name])
        self._cluster.kill(name)

    def _inject_kill_role(self, name: str) -> None:
        """Exceeds the fault tolerance without damage, which may stall service but must lose nothing."""
        names = [other for other in self._cluster.pids if other.startswith(name.rsplit("-", 1)[0])]
        self._add_fault("kill", names, self._nodes)
        self._cluster.kill(*names)

    def _inject_pause_role(self, name: str) -> None:
        names = [other for other in self._cluster.pids if other.startswith(name.rsplit("-", 1)[0])]
        self._add_fault("pause_role", names, self._nodes)
        self._cluster.pause(*names)

    def _inject_kill_supervisor(self, name: str) -> None:
        """The daemon replaces it, so no call may fail, and a later fault may select the same node."""
        if pid := self._cluster.find_supervisor(name):
            self._add_fault(f"kill_supervisor {name}", [])
            os.kill(pid, signal.SIGKILL)

    def _inject_pause_supervisor(self, name: str) -> None:
        """No other fault selects the node meanwhile, because nothing could then empty its page cache."""
        if pid := self._cluster.find_supervisor(name):
            self._add_fault(f"pause_supervisor {name}", [])
            self._faulty_names.add(name)
            self._paused_supervisors.append(pid)
            os.kill(pid, signal.SIGSTOP)

    def _inject_corrupt_packets(self, name: str) -> None:
        self._add_fault(f"corrupt_packets {name}", [])
        for offset in self._random.sample(range(40, 250), 4):
            self._cluster.corrupt_packets(name, offset, CORRUPTION_INTERVAL)

    def _inject_misconfigure(self, name: str) -> None:
        """Restarts the process with another lease duration or without a block server. It must exit."""
        self.end_faults()
        self._inject_kill(name, "misconfigure")
        text = self._cluster.config_path.read_text()
        key, text = self._random.choice([("lease_duration", f'lease_duration = "2s"\n{text}'),
                                         ("block_server", text.rpartition("[[block_server]]")[0])])
        config_path = self._cluster.config_path.with_name("misconfigured.toml")
        config_path.write_text(text)
        try:
            result = subprocess.run(self._cluster.make_daemon_command(name, config_path), text=True,
                                    capture_output=True, timeout=REFUSAL_TIMEOUT)
        except subprocess.TimeoutExpired as error:
            raise RuntimeError(f"{name} runs with another {key}") from error
        if result.returncode not in (1, 2):
            raise RuntimeError(f"{name} exited with {result.returncode} for another {key}: {result.stderr}")

    def _inject_kill_leader(self, _: str) -> None:
        for manager in self._run_json_command("status").get("managers", []):
            if manager["state"] == "leader" and manager["name"] in self._list_candidates("manager"):
                self._inject_kill(manager["name"], "kill_leader")

    def _inject_scrub(self, _: str) -> None:
        self._add_fault("scrub", [])
        if lost_size := self._run_json_command("scrub").get("lost_bytes"):
            raise RuntimeError(f"a scrub reports {lost_size} lost bytes")

    def _inject_slow(self, name: str) -> None:
        """Pauses the process for 80% of some seconds, in steps that are far below every timeout."""
        self._add_fault("slow", [name])
        for _ in range(self._random.randint(5, 30)):
            self._cluster.pause(name)
            time.sleep(0.2)
            self._cluster.resume(name)
            time.sleep(0.05)

    def _inject_crash_loop(self, name: str) -> None:
        self._add_fault("crash_loop", [name])
        self._cluster.restart(name)
        self._crashing_names.append(name)

    def _inject_disk_latency(self, name: str, latencies_ms: list[int] = DISK_LATENCIES_MS) -> None:
        latency_ms = self._random.choice(latencies_ms)
        self._add_fault(f"disk_latency {latency_ms} ms", [name])
        self._device_faults[name].latency_ms = latency_ms

    def _inject_short_disk_latency(self, name: str) -> None:
        self._inject_disk_latency(name, SHORT_DISK_LATENCIES_MS)

    def _inject_read_errors(self, name: str) -> None:
        self._add_fault("read_errors", [name])
        self._device_faults[name].fails_all_reads = 1

    def _inject_unreadable_sectors(self, name: str) -> None:
        """Selects sectors that have been written: half in the metadata area, and half anywhere."""
        self._add_fault("unreadable_sectors", [name])
        descriptor, generator = self._disk_descriptors[name], random.Random(self._random.random())
        sector_count = os.fstat(descriptor).st_size // SECTOR_SIZE
        sectors = []
        for end in (sector_count // 8, sector_count):
            written_sectors = [sector for sector in generator.sample(range(FIRST_LOG_SECTOR, end), 1000)
                               if any(os.pread(descriptor, 64, sector * SECTOR_SIZE))]
            sectors += written_sectors[:faulty_disk.MAX_UNREADABLE_SECTOR_COUNT // 2]
        self._device_faults[name].set_unreadable_sectors(sectors)

    def _inject_terminate(self, name: str) -> None:
        # A process that has just been started would die of the signal.
        harness.wait_until(lambda: handles_termination(self._cluster.pids[name]))
        self._add_fault("terminate", [name])
        self._cluster.terminate(name)

    def _inject_pause(self, name: str) -> None:
        self._add_fault("pause", [name])
        self._cluster.pause(name)

    def _inject_isolate(self, name: str) -> None:
        self._add_fault("isolate", [name])
        self._cluster.isolate(name)

    def _inject_pause_until_expulsion(self, name: str) -> None:
        self._inject_pause(name)
        time.sleep(EXPULSION_FAULT_DURATION)
        self.end_faults()

    def _inject_isolate_until_expulsion(self, name: str) -> None:
        self._inject_isolate(name)
        time.sleep(EXPULSION_FAULT_DURATION)
        self.end_faults()

    def _inject_expel(self, name: str) -> None:
        self._add_fault("expel", [name])
        subprocess.run(self._cluster.make_administration_command("node expel", name), capture_output=True,
                       timeout=REFUSAL_TIMEOUT)

    def _inject_partition(self, name: str) -> None:
        """Drops one direction of the links from `name` to some processes of one role."""
        peers = [peer for peer in self._cluster.get_names(self._random.choice(ROLES)) if peer != name]
        peers = self._random.sample(peers, self._random.randint(1, len(peers)))
        is_outgoing = self._random.random() < 0.5
        self._add_fault("drop_output" if is_outgoing else "drop_input", [name], peers)
        self._cluster.partition(*(([name], peers) if is_outgoing else (peers, [name])), is_one_way=True)

    def _inject_wipe(self, name: str) -> None:
        self._inject_kill(name, "wipe")
        with self._cluster.get_disk_path(name).open("r+b") as disk:
            size = disk.seek(0, 2)
            disk.truncate(0)
            disk.truncate(size)

    def _inject_roll_back(self, name: str) -> None:
        """Exchanges the disk with its image from the previous call. The first call only saves an image."""
        self._inject_kill(name, "roll_back")
        disk = self._cluster.get_disk_path(name)
        shutil.copyfile(disk, disk.with_suffix(".new"))
        with contextlib.suppress(FileNotFoundError):
            disk.with_suffix(".old").replace(disk)
        disk.with_suffix(".new").replace(disk.with_suffix(".old"))

    def _inject_corrupt(self, name: str) -> None:
        """Overwrites bytes in 2% of the sectors of a running block server, except for the superblock."""
        self._add_fault("corrupt", [name])
        with self._cluster.get_disk_path(name).open("r+b", buffering=0) as disk:
            size = disk.seek(0, 2)
            for _ in range(size // SECTOR_SIZE // 50):
                disk.seek(self._random.randrange(2 * SECTOR_SIZE, size - 8))
                disk.write(self._random.randbytes(8))
