"""Helpers that test_fuse_lifecycle.py shares with other test modules."""

MAX_PAGES_LIMIT = "/proc/sys/fs/fuse/max_pages_limit"
