"""Helpers that test_lock_owners.py shares with other test modules."""

import contextlib
import fcntl

from lost_locks_support import Interpreter
from system_calls import call_fcntl_lock

# Starts a thread that waits for byte 0 through the descriptor `first`, and stores its errno value.
WAITER_PROGRAM = """
import ctypes, pathlib, signal, threading, time
signal.signal(signal.SIGUSR1, lambda *_: None)
def wait_for_byte():
    request = struct.pack("hhqqi4x", fcntl.F_WRLCK, os.SEEK_SET, 0, 1, 0)
    result = ctypes.CDLL(None, use_errno=True).fcntl(first, fcntl.F_SETLKW, request)
    waiter.error = result and ctypes.get_errno()
waiter = threading.Thread(target=wait_for_byte, daemon=True)
waiter.start()
while "request_wait_answer" not in pathlib.Path(f"/proc/self/task/{waiter.native_id}/wchan").read_text():
    time.sleep(0.01)
# Nothing shows when the daemon has registered the request.
time.sleep(2)
"""


@contextlib.contextmanager
def close_descriptor_of_waiter(cluster, contender, **options):
    """Yields a process that waits for byte 0 through a closed descriptor, and has locked byte 100 since."""
    fcntl.lockf(contender, fcntl.LOCK_EX, 1)
    with Interpreter(cluster.mounts[0], **options) as process:
        open_expression = "os.open(f'{root}/file', os.O_RDWR)"
        [first] = options.get("pass_fds", [open_expression])
        process.run_statements(f"first, second = {first}, {open_expression}", f"exec({WAITER_PROGRAM!r})",
                               "os.close(first)", "fcntl.lockf(second, fcntl.LOCK_EX, 1, 100)")
        yield process


def is_byte_locked(descriptor, offset):
    return call_fcntl_lock(descriptor, fcntl.F_GETLK, fcntl.F_WRLCK, offset, 1)[0] != fcntl.F_UNLCK


def start_second_waiter(process, start, length):
    program = WAITER_PROGRAM.replace("0, 1, 0)", f"{start}, {length}, 0)").replace("(first,", "(second,")
    process.run_statements("first_waiter = waiter", f"exec({program!r})")
