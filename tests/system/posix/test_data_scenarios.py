"""Faults in data, size and appends that users of other cluster file systems have reported."""

import contextlib
import functools
import hashlib
import os
import random
import subprocess
import threading

import pytest
from harness import MIB, open_descriptor, run_concurrently, wait_until
from records import count_records, make_record

APPEND_FLAGS = os.O_WRONLY | os.O_CREAT | os.O_APPEND


def append_line(path, line):
    with open_descriptor(path, APPEND_FLAGS) as descriptor:
        os.write(descriptor, f"{line}\n".encode())


def make_size_checker(mounts):
    """Returns a function that runs `ls -l` on each mount, and checks that the only file never shrinks."""
    largest_size = 0

    def check_sizes():
        nonlocal largest_size
        for mount in mounts:
            lines = subprocess.check_output(["ls", "-ln", mount], text=True).splitlines()
            size = int(lines[1].split()[4]) if len(lines) > 1 else 0
            assert size >= largest_size
            largest_size = size

    return check_sizes


def compute_digest(path):
    with path.open("rb") as file:
        return hashlib.file_digest(file, "sha256").digest()


def test_alternating_shell_appends_keep_their_order(cluster):
    paths = cluster.get_paths("log")
    script = 'for ((line = 0; line < 2000; line += 2)); do echo $line >>"$1"; echo $((line + 1)) >>"$2"; done'
    subprocess.run(["bash", "-ec", script, "bash", *paths[:2]], check=True)
    for path in paths:
        assert path.read_text().split() == [str(line) for line in range(2000)]


@pytest.mark.sanitizer
def test_concurrent_appends_of_1_byte_to_8_mib(cluster):
    paths = cluster.get_paths("log")
    payload_sizes = [0, 100, 4087, 16_385, 300_001, MIB + 1, 8 * MIB] * 4
    # A record of 1 byte has no header. Its value starts no other record.
    single_byte = b"\xff"

    def append_records(writer):
        total_size = 0
        with open_descriptor(paths[writer], APPEND_FLAGS) as descriptor:
            for sequence_number, payload_size in enumerate(payload_sizes):
                total_size += os.write(descriptor, single_byte)
                total_size += os.write(descriptor, make_record(writer, sequence_number, payload_size))
        return total_size

    total_sizes = run_concurrently([functools.partial(append_records, writer) for writer in range(2)])
    data = paths[2].read_bytes()
    assert count_records(data, 2, separator=single_byte) == [len(payload_sizes)] * 2
    assert paths[3].stat().st_size == len(data) == sum(total_sizes)


def test_open_append_close_during_directory_listings(cluster):
    paths = cluster.get_paths("log")

    def append_lines():
        for line in range(5000):
            append_line(paths[0], line)

    run_concurrently([append_lines], [make_size_checker(cluster.mounts[:2]) for _ in range(2)])
    assert paths[1].read_text().split() == [str(line) for line in range(5000)]


@pytest.mark.sanitizer
def test_simultaneous_creation_of_one_path(cluster):
    barrier = threading.Barrier(len(cluster.mounts))

    def create_file(path, flags):
        barrier.wait()
        with contextlib.suppress(FileExistsError), open_descriptor(path, APPEND_FLAGS | flags) as descriptor:
            os.write(descriptor, b"x")
            return os.fstat(descriptor).st_ino

    for iteration in range(25):
        for flags, expected_count in ((0, len(cluster.mounts)), (os.O_EXCL, 1)):
            paths = cluster.get_paths(f"file-{iteration}-{flags}")
            inodes = run_concurrently([functools.partial(create_file, path, flags) for path in paths])
            assert [inode for inode in inodes if inode] == [paths[0].stat().st_ino] * expected_count
            assert paths[1].read_bytes() == b"x" * expected_count


@pytest.mark.sanitizer
def test_small_files_stay_exact_while_large_files_come_and_go(cluster):
    large_data = random.Random(1).randbytes(24 * MIB)
    contents = {f"small-{index}": f"one {index}\ntwo {index}\nthree {index}\n" for index in range(200)}

    def create_and_delete_large_file():
        (cluster.mounts[0] / "large").write_bytes(large_data)
        (cluster.mounts[0] / "large").unlink()

    def create_small_files():
        for name, text in contents.items():
            for line in text.splitlines():
                append_line(cluster.mounts[1] / name, line)

    run_concurrently([create_small_files], [create_and_delete_large_file])
    for mount in cluster.mounts[:3]:
        assert {path.name: path.read_text() for path in mount.iterdir()} == contents


