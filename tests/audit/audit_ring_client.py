"""The workload of io_uring writes that need several requests, each of which is atomic by itself."""

import contextlib
import errno
import os

from audit_client import GENERATION_COUNT
from audit_content import RING_SEGMENT_SIZE, get_boundaries, make_record
from audit_history import Call
from audit_kernel_client import READ_METHODS, KernelClient
from audit_transfers import write_aligned_buffer

RING_FILES = [f"ring-{number}" for number in range(GENERATION_COUNT)]
SEGMENTS_PER_REQUEST = 4
# The `fuse_request_size`. The kernel splits a page-aligned buffer at its multiples.
RING_REQUEST_SIZE = SEGMENTS_PER_REQUEST * RING_SEGMENT_SIZE
MAXIMUM_REQUEST_COUNT = 5


class RingClient(KernelClient):
    def create_files(self) -> None:
        super().create_files()
        for file in RING_FILES:
            (self._directory / file).touch()

    def read_all_files(self) -> None:
        with contextlib.suppress(OSError):
            for file in RING_FILES:
                self._read_segments(file, 0, len(get_boundaries(file)) - 1)
                self._read_size(file)
            super().read_all_files()

    def access_ring_file(self) -> None:
        """Overwrites and extends a growing file with io_uring and pwrite, and reads it with every method."""
        generation, fraction = divmod(self._schedule.get_progress(), 1)
        file, maximum_count = RING_FILES[int(generation)], MAXIMUM_REQUEST_COUNT * SEGMENTS_PER_REQUEST
        last_first = len(get_boundaries(file)) - 1 - maximum_count
        first = max(int(fraction * last_first) - self._random.randrange(maximum_count // 2), 1)
        choice = self._random.random()
        if choice < 0.3:
            self._write_requests(file, first, self._random.randint(2, MAXIMUM_REQUEST_COUNT))
        elif choice < 0.7:
            method = self._random.choice(READ_METHODS) if choice < 0.4 else "pread"
            self._read_segments(file, first, first + maximum_count, method)
        else:
            self._access_segments(file, first, maximum_count)

    def _write_requests(self, file: str, first: int, request_count: int) -> None:
        """Submits one write, and records each of its requests as a write with its own id.

        After a short count or an error, the first request beyond the count has failed, and the later ones get
        the kind "unsent_write", so no read may show them.
        """
        descriptor, boundaries = self._open_file(file), get_boundaries(file)
        calls: list[Call] = []
        records = []
        with contextlib.ExitStack() as stack:
            for start in range(first, first + request_count * SEGMENTS_PER_REQUEST, SEGMENTS_PER_REQUEST):
                write_id, end = self._create_id(), start + SEGMENTS_PER_REQUEST
                records += [make_record(file, index, write_id, RING_SEGMENT_SIZE)
                            for index in range(start, end)]
                calls.append(stack.enter_context(self._record(
                    "write", file, value=write_id, first=start, values=[write_id] * SEGMENTS_PER_REQUEST,
                    size=boundaries[end], method="io_uring_request")))
            result = write_aligned_buffer(descriptor, b"".join(records), boundaries[first])
            assert result < 0 or (result > 0 and result % RING_REQUEST_SIZE == 0), f"wrote {result} bytes"
            failed_calls = calls[max(result, 0) // RING_REQUEST_SIZE:]
            if not failed_calls:
                return
            # A short count hides the error code.
            error_code = -result if result < 0 else errno.EIO
            failed_calls[0].error = errno.errorcode[error_code]
            for call in failed_calls[1:]:
                call.kind = "unsent_write"
        raise OSError(error_code, os.strerror(error_code))
