"""Processes that wait for a processor after each FUSE reply, and so apply that reply late."""

import contextlib
import multiprocessing
import os


@contextlib.contextmanager
def run_process(processor, function):
    def run_on_processor():
        os.sched_setaffinity(0, {processor})
        function()

    process = multiprocessing.get_context("fork").Process(target=run_on_processor)
    process.start()
    try:
        yield process
    finally:
        process.kill()
        process.join()


@contextlib.contextmanager
def occupy_processor():
    """Yields the index of a processor that runs a busy loop."""
    def run_busy_loop():
        while True:
            pass

    processor = max(os.sched_getaffinity(0))
    with run_process(processor, run_busy_loop):
        yield processor


def run_delayed_process(processor, function, *arguments):
    """Returns a context manager for a process that calls `function` with a low priority on `processor`."""
    def run_with_low_priority():
        os.nice(15)
        # With this policy, a woken thread does not preempt the busy loop.
        os.sched_setscheduler(0, os.SCHED_BATCH, os.sched_param(0))
        function(*arguments)

    return run_process(processor, run_with_low_priority)
