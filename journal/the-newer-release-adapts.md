# In an upgrade the newer release adapts

## The problem

Every upgrade of Abreast took a fresh start. Three things stood in the way:

- Each message carried one version, and a reader refused any other.
- A host refused any runtime that was built from other headers, but a running image needs the very runtime that made it. The joiner then advised copying a folder, which it would have refused too.
- An operator learned of either only after giving up the backup.

## The options

The rejected ones were ruled out on paper.

| for | option | verdict |
|---|---|---|
| the link | Agree on a version in a handshake | Every role that holds a link would keep that state, through switchovers and feeds too. |
| | **Put the sender's range in each envelope** | It takes the same four bytes, and no state. A range of one version has the old encoding, so 0.1.0 still names both numbers. |
| unknown kinds | Pass over them all | A release that forgot to wait for its partner would have an important message dropped in silence. |
| | **Pass over only the upper half** | The store's tags already work so. |
| the runtime | Change it as the machine is upgraded | Twins must have the same code, so that takes a deploy, with its stall, and an ordinary server's connections. |
| | Number the interface by hand | A forgotten number lets a host read the wrong offsets of a live guest. |
| | **Keep the hash, and let a host list those that it can run** | What is forgotten is refused, and `abreast check` says so beforehand. |
| the test's next release | Patch the headers, and build again | Over 200 objects include `control.h`. |
| | **Plant the changes in seven source files** | The bytes on the link, on the disk and in shared memory are those of grown structures. It takes about 30 s on a crowded machine. |

## What was wrong on the way

- A set of kept files was labelled with the interface of the host that kept it. So an old backup that was sent a newer runtime would have run it. The label now comes from the runtime's own bytes.
- The hash left out `note_ring.h` and `manager.h`, which both sides share.
- Files were sent only after a deploy, so a machine that was installed with the new release could not join. It is now sent the set whenever the runtimes differ.

## What is not covered

`abreast check` compares versions, and starts no guest. The stand-in's reader is this release's, so only a unit test shows a reader giving defaults to fields that are missing. No fleet has been upgraded.

The bound of 100 ms on a stall is missed: [bug 337](bugs/337-a-replica-leaves-before-the-spare-has-joined.md) has the figures.
