# A mount advertised a wildcard address

Found by an independent test of the operator's tools, model-labelled. caab361 has it too. With `--listen 0.0.0.0:7200`, the peers connected to their own hosts, so the node was expelled repeatedly, and no message named the cause.

Only the configuration file refused a wildcard. Both now use `parse_advertised_address`.

Test: `test_mount_refuses_a_wildcard_listen_address`.
