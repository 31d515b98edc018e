"""Splits each call of the differential test into the steps that are atomic on a local disk, and executes them
on a local directory. The kernel thus supplies every rule; this file states only what may be interleaved."""

import errno
import os
import shutil
import stat

from differential_rounds import (ATTRIBUTE_NAME, PAGE_SIZE, create_tree, describe_status, get_outcome,
                                 read_content)
from harness import open_descriptor
from system_calls import FALLOC_FL_KEEP_SIZE, LIBC, allocate_range, raise_if_failed
from users import CAP_DAC_READ_SEARCH, ROOT, impersonate


class ImpossibleInterleaving(Exception):
    """A local disk would not have taken the earlier steps of this call."""


class Oracle:
    """The local copy of a round's tree. An inode has a label that is the same after each reset."""

    def __init__(self, root, test_round):
        self.root = root
        self.round = test_round
        # O_PATH descriptors, by label.
        self.inodes = {}
        self.labels_by_number = {}
        # The label and the flags, by process index and descriptor name.
        self.descriptors = {}

    def reset(self):
        self.remove()
        create_tree(self.root, self.round.inodes)
        for inode in self.round.inodes:
            self.register_inode(inode.path, self.root / inode.path)
        for index, script in self.round.scripts.items():
            self.descriptors[index, "reader"] = script.path, script.reader_flags
            self.descriptors[index, "writer"] = script.path, script.writer_flags

    def remove(self):
        while self.inodes:
            os.close(self.inodes.popitem()[1])
        if self.root.exists():
            shutil.rmtree(self.root)

    def register_inode(self, label, path, directory=None):
        self.inodes[label] = os.open(path, os.O_PATH, dir_fd=directory)
        self.labels_by_number[os.fstat(self.inodes[label]).st_ino] = label

    def describe_state(self):
        """Returns a hashable value that determines the results of all steps."""
        inodes = []
        for label, descriptor in self.inodes.items():
            path = self.get_path(label)
            if stat.S_ISDIR(os.fstat(descriptor).st_mode):
                content = frozenset((name, self.look_up(label, name)) for name in os.listdir(path))
            else:
                content = read_content(path)
            inodes.append((label, self.describe_inode(label), get_outcome(os.getxattr, path, ATTRIBUTE_NAME),
                           hash(content)))
        return frozenset(inodes), frozenset(self.descriptors.items())

    def get_path(self, inode):
        return f"/proc/self/fd/{self.inodes[inode]}"

    # The steps follow. Those that take a directory bypass its search permission, which is an earlier step.

    def call_on_inode(self, user, function, inode, *arguments):
        with impersonate(user):
            return function(self.get_path(inode), *arguments)

    def get_status(self, inode):
        return os.stat(self.get_path(inode))

    def describe_inode(self, inode):
        return describe_status(self.get_status(inode))

    def get_size(self, inode):
        return self.get_status(inode).st_size

    def has_set_id_bit(self, inode):
        return self.get_status(inode).st_mode & (stat.S_ISUID | stat.S_ISGID) != 0

    def get_descriptor(self, key):
        return self.descriptors[key]

    def set_descriptor(self, key, inode, flags):
        self.descriptors[key] = inode, flags

    def check_open(self, user, inode, flags):
        os.close(self.call_on_inode(user, os.open, inode, flags))

    def check_search(self, user, directory):
        with impersonate(user):
            os.stat(".", dir_fd=self.inodes[directory])

    def look_up(self, directory, name):
        return self.labels_by_number[os.stat(name, dir_fd=self.inodes[directory]).st_ino]

    def read_range(self, inode, offset, size):
        """A concurrent truncation zeroes the rest of a page that is being copied."""
        with open_descriptor(self.get_path(inode), os.O_RDONLY) as descriptor:
            return os.pread(descriptor, size, offset).ljust(size, b"\0")

    def call_on_writer(self, user, function, inode, flags, *arguments):
        with open_descriptor(self.get_path(inode), os.O_WRONLY | flags) as descriptor, impersonate(user):
            return function(descriptor, *arguments)

    def create_inode(self, user, function, directory, name, mode, label):
        with impersonate(user, CAP_DAC_READ_SEARCH):
            function(name, mode, dir_fd=self.inodes[directory])
        self.register_inode(label, name, self.inodes[directory])

    def remove_entry(self, user, function, directory, name):
        with impersonate(user, CAP_DAC_READ_SEARCH):
            function(name, dir_fd=self.inodes[directory])

    def link_inode(self, user, inode, directory, name):
        with impersonate(user, CAP_DAC_READ_SEARCH):
            os.link(self.get_path(inode), name, dst_dir_fd=self.inodes[directory], follow_symlinks=True)

    def rename_entry(self, user, directory, name, target_directory, target_name, flags):
        with impersonate(user, CAP_DAC_READ_SEARCH):
            raise_if_failed(LIBC.renameat2(self.inodes[directory], name.encode(),
                                           self.inodes[target_directory], target_name.encode(), flags))


