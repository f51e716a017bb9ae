# Each kind of change, from the manual alone

A model that had read none of the code did each job in a lab from the manual: reload, release, roll back, patch, restart a machine, and back up. It used the authorizer, Debian's Redis and Debian's nginx.
A mistake in its own script ended that run at the first restart. So the steps of an upgrade (to the same release), switching off and restoring were done only after it had read the code. Nothing tripped it there.

| what tripped it | what was done |
|---|---|
| Redis with the example's settings came back from a confirmed deploy with no keys. Nothing said how to keep them. | Its page now says how. A test holds each of the two ways. |
| nginx stopped serving after `abreast signal HUP`, with "worker_connections are not enough". Bare nginx with `master_process off` does the same. | The page on reloading warns of it, and says to deploy. |
| After a deploy of another path, a plain `abreast deploy` brought the old build back. | The steps for a release and for a patch say so. The command can't tell that from a file that was edited on purpose. |
| The page said that a program may be updated in place, but writing to it gave "Text file busy". | It says to use `install` or `mv`. |
| The example deployed another `--cards` than the README's service has, which the authorizer refuses. The command said only "exited with status 1". | The example matches, and the page says where the build's own words are. |
| After each deploy the status said "At risk" and showed no spare for a moment. | A step says to wait for the spare. |
| `abreast wait --protected` waits for ever on a machine that has not come back. | The steps of an upgrade give it a timeout. |

## The handover under real systemd

`tools/systemd-handover` boots Debian 12, with systemd 252, in an emulator without a network. The unit has the settings that [the protocol's page](../docs/testing/protocol.md#a-new-build) asks for.
Three restarts under load, with 1, 4 and 2 threads, kept all 500 connections, and all 9,136 answers were right. Without `FDSTORE` in the unit, one restart closed all 500. The emulator's timings mean nothing.

The first version of that control passed although the load had not even started, for lack of a library. It now demands that the load runs and then fails.
