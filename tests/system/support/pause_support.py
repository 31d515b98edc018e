"""Pauses of the processes of a cluster."""

import contextlib

from harness import wait_until


def count_log_lines(cluster, text):
    return sum(log.count(text) for log in cluster.read_logs().values())


@contextlib.contextmanager
def pause_process(cluster, name):
    cluster.pause(name)
    try:
        yield
    finally:
        cluster.resume(name)


def pause_until_lapse(cluster, name):
    cluster.pause(name)
    wait_until(lambda: count_log_lines(cluster, f"recorded a lapse of {name}") > 0)
