"""The installed package under a running systemd. scripts/check-systemd creates $GYREFS_CONTAINER_ROOT."""

import contextlib
import os
import re
import shutil
import signal
import subprocess
import time
from pathlib import Path

import pytest
from container import Container, wait_until

CONFIG_PATH = "/etc/gyrefs/gyrefs.toml"
FSTAB_LINE = ("forecast /forecast gyrefs "
              "_netdev,nofail,x-systemd.after=network-online.target,x-systemd.before=remote-fs.target 0 0")
BLOCK_SERVERS = ["store1a", "store2a", "store3a"]
STORAGE_UNITS = " ".join([*(f"gyrefs-block-server@{name}" for name in BLOCK_SERVERS),
                          "gyrefs-manager@manager1", "gyrefs-manager@manager2"])
SERVICE = "gyrefs-mount@service.service"
# The unit of each mount point.
MOUNT_UNITS = {"/forecast": "forecast.mount", "/service": SERVICE}
# The mount point through which a test changes what the other one has cached.
PEERS = {"/forecast": "/service", "/service": "/forecast"}
CORRECT_RESULTS = {"new", "EIO", "ENOTCONN", "SIGBUS"}
# The default of systemd, after which it ends a unit that has not started.
UNIT_START_TIMEOUT = 90

for_each_mount = pytest.mark.parametrize("mount_point", MOUNT_UNITS)


def configure_cluster(container):
    """Follows docs/deployment.md, with all hosts on loopback addresses."""
    assert FSTAB_LINE in (container.root / "usr/share/doc/gyrefs/deployment.md").read_text()
    text = (container.root / "usr/share/gyrefs/gyrefs.toml").read_text()
    text = re.sub(r"/dev/disk/by-id/nvme-EXAMPLE_(\d)A", r"/srv/disk\1.img", text)
    # The hosts are one machine, so `gyrefs format` would refuse the default failure groups.
    text = re.sub(r'(?m)^address = "192\.0\.2\.(\d):71\d\d"$', r'\g<0>\nfailure_group = "host\1"', text)
    (container.root / "etc/gyrefs").mkdir()
    (container.root / CONFIG_PATH[1:]).write_text(
        text.replace("192.0.2.", "127.0.0.").replace("3500GiB", "384MiB"))
    for name in BLOCK_SERVERS:
        container.run(f"gyrefs format {CONFIG_PATH} {name}")
    container.run(f"mkdir /forecast /service; echo '{FSTAB_LINE}' >>/etc/fstab; "
                  f"systemctl enable {STORAGE_UNITS} {SERVICE}")


@pytest.fixture(scope="module")
def configured_container(tmp_path_factory):
    root = tmp_path_factory.mktemp("container") / "root"
    subprocess.run(["cp", "--archive", os.environ["GYREFS_CONTAINER_ROOT"], root], check=True)
    container = Container(root)
    container.boot()
    try:
        configure_cluster(container)
    finally:
        container.shut_down()
    yield container
    subprocess.run(["chattr", "-i", root / "forecast", root / "service"])
    shutil.rmtree(root)


@pytest.fixture
def container(configured_container):
    """Each test has its own boot. Nothing may reach the directories below the mounts."""
    container = configured_container
    container.boot()
    try:
        assert container.wait_for_boot() == "running"
        wait_for_mounts(container)
        yield container
    finally:
        print(container.run("journalctl --boot --unit='gyrefs-*' --unit=forecast.mount --lines=60; "
                            "tail --lines=20 /var/log/gyrefs/mount.log", check=False).stdout)
        container.shut_down()
    assert [os.listdir(container.root / mount_point[1:]) for mount_point in MOUNT_UNITS] == [[], []]


def wait_for_mounts(container):
    for mount_point, unit in MOUNT_UNITS.items():
        wait_until(lambda: container.succeeds(f"systemctl is-active {unit}; gyrefs stats {mount_point}"))


