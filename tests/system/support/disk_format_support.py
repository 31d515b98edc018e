"""Helpers that test_disk_format.py shares with other test modules."""

import hashlib
import json
import random
import secrets
import tarfile
from pathlib import Path

IMAGE_DIRECTORY = Path(__file__).parents[1] / "images"
IMAGE_SHA256_BY_VERSION = {1: "665044fc5a5e1f69489314eac6fc29bc82502f211e5093376a76a975b0ec2e1f",
                           2: "8d04bd42fa48bb811d575fb4f5f4550d529d4fd4f4acc20256562a70aea0dccc",
                           3: "d64bc9beea2229ec08e15e8adecffb28116b5646058e968f3a0d68332ac03d03",
                           4: "d5b10dfb9db4981361de8883eb898e6be0992f48be2bb82865f26a057d029eee",
                           "4-release": "3ef6822650d363affd7181ff5f5418f703a8596f7f325bb59807d348a21783ff"}
# Filled by d6dd66b with file data until ENOSPC, and then with attributes until it stalled.
FULL_FORMAT_1_IMAGE_PATH = IMAGE_DIRECTORY / "version-1-full.tar.xz"
FULL_FORMAT_1_IMAGE_SHA256 = "7a40212a5a6c0a23a3bb7d84695007d2bc431cf9d0f8434e9d79b8f4e4b008fc"


def extract_archive(cluster, path, sha256):
    assert hashlib.sha256(path.read_bytes()).hexdigest() == sha256
    with tarfile.open(path) as archive:
        archive.extractall(cluster.directory)
    config = cluster.load_config()
    key_path = cluster.directory / f"{config['cluster_name']}.key"
    key_path.touch(0o600)
    key_path.write_text(secrets.token_hex(32))
    # Concurrent tests need different addresses.
    old_host = config["manager"][0]["address"].split(":")[0]
    new_host = "127." + ".".join(str(random.SystemRandom().randint(1, 254)) for _ in range(3))
    cluster.config_path.write_text(cluster.config_path.read_text().replace(old_host, new_host))


def extract_image(cluster, version=1):
    """Returns the description of the expected files."""
    extract_archive(cluster, IMAGE_DIRECTORY / f"version-{version}.tar.xz", IMAGE_SHA256_BY_VERSION[version])
    return json.loads((cluster.directory / "expected.json").read_text())
