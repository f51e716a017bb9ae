# A reading of the changes since ec15c365

The reviewer is a model that wrote none of this code. It only read: it built nothing and ran no test, lab or simulator. So each find is traced in the source, and none has been seen to happen. Lines are those of `9c1d26c5`.

**What was read.** From `ec15c365` to `9c1d26c5`: the commands; restarts and the guest that outlasts its server; changes of volumes and logs; replays; old runtimes; the store's writer, journal and loader; the proof; the link's greeting and the mount's tunnel; the examples and the packaging. Also what `b5dafe61` lacks of `ec15c365` in formats and in the file server, since the release is not the base of this diff.
**Not read:** the keepers' own files, `answer_waits`, etcd's client, and most of the move to `Process` and `AddressSpace`.

## 1. The runtime of b5dafe61 is trusted with a check that it lacks

A mount sends a doubtful write with `O_EXCL`, and the file server must give `EAGAIN` if the file's end has moved (`src/guest/file_server/session.cc:280`). `b5dafe61` has no such line: it came with `ec15c365`. The two have the same interface, `42e17093...`, as hashing their headers shows.
But `src/io/launch/old_runtimes/release_0_2_0.cc:22` leaves `heeds_conditions_of_writes` true, so `src/daemon/mount/file_system.cc:396` lets the write through.

1. Start a service with a volume under `b5dafe61`. Upgrade every machine and its mount, and don't deploy.
2. On machine a, open a file without `O_APPEND`. On machine b, append to it.
3. On a, append by `io_uring` with `RWF_APPEND`. It succeeds, and overwrites b's bytes.

This is bug 980, which that release admitted. Now the known issues omit it, and docs/mount.md promises `EAGAIN`, or `EOPNOTSUPP` for 0.1.0 alone.

**How sure:** sure. **Least fix:** set `.heeds_conditions_of_writes = false` there, and say "an earlier runtime" in the mount's log, `file_calls.h`, mount.md, upgrading.md and the changelog.

## 2. `restart` says that it keeps the store, and then drops it

1. Upgrade a service with storage from `b5dafe61`, and don't deploy. Its server keeps a memfd in systemd's store.
2. Run `abreast restart`. It asks for the service's name after "It keeps its files and what it has put in systemd's store" (`src/cli/restart_command.cc:137`).
3. The old runtime hands over only its orders (`succession.cc:201` of `b5dafe61`). The server starts without the memfd, the command reports success, and the next checkpoint replaces the old state.

storage.md and the changelog mention the limit, but the question that the operator answers says the opposite. It also does so for a state of 0.1.0, and where the new package is installed but the old `abreast` still runs.

**How sure:** sure. **Least fix:** have the command learn the state's runtime, as `check` does from the store. With an earlier one, print the words for `--drop-store`, or refuse without that flag.

## 3. Steps for an upgrade from b5dafe61 are filed under 0.2.0

`b5dafe61` calls itself 0.2.0, so its operator reads only "Unreleased". But what came with `ec15c365` has been written into the section "0.2.0" of CHANGELOG.md:

| line | what an operator of `b5dafe61` misses |
|---|---|
| 55 | A unit of their own for `abreast mount` needs `KillMode=process`. Otherwise systemd ends `deny-reads` with the mount, and open files go on giving stale bytes. |
| 56 | A fleet's proxy for etcd must pass `/version`. |
| 79 | A deploy that had a second may get 0.5 s, and be rolled back. |
| 146 | Some writes by `io_uring` now give `EAGAIN`. |

**How sure:** sure of the text. **Least fix:** put that section back as `b5dafe61` has it, and move the difference to "Unreleased".

## 4. `init` on a machine with a TPM breaks the old steps

1. As root, run `abreast init` on machine a, which has a TPM. The deployment guide of `b5dafe61` allows "anywhere safe".
2. As that guide says, copy `abreast-machines/a/*` to /etc/abreast, and run `abreast create`, `abreast check` and `systemctl start abreast`.
3. The settings have `key_credential` (`src/cli/init_command.cc:234`), but the unit has no drop-in. `check` passes, since it skips credentials (`check_command.cc:61`). `abreast` exits, and a is the machine that must start the service.