def find_daemons(container, mount_point):
    return container.find_processes(f"[a-z/]*gyrefs mount {CONFIG_PATH} {mount_point}")


def find_children(container, pid):
    return container.run(f"pgrep --parent {pid}", check=False).stdout.split()


@contextlib.contextmanager
def map_old_page(container, mount_point):
    """Caches "old" in a mapping of `file`. Yields a function that reads the mapping again."""
    container.run(f"printf old >{PEERS[mount_point]}/file")
    command = container.make_command(f"exec python3 /opt/programs/page_reader.py {mount_point}/file")
    with subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE, bufsize=0) as reader:
        def run_operation(operation):
            reader.stdin.write(f"{operation} 0\n".encode())
            return reader.stdout.readline().decode().strip() or signal.Signals(-reader.wait()).name

        assert reader.stdout.readline() == b"ready\n"
        assert (run_operation("mapping"), run_operation("residency")) == ("old", "cached")
        yield run_operation


def write_new_page(container, mount_point):
    container.run(f"printf new | dd of={PEERS[mount_point]}/file conv=notrunc")


def assert_getcwd_follows_rename(container, mount_point):
    """The rename needs the agent process of `mount_point`."""
    peer = PEERS[mount_point]
    output = container.get_output(f"mkdir -p {peer}/old/child; cd {mount_point}/old/child; "
                                  f"mv {peer}/old {peer}/new; readlink /proc/self/cwd; /bin/pwd -P; "
                                  f"cd /; rm -r {peer}/new")
    assert output.split() == [f"{mount_point}/new/child"] * 2


def assert_processes_end(container, pids):
    wait_until(lambda: not container.succeeds(f"ps --pid {','.join(pids)}"))


def list_mount_processes(container, mount_point):
    """Returns the pids of the daemon, the supervisor and the agent."""
    assert_getcwd_follows_rename(container, mount_point)
    [daemon] = find_daemons(container, mount_point)
    children = find_children(container, daemon)
    assert len(children) >= 2
    return [daemon, *children]


def test_units_and_fstab_line_start_at_boot(container):
    for unit in STORAGE_UNITS.split():
        assert container.get_property(unit, "ActiveState") == "active"
    for unit in [*STORAGE_UNITS.split(), SERVICE]:
        assert container.get_property(unit, "NRestarts") == "0"
    wait_until(lambda: container.succeeds(f"gyrefs status {CONFIG_PATH}"))
    container.run("gyrefs bench forecast /forecast /service --size=64MiB --terrain-size=8MiB")
    container.run("mount --all")
    assert container.get_output("findmnt -n -o SOURCE --mountpoint /forecast") == "forecast"
    for unit in MOUNT_UNITS.values():
        assert "network-online.target" in container.get_property(unit, "After").split()
        later_units = container.get_property(unit, "Before").split()
        assert "remote-fs.target" in later_units and "local-fs.target" not in later_units


def test_data_survives_a_reboot(container):
    container.run("echo first >/forecast/first; echo second >/service/second")
    container.shut_down()
    container.boot()
    wait_for_mounts(container)
    assert container.get_output("cat /service/first /forecast/second") == "first\nsecond"


def test_mounts_come_up_when_storage_starts_after_the_node(container):
    container.run(f"echo contents >/forecast/late; systemctl disable {STORAGE_UNITS}")
    container.shut_down()
    container.boot()
    try:
        for mount_point in MOUNT_UNITS:
            wait_until(lambda: container.succeeds(f"findmnt --mountpoint {mount_point}"), timeout=20)
        deadline = time.monotonic() + UNIT_START_TIMEOUT + 10
        while time.monotonic() < deadline:
            for mount_point in MOUNT_UNITS:
                assert "Input/output error" in container.run(f"touch {mount_point}/early", check=False).stderr
            time.sleep(0.1)
        # Logins do not wait for the storage.
        assert container.get_output("systemctl is-system-running") == "running"
    finally:
        container.run(f"systemctl enable --now {STORAGE_UNITS}")
    wait_for_mounts(container)
    assert container.get_output("cat /forecast/late /service/late") == "contents\ncontents"


