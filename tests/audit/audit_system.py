"""The modules that the audit shares with the system tests."""

import sys
from pathlib import Path

sys.path.append(str(Path(__file__).parents[1] / "system/support"))

import faulty_disk  # noqa: E402
import harness  # noqa: E402
import namespace_cluster  # noqa: E402
import old_kernel  # noqa: E402
import system_calls  # noqa: E402

__all__ = ["faulty_disk", "harness", "namespace_cluster", "old_kernel", "system_calls"]
