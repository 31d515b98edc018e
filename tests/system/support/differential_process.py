"""A process of the differential test, which makes the calls of a Script on one mount."""

import contextlib
import ctypes
import mmap
import os
import re
import time
from pathlib import Path

from differential_rounds import ATTRIBUTE_NAME, PAGE_SIZE, Record, describe_status, get_outcome
from harness import open_descriptor
from system_calls import LIBC, raise_if_failed, rename_with_flags
from users import impersonate


class MountedCalls:
    """Has a method for each operation of a Call. Paths are relative to the working directory."""

    truncate, chmod, chown, utime = os.truncate, os.chmod, os.chown, os.utime
    link, unlink, mkdir, rmdir = os.link, os.unlink, os.mkdir, os.rmdir

    def __init__(self, resources, script, page_offset, copy_target):
        self.resources = resources
        self.page_offset = page_offset
        self.copy_target = copy_target
        self.descriptors = {}
        # By descriptor.
        self.paths = {}
        self.mapping_addresses = {}
        self.pipe_reader, self.pipe_writer = os.pipe()
        resources.callback(os.close, self.pipe_reader)
        resources.callback(os.close, self.pipe_writer)
        self.open(script.path, script.reader_flags, 0, "reader")
        self.open(script.path, script.writer_flags, 0, "writer")
        if script.is_preloaded:
            get_outcome(self.read_mapping)

    def open(self, path, flags, mode, descriptor_name):
        self.descriptors[descriptor_name] = os.open(path, flags, mode)
        self.paths[self.descriptors[descriptor_name]] = path
        self.resources.callback(os.close, self.descriptors[descriptor_name])

    def describe_file(self, descriptor_name):
        """Returns the value for Record.file. Unlike fstat, this sends no request."""
        descriptor = self.descriptors[descriptor_name]
        information = Path(f"/proc/self/fdinfo/{descriptor}").read_text()
        return self.paths[descriptor], int(re.search(r"^ino:\s*(\d+)", information, re.MULTILINE)[1])

    def open_directory(self, path):
        os.close(os.open(path, os.O_RDONLY))

    def pread(self):
        return os.pread(self.descriptors["reader"], PAGE_SIZE, self.page_offset)

    def copy_file_range(self):
        source = self.descriptors["reader"]
        size = os.copy_file_range(source, self.copy_target, PAGE_SIZE, self.page_offset, 0)
        return os.pread(self.copy_target, size, 0)

    def sendfile(self):
        size = os.sendfile(self.pipe_writer, self.descriptors["reader"], self.page_offset, PAGE_SIZE)
        return os.read(self.pipe_reader, size)

    def splice(self):
        size = os.splice(self.descriptors["reader"], self.pipe_writer, PAGE_SIZE, self.page_offset)
        return os.read(self.pipe_reader, size)

    def read_mapping(self):
        """Fails with EFAULT where an access would raise SIGBUS. The mmap module would call fstat."""
        descriptor = self.descriptors["reader"]
        if descriptor not in self.mapping_addresses:
            map_file = ctypes.CFUNCTYPE(ctypes.c_long, *[ctypes.c_long] * 6, use_errno=True)(("mmap", LIBC))
            address = map_file(0, PAGE_SIZE, mmap.PROT_READ, mmap.MAP_PRIVATE, descriptor, self.page_offset)
            raise_if_failed(address == -1)
            self.mapping_addresses[descriptor] = address
            self.resources.callback(LIBC.munmap, ctypes.c_void_p(address), PAGE_SIZE)
        page = (ctypes.c_char * PAGE_SIZE).from_address(self.mapping_addresses[descriptor])
        return os.read(self.pipe_reader, os.write(self.pipe_writer, page))

    def write(self, offset, data):
        """Appends if the descriptor has O_APPEND."""
        return os.pwrite(self.descriptors["writer"], data, offset)

    def ftruncate(self, size):
        os.ftruncate(self.descriptors["writer"], size)

    def fchmod(self, descriptor_name, mode):
        os.fchmod(self.descriptors[descriptor_name], mode)

    def fchown(self, descriptor_name, user_id, group_id):
        os.fchown(self.descriptors[descriptor_name], user_id, group_id)

    def stat(self, path):
        return describe_status(os.stat(path))

    def fstat(self, descriptor_name):
        return describe_status(os.fstat(self.descriptors[descriptor_name]))

    def setxattr(self, path, value):
        os.setxattr(path, ATTRIBUTE_NAME, value)

    def getxattr(self, path):
        return os.getxattr(path, ATTRIBUTE_NAME)

    def rename(self, source, target, flags):
        rename_with_flags(Path(source), Path(target), flags)


def record_call(process_index, calls, call):
    time.sleep(call.delay)
    start_time = time.monotonic()
    outcome = get_outcome(getattr(calls, call.operation), *call.arguments)
    end_time = time.monotonic()
    descriptor_name = call.get_descriptor_name()
    return Record(process_index, call, outcome, start_time, end_time,
                  descriptor_name and calls.describe_file(descriptor_name))


def serve_rounds(process_index, directory, connection):
    """For each round, receives its name and Round, reports readiness, receives the start time, returns the
    Records, and closes its files on the next message. Ends when it receives None in place of a round."""
    os.umask(0)
    with open_descriptor(directory / f"copy-target-{process_index}") as copy_target:
        for name, test_round in iter(connection.recv, None):
            script = test_round.scripts[process_index]
            with contextlib.chdir(directory / name), contextlib.ExitStack() as resources:
                calls = MountedCalls(resources, script, test_round.page_offset, copy_target)
                with impersonate(script.user):
                    connection.send(None)
                    time.sleep(max(0, connection.recv() - time.monotonic()))
                    connection.send([record_call(process_index, calls, call) for call in script.calls])
                connection.recv()
            connection.send(None)
