"""Seeded random operations from several mounts, with a local directory as the model."""

import contextlib
import functools
import os
import random
import stat

import pytest
from harness import MIB, open_descriptor, run_concurrently

pytestmark = pytest.mark.sanitizer

DIRECTORY_NAMES = ["d0", "d1", "d0/d2"]
FILE_NAMES = ["f0", "f1", "f2", "d0/f3", "d1/f4", "d0/d2/f5"]
OPEN_FLAGS = [0, os.O_CREAT, os.O_CREAT, os.O_CREAT | os.O_APPEND, os.O_CREAT | os.O_EXCL, os.O_TRUNC]
MAX_OPEN_FILE_COUNT = 8


def describe_attributes(attributes):
    if stat.S_ISDIR(attributes.st_mode):
        return "directory"
    return attributes.st_size, attributes.st_nlink


def describe_tree(root):
    return {path.relative_to(root): path.is_file() and path.read_bytes() for path in root.rglob("*")}


def sync_directory(path):
    with open_descriptor(path, os.O_RDONLY) as descriptor:
        os.fsync(descriptor)


def capture_outcome(function, argument):
    try:
        return function(argument), None
    except OSError as error:
        return None, error.errno


class ModelRun:
    """Applies each operation to one of `roots` and to `model_root`, and compares the results and errors."""

    def __init__(self, seed, roots, model_root):
        self.generator = random.Random(seed)
        self.seed = seed
        self.roots = roots
        self.model_root = model_root
        # Pairs of descriptors: one on a mount, one in the model.
        self.open_files = []
        self.operation_index = 0

    def run_operations(self, operation_count):
        try:
            for self.operation_index in range(operation_count):
                if len(self.open_files) > MAX_OPEN_FILE_COUNT:
                    self.close_file()
                elif self.open_files and self.generator.random() < 0.7:
                    self.run_descriptor_operation()
                elif self.generator.random() < 0.4:
                    self.open_file()
                else:
                    self.run_path_operation()
        finally:
            for descriptor in sum(self.open_files, ()):
                with contextlib.suppress(OSError):
                    os.close(descriptor)
        for root in self.roots:
            self.compare_outcomes("final tree", describe_tree, (root, self.model_root))

    def compare_outcomes(self, description, function, arguments):
        actual, expected = (capture_outcome(function, argument) for argument in arguments)
        is_equal = actual == expected
        assert is_equal, (f"seed {self.seed}, operation {self.operation_index}, {description}: "
                          f"{repr(actual)[:200]} instead of {repr(expected)[:200]}")

    def choose_roots(self):
        return self.generator.choice(self.roots), self.model_root

    def open_file(self):
        name = self.generator.choice(FILE_NAMES)
        flags = os.O_RDWR | self.generator.choice(OPEN_FLAGS)
        descriptors = []
        self.compare_outcomes(f"open {name} {flags:#o}",
                              lambda root: descriptors.append(os.open(root / name, flags)),
                              self.choose_roots())
        if descriptors:
            self.open_files.append(tuple(descriptors))

    def close_file(self):
        index = self.generator.randrange(len(self.open_files))
        self.compare_outcomes("close", os.close, self.open_files.pop(index))

    def run_descriptor_operation(self):
        scale = self.generator.choice([100, 10_000, 100_000, 2 * MIB])
        offset = self.generator.randrange(scale)
        size = self.generator.randint(1, scale)
        data = self.generator.randbytes(size)
        name, function = self.choose_operation([
            (8, "pwrite", lambda descriptor: os.pwrite(descriptor, data, offset)),
            (10, "pread", lambda descriptor: os.pread(descriptor, size, offset)),
            (3, "fstat", lambda descriptor: describe_attributes(os.fstat(descriptor))),
            (1, "lseek", lambda descriptor: os.lseek(descriptor, 0, os.SEEK_END)),
            (2, "ftruncate", lambda descriptor: os.ftruncate(descriptor, offset)),
            (1, "fsync", os.fsync),
        ])
        self.compare_outcomes(f"{name} offset={offset} size={size}", function,
                              self.generator.choice(self.open_files))

    def run_path_operation(self):
        file, other_file = self.generator.choices(FILE_NAMES, k=2)
        directory, other_directory = self.generator.choices(DIRECTORY_NAMES, k=2)
        size = self.generator.randrange(100_000)
        name, function = self.choose_operation([
            (3, "stat", lambda root: describe_attributes((root / file).stat())),
            (2, "read", lambda root: (root / file).read_bytes()),
            (1, "truncate", lambda root: os.truncate(root / file, size)),
            (3, "unlink", lambda root: (root / file).unlink()),
            (2, "rename", lambda root: os.rename(root / file, root / other_file)),
            (1, "link", lambda root: os.link(root / file, root / other_file)),
            (3, "mkdir", lambda root: (root / directory).mkdir()),
            (1, "rmdir", lambda root: (root / directory).rmdir()),
            (1, "rename directory",
             lambda root: os.rename(root / directory, root / other_directory)),
            (2, "listdir", lambda root: sorted(os.listdir(root / directory))),
            (1, "fsync directory", lambda root: sync_directory(root / directory)),
        ])
        self.compare_outcomes(f"{name} with {file} {other_file} {directory} {other_directory}", function,
                              self.choose_roots())

    def choose_operation(self, operations):
        return self.generator.choices(operations, weights=[weight for weight, *_ in operations])[0][1:]


@pytest.mark.parametrize("first_seed, settings", [
    (0, {}),
    (100, {"log_size": "64KiB", "page_size": "4KiB", "data_cache_size": "1MiB", "inode_cache_count": 4}),
], ids=["default", "small_logs_and_caches"])
def test_random_operations_match_a_local_directory(make_cluster, tmp_path, first_seed, settings):
    cluster = make_cluster(**settings)

    def run_seed(seed):
        name = f"seed-{seed}"
        (cluster.mounts[0] / name).mkdir()
        (tmp_path / name).mkdir()
        ModelRun(seed, cluster.get_paths(name), tmp_path / name).run_operations(1500)

    run_concurrently([functools.partial(run_seed, seed) for seed in range(first_seed, first_seed + 4)])
