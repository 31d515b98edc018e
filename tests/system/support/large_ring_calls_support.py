"""Helpers that test_large_ring_calls.py shares with other test modules."""

IORING_OP_READV = 1
