# Bugs 1208, 1209, 1213 and 1214: six things that the operator was told wrongly

Found by: outside testing.

| what was said | cause | fix |
|---|---|---|
| Under the packaged unit, every working mount had ended (1208). | The mount marked itself by its ID, which differs in the unit's namespace. | It goes by the device's number. |
| To run `save` with `LoadCredentialEncrypted=storage-key` (1209). | Without a path, systemd looks elsewhere. | The message and the manual have the path. |
| Redis with snapshots on can be protected (1213). | It forks only once a key has changed, and the doctor's client was silent. | Without `--client`, Redis is sent one `SET`. To warn of every program that imports `fork` would name nearly all. |
| Tomcat accepts no connection (1213). | It listens seconds before it accepts, and was given one. | The doctor waits for up to `--seconds`. |
| "404 page not found" (1214). | etcd's gateway is off by default when it reads a file of settings. | The error says so. |
| The folder of logs is the group `adm`'s, which could read none (1214). | A log was made with the mode 600, and the guest's group. | The folder is set-group-ID, and a new log in such a folder has the mode 640. Elsewhere it stays private, since the guest's group may be `nogroup`. |

**Tests.** [mount_table_test.cc](../../src/io/mount/mount_table_test.cc), and those that name these bugs in [test_doctor.py](../../tests/system/test_doctor.py), [etcd_test.cc](../../src/io/etcd/etcd_test.cc) and [files_test.cc](../../tests/guest/files_test.cc). The message of 1209 is in the test of sealing in [test_commands.py](../../tests/system/test_commands.py). No systemd has run it.
