#!/usr/bin/python3
"""Makes a disk image for test_disk_format.py with $GYREFS_BINARY. Needs root and setfacl.

The archive holds the configuration and the disks of a cluster that was killed with SIGKILL, and
expected.json, which describes a local directory that has received the same operations. snapshot.json
describes that directory at the instant of the snapshots.
"""

import argparse
import contextlib
import hashlib
import json
import os
import stat
import subprocess
import tempfile
from pathlib import Path

from buffered_files_support import WRITE_BUFFER_SIZE, write_until_buffered
from harness import KIB, MIB, Cluster, become_subreaper, open_descriptor, run_gyrefs

# Only this modification time is compared, because the others differ between the two directories.
FIXED_TIME_NS = 1_000_000_000_123_456_789
PROJECT_BYTE_LIMIT = 256 * KIB
SYNCED_SIZE = 20 * KIB


def make_contents(label, size):
    """Compresses well, although every 512 bytes are unique."""
    lines = (f"{label} {offset}".ljust(511, label[0]) + "\n" for offset in range(0, size, 512))
    return "".join(lines).encode()[:size]


def describe_file(path):
    attributes = path.lstat()
    description = {"mode": stat.filemode(attributes.st_mode), "owner": [attributes.st_uid, attributes.st_gid],
                   "link_count": attributes.st_nlink, "device": attributes.st_rdev,
                   "has_fixed_time": attributes.st_mtime_ns == FIXED_TIME_NS}
    if path.is_symlink():
        return description | {"target": os.readlink(path)}
    if path.is_dir():
        # Local file systems differ in the link counts of directories.
        del description["link_count"]
    if path.is_file():
        description |= {"size": attributes.st_size, "sha256": hashlib.sha256(path.read_bytes()).hexdigest()}
    names = (name for name in os.listxattr(path) if name.startswith(("user.", "system.posix_acl_")))
    return description | {"extended_attributes": {name: os.getxattr(path, name).hex() for name in names}}


def describe_tree(root):
    return {str(path.relative_to(root)): describe_file(path) for path in sorted(root.rglob("*"))}


def create_checkpointed_files(root):
    (root / "extent").write_bytes(make_contents("extent", MIB + 1234))
    (root / "inline").write_bytes(make_contents("inline", 1000))
    (root / "empty").touch()
    os.utime(root / "empty", ns=(FIXED_TIME_NS, FIXED_TIME_NS))
    with open_descriptor(root / "sparse") as descriptor:
        # The block map needs several pages.
        for index in range(30):
            os.pwrite(descriptor, make_contents(f"sparse-{index}", 700), index * 100_000)
        os.pwrite(descriptor, make_contents("tail", 40 * KIB), 4 * MIB + 1)
    with open_descriptor(root / "overwritten") as descriptor:
        os.write(descriptor, make_contents("old", 200 * KIB))
        os.pwrite(descriptor, make_contents("new", 30 * KIB), 50_001)
        os.ftruncate(descriptor, 150_000)

    directory = root / "parent" / "large"
    directory.mkdir(parents=True)
    # The directory needs several pages.
    for index in range(100):
        os.link(root / "inline", directory / f"link-{index}".ljust(120, "x"))
    (root / "symlink").symlink_to("parent/large")
    os.mkfifo(root / "fifo")
    os.mknod(root / "device", stat.S_IFCHR | 0o600, os.makedev(1, 3))
    os.chown(root / "extent", 1234, 5678)
    os.chmod(root / "extent", 0o2750)
    os.setxattr(root / "extent", "user.binary", bytes(range(256)))
    os.setxattr(root / "parent", "user.empty", b"")


def make_logged_changes(first_root, second_root, descriptors):
    """Leaves its descriptors open in the ExitStack `descriptors`, because a close would flush the writes."""
    def open_file(path, flags=0):
        return descriptors.enter_context(open_descriptor(path, os.O_RDWR | os.O_CREAT | flags))

    (first_root / "logged").mkdir()
    (first_root / "logged" / "closed").write_bytes(make_contents("closed", 50 * KIB))
    (first_root / "parent" / "large" / "link-7".ljust(120, "x")).unlink()
    (first_root / "fifo").rename(first_root / "logged" / "fifo")
    (first_root / "logged" / "symlink").symlink_to("../extent")
    os.setxattr(first_root / "inline", "user.logged", b"value")

    unlinked = open_file(first_root / "unlinked")
    os.write(unlinked, make_contents("unlinked", 64 * KIB))
    os.fsync(unlinked)
    (first_root / "unlinked").unlink()

    for index, root in enumerate((first_root, second_root)):
        appended = open_file(root / "logged" / "appended", os.O_APPEND)
        os.write(appended, make_contents(f"append-{index}", (100, 20 * KIB)[index]))
    dirty = open_file(second_root / "logged" / "dirty")
    os.write(dirty, make_contents("dirty-extent", 100 * KIB))
    os.write(dirty, make_contents("dirty-payload", 10 * KIB))
    os.pwrite(open_file(first_root / "extent"), make_contents("dirty-inline", 300), 12_345)


