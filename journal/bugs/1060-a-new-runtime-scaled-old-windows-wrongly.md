# Bug 1060: a new runtime scaled the windows of old connections wrongly

Found by: reading, while the documents were checked against the code.

**How it showed.** A connection was opened under `94e9f9b8`, and kept through the upgrade and [its deploy](../../docs/upgrading.md#taking-the-new-runtime). Its client then saw a window of 2,040 bytes, where it had been 16,368. That would last for its life. No byte was wrong.

**Cause.** A client learns the shift of our window once, from our SYN. The runtime of `94e9f9b8` offers 3, and this one 6. The hand-over at a deploy had no field for it, so the new runtime used 6 for all.
A `static_assert` stood guard over exactly that, but was written after the number had changed. And the test of the previous release kept no connection through its deploy.

**Fix.** The shift is a connection's own, from its SYN on, and [the hand-over](../../docs/internals/handover-format.md) has it in a byte that was unused. A 0 there means 3. That holds for a handshake too, whose SYN may be repeated after the deploy.
Such a connection's window grows no wider than its shift can say, which is 512 KiB, as before the deploy.

**The same mistake elsewhere.** All that a peer remembers was compared with `94e9f9b8`, by reading:

| what | |
|---|---|
| MSS, the peer's shift, SACK, timestamps, the window's edge | in the hand-over already |
| sequence offsets, the clock of timestamps, MAC addresses, the keys of hashes | made or passed as before |
| the order of a socket's options, the limits' names, the version of the file calls | unchanged |
| a mount's shift | 0 in both |
| inode numbers | in the stream already. `94e9f9b8` sends no count of those used, so a removed file's can come again, as on Linux ([bug 645](645-a-deploy-renumbered-files.md)) |

**Cost.** A field of the hand-over. A build between the two releases has written 0 for a shift of 6, and can't be told from the earlier one.

**Tests.** `AWindowKeepsTheShiftThatItsConnectionBeganWith` in [succession_test.cc](../../tests/guest/succession_test.cc). With the real release: `test_its_connections_keep_their_windows_under_the_new_runtime` in [previous_release.py](../../tests/system/previous_release.py).
