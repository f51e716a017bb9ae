# A fork is fatal only before the first client

**Problem.** "Never run half protected" seems to ask that any refused call stop the service. But a refused call
has done nothing, so nothing has escaped. The danger is the opposite one: a server that ignores the error
and limps. nginx's master opens its ports, fails to fork its workers, and waits for ever, looking healthy.

**Options.** Nothing was measured.

1. *Every refusal is fatal.* Debian's servers all probe for things that they can do without. And both twins make
   the same call, so one `BGSAVE` from any client would destroy both copies of the data.
2. *None is.* The limping server is reported as serving and protected.
3. *A list of fatal calls.* The same `fork` is harmless in Redis's `BGSAVE` and hopeless in nginx's start.
4. **By the call and its moment.** Chosen. `fork`, `vfork` and `exec` end `abreast run` if they come before the first
   connection is accepted. A server that forks then is built around it, and holds nothing yet that could be lost.
   After that, no refusal ever ends the guest.

What is left is the server that forks for each connection: it runs, protected, and serves nobody. The refusal
shows in the status. `abreast doctor` catches it beforehand, and that is why it makes a connection of its own.

The list of refusals is in the image. In the machine's own memory it would have been empty on every machine but
the one that ran the server's start.

**What this missed.** The worst case made no refused call at all. Pointed at etcd, the doctor showed a Go panic with one of
the runtime's own addresses as a slice index. A trapped call runs on the caller's stack, and a goroutine's is a few KiB with no
guard page, so the runtime had silently overwritten its neighbour. Go programs are now refused at launch, by their
`.go.buildinfo` section. The calls that work on paths, which hold several 4 KiB buffers, moved to a stack of their own. Since then the
[whole runtime has](a-stack-for-each-threads-calls.md), and Go is refused only for its clock.