`init` prints the further step, but a script misses it, and no option turns sealing off. A script that runs `save` after `stop`, or `restore`, fails there too. The changelog has this only under "What is new".

**How sure:** sure. **Least fix:** a line under "Before you upgrade", and the step in deployment.md. Better, seal only when asked.

## 5. A new volume is not mounted until too late

1. As docs/guests.md:342 says, add a folder to every machine's `guest.volumes`, and deploy. The volume is filled from the disk.
2. Before `abreast-mount` is restarted on a machine, a program there writes a file into the folder. That reaches only the disk.
3. Restart the mount. It covers the file, which the server never sees.

A machine whose file was forgotten joins, and stays like that. The status's advice on mounts goes by the list that `abreast` started with (`src/daemon/loop/loop.cc:341`), so it does not name the unmounted volume, though other advice says that the lists differ.
The other order is no way out. One volume that the service lacks makes every volume of that mount give `ENODEV` (`src/guest/file_server/names.cc:63`). So does a reboot between the edit and the deploy.

**How sure:** sure. **Least fix:** say to stop the folder's writers from before the deploy until the mounts are back, and give `advice_on_mounts` the release's volumes.

## 6. A state of b5dafe61 does not own its volumes and logs

Its release has no paths, so each machine's file holds (`src/daemon/loop/releases.cc:39`). That lasts until the next deploy if the state was ever deployed under `b5dafe61`.

1. Upgrade such a service. Edit `guest.volumes` on every machine, as the first step of a change.
2. Lose power, or stop and start, before the deploy. No machine's fingerprint fits the store, and the service stays down until the files are put back.

Nothing is lost. But guests.md says "whatever the machines' files say", and the changelog that such a machine joins.

**How sure:** fairly. **Least fix:** add this to the changelog's line on what a state lacks until its next deploy.

## 7. `guest.restart` can no longer get past a bad store

The unasked restart (`src/protocol/roles/recovery.cc:422`) has no order, so it always passes the store on (`src/daemon/loop/real_environment.cc:92`). If what crashes the server is in a stored memfd, the new server crashes too, and an operator must give `--drop-store`. Under `b5dafe61` the service came back by itself. The changelog names only the command.

**How sure:** fairly. It is as under systemd, and loses nothing. **Least fix:** name `guest.restart` in the changelog and in storage.md.

## 8. A notice of b5dafe61 loses its warning

After a takeover beside a slow etcd, `b5dafe61` marks its notice `outrun`: later answers may have left that it does not cover. That release then refuses the sole disk after a power cut. `src/protocol/membership/testimony.cc` no longer reads the key, so after an upgrade at that point the disk serves unasked. It is wrong only if the disk has also lost synced writes, as in bug 211.

**How sure:** sure that the key is ignored. The harm is remote. **Least fix:** a sentence in bug 211.

## Followed, and dropped

- **Rolling into a pair of `b5dafe61`.** Both old interfaces have the right hashes. No message changed its layout, and the new keys in JSON have defaults. An old primary answers `check --join`'s question with an empty message, which passes. An old mount ignores `kFileServer`.
- **Old stores and input logs.** Without a plan the loader takes the old path, and without a way back the writer keeps and removes the same segments. Both old runtimes ignore `kReplay`.
- **Replays.** A batch in which a guest takes other settings is not logged, and nor is one with orders.
- **The proof.** A page that is left out must be zeros in the guest and the shadow. An old backup judges the shorter proof rightly too.
- **Volumes.** One that has files can't be dropped, and mounts name volumes by path, so their order is free.
- **`init`'s trial** has no network, and an error in it does not fail the command.

## Since the review

1 is fixed, but has not been tried with a real build of `b5dafe61`. 2 is [refused](a-servers-own-bug-costs-no-more-than-on-linux.md#an-earlier-runtime), and 5 is [fixed](a-mount-hides-no-new-file.md). For 3, 4, 6 and 7 the changelog or the manual has the step. The code of 4, 6 and 8 is unchanged.
