"""Helpers that test_local_semantics.py shares with other test modules."""

# Three times the delay between the removal of an inode that no node has open and its deletion.
DELETION_SECONDS = 1.5
