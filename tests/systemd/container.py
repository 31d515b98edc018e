"""A Debian root that systemd-nspawn boots with a private network."""

import os
import shlex
import signal
import subprocess
import sys
from pathlib import Path

SYSTEM_TEST_DIRECTORY = Path(__file__).parents[1] / "system"
sys.path.append(str(SYSTEM_TEST_DIRECTORY / "support"))

from harness import wait_until  # noqa: E402


class Container:
    def __init__(self, root):
        self.root = root
        self.process = None

    def boot(self):
        """Returns when systemd accepts commands."""
        command = ["systemd-nspawn", "--quiet", "--boot", f"--directory={self.root}", "--private-network",
                   f"--machine=gyrefs-{os.getpid()}", "--register=no", "--console=pipe", "--link-journal=no",
                   "--bind=/dev/fuse", f"--bind-ro={SYSTEM_TEST_DIRECTORY}/programs:/opt/programs",
                   # The default filter forbids a system call of the agent.
                   "--system-call-filter=open_by_handle_at"]
        if Path("/run/systemd/system").exists():
            command.append("--property=DeviceAllow=/dev/fuse rw")
        else:
            command.append("--keep-unit")
        # `systemctl freeze` needs cgroup version 2.
        self.process = subprocess.Popen(command, stdin=subprocess.DEVNULL,
                                        env={**os.environ, "SYSTEMD_NSPAWN_UNIFIED_HIERARCHY": "1"})
        wait_until(self._find_init_process)
        wait_until(lambda: self.succeeds("systemctl show --property=Version"))

    def wait_for_boot(self):
        """Returns the system's state, which is "running" if no unit has failed."""
        return self.run("systemctl is-system-running --wait", check=False).stdout.strip()

    def shut_down(self):
        self.process.send_signal(signal.SIGTERM)
        try:
            # systemd would kill a unit that hangs after 90 s.
            self.process.wait(timeout=60)
        except subprocess.TimeoutExpired:
            os.kill(self.init_pid, signal.SIGKILL)
            self.process.wait()
            raise

    def make_command(self, script):
        return ["nsenter", "--all", f"--target={self.init_pid}", "sh", "-ec", script]

    def run(self, script, check=True):
        result = subprocess.run(self.make_command(script), capture_output=True, text=True, timeout=150)
        assert not check or result.returncode == 0, f"{script}: {result.stdout}{result.stderr}"
        return result

    def get_output(self, script):
        return self.run(script).stdout.strip()

    def succeeds(self, script):
        return self.run(script, check=False).returncode == 0

    def get_property(self, unit, name):
        return self.get_output(f"systemctl show --value --property={name} {unit}")

    def find_processes(self, pattern):
        """Returns the pids of the processes whose command line starts with `pattern`."""
        return self.run(f"pgrep --full {shlex.quote('^' + pattern)}", check=False).stdout.split()

    def _find_init_process(self):
        assert self.process.poll() is None, "systemd-nspawn has exited"
        command = ["pgrep", "--parent", str(self.process.pid), "--exact", "systemd"]
        self.init_pid = int(subprocess.run(command, stdout=subprocess.PIPE).stdout or 0)
        return self.init_pid != 0
