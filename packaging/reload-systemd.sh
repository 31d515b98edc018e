#!/bin/sh
# The package's postinst and postrm. It restarts no daemon: restarts must happen one host at a time.
set -e
if [ -d /run/systemd/system ]; then
  systemctl daemon-reload || true
fi
