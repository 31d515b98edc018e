"""Follows docs/deployment.md with the unpacked Debian package, on one network namespace for each host."""

import configparser
import contextlib
import json
import os
import re
import shutil
import socket
import subprocess
import sys

import pytest
from harness import BINARY, KIB, MIB, get_error_message, wait_until
from namespace_cluster import SWITCH, NamespaceCluster

CONFIG_PATH = "/etc/gyrefs/gyrefs.toml"
STORAGE_HOSTS = ["store1", "store2", "store3", "store4"]
NODE_HOSTS = ["node-0", "node-1"]


@pytest.fixture(scope="module")
def package_root(tmp_path_factory):
    """The directory in which the package is unpacked."""
    cpack_config = BINARY.parent / "CPackConfig.cmake"
    if not cpack_config.exists():
        pytest.skip("GYREFS_BINARY is not in its build directory")
    directory = tmp_path_factory.mktemp("package")
    subprocess.run(["cpack", "--config", cpack_config, "-B", directory], check=True)
    [package] = directory.glob("gyrefs_*_*.deb")
    dependencies = subprocess.check_output(["dpkg-deb", "--field", package, "Depends"], text=True)
    assert {"fuse3", "libfuse3-3", "libsodium23"} <= set(re.split(r"[, ]+", dependencies))
    subprocess.run(["dpkg-deb", "--extract", package, directory / "root"], check=True)
    yield directory / "root"
    shutil.rmtree(directory)


class Deployment(NamespaceCluster):
    """Each host has its own directory in place of /etc/gyrefs, which also holds its disk."""

    def create_hosts(self, package_root):
        self.package_root = package_root
        hosts = STORAGE_HOSTS + NODE_HOSTS
        self.addresses = {host: f"192.168.213.{index + 1}" for index, host in enumerate(hosts)}
        self.config_path = self.get_config_path("store1")
        self.mounts = [self.directory / "mnt" / host for host in NODE_HOSTS]
        for path in (self.directory / "log", *self.mounts, *(self.directory / host for host in hosts)):
            path.mkdir(parents=True)
        self._create_network()

    def get_config_path(self, host):
        return self.directory / host / "gyrefs.toml"

    def distribute_config(self):
        for host in list(self.addresses)[1:]:
            for path in (self.config_path, self.config_path.with_name("forecast.key")):
                shutil.copy2(path, self.directory / host)

    def make_gyrefs_command(self, host, command_line):
        arguments = command_line.replace(CONFIG_PATH, str(self.get_config_path(host))).split()
        assert arguments[0] == "gyrefs"
        return self._make_namespace_command(host, self.package_root / "usr/bin/gyrefs", *arguments[1:])

    def run_gyrefs(self, host, command_line, check=True):
        return subprocess.run(self.make_gyrefs_command(host, command_line), stdout=subprocess.PIPE, text=True,
                              cwd="/", check=check).stdout

    def start_unit(self, host, role, instance):
        """Runs ExecStart of a packaged unit, and waits for the readiness notification as systemd would."""
        unit = configparser.ConfigParser(interpolation=None, strict=False)
        unit.read(self.package_root / f"usr/lib/systemd/system/gyrefs-{role}@.service")
        assert unit["Service"]["Type"] == "notify"
        command_line = re.sub("%[if]", instance, unit["Service"]["ExecStart"])
        name = host if role == "mount" else f"{role}-{instance}"
        command = self.make_gyrefs_command(host, command_line)
        socket_path = self.directory / "notify"
        with (socket.socket(socket.AF_UNIX, socket.SOCK_DGRAM) as listener,
              (self.directory / "log" / f"{name}.log").open("a") as log):
            # The relative path stays below the length limit of socket addresses.
            with contextlib.chdir(self.directory):
                listener.bind(socket_path.name)
                self.pids[name] = os.posix_spawnp(
                    command[0], command, {**os.environ, "NOTIFY_SOCKET": socket_path.name},
                    file_actions=[(os.POSIX_SPAWN_DUP2, log.fileno(), output) for output in (1, 2)])
            listener.settimeout(120)
            assert listener.recv(KIB).startswith(b"READY=1")
        socket_path.unlink()

    def run_mount_helper(self, host, source, *options):
        """Runs the helper with the arguments that mount(8) passes."""
        mount = self.directory / "mnt" / host
        options = ["rw", "_netdev", f"config={self.get_config_path(host)}", f"name={host}",
                   f"log={self.directory}/log/{host}.log", *options]
        result = self._run_in_namespace(host, self.package_root / "usr/sbin/mount.gyrefs", source, mount,
                                        "-o", ",".join(options), check=False, capture_output=True)
        if result.returncode == 0:
            # The daemon is now a child of this process, the subreaper.
            self.pids[host] = int(subprocess.check_output(
                ["pgrep", "--parent", str(os.getpid()), "--full", f"mnt/{host} .*--name {host}$"]))
        return result

    def get_health(self):
        return json.loads(self.run_gyrefs("store1", f"gyrefs status {CONFIG_PATH} --json", check=False))

    def wait_until_healthy(self):
        wait_until(lambda: self.get_health()["health"] == "healthy", timeout=180)

    def _run_fsck(self):
        self._stop_processes("node")
        return self._run_in_namespace(SWITCH, self.package_root / "usr/bin/gyrefs", "fsck", self.config_path,
                                      check=False, capture_output=True)


