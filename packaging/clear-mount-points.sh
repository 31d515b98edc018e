#!/bin/sh
# The package's prerm. A stopped daemon leaves its mount point immutable, or with a read-only tmpfs. The removal
# of the package undoes that for each mount point in /etc/fstab or of an enabled unit. An upgrade does not.
set -e
# dpkg passes the action, and rpm the number of versions that remain.
[ "$1" = remove ] || [ "$1" = 0 ] || exit 0

list_mount_points() {
  findmnt --fstab --types gyrefs --list --noheadings --output TARGET || true
  for unit in /etc/systemd/system/*/gyrefs-mount@*.service; do
    [ ! -L "$unit" ] || systemd-escape --unescape --path --instance "${unit##*/}"
  done
}

list_mount_points | while IFS= read -r mount_point; do
  sources=$(findmnt --nocanonicalize --noheadings --output SOURCE --mountpoint "$mount_point") || true
  [ "$sources" != gyrefs-mount-point ] || umount --lazy "$mount_point" || true
  findmnt --nocanonicalize --mountpoint "$mount_point" >/dev/null || chattr -f -i "$mount_point" || true
done
