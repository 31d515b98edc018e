"""Wrong keys, malformed traffic and configuration typos are refused, and the cluster keeps serving."""

import contextlib
import random
import shutil
import socket
import socketserver
import stat
import struct
import subprocess
import threading
from pathlib import Path

import pytest
from authentication_support import CRC32C_POLYNOMIAL, CRC64_POLYNOMIAL, get_key_path
from harness import KIB, MIB, get_error_message, list_mount_points, make_command, run_concurrently, run_gyrefs

pytestmark = pytest.mark.sanitizer

CONTROL_PREAMBLE = b"GYct"
BULK_PREAMBLE = b"GYBK"
VERSION_2_PREAMBLE = b"\0GYR"
# Below the handshake timeout of 10 s, which closes every unauthenticated connection.
REFUSAL_TIMEOUT = 8


@pytest.fixture
def cluster(make_cluster):
    return make_cluster(nodes=2, block_servers=3, managers=2, disk_size="128MiB")


def copy_credentials(cluster, directory):
    """Returns the paths of copies of the configuration and the key."""
    return [Path(shutil.copy(path, directory)) for path in (cluster.config_path, get_key_path(cluster))]


def list_server_addresses(cluster):
    config = cluster.load_config()
    addresses = (entry["address"].split(":") for entry in config["manager"] + config["block_server"])
    return [(host, int(port)) for host, port in addresses]


def run_under_load(cluster, function):
    """Calls `function` while one node verifies the writes of another."""
    writer_path, reader_path = cluster.get_paths("file")
    generator = random.Random(1)

    def write_and_verify():
        contents = generator.randbytes(100 * KIB)
        writer_path.write_bytes(contents)
        assert reader_path.read_bytes() == contents

    run_concurrently([function], background=[write_and_verify])
    write_and_verify()


def send_until_refused(address, data):
    """Sends `data`, and returns the reply once the server has closed the connection."""
    reply = b""
    with (socket.create_connection(address, REFUSAL_TIMEOUT) as connection,
          contextlib.suppress(ConnectionError)):
        connection.sendall(data)
        while part := connection.recv(KIB):
            reply += part
    return reply


def compute_crc(data, polynomial, bit_count, seed=0):
    """Returns a reflected CRC with an inverted initial and final value."""
    mask = 2**bit_count - 1
    value = seed ^ mask
    for byte in data:
        value ^= byte
        for _ in range(8):
            value = (value >> 1) ^ (polynomial if value & 1 else 0)
    return value ^ mask


def encode_descriptor(header_size, payload_size, frame_checksum=0, frame_index=0):
    fields = struct.pack("<IIBIQ", header_size, payload_size, 0, 0, frame_checksum)
    return fields + struct.pack("<I", compute_crc(fields, CRC32C_POLYNOMIAL, 32, seed=frame_index))


def encode_two_frames(header):
    """The frame after a refusal ends the connection."""
    checksum = compute_crc(header, CRC64_POLYNOMIAL, 64)
    return b"".join(encode_descriptor(len(header), 0, checksum, index) + header for index in range(2))


def test_format_creates_a_private_key_and_never_replaces_it(cluster, tmp_path):
    config_path, key_path = copy_credentials(cluster, tmp_path)
    key_path.unlink()
    assert f"Created the cluster key {key_path}" in run_gyrefs("format", config_path, "block-server-0").stdout
    key = key_path.read_bytes()
    assert key != get_key_path(cluster).read_bytes()
    assert stat.S_IMODE(key_path.stat().st_mode) == 0o600
    assert "Created" not in run_gyrefs("format", config_path, "block-server-0", "--force").stdout
    assert key_path.read_bytes() == key
    assert sorted(tmp_path.iterdir()) == sorted([config_path, key_path, tmp_path / "disk"])


def test_each_role_refuses_an_unusable_key_file(cluster, tmp_path):
    config_path, key_path = copy_credentials(cluster, tmp_path)

    def check_refusal(expected_message):
        for role, *arguments in (["block-server", "block-server-0"], ["manager", "manager-0"],
                                 ["mount", tmp_path], ["fsck"]):
            message = get_error_message(role, config_path, *arguments)
            assert str(key_path) in message and expected_message in message

    key_path.chmod(0o644)
    check_refusal("chmod 600")
    key_path.chmod(0o600)
    for text in ("", "ab" * 16, "ab" * 33, "xy" * 32):
        key_path.write_text(text)
        check_refusal("expected 64 hexadecimal digits")
    key_path.unlink()
    check_refusal("copy it from")


