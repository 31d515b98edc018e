# Three commands mishandled unusual paths

Found by an independent test of the operator's tools, model-labelled. The tests are in `test_command_input.py`.

| Symptom | Cause | Fix |
|---|---|---|
| `format` reported three formatted disks for one file path on three hosts, and kept only the last. | Each step replaced the file of the one before. The lock covered only files that already existed. | It refuses a path that it has just created. |
| A configuration in a pipe gave "cluster_name: this key is required". | The parser seeks to detect a byte order mark, and then reads nothing. | The error demands a regular file. Relative paths in a pipe would have no directory. |
| `cluster status --json` failed in a directory whose name is not UTF-8. | It did not use `print_json`, which replaces such bytes. | It does. |
