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

## Renewals in 0.3.0

| to replace | on every machine |
|---|---|
| a link certificate and its key | Write the new files. Links that are up stay as they are. |
| the link's authority, or etcd's | Add the new certificate to the authority's file. Then replace those that it vouches for, and at last take the old one out. |
| a link certificate whose key has leaked | Give its machine a new one. Then put a list that revokes the old one, as `openssl ca -gencrl` makes, at the end of the authority's file. Every link that was made with the old one then ends. If that is the pair's own link, the pair parts and joins again. |
| etcd's password | Write the new one to `arbiter.password_file`, and then change it in etcd. The old password is used until the new one works. A password that etcd refuses is tried again at once when the old login stops working, and otherwise after 10 to 60 s. The change in etcd makes every process log in again, which can leave a fleet unprotected for some seconds. |
| a member of etcd | Change `arbiter.endpoints`. Endpoints of another cluster, or of a copy, are taken only once the old cluster has been silent for 4 s, and those of an empty cluster after a minute. A fleet's agent doesn't wait. Meanwhile a replica leaves a notice in the new cluster, for `create` to find. The pair is protected again when both replicas use the new cluster. |
| the clients' interface | Make it anew under the same name, or change its MTU. An overlay that was deleted is made again. |

As a machine joins, it removes all of that server's sets of files but the service's and the newest eight. In a fleet's pool it keeps those of every service too, and removes none while any service that it has a file for lacks a primary.
