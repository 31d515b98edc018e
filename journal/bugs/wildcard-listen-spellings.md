# Other spellings of a wildcard address were accepted

Found by an independent test of the operator's tools, model-labelled.

`--listen 0` and `--listen '[::0]'` mounted, and advertised the wildcard. On a host other than the manager's, the first creation gave EIO after 8 s, and the node was expelled.

The earlier fix compared the text with `0.0.0.0` and `::`. `parse_advertised_address` now parses the numeric forms that the resolver accepts, also for the configuration file.
A second test found `[::ffff:0.0.0.0]` and `[::%1]`, which `inet_pton` and the comparison with `::` missed. The check now calls the resolver with `AI_NUMERICHOST`, and knows IPv4-mapped addresses.
A host name that resolves to a wildcard is still accepted, because parsing a configuration must not wait for DNS.

`test_mount_refuses_a_wildcard_listen_address` has the further spellings, and fails without the fix.
