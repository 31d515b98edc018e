"""Runs the binary that $GYREFS_BINARY names, and local clusters of it."""

import contextlib
import ctypes
import fcntl
import json
import mmap
import os
import queue
import re
import signal
import struct
import subprocess
import threading
import time
import tomllib
from pathlib import Path

KIB = 1024
MIB = 1024 * KIB
GIB = 1024 * MIB

BINARY = Path(os.environ.get("GYREFS_BINARY", Path(__file__).parents[3] / "build/release/gyrefs")).resolve()
SANITIZER_REPORT = re.compile(r"\w+Sanitizer|runtime error:")
PR_SET_CHILD_SUBREAPER = 36
# The end of a lease is then an expulsion. The tests in faults also run with the default.
INITIAL_SETTINGS = {"expulsion_timeout": "0s"} | json.loads(os.environ.get("GYREFS_TEST_SETTINGS", "{}"))
FS_IOC_GETFLAGS, FS_IOC_SETFLAGS, FS_IMMUTABLE_FL = 0x80086601, 0x40086602, 0x10


def become_subreaper():
    """Cluster needs this, to wait for the daemons."""
    assert ctypes.CDLL(None).prctl(PR_SET_CHILD_SUBREAPER, ctypes.c_ulong(1)) == 0


def make_command(*arguments):
    return [str(argument) for argument in (BINARY, *arguments)]


def run_gyrefs(*arguments, check=True):
    """Returns the CompletedProcess, with text output."""
    result = subprocess.run(make_command(*arguments), capture_output=True, text=True, errors="replace")
    assert not SANITIZER_REPORT.search(result.stderr), result.stderr
    assert not check or result.returncode == 0, f"{result.args}: {result.stdout}{result.stderr}"
    return result


def get_error_message(*arguments):
    """Runs a command that must fail without a crash, and returns its standard error."""
    result = run_gyrefs(*arguments, check=False)
    assert result.returncode in (1, 2), f"{result.args} exited with {result.returncode}: {result.stderr}"
    return result.stderr


def run_benchmark(*arguments):
    """Runs `gyrefs bench` and returns its JSON report."""
    return json.loads(run_gyrefs("bench", *arguments, "--json").stdout)


def wait_until(predicate, timeout=60):
    deadline = time.monotonic() + timeout
    while not predicate():
        assert time.monotonic() < deadline, f"the condition is still false after {timeout} s"
        time.sleep(0.01)


def list_children(pid, command_prefix):
    children = []
    for child in Path(f"/proc/{pid}/task/{pid}/children").read_text().split():
        with contextlib.suppress(FileNotFoundError, ProcessLookupError):
            if Path(f"/proc/{child}/cmdline").read_text().startswith(command_prefix):
                children.append(int(child))
    return children


def find_supervisor_of(pid):
    """Returns the pid of the supervisor of the daemon `pid`, or None."""
    return next(iter(list_children(pid, "gyrefs-supervisor")), None)


def find_agent_launcher_of(pid):
    [launcher] = list_children(pid, "gyrefs\0kernel-agent")
    return launcher


def list_agents_of(pid):
    return list_children(find_agent_launcher_of(pid), "gyrefs")


def is_process_stopped(pid):
    """Whether no thread can run user code.

    waitid may never report the stop: a thread of a mount can wait uninterruptibly for a page whose READ
    the stopped event loop has not answered. That thread stops before it leaves the kernel.
    """
    states = set()
    for thread in Path(f"/proc/{pid}/task").iterdir():
        with contextlib.suppress(FileNotFoundError, ProcessLookupError):
            states.add((thread / "stat").read_text().rpartition(")")[2].split()[0])
    return states - {"D"} in ({"T"}, {"Z"})


