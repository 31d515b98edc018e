"""Helpers that test_authentication.py shares with other test modules."""

CRC32C_POLYNOMIAL = 0x82F63B78
CRC64_POLYNOMIAL = 0xC96C5795D7870F42


def get_key_path(cluster):
    return cluster.directory / f"{cluster.load_config()['cluster_name']}.key"
