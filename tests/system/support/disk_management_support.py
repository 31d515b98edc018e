"""Helpers that test_disk_management.py shares with other test modules."""

import json
import os
import random
import socket
import subprocess

from harness import MIB, make_command, run_gyrefs, wait_until

DISK_SIZE = 256 * MIB
ADDED = "block-server-added"


def get_address(cluster, name):
    servers = cluster.load_config()["block_server"]
    return next(server["address"] for server in servers if server["name"] == name)


def select_address(cluster):
    """Returns an unused address on the loopback host of `cluster`, below the ephemeral ports."""
    host = get_address(cluster, "block-server-0").split(":")[0]
    while True:
        port = random.randrange(10_000, 30_000)
        with socket.socket() as probe:
            try:
                probe.bind((host, port))
            except OSError:
                continue
        if f":{port}" not in cluster.config_path.read_text():
            return f"{host}:{port}"


def edit_config(cluster, old_text, new_text):
    text = cluster.config_path.read_text()
    assert old_text in text
    cluster.config_path.write_text(text.replace(old_text, new_text))


def format_with_small_disk(cluster, disk_size):
    """Formats and restarts the cluster with 64 MiB in place of `disk_size` for the first disk."""
    cluster.down()
    config = cluster.config_path.read_text()
    cluster.config_path.write_text(config.replace(f'disk_size = "{disk_size}"', 'disk_size = "64MiB"', 1))
    run_gyrefs("format", cluster.config_path, "--force")
    cluster.up()


def append_server(cluster, name=ADDED, group="added", disk=None, key="data_only"):
    address = select_address(cluster)
    disk = disk or f"disk/{name}.img"
    with cluster.config_path.open("a") as config:
        config.write(f'\n[[block_server]]\nname = "{name}"\naddress = "{address}"\n'
                     f'failure_group = "{group}"\ndisk = "{disk}"\n'
                     f'disk_size = {DISK_SIZE}\n{key} = true\n')


def run_disk_command(cluster, subcommand, name, *options):
    return run_gyrefs("disk", subcommand, cluster.config_path, name, *options).stdout


def run_and_start_server(cluster, subcommand, name):
    """Starts the block server when the command asks for that, and returns the rest of its output."""
    with subprocess.Popen(make_command("disk", subcommand, cluster.config_path, name), stdout=subprocess.PIPE,
                          text=True) as command:
        try:
            assert any("start its block server" in line for line in command.stdout)
            cluster.start(name)
            output = command.stdout.read()
            assert command.wait() == 0
        finally:
            command.kill()
    return output


def add_server(cluster, name=ADDED, **settings):
    append_server(cluster, name, **settings)
    assert "is in service" in run_and_start_server(cluster, "add", name)


def remove_server(cluster, name=ADDED):
    output = run_disk_command(cluster, "remove", name)
    wait_until(lambda: cluster.get_status()[name]["state"] == "dead")
    return output


def get_capacity(cluster):
    usage = os.statvfs(cluster.mounts[0])
    return usage.f_blocks * usage.f_frsize


def get_status_report(config_path):
    return json.loads(run_gyrefs("status", config_path, "--json", check=False).stdout)


def get_disk_states(config_path):
    return {disk["name"]: disk["state"] for disk in get_status_report(config_path)["disks"]}


def write_file(cluster, name, size=40 * MIB):
    data = random.randbytes(size)
    (cluster.mounts[0] / name).write_bytes(data)
    return data


def has_contents(mount, name, data):
    return (mount / name).read_bytes() == data
