"""The rounds of the differential test: a small tree, and the calls with which processes race on it."""

import errno
import mmap
import os
import stat
from dataclasses import dataclass

from harness import open_descriptor
from system_calls import RENAME_EXCHANGE, RENAME_NOREPLACE
from users import CAP_CHOWN, CAP_FOWNER, ROOT, User

PAGE_SIZE = mmap.PAGESIZE
ATTRIBUTE_NAME = "user.value"
FILLER = b"."
USERS = [ROOT, User(1001, (2001,)), User(1002, (2001, 2002)), User(1003), User(1004, (), CAP_FOWNER),
         User(1005, (2002,), CAP_CHOWN)]
FILE_MODES = [0o600, 0o604, 0o644, 0o660, 0o666, 0o666, 0o2666, 0o2777, 0o4777]
DIRECTORY_MODES = [0o700, 0o755, 0o770, 0o777, 0o777, 0o1777, 0o1777, 0o1770, 0o2777]
# A name that starts with "d" is always a directory, and one that starts with "f" a regular file.
INITIAL_DIRECTORIES = ["d0", "d1", "d0/d2"]
DIRECTORY_PATHS = [*INITIAL_DIRECTORIES, "d1/d2", "d2", "d0/d2/d0"]
INITIAL_FILE_PATHS = ["f0", "d0/f0", "d0/f1", "d1/f0", "d0/d2/f0"]
FILE_PATHS = [*INITIAL_FILE_PATHS, "d1/d2/f0"]

PAGE_CACHE_READS = ["sendfile", "splice", "read_mapping"]
READS = ["pread", "copy_file_range", *PAGE_CACHE_READS]


@dataclass(frozen=True)
class Theme:
    """Each round draws a few operations and files of one theme, which makes conflicts frequent."""

    operations: list
    file_count: int
    file_modes: list
    directory_modes: list
    min_operation_count: int = 2
    has_background_writes: bool = False


DATA_OPERATIONS = ["write", "write", "truncate", "ftruncate", "open", "stat", "fstat", *READS]
ATTRIBUTE_OPERATIONS = ["chmod", "fchmod", "chown", "fchown", "open", "write", "truncate", "stat", "fstat",
                        "link", "utime", "setxattr", "getxattr"]
ENTRY_OPERATIONS = ["rename", "rename", "link", "unlink", "open", "stat", "chown", "chmod_directory",
                    "chown_directory"]
DIRECTORY_OPERATIONS = ["rename_directory", "rename_directory", "mkdir", "rmdir", "open_directory",
                        "chmod_directory", "chown_directory", "rename", "open", "unlink"]
THEMES = [
    Theme(DATA_OPERATIONS, 1, [0o666], [0o777]),
    Theme(ATTRIBUTE_OPERATIONS, 1, FILE_MODES, [0o777]),
    Theme(ENTRY_OPERATIONS, 2, FILE_MODES, DIRECTORY_MODES),
    Theme(DIRECTORY_OPERATIONS, 2, FILE_MODES, DIRECTORY_MODES),
    Theme(DATA_OPERATIONS + ATTRIBUTE_OPERATIONS + ENTRY_OPERATIONS + DIRECTORY_OPERATIONS, 2, FILE_MODES,
          DIRECTORY_MODES),
    Theme(["chmod", "open", "getxattr"], 1, [0o600, 0o666], [0o777], 3, has_background_writes=True),
    Theme(["fchmod", "fchown", "chown"], 1, FILE_MODES, [0o777], 3),
    Theme(["rename", "unlink", "open"], 2, [0o666], [0o1777], 3),
]


@dataclass(frozen=True)
class Failure:
    name: str


@dataclass(frozen=True)
class Inode:
    path: str
    mode: int
    user_id: int
    group_id: int
    # None for a directory.
    content: bytes | None


