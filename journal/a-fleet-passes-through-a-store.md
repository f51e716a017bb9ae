# A fleet is upgraded by way of a lone pair

## The problem

Keepers changed the link, and no release carries both protocols. A lone pair crosses over by a stop, with its state in a store. A fleet of 0.2.0 refuses storage, `stop` and `save`, so its
states are only in the memory of programs that have been released and can't be changed.

## Options

| option | against it |
|---|---|
| The new release speaks enough of the old link to be a joiner | It is the second protocol that we meant not to carry, and it would need a last cut that the old primary doesn't offer. |
| A 0.2.1 whose fleets may store | Two releases to build from one tree. Agents, warm copies and stores have never run together. |
| An old *lone* replica with storage joins the fleet's pair, and the record is copied to the lone pair's key and back | The old release counts versions and tallies to find a rollback, and a copy has others. Not tried. |
| etcd's own proxy with a namespace | It only puts a prefix in front. That gives the fleet's key if the fleet is called `abreast`, and not otherwise. |
| **The same lone replica, behind a relay that renames the keys** | A script of 430 lines, for one release. |

With the relay there is one record, so every step is one that the manuals already allow: turn storage on machine by machine, stop, start the new release, and turn storage off. The product has no code for it
but one sentence of `check`. The script adds only the offer that an agent would post.

It runs as the unit's `ExecStart`. The first draft was a command that drove `systemctl` from a shell. That would have left root's files in the state folder, and had no sealed key.
It keeps no state but the store: the record says whether there are seats, and etcd whether a stop has been ordered.

The relay holds the machine's credentials and listens on loopback, so each of its URLs has a secret. It also rewrites etcd's list of members, since the old release calls those by itself.

## What it showed

Two pairs and a spare, with TLS to etcd and a checking load, on four busy cores: every connection and answer was kept at the first try. Two machines chose the same empty place, and the loser went to the other pair.
Clients waited 11 s, of which 8 were the new release's waits before it claims from a disk. It also held with the primary restarted first, the keeper late, and the script killed.

I had feared that a leaving backup with storage would end at once, with the only anchor, and planned to hold the offer back. But a standby waits for two whole copies with or without storage.

## The runtime that comes along

The state keeps the runtime of 0.2.0, whose guest ends with its server. So without storage a crash still took the files, while the status said `protected`, as [a review](a-review-of-the-limits.md#the-bugs) found.

| option | |
|---|---|
| The script deploys while the pair is a lone one | That ends the server, and most servers then lose their connections. When to do that is the operator's choice. |
| The fleet keeps the store | No fleet has storage. |
| **Say that the pair is not protected, and end the upgrade with `restart --service`** | Chosen. Without storage a restart is a deploy, and the old runtime takes its order for one: it sends `SIGTERM`, and hands over its files and its store. |

A lone pair has no need to come to that state, so `check` and `run` refuse to turn its storage off. They refuse only while a disk counts: where storage is off already, a refusal would cost the backup that a deploy needs.

`tests/system/previous_release.py` has the tests. They need the old build, and so are not in the gate.
