"""Open bugs of ACL changes. Each test asserts the right result."""

import contextlib
import os
import random
import time
from functools import partial

from acl_support import ACCESS_ACL, DEFAULT_ACL, encode_acl
from harness import open_descriptor, run_concurrently, wait_until
from known_issue_support import is_successful, mark_known_issue
from pause_support import pause_process


@mark_known_issue("the refresh after a lapse omits the default ACL")
def test_descriptor_shows_a_default_acl_that_has_changed_during_a_lapse(make_cluster):
    cluster = make_cluster(nodes=2, block_servers=3, managers=1, expulsion_timeout=None)
    local_path, remote_path = cluster.get_paths("directory")
    remote_path.mkdir()
    acl = encode_acl(users=[(1234, 6)])
    with open_descriptor(local_path, os.O_RDONLY) as descriptor:
        assert not is_successful(os.getxattr, descriptor, DEFAULT_ACL)
        with pause_process(cluster, "node-0"):
            os.setxattr(remote_path, DEFAULT_ACL, acl)
        wait_until(lambda: cluster.get_stats(0).get("refreshed_inode_count", 0) > 0)
        # The kernel's attributes are corrected in the background.
        time.sleep(2)
        assert is_successful(os.getxattr, descriptor, DEFAULT_ACL)


def make_random_changes(path, descriptor):
    for _ in range(random.choice([1, 3])):
        target, user_id = random.choice([path, path, descriptor]), random.randrange(1, 10**6)
        random.choice([partial(os.setxattr, target, ACCESS_ACL, encode_acl(users=[(user_id, 4)])),
                       partial(os.chown, target, user_id, user_id), partial(os.stat, target),
                       partial(os.chmod, target, 0o700 | random.randrange(8) << 3)])()


@mark_known_issue("a change of an ACL by path can miss a descriptor of its own mount")
def test_descriptors_show_one_acl_after_concurrent_changes(make_cluster):
    cluster = make_cluster(nodes=4, block_servers=3, managers=1)
    paths = cluster.get_paths("file")
    paths[0].touch()
    os.setxattr(paths[0], ACCESS_ACL, encode_acl(users=[(1, 4)]))
    with contextlib.ExitStack() as stack:
        files = [(path, stack.enter_context(open_descriptor(path, os.O_RDONLY))) for path in paths]
        end_time = time.monotonic() + 20
        while time.monotonic() < end_time:
            run_concurrently([partial(make_random_changes, *file) for file in random.choices(files, k=5)])
            assert len({os.getxattr(descriptor, ACCESS_ACL) for _, descriptor in files}) == 1