@dataclass(frozen=True)
class Call:
    operation: str
    arguments: tuple
    # The time for which the process sleeps before the call, in seconds.
    delay: float

    def changes_entry(self):
        has_creation_flag = self.operation == "open" and self.arguments[1] & os.O_CREAT != 0
        return has_creation_flag or self.operation in ("link", "unlink", "rename", "mkdir", "rmdir")

    def get_descriptor_name(self):
        """Returns None for a call that neither opens nor uses a descriptor of its Script."""
        if self.operation in ("fchmod", "fchown", "fstat", "open"):
            return self.arguments[-1 if self.operation == "open" else 0]
        names = {"write": "writer", "ftruncate": "writer", **dict.fromkeys(READS, "reader")}
        return names.get(self.operation)

    def is_truncation(self):
        has_truncation_flag = self.operation == "open" and self.arguments[1] & os.O_TRUNC != 0
        return has_truncation_flag or self.operation in ("truncate", "ftruncate")


@dataclass(frozen=True)
class Script:
    """The work of one process. It has two descriptors, "reader" and "writer", which root has opened."""

    user: User
    path: str
    reader_flags: int
    writer_flags: int
    # Fills the page cache before the race.
    is_preloaded: bool
    calls: tuple


@dataclass(frozen=True)
class Round:
    inodes: tuple
    # Every read covers the one page at this offset, because a local disk reads each page separately.
    page_offset: int
    # By the index of the process.
    scripts: dict
    # Each mount overwrites one byte of this file with itself during the race. That makes the kernel
    # drop the attributes that other calls fetch.
    background_write_path: str | None = None


@dataclass(frozen=True)
class Record:
    """One finished call. The times are those of time.monotonic."""

    process_index: int
    call: Call
    outcome: object
    start_time: float
    end_time: float
    # For a call that opens or uses a descriptor: the path at which that was opened, and its inode number.
    file: tuple | None = None


