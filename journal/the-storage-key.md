# The storage key, and what the operator is told

Card data may reach a disk only encrypted, and some users may not store it at all. Nothing was measured for these choices.

**One key for a service, not one for each machine.** A key for each machine would limit what one theft opens, but every disk holds the same state, so it limits nothing.
With one key, a disk can be moved to another machine, and the operator has one secret to keep.

**The link's key is not reused.** It is renewed while the service runs, and a store must outlast that.

**Three sources.** A file is the simplest, and protects a discarded data disk, but not a stolen machine. A systemd credential can be sealed to a TPM. A command reaches any key service, so Abreast links to none.
A file may name only one source: an order of preference would let a forgotten key file hide a broken credential.

**A file from before stays in memory only.** An upgrade must not begin to store card data unasked, and has no key to do it with. A key without a `mode` is refused, since either guess could be a serious mistake.
For the same reason, `init` gives a machine that is added later whatever the earlier ones have.

**Risks are a field of their own in the status.** Running without storage, or without a spare, can be a deliberate and lasting choice. In `advice` those sentences would always be there, and teach operators to ignore that field.
So `risks` has them, `abreast status` prints them last, and neither raises an alert.

**The manual promises no time after which a request's bytes are gone.** A compaction removes old checkpoints, but the new one still holds whatever the server has not overwritten, and an idle service never compacts.

**The key is sealed where that can be done, and otherwise the status says so.** Only a machine itself can seal a key to its TPM, and `init` writes all machines' folders in one place. So it seals the key of the machine that it runs on, and `abreast seal-key` does that on each other one.
The unit has no `LoadCredentialEncrypted=` of its own, since a machine without that file must still start. The key is bound to no register of the boot's: an update of every machine's firmware would otherwise keep the service down after the next power cut.
It has been tried only with `systemd-creds` and a key in a file in the TPM's place.

**A disk is called nearly full by what the store may come to take.** Both replicas store the same, so equal disks fill in the same minute, and the second is no protection. The limit `disk` therefore counts the store's bound as used from the start, beside all else on that file system.

## How long card data stays

**Whoever has the key and a disk can read past requests.** A request's bytes stay in the server's memory, and in its connection's buffers, until something overwrites them.
On an idle connection that may be never. Any checkpoint taken meanwhile has them, and stays in the store until the next compaction has ended, and in restore points for a day more.
A compaction begins when the store has grown to one and a half images and 32 MiB, so it is frequent under load, and may never come on an idle service.
The files that a compaction gives up may be overwritten only much later, if ever, and a machine that is switched off keeps its store. So there is no bound in time: only destroying every copy of the key makes the old requests unreadable.