def run_concurrently(functions, background=()):
    """Calls each of `functions` once in its own thread, and returns their results in order.

    Each of `background` is called repeatedly in its own thread, until `functions` have returned.
    The first exception of any thread is raised at once.
    """
    outcomes = queue.Queue()
    is_finished = threading.Event()

    def call_once(index, function):
        try:
            outcomes.put((index, function(), None))
        except BaseException as error:
            outcomes.put((index, None, error))

    def call_repeatedly(function):
        function()
        while not is_finished.is_set():
            function()

    targets = [*functions, *(lambda function=function: call_repeatedly(function) for function in background)]
    for index, target in enumerate(targets):
        threading.Thread(target=call_once, args=(index, target), daemon=True).start()
    results = {}
    try:
        while len(results) < len(targets):
            if len(results) == len(functions):
                is_finished.set()
            index, results[index], error = outcomes.get()
            if error is not None:
                raise error
    finally:
        is_finished.set()
    return [results[index] for index in range(len(functions))]


@contextlib.contextmanager
def open_descriptor(path, flags=os.O_RDWR | os.O_CREAT):
    descriptor = os.open(path, flags, 0o644)
    try:
        yield descriptor
    finally:
        os.close(descriptor)


def zero_file(path):
    size = path.stat().st_size
    os.truncate(path, 0)
    os.truncate(path, size)