def create_feature_files(root, run_command):
    """Uses the features of disk format 5. `run_command` gets the arguments of `gyrefs`."""
    project, buffered = root / "project", root / "buffered"
    project.mkdir()
    buffered.mkdir()
    run_command("project", "create", project)
    run_command("quota", "set", project, "--project", f"--bytes={PROJECT_BYTE_LIMIT}")
    run_command("quota", "set", root, "--user=1234", "--inodes=1")
    run_command("policy", "set", buffered, "write_mode=buffered")
    subprocess.run(["setfacl", "--modify", "u:1234:rx,d:g:5678:rw", project], check=True)
    for path in (project / "changed", project / "removed", buffered / "closed"):
        path.write_bytes(make_contents(path.name, 64 * KIB))
    run_command("snapshot", "create", root, "checkpointed")


def change_feature_files(root, run_command):
    run_command("snapshot", "create", root / "project", "logged")
    (root / "project" / "removed").unlink()
    subprocess.run(["setfacl", "--modify", "u:4321:r", root / "project" / "changed"], check=True)
    with open_descriptor(root / "project" / "changed") as descriptor:
        os.pwrite(descriptor, make_contents("version", 32 * KIB), 48 * KIB)


def buffer_unsynced_write(mount, descriptors):
    """The crash turns the bytes from SYNCED_SIZE on into a lost range. The file is not in expected.json."""
    descriptor = descriptors.enter_context(open_descriptor(mount / "buffered" / "unsynced"))
    os.write(descriptor, make_contents("synced", SYNCED_SIZE))
    os.fsync(descriptor)
    write_until_buffered(mount, descriptor)


def write_disks(cluster, options):
    # The default stripe of 4 + 2 shards, because the coefficients of the code are part of the format.
    cluster.up(expulsion_timeout=None,
               nodes=2, block_servers=6, managers=1, disk_size="64MiB", page_size="4KiB",
               flush_interval="60s", write_buffer_size=WRITE_BUFFER_SIZE if options.uses_features else None)
    create_checkpointed_files(cluster.mounts[0])
    if options.uses_features:
        create_feature_files(cluster.mounts[0], run_gyrefs)
    # The clean shutdown checkpoints these files into pages.
    cluster.down()
    cluster.up()
    if options.uses_features:
        change_feature_files(cluster.mounts[0], run_gyrefs)
    if options.clean_stop:
        with contextlib.ExitStack() as descriptors:
            make_logged_changes(*cluster.mounts, descriptors)
        return
    # The descriptors fail to close, because their nodes are dead.
    with contextlib.suppress(OSError), contextlib.ExitStack() as descriptors:
        make_logged_changes(*cluster.mounts, descriptors)
        if options.uses_features:
            buffer_unsynced_write(cluster.mounts[1], descriptors)
        cluster.kill_all()
    assert cluster.pids == {}, "an operation failed before the processes were killed"


def describe_reference(root, options):
    """Makes the changes in the local directory `root`, and returns its descriptions by file name."""
    descriptions = {}
    create_checkpointed_files(root)
    if options.uses_features:
        create_feature_files(root, lambda *_: None)
        descriptions["snapshot.json"] = describe_tree(root)
        change_feature_files(root, lambda *_: None)
    with contextlib.ExitStack() as descriptors:
        make_logged_changes(root, root, descriptors)
    return descriptions | {"expected.json": describe_tree(root)}


def make_image(options, directory):
    (directory / "reference").mkdir()
    descriptions = describe_reference(directory / "reference", options)
    cluster = Cluster(directory / "cluster")
    try:
        write_disks(cluster, options)
    finally:
        cluster.down()
    for name, description in descriptions.items():
        (cluster.directory / name).write_text(json.dumps(description, indent=1))
    subprocess.run(["tar", "--create", "--sparse", "--use-compress-program=xz -9",
                    "--file", options.output_path, "--directory", cluster.directory,
                    "cluster.toml", *descriptions, "disk"], check=True)


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("output_path", type=Path)
    parser.add_argument("--clean-stop", action="store_true", help="end the processes with SIGTERM")
    parser.add_argument("--no-features", action="store_false", dest="uses_features",
                        help="omit what disk formats 1 to 4 lack")
    options = parser.parse_args()
    become_subreaper()
    os.umask(0o022)
    with tempfile.TemporaryDirectory() as temporary_directory:
        make_image(options, Path(temporary_directory))


if __name__ == "__main__":
    main()
