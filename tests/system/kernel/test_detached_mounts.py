"""Programs that keep using a mount after its removal from the mount namespace of its daemon."""

import errno

import pytest
from detached_mounts_support import (CONTAINER_PREFIX, check_sendfile_after_truncation,
                                     detach_mount_of_containers, detach_mount_of_program)


@pytest.fixture
def cluster(make_cluster):
    return make_cluster(nodes=2, block_servers=3, managers=1)


@pytest.mark.parametrize("command_prefix", [[], CONTAINER_PREFIX], ids=["host", "container"])
def test_parent_directory_follows_a_remote_rename(cluster, command_prefix):
    remote = cluster.mounts[1]
    (remote / "old/job").mkdir(parents=True)
    (remote / "new").mkdir()
    with detach_mount_of_program(cluster, "os.chdir(f'{root}/old/job')", command_prefix) as program:
        (remote / "old/job").rename(remote / "new/job")
        program.run_statements("os.mkdir('../result')")
    assert list(remote.glob("*/result")) == [remote / "new/result"]


def test_sendfile_in_a_container_follows_a_remote_truncation(cluster):
    check_sendfile_after_truncation(cluster, "pass", CONTAINER_PREFIX)


def test_sendfile_beside_a_bind_mount_of_a_subtree_follows_a_remote_truncation(cluster):
    (cluster.mounts[1] / "subtree").mkdir()
    target = cluster.directory / "target"
    target.mkdir()
    command = f"mount --bind {{root}}/subtree {target} && umount --lazy {{root}}"
    check_sendfile_after_truncation(cluster, f"assert os.system(f'{command}') == 0", CONTAINER_PREFIX)


@pytest.mark.parametrize("subdirectory", ["job", ""], ids=["subdirectory", "volume_root"])
def test_remote_rmdir_reaches_containers_with_different_volumes(cluster, subdirectory):
    names = ["first", "second"]
    directories = [cluster.mounts[1] / name / subdirectory for name in names]
    for directory in directories:
        directory.mkdir(parents=True)
    errors = []
    with detach_mount_of_containers(cluster, names) as programs:
        for program, directory in zip(programs, directories):
            program.run_statements(f"os.chdir(f'{{volume}}/{subdirectory}')")
            directory.rmdir()
            directory.mkdir()
            errors.append(program.get_error("os.getcwd()"))
    assert errors == [errno.ENOENT] * len(names)


def test_parent_directory_follows_a_remote_rename_just_after_failed_searches(cluster):
    remote = cluster.mounts[1]
    names = ["old/job", "new", "first", "second"]
    for name in names:
        (remote / name).mkdir(parents=True)
    statement = f"descriptors = [os.open(f'{{root}}/{{name}}', os.O_RDONLY) for name in {names}]"
    with detach_mount_of_program(cluster, statement) as program:
        for name in names[2:]:
            (remote / name).rename(remote / f"{name}-renamed")
        program.run_statements("os.fchdir(descriptors[0])")
        (remote / "old/job").rename(remote / "new/job")
        program.run_statements("os.mkdir('../result')")
    assert list(remote.glob("*/result")) == [remote / "new/result"]
