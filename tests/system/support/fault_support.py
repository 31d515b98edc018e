"""Recorded load and cluster state for the fault tests."""

import json
import os
import re
import subprocess

from harness import make_command, run_gyrefs, wait_until

SHORT_LEASE = "3s"


class Recording:
    """Runs `gyrefs bench record` from the start of a `with` block until `check` or the end of the block."""

    def __init__(self, mounts, output_path, *options):
        self.output_path = output_path
        self._command = make_command("bench", "record", *mounts, "--output", output_path, "--duration=1h",
                                     f"--directory={output_path.stem}", *options)

    def __enter__(self):
        self._process = subprocess.Popen(self._command)
        wait_until(lambda: self._process.poll() is not None or self._get_size() > 0)
        return self

    def __exit__(self, *exception):
        self._process.kill()
        self._process.wait()

    def wait_for_progress(self):
        """Waits for some hundred more operations."""
        size = self._get_size()
        wait_until(lambda: self._get_size() > size + 100_000, timeout=120)

    def stop(self):
        """Starts the final pass."""
        self._process.terminate()

    def check(self):
        """Returns the report of `gyrefs bench check`, which must find no violation."""
        self.stop()
        assert self._process.wait() == 0
        return json.loads(run_gyrefs("bench", "check", self.output_path, "--json").stdout)

    def _get_size(self):
        return self.output_path.stat().st_size if self.output_path.exists() else 0


def get_clients_by_node(report):
    """Returns the clients of a `bench check` report by the name of their node."""
    return {f"node-{os.path.basename(name)}": client for name, client in report["clients"].items()}


def get_nodes_with_errors(report):
    return {name for name, client in get_clients_by_node(report).items() if client["error_counts"]}


def get_expelled_nodes(cluster):
    """Returns the nodes that have learned of their own expulsion."""
    return {name for name, log in cluster.read_logs().items()
            if name.startswith("node") and "was expelled" in log}


def get_leader(cluster):
    return max((int(epoch), name) for name, log in cluster.read_logs().items()
               for epoch in re.findall(r"became the cluster manager in epoch (\d+)", log))[1]