def corrupt_data_area(path):
    """Flips one bit in every sector of the data area, which follows the metadata area in the first eighth."""
    with path.open("r+b") as file, mmap.mmap(file.fileno(), 0) as disk:
        for offset in range(len(disk) // 8 + 100, len(disk), 4096):
            disk[offset] ^= 1


def list_mount_points(directory):
    """Returns the mount points below `directory`, dead ones included, without accessing them."""
    paths = (
        Path(re.sub(r"\\([0-7]{3})", lambda match: chr(int(match[1], 8)), line.split(" ")[1]))
        for line in Path("/proc/self/mounts").read_text(errors="surrogateescape").splitlines()
    )
    return sorted(path for path in paths if path.is_relative_to(directory))


def clear_immutable_flags(directory):
    """Allows the removal of the mount points that stopped daemons have left below `directory`."""
    mount_points = list_mount_points(directory)
    if directory in mount_points:
        return
    for path, names, _ in os.walk(directory):
        names[:] = [name for name in names if Path(path, name) not in mount_points]
        # The file system may have no flags.
        with contextlib.suppress(OSError), open_descriptor(path, os.O_RDONLY) as descriptor:
            [flags] = struct.unpack("i", fcntl.ioctl(descriptor, FS_IOC_GETFLAGS, bytes(4)))
            if flags & FS_IMMUTABLE_FL:
                fcntl.ioctl(descriptor, FS_IOC_SETFLAGS, struct.pack("i", flags & ~FS_IMMUTABLE_FL))


class Cluster:
    """A `gyrefs cluster` directory. Processes are named node-0, manager-0, block-server-0 and so on.

    The test process is the subreaper of the daemons, so it learns how each one ended.
    `kill`, `pause` and `resume` start no subprocess: exec would flush the test's open descriptors,
    which blocks on a paused mount.
    """

    def __init__(self, directory):
        self.directory = directory
        self.config_path = directory / "cluster.toml"
        # mounts[index] belongs to node-index.
        self.mounts = []
        # By name, for the processes that have not been waited for.
        self.pids = {}
        # A test that damages the file system on purpose clears this.
        self.expects_clean_fsck = True
        self.unexpected_exits = []

    def up(self, nodes=None, block_servers=None, managers=None, disk_size=None, fault_tolerance=None,
           **settings):
        """Runs `gyrefs cluster up`. Each of `settings` is a key of the configuration file, or None."""
        if not self.config_path.exists():
            settings = INITIAL_SETTINGS | settings
        options = {"nodes": nodes, "block-servers": block_servers, "managers": managers,
                   "disk-size": disk_size, "fault-tolerance": fault_tolerance}
        self.run_command(
            "up",
            *(f"--{name}={value}" for name, value in options.items() if value is not None),
            *(f"--set={key}={json.dumps(value) if isinstance(value, bool) else value}"
              for key, value in settings.items() if value is not None))

    def start(self, name):
        """Restarts a dead process."""
        self.run_command("start", name)

    def restart(self, name):
        self.kill(name)
        self.start(name)

    def down(self):
        self.run_command("down")

    def fsck(self):
        """Stops the cluster, and returns the CompletedProcess of `gyrefs cluster fsck`."""
        return self.run_command("fsck", check=False)

    def kill(self, *names):
        """Sends SIGKILL to all of `names` at once, and waits for their exit."""
        self.send_signal(signal.SIGKILL, *names)
        for name in names:
            self._reap_process(name, expected_exit_code=-signal.SIGKILL)

    def kill_all(self):
        self.kill(*self.pids)

    def pause(self, *names):
        self.send_signal(signal.SIGSTOP, *names)
        for name in names:
            wait_until(lambda: is_process_stopped(self.pids[name]))

    def resume(self, *names):
        self.send_signal(signal.SIGCONT, *names)

    def terminate(self, name):
        """Sends SIGTERM, and waits for a clean exit."""
        self.send_signal(signal.SIGTERM, name)
        self._reap_process(name)

    def wait_for_exit(self, name):
        """Waits for the clean exit after a SIGTERM. A second signal could arrive without a handler."""
        self._reap_process(name)

    def unmount(self, index, *options):
        """Runs umount(8) on a mount, and waits for the clean exit of its node."""
        subprocess.run(["umount", *options, self.mounts[index]], check=True)
        self._reap_process(f"node-{index}")

    def send_signal(self, signal_number, *names):
        for name in names:
            os.kill(self.pids[name], signal_number)

    def find_supervisor(self, name):
        """Returns the pid of the supervisor of a running node, or None."""
        return find_supervisor_of(self.pids[name])

    def get_paths(self, name):
        """Returns the path of one file through each mount."""
        return [mount / name for mount in self.mounts]

    def get_status(self):
        """Returns the entries of `gyrefs cluster status`, by name."""
        output = run_gyrefs("cluster", "status", self.directory, "--json").stdout
        return {process["name"]: process for process in json.loads(output)["processes"]}

    def get_stats(self, index):
        return json.loads(run_gyrefs("stats", self.mounts[index], "--json").stdout)

    def has_ring_offset_defect(self, open_flags=0):
        """Returns what node-0 has probed: io_uring does not advance offsets in a file with `open_flags`."""
        feature = "advances_direct_ring_offset" if open_flags & os.O_DIRECT else "advances_ring_offset"
        return not self.has_kernel_feature(feature)

    def has_kernel_feature(self, name):
        return f"{name}=true" in self.read_logs()["node-0"]

    def get_disk_path(self, name):
        return Path(self.get_status()[name]["disk"])

    def load_config(self):
        return tomllib.loads(self.config_path.read_text())

    def read_logs(self):
        """Returns the output of each process, by name."""
        return {path.stem: path.read_text(errors="replace") for path in sorted(self.directory.glob("log/*"))}

    def run_command(self, subcommand, *arguments, check=True):
        """Runs `gyrefs cluster SUBCOMMAND DIR ...`, and updates `pids` and `mounts`."""
        try:
            return run_gyrefs("cluster", subcommand, self.directory, *arguments, check=check)
        finally:
            if self.config_path.exists():
                self._update_processes()

    def _update_processes(self):
        processes = self.get_status()
        for name, pid in list(self.pids.items()):
            if processes.get(name, {}).get("pid") != pid:
                self._reap_process(name)
        self.pids = {name: process["pid"] for name, process in processes.items() if process["pid"]}
        self.mounts = [Path(process["mount"]) for process in processes.values() if process["role"] == "node"]

    def _reap_process(self, name, expected_exit_code=0):
        exit_code = os.waitstatus_to_exitcode(os.waitpid(self.pids.pop(name), 0)[1])
        if exit_code != expected_exit_code:
            self.unexpected_exits.append(f"{name} exited with {exit_code}")