@for_each_mount
def test_getcwd_follows_a_rename_on_the_other_mount(container, mount_point):
    assert_getcwd_follows_rename(container, mount_point)


@for_each_mount
def test_stop_leaves_no_process(container, mount_point):
    pids = list_mount_processes(container, mount_point)
    container.run(f"systemctl stop {MOUNT_UNITS[mount_point]}")
    assert_processes_end(container, pids)
    assert not container.succeeds(f"findmnt --mountpoint {mount_point}")
    assert container.get_property(MOUNT_UNITS[mount_point], "Result") == "success"
    container.run(f"systemctl start {MOUNT_UNITS[mount_point]}; gyrefs stats {mount_point}")


@pytest.mark.parametrize("mount_point, script", [
    ("/service", f"systemctl stop {SERVICE}; systemctl start {SERVICE}"),
    ("/service", f"systemctl restart {SERVICE}"),
    ("/service", "kill -KILL {daemon}"),
    ("/service", f"systemctl kill --signal=KILL {SERVICE}"),
    ("/forecast", "kill -KILL {daemon}; umount -l /forecast; mount /forecast"),
], ids=["stop", "restart", "kill_daemon", "kill_unit", "kill_fstab_daemon"])
def test_ended_daemon_leaves_no_process_and_no_old_page(container, mount_point, script):
    pids = list_mount_processes(container, mount_point)
    with map_old_page(container, mount_point) as run_operation:
        container.run(script.format(daemon=pids[0]))
        write_new_page(container, mount_point)
        assert run_operation("mapping") in CORRECT_RESULTS
    assert_processes_end(container, pids)
    wait_for_mounts(container)
    assert container.get_output(f"cat {mount_point}/file") == "new"
    assert container.get_output(f"findmnt -n -o SOURCE --mountpoint {mount_point}") == "forecast"


def test_frozen_unit_leaves_no_old_page(container):
    daemon = container.get_property(SERVICE, "MainPID")
    supervisor = container.get_output(f"pgrep --parent {daemon} --full ^gyrefs-supervisor")
    with map_old_page(container, "/service") as run_operation:
        container.run(f"systemctl freeze {SERVICE}")
        try:
            assert container.get_property(SERVICE, "FreezerState") == "frozen"
            assert SERVICE not in container.get_output(f"cat /proc/{supervisor}/cgroup")
            write_new_page(container, "/service")
            assert run_operation("residency") == "absent"
        finally:
            container.run(f"systemctl thaw {SERVICE}")
        assert run_operation("mapping") in CORRECT_RESULTS
    wait_until(lambda: container.run("cat /service/file", check=False).stdout == "new")
    assert container.get_property(SERVICE, "MainPID") == daemon


@pytest.mark.parametrize("unit", ["gyrefs-block-server@store1a", "gyrefs-manager@manager2",
                                  *MOUNT_UNITS.values()])
def test_unit_with_another_lease_duration_fails_with_its_message(container, unit):
    config_path = container.root / Path(CONFIG_PATH).relative_to("/")
    text = config_path.read_text()
    container.run(f"systemctl stop {unit}")
    config_path.write_text(text.replace('# lease_duration = "4s"', 'lease_duration = "20s"'))
    try:
        assert not container.succeeds(f"systemctl start {unit}")
        pattern = r"lease_duration is 4 ?s .*but 20 ?s in the configuration file"
        wait_until(lambda: re.search(pattern, container.get_output(f"journalctl --boot --unit={unit}")), 20)
    finally:
        config_path.write_text(text)
    container.run(f"systemctl start {unit}")
    wait_for_mounts(container)
