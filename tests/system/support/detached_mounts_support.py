"""Helpers that test_detached_mounts.py shares with other test modules."""

import contextlib
import os
import subprocess

from lost_locks_support import Interpreter

CONTAINER_PREFIX = ["unshare", "--mount"]


@contextlib.contextmanager
def detach_mount_of_program(cluster, statement, command_prefix=()):
    """Yields a program on node-0 that has run `statement` before a lazy unmount. The node ends with it."""
    with Interpreter(cluster.mounts[0], command_prefix) as program:
        program.run_statements(statement)
        subprocess.run(["umount", "--lazy", cluster.mounts[0]], check=True)
        yield program
    cluster.wait_for_exit("node-0")


@contextlib.contextmanager
def detach_mount_of_containers(cluster, volume_names):
    """Yields one program per entry of `volume_names`, each with only that entry mounted at `volume`."""
    with contextlib.ExitStack() as stack:
        programs = [stack.enter_context(Interpreter(cluster.mounts[0], CONTAINER_PREFIX))
                    for _ in volume_names]
        for program, name in zip(programs, volume_names):
            volume = cluster.directory / f"volume-{name}"
            if (cluster.mounts[1] / name).is_dir():
                volume.mkdir()
            else:
                volume.touch()
            command = f"mount --bind {{root}}/{name} {volume} && umount --lazy {{root}}"
            program.run_statements(f"volume = '{volume}'; assert os.system(f'{command}') == 0")
        subprocess.run(["umount", "--lazy", cluster.mounts[0]], check=True)
        yield programs
    cluster.wait_for_exit("node-0")


def check_sendfile_after_truncation(cluster, statement, command_prefix=()):
    remote = cluster.mounts[1] / "file"
    remote.write_bytes(b"x" * 10000)
    statement = f"descriptor = os.open(f'{{root}}/file', os.O_RDONLY); {statement}"
    with detach_mount_of_program(cluster, statement, command_prefix) as program:
        os.truncate(remote, 100)
        error = program.get_error("assert os.sendfile(os.memfd_create('copy'), descriptor, 0, 20000) == 100")
    assert error == 0