class CallSteps:
    """Has a method for each operation of a Call, which returns its result.

    `observe` and `change` take a step of Oracle and its arguments, and return its result. Other calls may
    take steps between any two of them. Only a step that is passed to `change` may modify the Oracle.
    """

    def __init__(self, record, test_round, observe, change):
        self.record = record
        self.user = test_round.scripts[record.process_index].user
        self.page_offset = test_round.page_offset
        self.observe = observe
        self.change = change
        self.new_label = record.process_index, record.start_time

    def resolve_parent(self, path):
        directory_path, name = os.path.split(path)
        directory = self.resolve_path(directory_path) if directory_path else "."
        self.observe(Oracle.check_search, self.user, directory)
        return directory, name

    def resolve_path(self, path):
        return self.observe(Oracle.look_up, *self.resolve_parent(path))

    def get_descriptor(self, name):
        return self.observe(Oracle.get_descriptor, (self.record.process_index, name))

    def change_inode(self, function, inode, *arguments):
        self.change(Oracle.call_on_inode, self.user, function, inode, *arguments)

    def clear_set_id_bits(self, inode):
        """An allocation that changes nothing else clears them."""
        self.change(Oracle.call_on_writer, self.user, allocate_range, inode, 0, FALLOC_FL_KEEP_SIZE, 0, 1)

    def truncate_inode(self, inode, size):
        """Sets the size before it clears the set-id bits."""
        if self.observe(Oracle.has_set_id_bit, inode):
            self.change(Oracle.call_on_writer, ROOT, os.ftruncate, inode, 0, size)
            self.clear_set_id_bits(inode)
        else:
            self.change(Oracle.call_on_writer, self.user, os.ftruncate, inode, 0, size)

    def open(self, path, flags, mode, descriptor_name):
        directory, name = self.resolve_parent(path)
        try:
            inode = self.observe(Oracle.look_up, directory, name)
        except FileNotFoundError:
            if not flags & os.O_CREAT:
                raise
            inode = self.new_label
            try:
                self.change(Oracle.create_inode, self.user, os.mknod, directory, name, mode, inode)
            except FileExistsError:
                raise ImpossibleInterleaving from None
        else:
            if flags & os.O_EXCL:
                raise OSError(errno.EEXIST, path)
            self.observe(Oracle.check_open, self.user, inode, flags & os.O_ACCMODE)
            if flags & os.O_TRUNC:
                self.truncate_inode(inode, 0)
        self.change(Oracle.set_descriptor, (self.record.process_index, descriptor_name), inode, flags)

    def open_directory(self, path):
        self.observe(Oracle.check_open, self.user, self.resolve_path(path), os.O_RDONLY)

    def pread(self):
        """Reads the size and then the bytes, and may continue if the file has grown meanwhile."""
        inode, _ = self.get_descriptor("reader")
        data = b""
        while True:
            offset = self.page_offset + len(data)
            size = min(self.observe(Oracle.get_size, inode) - offset, PAGE_SIZE - len(data))
            if size <= 0:
                return data
            data += self.observe(Oracle.read_range, inode, offset, size)
            outcome = self.record.outcome
            if not isinstance(outcome, bytes) or data == outcome or not outcome.startswith(data):
                return data

    copy_file_range = sendfile = splice = pread

    def read_mapping(self):
        inode, _ = self.get_descriptor("reader")
        if self.observe(Oracle.get_size, inode) <= self.page_offset:
            raise OSError(errno.EFAULT, "the page is beyond the end of the file")
        return self.observe(Oracle.read_range, inode, self.page_offset, PAGE_SIZE)

    def write(self, offset, data):
        """Clears the set-id bits before it changes the data."""
        inode, flags = self.get_descriptor("writer")
        if self.observe(Oracle.has_set_id_bit, inode):
            self.clear_set_id_bits(inode)
        return self.change(Oracle.call_on_writer, ROOT, os.pwrite, inode, flags & os.O_APPEND, data, offset)

    def truncate(self, path, size):
        inode = self.resolve_path(path)
        self.observe(Oracle.check_open, self.user, inode, os.O_WRONLY)
        self.truncate_inode(inode, size)

    def ftruncate(self, size):
        self.truncate_inode(self.get_descriptor("writer")[0], size)

    def chmod(self, path, mode):
        self.change_inode(os.chmod, self.resolve_path(path), mode)

    def fchmod(self, descriptor_name, mode):
        self.change_inode(os.chmod, self.get_descriptor(descriptor_name)[0], mode)

    def chown(self, path, user_id, group_id):
        self.change_inode(os.chown, self.resolve_path(path), user_id, group_id)

    def fchown(self, descriptor_name, user_id, group_id):
        self.change_inode(os.chown, self.get_descriptor(descriptor_name)[0], user_id, group_id)

    def utime(self, path, times):
        """No call reads the times, so the step counts as an observation."""
        self.observe(Oracle.call_on_inode, self.user, os.utime, self.resolve_path(path), times)

    def stat(self, path):
        return self.observe(Oracle.describe_inode, self.resolve_path(path))

    def fstat(self, descriptor_name):
        return self.observe(Oracle.describe_inode, self.get_descriptor(descriptor_name)[0])

    def setxattr(self, path, value):
        self.change_inode(os.setxattr, self.resolve_path(path), ATTRIBUTE_NAME, value)

    def getxattr(self, path):
        inode = self.resolve_path(path)
        self.observe(Oracle.check_open, self.user, inode, os.O_RDONLY)
        return self.observe(Oracle.call_on_inode, ROOT, os.getxattr, inode, ATTRIBUTE_NAME)

    def rename(self, source, target, flags):
        entries = *self.resolve_parent(source), *self.resolve_parent(target)
        self.change(Oracle.rename_entry, self.user, *entries, flags)

    def link(self, source, target):
        self.change(Oracle.link_inode, self.user, self.resolve_path(source), *self.resolve_parent(target))

    def unlink(self, path):
        self.change(Oracle.remove_entry, self.user, os.unlink, *self.resolve_parent(path))

    def mkdir(self, path, mode):
        directory, name = self.resolve_parent(path)
        self.change(Oracle.create_inode, self.user, os.mkdir, directory, name, mode, self.new_label)

    def rmdir(self, path):
        self.change(Oracle.remove_entry, self.user, os.rmdir, *self.resolve_parent(path))
