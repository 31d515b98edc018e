"""Helpers that test_sparse_files.py shares with other test modules."""

from system_calls import FALLOC_FL_KEEP_SIZE, FALLOC_FL_PUNCH_HOLE

PUNCH_MODE = FALLOC_FL_PUNCH_HOLE | FALLOC_FL_KEEP_SIZE
