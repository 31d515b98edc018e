"""Simulated machines: network namespaces on one bridge, each with a link rate, a delay and a CPU quota.

The caller is the first process of its own network, mount and PID namespaces.
"""

import contextlib
import os
import subprocess
from dataclasses import dataclass
from pathlib import Path

from commands import BUILD_DIRECTORY

DELAY_LINE = BUILD_DIRECTORY / "delay_line"
MTU = 9000
# Holds one segmentation offload packet, so that the shapers need not segment it.
BURST_BYTES = 80_000
CPU_CGROUP_ROOT = Path("/sys/fs/cgroup/cpu")
# A machine without quota left stops until the end of this period.
CPU_PERIOD_MICROSECONDS = 20_000


@dataclass
class SimulatedMachine:
    host: str
    # Added to each packet that it receives.
    delay_ms: float
    # MB/s in each direction.
    link_rate: float | None = None
    cpu_core_count: float | None = None
    # Without it the host sends its packets in their order, like a tunnel in user space.
    has_priority: bool = True


def make_shaping_commands(machine: SimulatedMachine, link_rate: float, switch_buffer_kib: int,
                          has_switch_priority: bool) -> list[str]:
    """Caps the link by tbf on the host, and by FIFOs on its switch port."""
    host, host_queue = machine.host, "pfifo_fast" if machine.has_priority else "pfifo"
    rate = f"{link_rate * 8}mbit burst {BURST_BYTES}"
    ceiling = f"ceil {link_rate * 8}mbit cburst {BURST_BYTES} quantum {MTU}"
    commands = [f"tc -n {host} qdisc add dev eth0 root handle 1: tbf rate {rate} limit {BURST_BYTES}",
                f"tc -n {host} qdisc add dev eth0 parent 1:1 {host_queue}",
                f"tc qdisc add dev {host} root handle 1: htb default 3",
                f"tc class add dev {host} parent 1: classid 1:1 htb rate {rate} {ceiling}"]
    for band in 2, 3:
        commands += [f"tc class add dev {host} parent 1:1 classid 1:{band} htb rate 8kbit prio {band} "
                     + ceiling,
                     f"tc qdisc add dev {host} parent 1:{band} bfifo limit {switch_buffer_kib}k"]
    if has_switch_priority:
        commands.append(f"tc filter add dev {host} parent 1: protocol ip "
                        "u32 match ip tos 0x10 0x10 flowid 1:2")
    return commands


def make_delay_commands(host: str) -> list[str]:
    """Diverts the received packets through the device of a delay_line."""
    return [f"ip -n {host} tuntap add delay mode tun vnet_hdr",
            f"ip -n {host} link set delay up mtu {MTU} txqueuelen 10000",
            f"ip netns exec {host} sysctl -q net.ipv4.conf.all.rp_filter=0 net.ipv4.conf.delay.rp_filter=0",
            f"tc -n {host} qdisc add dev eth0 ingress",
            f"tc -n {host} filter add dev eth0 ingress protocol ip u32 match u32 0 0 "
            "action mirred egress redirect dev delay"]


def create_network(machines: list[SimulatedMachine], switch_buffer_kib: int,
                   has_switch_priority: bool) -> None:
    addresses = {machine.host: f"10.200.{index // 250}.{index % 250 + 1}"
                 for index, machine in enumerate(machines)}
    Path("hosts").write_text("".join(f"{address} {host}\n" for host, address in addresses.items())
                             + "127.0.0.1 localhost\n")
    script = ["mount --bind hosts /etc/hosts", "mount --mkdir -t tmpfs tmpfs /run/netns",
              "ip link set lo up", "ip link add switch up type bridge"]
    for machine in machines:
        host = machine.host
        script += [f"ip netns add {host}",
                   f"ip link add {host} mtu {MTU} master switch up type veth "
                   f"peer eth0 mtu {MTU} netns {host}",
                   f"ip -n {host} address add {addresses[host]}/16 dev eth0",
                   f"ip -n {host} link set eth0 up", f"ip -n {host} link set lo up"]
        if machine.link_rate:
            script += make_shaping_commands(machine, machine.link_rate, switch_buffer_kib,
                                            has_switch_priority)
        if machine.delay_ms:
            script += make_delay_commands(host)
    subprocess.run(["sh", "-e"], input="\n".join(script), text=True, check=True)


def create_cpu_group(parent: Path, machine: SimulatedMachine) -> Path | None:
    """Returns the cgroup for the processes of `machine`, if it has a quota."""
    if machine.cpu_core_count is None:
        return None
    group = parent / machine.host
    group.mkdir(parents=True)
    (group / "cpu.cfs_period_us").write_text(str(CPU_PERIOD_MICROSECONDS))
    (group / "cpu.cfs_quota_us").write_text(str(round(machine.cpu_core_count * CPU_PERIOD_MICROSECONDS)))
    return group


def start_machine(machine: SimulatedMachine, command: list[object],
                  parent_cpu_group: Path) -> subprocess.Popen[bytes]:
    """Returns the process of `command`. The CPU quota also covers the delay line."""
    cpu_group = create_cpu_group(parent_cpu_group, machine)
    if machine.delay_ms:
        start_process(machine.host, [DELAY_LINE, "delay", round(machine.delay_ms * 1000)], cpu_group)
    return start_process(machine.host, command, cpu_group)


def raise_session_priority() -> None:
    """Starts a session with its own scheduling group, which other load on the host hardly delays."""
    os.setsid()
    with contextlib.suppress(OSError):
        Path("/proc/self/autogroup").write_text("-12")


def start_process(host: str, command: list[object], cpu_group: Path | None) -> subprocess.Popen[bytes]:
    def enter_scheduling_group() -> None:
        # The links bound its CPU time.
        raise_session_priority()
        if cpu_group:
            (cpu_group / "cgroup.procs").write_text("0")

    return subprocess.Popen(["nsenter", f"--net=/run/netns/{host}", *map(str, command)],
                            stdin=subprocess.DEVNULL, preexec_fn=enter_scheduling_group)
