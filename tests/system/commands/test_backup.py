"""The backup commands of the manual copy every change."""

import os
import stat
import subprocess

import pytest
from backup_support import run_documented_backup
from harness import MIB, open_descriptor

TIME_NS = 1_700_000_000 * 10**9


def describe_files(root):
    return {path.name: (path.read_bytes(), path.stat().st_mtime_ns, path.stat().st_nlink,
                        {name: os.getxattr(path, name) for name in os.listxattr(path)})
            for path in root.iterdir() if path.is_file()}


@pytest.mark.parametrize("program", ["tar", "rsync"])
def test_repeated_backup_equals_the_last_snapshot(make_cluster, tmp_path, program):
    mount = make_cluster(nodes=1, block_servers=3, managers=1).mounts[0]
    target = tmp_path / "backup"
    os.mknod(mount / "socket", stat.S_IFSOCK | 0o600)
    (mount / "removed").write_bytes(b"removed")
    for step in (1, 2):
        # A snapshot splits the writes of one second to a file whose size is already final.
        with open_descriptor(mount / "checkpoint") as descriptor:
            os.ftruncate(descriptor, MIB)
            os.pwrite(descriptor, b"step", step * 4096)
            os.setxattr(descriptor, "user.step", bytes([step]))
            os.utime(descriptor, ns=(TIME_NS, TIME_NS + step))
        if step == 2:
            (mount / "removed").unlink()
            os.link(mount / "checkpoint", mount / "link")
        result = run_documented_backup(program, mount, target)
        assert (result.returncode, result.stderr) == (0, "")
    if program == "tar":
        archive, target = target, tmp_path / "extracted"
        target.mkdir()
        subprocess.run(["tar", "--acls", "--xattrs", "-xf", archive, "-C", target], check=True)
    assert describe_files(target) == describe_files(mount)
