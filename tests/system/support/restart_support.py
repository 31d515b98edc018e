"""Helpers that test_restart.py shares with other test modules."""

import functools
import os
import random
import threading

from harness import open_descriptor, run_concurrently, wait_until
from records import count_records, make_record

SLOT_SIZE = 400_001
# Steps wrap around and overwrite earlier slots, which bounds the file size.
SLOTS_PER_WRITER = 100


class CheckpointWriters:
    """One writer per mount. Each step writes a slot of a shared file and appends to a shared log."""

    def __init__(self, mounts):
        self.mounts = mounts
        # The steps whose write and append have both returned.
        self.step_counts = [0] * len(mounts)
        self.stop_event = threading.Event()

    def get_offset(self, writer, step):
        return (step % SLOTS_PER_WRITER * len(self.mounts) + writer) * SLOT_SIZE

    @staticmethod
    def make_data(writer, step):
        size = [100, 9000, 47008, SLOT_SIZE][step % 4]
        return random.Random(f"{writer} {step}").randbytes(size)

    def write_steps(self, writer):
        """Returns the error that ended the writer, or None after `stop_event`."""
        mount = self.mounts[writer]
        try:
            with (open_descriptor(mount / "checkpoint") as checkpoint,
                  open_descriptor(mount / "log", os.O_WRONLY | os.O_CREAT | os.O_APPEND) as log):
                while not self.stop_event.is_set():
                    step = self.step_counts[writer]
                    os.pwrite(checkpoint, self.make_data(writer, step), self.get_offset(writer, step))
                    os.write(log, make_record(writer, step, 50))
                    self.step_counts[writer] += 1
        except OSError as error:
            return error
        return None

    def wait_for_steps(self, step_count):
        initial_counts = list(self.step_counts)
        wait_until(lambda: all(count >= initial_count + step_count
                               for count, initial_count in zip(self.step_counts, initial_counts)))

    def run_during(self, action):
        """Writes before and during `action`, and returns the error of each writer."""

        def run_action():
            try:
                self.wait_for_steps(30)
                action()
            finally:
                self.stop_event.set()

        writers = [functools.partial(self.write_steps, writer) for writer in range(len(self.mounts))]
        return run_concurrently([run_action, *writers])[1:]

    def verify_steps(self, mount):
        """Every completed step must be present. An interrupted write is either whole or absent."""
        record_counts = count_records((mount / "log").read_bytes(), len(self.mounts))
        with open_descriptor(mount / "checkpoint", os.O_RDONLY) as checkpoint:
            for writer, step_count in enumerate(self.step_counts):
                assert record_counts[writer] in (step_count, step_count + 1)
                for step in range(max(0, step_count - SLOTS_PER_WRITER), step_count):
                    candidates = [self.make_data(writer, step)]
                    if step + SLOTS_PER_WRITER == step_count:
                        candidates.append(self.make_data(writer, step_count))
                    data = os.pread(checkpoint, len(candidates[0]), self.get_offset(writer, step))
                    is_present = data in candidates
                    assert is_present, f"step {step} of {step_count} of writer {writer} is lost"