def write_config(deployment):
    """Enters the test's addresses and disks in the packaged example."""
    text = (deployment.package_root / "usr/share/gyrefs/gyrefs.toml").read_text()
    text = re.sub(r"/dev/disk/by-id/nvme-EXAMPLE_(\d)A", rf"{deployment.directory}/store\1/disk.img", text)
    text = text.replace('# lease_duration = "4s"', 'lease_duration = "20s"')
    deployment.config_path.write_text(text.replace("192.0.2.", "192.168.213.").replace("3500GiB", "384MiB"))


def install_cluster(deployment):
    write_config(deployment)
    deployment.run_gyrefs("store1", f"gyrefs format {CONFIG_PATH} store1a")
    deployment.distribute_config()
    for host in STORAGE_HOSTS[1:3]:
        assert "Created" not in deployment.run_gyrefs(host, f"gyrefs format {CONFIG_PATH} {host}a")
    for host in STORAGE_HOSTS[:3]:
        deployment.start_unit(host, "block-server", f"{host}a")
    for index in (1, 2):
        deployment.start_unit(f"store{index}", "manager", f"manager{index}")
    deployment.wait_until_healthy()


def mount_nodes(deployment):
    key_path = deployment.directory / "node-0/forecast.key"
    key_path.write_text("0" * 64)
    for source, option, exit_code, message in (("forecast", "ro", 1, 'unsupported option "ro"'),
                                               ("forcast", "rw", 32, 'describes cluster "forecast"'),
                                               ("forecast", "rw", 32, "different cluster keys")):
        result = deployment.run_mount_helper("node-0", source, option)
        assert (result.returncode, message in result.stderr) == (exit_code, True), result.stderr
    deployment.distribute_config()
    assert deployment.run_mount_helper("node-0", "forecast").returncode == 0
    deployment.start_unit("node-1", "mount", str(deployment.mounts[1]))


def run_forecast_cycle(deployment):
    mounts = " ".join(map(str, deployment.mounts))
    report = deployment.run_gyrefs("node-0",
                                   f"gyrefs bench forecast {mounts} --size=64MiB --terrain-size=8MiB --json")
    assert json.loads(report)["verified"]


