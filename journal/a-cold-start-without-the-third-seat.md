# A cold start needs both holders and an etcd that has not gone back

## The problem

A seat can't tell whether its disk has been put back. The first rule therefore made two restarted seats wait for the third. That was safe, but a power cut that also broke
the keeper's machine took an operator, and so did a start after `abreast stop` with the spare off (bug 997). The last release came back from both by itself.

Two runs have to be told apart. In the first, the power fails and the third machine stays off. In the second, A dies, B goes on with the third seat, the power fails, B's disk and etcd are put back,
and the third machine is late (bug 960). The record is the same in both, since its text changes only with the pair.

| option | against it |
|---|---|
| Wait for the third seat | Each power cut depends on a machine that holds nothing. |
| Wait for a spare but not for a keeper, and mark a clean stop | Two special cases, and bug 960 is back for every service with a keeper. That is the default, and its keeper is the very machine that is restored together with etcd. |
| Go on if etcd has the holders' record | Any snapshot since the pair was formed has that, perhaps weeks old. |
| **The same, and etcd's count of the writes to it is no lower than either holder has noted** | Chosen. It is one comparison, and a clean stop needs no mark. |

## The rule

A restarted seat is `Memory::kCold`, and so may vote, once it has heard each of the record's holders, and etcd has shown it its own latest record at no earlier version than its oath has.
A replica swears that version twice a second. A replica that lives on, and sees the version fall, says so in its word until a second seat backs it again. So a keeper that was restored with etcd doesn't vote for it either.

The version could have gone into each checkpoint's description, which costs no sync. But that is the store's format, and goes into archives and tails. The oath is the seat's own, and needed the floor anyway.

## Three ways in which hearing was not enough

A reader found these, and each is now a test in `seats_test.cc` and a mutant of `spec/seats.pml`. The simulator found the second by itself, as soon as it put keepers' disks back.

| what went wrong | the rule now | what else was weighed |
|---|---|---|
| A keeper that had forgotten its vote heard the claimant's promise, and still backed the old primary | It stays cold while a seat has promised or claims a later epoch than it has. The primary then begins a new one | To swear the promise that it hears, as the model does. That takes a write, and misses a vote that is still on its way to the claimant |
| Restarted seats heard the primary's disk, lost sight of it, and elected less | A seat elects no less than another's first word had, until that one says that it can't bring it back. A replica's oath has its floor, so even then no more than half a second can be missing | To take that commit as a floor for good. A primary's disk is often one uncleared commit ahead, so a primary that can't load would keep the service down |
| A keeper that had yet to read its disk counted as heard | Only a word that is not undecided counts. A keeper's disk that hangs is like a silent machine, and one that gives errors for 2 s is lost | To count only a word with a seat's ID. A replica with a dead disk never has one |

## What is left is a limit

Each answer is on two machines. An old state can serve only if **one of the two goes back in time, and the other can't be asked**, because it is silent, wiped, or can't load. And even then:

- **If the other is silent,** etcd must have been put back too, and to the last moment at which the remaining replica wrote to it, within 0.75 s. To the machines that are up, that is the very same as a power cut at that moment.
- **If the other is wiped,** the disk must have gone back by less than 0.25 s. The third seat's floor shows any more. This is what is left of [bug 211](bugs/211-a-disk-that-has-lost-its-last-writes-can-serve.md),
  and as wide as it was with etcd's notices, but an outage of etcd no longer widens it. To close it, each answer would have to wait for a third sync.
- **If the other has its disk, and says that it can't load it,** and only the two had the answer, the first must have gone back by less than 0.5 s.

If both go back and the third seat is silent, [etcd shows it](an-operators-word-is-for-one-state.md) from about 8 s on.

`abreast serve-alone` gives that up: its answers are on one machine, and only etcd's record says so. If that machine is silent while etcd is wiped or put back, the other two go on without those answers.

## Cost

- A replica with storage replaces one small file twice a second, and the third seat five times a second while commits are cleared.
- If etcd has gone back and the third seat is silent, a cold start takes `abreast restore-record --without-silent`. A living primary beside a restarted keeper waits for the third seat, or for `--revive`.
- If the machine with the last commit dies for good while it loads after a power cut, the other waits for it, or for `--revive`.