def test_wrong_credentials_and_typos(cluster, make_cluster, tmp_path):
    other_cluster = make_cluster(nodes=1, block_servers=3, managers=1, disk_size="64MiB")
    config_path, key_path = copy_credentials(cluster, tmp_path)
    config_text = config_path.read_text()
    cluster_name = cluster.load_config()["cluster_name"]

    def check_refusal(expected_message):
        assert expected_message in get_error_message("mount", config_path, tmp_path)
        assert expected_message in get_error_message("fsck", config_path)
        assert expected_message in get_error_message("node", "expel", config_path, "node-0")

    def check_refusals():
        for key in ("0" * 64, get_key_path(other_cluster).read_text()):
            key_path.write_text(key)
            check_refusal("different cluster keys")
        shutil.copy(get_key_path(cluster), tmp_path / "other.key")
        config_path.write_text(config_text.replace(cluster_name, "other"))
        check_refusal(f"belongs to cluster 'other', but the server to cluster '{cluster_name}'")
        config_path.write_text('keyfile = "other.key"\n' + config_text)
        check_refusal(f"{config_path}:1: keyfile: unknown key")

    run_under_load(cluster, check_refusals)
    assert list_mount_points(tmp_path) == []
    assert cluster.read_logs()["manager-0"].count("different cluster keys") in (1, 2)


def test_garbage_oversized_frames_and_other_versions(cluster):
    garbage = random.Random(2).randbytes(MIB)
    garbage_frames = encode_two_frames(garbage[:100])
    # A frame prefix of type 1, and a hello with protocol_version 99.
    newer_hello = encode_two_frames(struct.pack("<QQIHB", 0, 0, 0, 0, 1) + bytes([8, 99]))

    def check_refusals():
        for address in list_server_addresses(cluster):
            assert send_until_refused(address, b"GET / HTTP/1.1\r\n\r\n") == b""
            assert send_until_refused(address, VERSION_2_PREAMBLE) == b""
            for preamble in (CONTROL_PREAMBLE, BULK_PREAMBLE):
                assert send_until_refused(address, preamble + garbage) == b""
                for sizes in ((4 * KIB + 1, 0), (0, 4 * KIB + 1), (64 * MIB, 64 * MIB), (2**32 - 1, 0)):
                    assert send_until_refused(address, preamble + encode_descriptor(*sizes)) == b""
                assert b"malformed" in send_until_refused(address, preamble + garbage_frames)
                assert b"protocol version 99" in send_until_refused(address, preamble + newer_hello)

    run_under_load(cluster, check_refusals)
    assert cluster.read_logs()["block-server-0"].count("the client has protocol version 99") in (1, 2)
    assert cluster.read_logs()["block-server-0"].count("protocol version 2 or older") in (1, 2)


class Version2Handler(socketserver.StreamRequestHandler):
    """Closes the connection after a preamble that it does not know."""

    def handle(self):
        self.rfile.read(len(VERSION_2_PREAMBLE))


class Version99Handler(socketserver.StreamRequestHandler):
    def handle(self):
        reason = b"the client has protocol version 6, but the server has version 99"
        # A frame prefix of type 2, and a reply with refusal_reason.
        self.wfile.write(encode_two_frames(struct.pack("<QQIHBBB", 0, 0, 0, 0, 2, 10, len(reason)) + reason))
        with contextlib.suppress(ConnectionError):
            self.rfile.read()


@pytest.mark.parametrize("handler, expected_text", [(Version2Handler, "it has protocol version 2 or older"),
                                                    (Version99Handler, "the server has version 99")],
                         ids=["older", "newer"])
def test_status_and_mount_name_the_version_of_the_servers(tmp_path, handler, expected_text):
    with contextlib.ExitStack() as stack:
        text = 'cluster_name = "lab"\nfault_tolerance = 0\n'
        for table in ("manager", "block_server"):
            server = stack.enter_context(socketserver.ThreadingTCPServer(("127.0.0.1", 0), handler))
            threading.Thread(target=server.serve_forever, args=[0.01]).start()
            stack.callback(server.shutdown)
            text += f'[[{table}]]\nname = "{table}"\naddress = "127.0.0.1:{server.server_address[1]}"\n'
        config_path, key_path = tmp_path / "gyrefs.toml", tmp_path / "lab.key"
        config_path.write_text(text + 'disk = "disk"\ndisk_size = "64MiB"\n')
        key_path.write_text("ab" * 32)
        key_path.chmod(0o600)

        status = run_gyrefs("status", config_path, check=False)
        assert status.returncode != 0 and expected_text in status.stdout + status.stderr
        node = stack.enter_context(subprocess.Popen(make_command("mount", config_path, tmp_path),
                                                    stderr=subprocess.PIPE, text=True))
        stack.callback(node.terminate)
        assert any(expected_text in line for line in node.stderr)


def test_idle_connections_expire_and_do_not_keep_a_node_out(cluster):
    with contextlib.ExitStack() as stack:
        connections = [stack.enter_context(socket.create_connection(address, 60))
                       for address in list_server_addresses(cluster) for _ in range(100)]
        for connection in connections[::2]:
            connection.sendall(CONTROL_PREAMBLE)
        cluster.terminate("node-0")
        cluster.start("node-0")
        run_under_load(cluster, lambda: None)
        assert {connection.recv(1) for connection in connections} == {b""}
