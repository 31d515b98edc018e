"""Promises that `gyrefs format` does not keep. See docs/known-issues.md."""

import command_input_support
import pytest
from disk_management_support import edit_config
from harness import get_error_message

cluster = command_input_support.cluster


@pytest.mark.xfail(reason="the old file is removed before the later files are created", strict=False)
def test_failed_format_preserves_a_disk_file_below_disk_size(cluster):
    cluster.expects_clean_fsck = False
    edit_config(cluster, 'disk_size = "64MiB"', 'disk_size = "128MiB"')
    # The parent of this path is a regular file.
    edit_config(cluster, "block-server-2.img", "block-server-2.img/disk")
    get_error_message("format", cluster.config_path, "--force")
    assert cluster.get_disk_path("block-server-0").exists()