def add_disk(deployment):
    with deployment.config_path.open("a") as config:
        config.write('[[block_server]]\nname = "store4a"\naddress = "192.168.213.4:7100"\n'
                     f'disk = "{deployment.directory}/store4/disk.img"\n'
                     'disk_size = "384MiB"\ndata_only = true\n')
    deployment.distribute_config()
    deployment.run_gyrefs("store4", f"gyrefs format {CONFIG_PATH} store4a")
    deployment.run_gyrefs("store4", f"gyrefs disk add {CONFIG_PATH} store4a --no-wait")
    deployment.start_unit("store4", "block-server", "store4a")
    deployment.wait_until_healthy()

    def write_and_check_new_disk():
        (deployment.mounts[1] / "output").write_bytes(os.urandom(32 * MIB))
        disks = {disk["name"]: disk for disk in deployment.get_health()["disks"]}
        return disks["store4a"]["used_bytes"] > 0

    # The node first fills its earlier reservations, and it avoids a disk after a late shard write.
    wait_until(write_and_check_new_disk)


def replace_failed_disk(deployment):
    deployment.kill("block-server-store2a")
    wait_until(lambda: deployment.get_health()["health"] == "degraded")
    with (deployment.directory / "store2/disk.img").open("wb") as disk:
        disk.truncate(384 * MIB)
    deployment.start_unit("store2", "block-server", "store2a")
    deployment.run_gyrefs("store2", f"gyrefs disk replace {CONFIG_PATH} store2a")
    deployment.wait_until_healthy()


def find_paused_token_holder(deployment):
    holder_path, waiter_path = deployment.get_paths("checkpoint")
    holder_path.write_bytes(b"x" * 64 * KIB)
    script = ("import os, sys; file = os.open(sys.argv[1], os.O_WRONLY); os.pwrite(file, b'y', 0); print();"
              "sys.stdin.read(); os.pwrite(file, b'y', 8192)")
    with subprocess.Popen([sys.executable, "-uc", script, waiter_path], stdin=subprocess.PIPE,
                          stdout=subprocess.PIPE) as writer:
        writer.stdout.readline()
        holder_path.write_bytes(b"z" * 64 * KIB)
        deployment.pause("node-0")
        try:
            writer.stdin.close()
            wait_until(lambda: re.search(r"node-0 \(unresponsive\) +/checkpoint",
                                         deployment.run_gyrefs("store3", f"gyrefs waiters {CONFIG_PATH}")))
        finally:
            deployment.resume("node-0")
    assert writer.returncode == 0


def test_deployment_from_the_package(make_cluster, package_root):
    deployment = make_cluster(start=False, cluster_type=Deployment)
    deployment.create_hosts(package_root)
    install_cluster(deployment)
    mount_nodes(deployment)
    contents = os.urandom(8 * MIB)
    (deployment.mounts[0] / "terrain").write_bytes(contents)
    run_forecast_cycle(deployment)
    add_disk(deployment)
    replace_failed_disk(deployment)
    run_forecast_cycle(deployment)
    find_paused_token_holder(deployment)
    # The replaced disk must now stand in for another one.
    deployment.kill("block-server-store1a")
    assert (deployment.mounts[1] / "terrain").read_bytes() == contents
    deployment.start_unit("store1", "block-server", "store1a")
    deployment.unmount(0)


def test_example_configuration_is_valid_with_its_commented_keys(package_root, tmp_path):
    text = (package_root / "usr/share/gyrefs/gyrefs.toml").read_text()
    for variant in (text, re.sub(r"(?m)^# (?=\w+ = )", "", text)):
        (tmp_path / "gyrefs.toml").write_text(variant)
        assert "it has manager1, manager2" in get_error_message("manager", tmp_path / "gyrefs.toml", "absent")


@pytest.mark.skipif(shutil.which("systemd-analyze") is None, reason="systemd is not installed")
def test_units_pass_verification(package_root, tmp_path):
    for unit in (package_root / "usr/lib/systemd/system").iterdir():
        path = tmp_path / unit.name.replace("@", "@instance")
        path.write_text(unit.read_text().replace("ExecStart=", f"ExecStart={package_root}/usr/bin/"))
        command = ["systemd-analyze", "verify", "--man=no", path]
        result = subprocess.run(command, capture_output=True, text=True)
        assert (result.returncode, path.name in result.stderr) == (0, False), result.stderr