class RoundGenerator:
    def __init__(self, generator):
        self.random = generator
        self.users = [ROOT, *generator.sample(USERS[1:], 2)]
        self.user_ids = [user.user_id for user in self.users]
        self.group_ids = [2001, 2002, *self.user_ids[1:]]
        self.page_offset = generator.choice([0, 0, 8 * PAGE_SIZE])
        self.theme = generator.choice(THEMES)
        max_operation_count = min(6, len(self.theme.operations))
        operation_count = generator.randint(self.theme.min_operation_count, max_operation_count)
        self.operations = generator.sample(self.theme.operations, operation_count)
        self.files = generator.sample(FILE_PATHS if self.theme.file_count > 1 else INITIAL_FILE_PATHS,
                                      self.theme.file_count)
        self.directories = [os.path.dirname(path) or "." for path in self.files]
        if "rename_directory" in self.theme.operations:
            self.directories = generator.sample(DIRECTORY_PATHS, 3)

    def make_round(self, process_count):
        existing_files = [path for path in self.files if path in INITIAL_FILE_PATHS]
        del existing_files[self.random.choice([1, 2, 2]):]
        inodes = tuple(map(self.make_inode, [".", *INITIAL_DIRECTORIES, *existing_files]))
        indices = self.random.sample(range(process_count), min(process_count, self.random.randint(3, 5)))
        users = [*self.users, *self.random.choices(self.users, k=2)]
        scripts = {index: self.make_script(user, self.random.choice(existing_files))
                   for index, user in zip(indices, users)}
        background_write_path = existing_files[0] if self.theme.has_background_writes else None
        return Round(inodes, self.page_offset, scripts, background_write_path)

    def make_inode(self, path):
        choose = self.random.choice
        is_file = path in FILE_PATHS
        directory_modes = self.theme.directory_modes if path in self.directories else [0o777]
        mode = choose(self.theme.file_modes if is_file else directory_modes)
        size = self.page_offset + choose([PAGE_SIZE] if self.theme.has_background_writes else [0, 20, 60])
        content = FILLER * size if is_file else None
        # The owner of a sticky directory is exempt from its rule.
        user_id = choose(self.user_ids + ([] if is_file else [0, 0]))
        return Inode(path, mode, user_id, choose(self.group_ids), content)

    def make_script(self, user, path):
        choose = self.random.choice
        calls = tuple(Call(*self.make_operation(), choose([0, 0, 0, self.random.uniform(0, 0.003)]))
                      for _ in range(self.random.randint(2, 5)))
        writer_flags = choose([os.O_WRONLY, os.O_RDWR]) | choose([0, os.O_APPEND])
        return Script(user, path, choose([os.O_RDONLY, os.O_RDWR]), writer_flags, choose([False, True]),
                      calls)

    def make_operation(self):
        choose = self.random.choice
        name = choose(self.operations)
        is_directory = name.endswith("dir") or name.endswith("_directory")
        paths = self.directories if is_directory else self.files
        path, other_path = self.random.sample(paths, 2) if len(paths) > 1 else (paths[0], "f1")
        mode = choose(self.theme.directory_modes if is_directory else self.theme.file_modes)
        user_id, group_id = choose(self.user_ids), choose(self.group_ids)
        owner = choose([(user_id, -1), (user_id, -1), (-1, group_id), (user_id, group_id), (-1, -1)])
        position = self.page_offset + self.random.randrange(80)
        size = choose([0, position, position, self.page_offset + 2 * PAGE_SIZE])
        data = bytes([self.random.randint(ord("A"), ord("Z"))]) * self.random.randint(1, 20)
        descriptor_name = choose(["reader", "writer"])
        flags = choose([0, 0, os.O_CREAT, os.O_CREAT | os.O_EXCL])
        if descriptor_name == "writer":
            flags |= choose([os.O_WRONLY, os.O_RDWR]) | choose([0, os.O_APPEND, os.O_TRUNC])
        if self.theme.has_background_writes:
            flags &= os.O_ACCMODE
        operation = name if name == "open_directory" else name.removesuffix("_directory")
        return operation, {
            "open": (path, flags, mode, descriptor_name),
            "write": (position, data),
            "truncate": (path, size),
            "ftruncate": (size,),
            "chmod": (path, mode),
            "fchmod": (descriptor_name, mode),
            "chown": (path, *owner),
            "fchown": (descriptor_name, *owner),
            "fstat": (descriptor_name,),
            "utime": (path, choose([None, (1, 2)])),
            "setxattr": (path, data),
            "rename": (path, other_path, choose([0, 0, 0, RENAME_NOREPLACE, RENAME_EXCHANGE])),
            "link": (path, other_path),
            "mkdir": (path, mode),
            **dict.fromkeys(READS, ()),
        }.get(operation, (path,))


def get_outcome(function, *arguments):
    try:
        return function(*arguments)
    except OSError as error:
        return Failure(errno.errorcode[error.errno])


def create_tree(root, inodes):
    for inode in inodes:
        path = root / inode.path
        if inode.content is None:
            path.mkdir()
        else:
            path.write_bytes(inode.content)
        os.chown(path, inode.user_id, inode.group_id)
        os.chmod(path, inode.mode)


def describe_status(status):
    """The size and link count of a directory differ between file systems."""
    details = () if stat.S_ISDIR(status.st_mode) else (status.st_size, status.st_nlink)
    return stat.filemode(status.st_mode), status.st_uid, status.st_gid, *details


def read_content(path):
    with open_descriptor(path, os.O_RDONLY) as descriptor:
        return os.read(descriptor, 16 * PAGE_SIZE)


def describe_tree(root):
    """Returns the attributes, the extended attribute and the content of each path."""
    description = {}
    for path in [root, *root.rglob("*")]:
        status = path.stat()
        content = read_content(path) if stat.S_ISREG(status.st_mode) else None
        description[str(path.relative_to(root))] = (
            *describe_status(status), get_outcome(os.getxattr, path, ATTRIBUTE_NAME), content)
    return description
