# Bug 227: a large write can strike a disk off

Found by: the test of [the rule for load](../load-never-costs-a-copy.md), in 1 of 7 runs, beside five other labs.

**How it shows.** The server writes a file of 1 GiB. The backup stays, but its disk is called slow, and doesn't count until it has caught up.

**Cause.** Not traced. Written bytes excuse only the lateness that has built up before them, so one sync that takes over 0.6 s is enough, however much it has to write.
By reading, a backup whose disk holds the image up for that long can be dropped too, since its primary then sees a link that carries nothing.

**Narrowed.** A large write is synced in parts. The time that the quick ones earn is now kept for a slow one, up to 0.7 s. So that may take 1.2 s, and a disk that hangs just then holds output for as long.
[own_disk_test.cc](../../src/protocol/durable/own_disk_test.cc) shows both. A sync that takes longer can't be told from one that hangs, and the first part has no such credit.

**Smaller parts.** That credit broke rule 8, by which output is held for under a second. It is now 0.35 s, so a disk that hangs is called slow after 0.85 s. And a part has 16 MiB, not 32.
So a large write strikes only a disk that takes under 27 MiB a second for its first part, or under 19 for a later one. Before, that was 53 and 27. It costs twice the syncs in a large write.

**What no rule closes.** A sync that takes a second and one that never ends are the same for that second. Rule 8 has the second struck, and so the first is too.

A second reader tried to refute that. Progress within a sync could be seen, by writing around the page cache, or by `sync_file_range`. But that is the same as smaller parts, and a crowded disk can be late with the smallest.
So the argument stands for a disk that completes nothing for 0.85 s. The 16 MiB are a choice. A strike takes no copy from memory, and the struck disk counts again once it has caught up.

**Test.** One assertion of `OneLargeWrite` in [test_heavy_writing.py](../../tests/system/test_heavy_writing.py) is expected to fail.