def test_tail_streams_equal_the_final_file(cluster, tmp_path):
    paths = cluster.get_paths("log")[:2]
    output_paths = [tmp_path / f"stream-{index}" for index in range(2)]
    paths[0].touch()

    def append_lines(writer):
        for line in range(500):
            append_line(paths[writer], f"{writer} {line}")

    with contextlib.ExitStack() as stack:
        for path, output_path in zip(paths, output_paths):
            tail = stack.enter_context(subprocess.Popen(["tail", "-c", "+1", "-f", "-s", "0.01", path],
                                                        stdout=stack.enter_context(output_path.open("wb"))))
            stack.callback(tail.terminate)
        run_concurrently([functools.partial(append_lines, writer) for writer in range(2)])
        final_data = paths[0].read_bytes()
        wait_until(lambda: all(path.stat().st_size >= len(final_data) for path in output_paths))
    assert final_data.count(b"\n") == 1000
    assert [path.read_bytes() for path in output_paths] == [final_data] * 2


def test_copy_of_500_mib_during_directory_listings(make_cluster, tmp_path):
    cluster = make_cluster(disk_size="512MiB")
    source_path = tmp_path / "source"
    paths = cluster.get_paths("copy")
    generator = random.Random(1)
    with source_path.open("wb") as source:
        source.writelines(generator.randbytes(MIB) for _ in range(500))
    try:
        run_concurrently([lambda: subprocess.run(["cp", source_path, paths[0]], check=True)],
                         [make_size_checker(cluster.mounts[:2]) for _ in range(2)])
        assert [path.stat().st_size for path in paths[:2]] == [500 * MIB] * 2
        assert [compute_digest(path) for path in paths[:2]] == [compute_digest(source_path)] * 2
    finally:
        source_path.unlink()


@pytest.mark.sanitizer
def test_open_descriptor_sees_remote_append(cluster):
    paths = cluster.get_paths("log")
    with open_descriptor(paths[0]) as descriptor:
        for line in range(100, 150):
            old_size = os.fstat(descriptor).st_size
            assert os.read(descriptor, 100) == b""
            append_line(paths[1], line)
            assert os.fstat(descriptor).st_size == old_size + 4
            assert os.read(descriptor, 100) == f"{line}\n".encode()


@pytest.mark.sanitizer
def test_read_across_adjacent_writes_of_four_mounts(cluster):
    with contextlib.ExitStack() as stack:
        descriptors = [stack.enter_context(open_descriptor(path)) for path in cluster.get_paths("file")]
        run_concurrently([functools.partial(os.pwrite, descriptor, bytes([letter]) * 100, index * 100)
                          for index, (descriptor, letter) in enumerate(zip(descriptors, b"ABCD"))])
        assert os.pread(descriptors[0], 12, 95) == b"A" * 5 + b"B" * 7


@pytest.mark.sanitizer
def test_alternating_unaligned_io_matches_a_local_file(cluster, tmp_path):
    generator = random.Random(1)
    with contextlib.ExitStack() as stack:
        # Each mount's descriptor has a local twin with the same file position.
        pairs = [(stack.enter_context(open_descriptor(path)),
                  stack.enter_context(open_descriptor(tmp_path / "model")))
                 for path in cluster.get_paths("file")[:2]]
        for turn in range(2000):
            descriptor, model = pairs[turn % 2]
            if generator.random() < 0.4 or os.lseek(model, 0, os.SEEK_CUR) > 40_000:
                offset = generator.randrange(20_000)
                assert os.lseek(descriptor, offset, os.SEEK_SET) == os.lseek(model, offset, os.SEEK_SET)
            size = generator.randint(1, generator.choice([100, 5000, 20_000]))
            if generator.random() < 0.5:
                data = generator.randbytes(size)
                assert os.write(descriptor, data) == os.write(model, data)
            else:
                assert os.read(descriptor, size) == os.read(model, size), f"turn {turn}"


@pytest.mark.sanitizer
def test_replacement_by_rename_shows_whole_versions(cluster):
    paths = cluster.get_paths("current")
    temporary_path = cluster.mounts[0] / "next"
    versions = [random.Random(index).randbytes(1 + index * 1777) for index in range(150)]
    version_indices = {hashlib.sha256(data).digest(): index for index, data in enumerate(versions)}
    paths[0].write_bytes(versions[0])
    newest_index = 0

    def replace_file():
        for data in versions[1:]:
            temporary_path.write_bytes(data)
            temporary_path.rename(paths[0])

    def check_version():
        nonlocal newest_index
        index = version_indices[compute_digest(paths[1])]
        assert index >= newest_index
        newest_index = index

    run_concurrently([replace_file], [check_version])
    check_version()
    assert newest_index == len(versions) - 1
