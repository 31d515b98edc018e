"""The queries in system.gyrefs.* depend on the caller's own credentials."""

import os
import shutil
import subprocess

import pytest
from authorization_support import OTHER_USER_ID, USER_ID
from harness import BINARY, run_gyrefs

AS_USER = ["setpriv", f"--reuid={USER_ID}", f"--regid={USER_ID}", "--clear-groups"]


@pytest.fixture
def mount(make_cluster):
    """Has the project `private` with a snapshot, and the file `file`. Only another user may access them."""
    mount = make_cluster(nodes=1, managers=1, block_servers=3).mounts[0]
    (mount / "private").mkdir(0o700)
    (mount / "file").touch(0o600)
    for name in ("private", "file"):
        os.chown(mount / name, OTHER_USER_ID, OTHER_USER_ID)
    run_gyrefs("project", "create", mount / "private")
    run_gyrefs("snapshot", "create", mount / "private", "secret")
    shutil.copy(BINARY, mount.parent / "gyrefs")
    return mount


def run_as_user(mount, *arguments, prefix=()):
    """Takes paths relative to the parent of `mount`, because the user may not search its ancestors."""
    return subprocess.run([*prefix, *AS_USER, "./gyrefs", *arguments], cwd=mount.parent, capture_output=True,
                          text=True)


def test_overlay_gives_a_user_no_query_of_its_mounter(mount):
    overlay, empty_layer = mount.parent / "overlay", mount.parent / "empty"
    overlay.mkdir()
    empty_layer.mkdir()
    script = f'mount -t overlay overlay -o ro,lowerdir={mount}:{empty_layer} {overlay}; exec "$@"'
    in_overlay = ["unshare", "--mount", "sh", "-ec", script, "sh"]
    for arguments in (["quota", "show", "overlay"], ["snapshot", "list", "overlay"],
                      ["inspect", "overlay/file"]):
        subprocess.run([*in_overlay, BINARY, *arguments], cwd=mount.parent, check=True)
        result = run_as_user(mount, *arguments, prefix=in_overlay)
        assert (result.returncode, result.stdout) == (1, ""), arguments


def test_snapshot_list_needs_search_permission(mount):
    result = run_as_user(mount, "snapshot", "list", f"{mount.name}/private")
    assert "Permission denied" in result.stderr and "secret" not in result.stdout
    (mount / "private").chmod(0o711)
    assert "secret" in run_as_user(mount, "snapshot", "list", f"{mount.name}/private").stdout
