# A reading of keepers: eight ways through, and what the simulator can't see

The reviewer is a model that wrote none of this. It only read, and ran nothing, so **no find has been reproduced**. Each should first become a failing test.
Lines are those of `6f7ae2de`, and paths are under `src/protocol` unless they begin with `tests` or `spec`. What the other entries on keepers list as open is left out.

P is the primary, L the loser, S a spare and K a keeper. In finds 1 to 5 only one machine is faulty, and the others never serve. In 6 to 8 a disk goes back, and answers are lost in silence.

## One faulty machine, and the others never serve

### 1. A lone primary makes way only if its guest is stuck

**[Fixed](a-lone-primary-makes-way.md),** after tests had shown it. `roles/primary_health.cc:27`, `seats/voting.cc:143`, `roles/standby.cc:59`. Sure. It needs no race, and happens with the default settings.

1. P's link to L dies. K votes for P, and keeps.
2. P's disk fails, and its process lives. Nothing is cleared any more, since `without_backup` is the lesser of its own hold and the keeper's (`durable/durability.cc:80`).
3. `word.h` calls `is_stalled` "a primary whose output is not leaving", but only a stuck guest sets it. So K says `hears_replica`, and L never claims. Nor can L join.

L and K have everything, and wait for as long as P runs. This is the fault that the design was made for, but for P's staying up. The same follows if in step 2 P loses etcd or the clients. If it loses etcd, even a sound link doesn't help, since it can't enrol a joiner.

**Least fix.** Be stalled also when the machine's own disk has failed or hung, or when etcd or the gateway has long been silent. A stalled primary must stop sending commits too.
Otherwise the tail moves on every 25 ms (`roles/primary_storage.cc:129`), and each state that L loads is stale before its vote. Fix 2 with it.

### 2. A primary that reaches only etcd keeps every recovery away

**[Fixed](when-a-service-is-down.md),** after a test had shown it. `roles/recovery.cc:42`, `roles/primary_authority.cc:19`. Sure.

A recovery that is not urgent waits until nobody writes the record. A lone primary writes it every 100 ms, even when no seat backs it and it can't answer.

1. There are three machines. P is without a backup, and its link port dies. It still reaches etcd.
2. Only a standby's first try is urgent, and there are three ways to be without that:
   - The record has no standby, as after each power cut (`recovery.cc:508`).
   - L must load from its disk, or its first try fails. It becomes a new `Spare`, which is not urgent (`roles/spare.cc:151`, `:133`).
   - L is urgent, but S offers a later state, or the same one and has the earlier name (`recovery.cc:342`). L waits for S, which doesn't take the service to be down.

**Least fix.** With seats, let `service_is_down()` also be true once `Seats::primary_is_lost()` has held for a while and a second seat is heard. The vote is the guard, and etcd's silence adds nothing.

### 3. A standby whose enrolment lands late waits for itself

**[Fixed](a-late-enrolment.md),** after a test had shown it. `roles/node.cc:96`, `seats/voting.cc:144`, `roles/standby.cc:44`. Sure of the state. The race is one write to etcd wide.

1. P has put L out. L joins again, and confirms. P sends the swap that enrols it, and dies.
2. L sees the link close and asks etcd, ahead of that write. It is not enrolled, so it is a `Standby` again (`roles/backup_authority.cc:124`).
3. The write lands. L's place is now `kBackup`, though its role is `Standby`.
4. `primary_is_lost()` demands that no backup is heard, and `holder_of()` finds L itself. So L never claims, although the comment at `standby.cc:63` expects just this case.

The others hear a backup, so none recovers, not even P after a restart. `serve-alone` refuses, since a second seat is there, and `restore-record` finds nothing to do. With storage, killing L ends it. Without, L's guest is the state.

**Least fix.** If the record names a `Standby` as the backup, it goes by the primary's silence alone, and claims.

### 4. The same race with a spare, without storage, gives the state up

**[Fixed](a-late-enrolment.md),** after a test had shown it. `roles/backup_authority.cc:124`, `roles/standby.cc:40`, `roles/recovery.cc:39`. Sure.

1. P has put L out, and S has joined. P sends the enrolment, and is destroyed.
2. S asks etcd first, and throws its guest away. Then the write lands.
3. The record no longer names L, so that throws its guest away too.
4. The record has a backup and no disks, so `may_be_stored` is false. Nobody loads a shadow with the tail, and the status advises `create --discard-state`.

If P lives to learn of its swap, it also spreads a floor of the epoch's end (`seats/seats.cc:165`), which no commit can meet.

**This was known, and its test was deleted.** `tests/planted/joiner_forgets.patch` said: "A joiner that has confirmed gives up its state, though its enrolment may be on its way." That is now the unpatched behaviour.
Its aim, `tests/sim/aims/late_enrolment.script`, is still there, and no test uses it. Run that first: it had 3,000 runs. With two machines and a keeper it should show 3.

**Least fix.** A joiner that has confirmed keeps its guest and its incarnation until the record has changed, and claims if that names it.

### 5. A seat that changes hands leaves one seat, if the primary dies

**Closed,** with its less sure part, though not by the fix below: [the predecessor may consent](a-seat-changes-hands-without-the-primary.md).

`seats/seating.cc:57`, `:139`, `seats/seats.cc:135`. Sure. It takes a fourth machine, so a spare beside a keeper, or a fleet.

1. The seats are P, L and K. P has put L out, and S has caught up. P writes a record with S in L's seat.
2. P is destroyed before S has heard it say that it has synced that record. Or P's disk hangs there first.
3. L reads the record, and so has no seat. S may not take it without P's consent, and a vacant P is excused only beside a living primary.

K alone sits, and three sound machines need `--revive`. The listed limit takes a restart and a second wiped disk, and this takes neither.
The model can't see it: `spec/seats.pml:314` checks `two_sound_machines_can_serve` only where `SEATINGS == 0`.

**Least fix.** P syncs the new seats before it writes them, and puts its floor in that record. The record then is its consent. Check that assertion with seatings too.

Less sure: `is_twin()` holds from a joiner's first install, before its disk has a checkpoint. L's disk may then be the tail's only other base, and an unseated machine offers nothing (`roles/recovery.cc:306`). The seat should move only once the joiner's disk is whole.

## An old state serves

**All three are closed:** [the cold start's entry](a-cold-start-without-the-third-seat.md#three-ways-in-which-hearing-was-not-enough) says how, and why not by the fixes below.

### 6. A restarted seat doesn't take up the promises that it hears

`seats/seats.cc:42`, `seats/word.h:60`, `seats/voting.cc:60`. Sure. The code is the model's mutant `PROMISES_NOT_HEARD`. Heard promises bear only on votes, and not on backing or keeping.

1. P is without a backup in epoch 2, and falls silent. K votes for L in epoch 3. L promises, and its swap is held up.
2. K's disk is put back to before the vote. K hears P and L, and is `kSure`. L's word shows epoch 3, but K's own promise is 2, so it backs P.
3. P and K clear commits, and answers leave: for 1.2 s if P hears L, and otherwise without end. K is marked `keeps` already, so the record doesn't change.
4. L's swap lands. A claim that is won is never again compared with the floor (`seats.cc:258`). L serves without those answers.

One machine is faulty, and the rest is delay. etcd has not gone back, so this is neither of the two `limit_` cases.

**Least fix.** A seat that is not yet sure swears the highest promise that it hears, and is sure only once that is synced.

### 7. Hearing takes the other's floor, and not its last commit

`seats/seats.cc:42`, `:196`, against `take_floor(m, held[k])` at `spec/seats.pml:246`. Fairly sure. It takes several faults, but the model's search of an old disk with restarts has them all.

A replica syncs its floor only when the record changes. So after a restart its word has the floor of the epoch's start, and its `log` is nobody's floor.

1. L is off. P and K serve for an hour.
2. The power fails, and K comes back with its disk from before that hour.
3. L and K hear P, and both are sure. Their floor is an hour old.
4. P fails again as it loads. Or it stays up and `cannot_load()`, and so offers nothing.
5. K elects L. The hour is gone, though P's disk is whole and both have heard how far it goes.

**Least fix.** A seat that is not yet sure takes each heard seat's `last_commit()` as its floor. Where only the primary's disk has that commit this costs a wait, which the model accepts.

### 8. A seat counts as heard before it has read its disk

`seats/voting.cc:58`, `roles/recovery.cc:364`, `roles/keeper.cc`. Sure of the logic. It takes a keeper whose disk is slower to open than the primary's is to load.

Words go out from the start, with no seat, floor or tail. "Heard" goes by the name alone. A replica says `is_undecided` meanwhile, but a keeper never does.

1. L is off, and P and K serve. The power fails, and P's disk is put back.
2. K's disk is slow or hangs. Its empty word makes P and L sure, and satisfies `silent_holder()`.
3. They elect an old state, which is what `Seat::keeps` is there to prevent.

**Least fix.** Count only a word whose `seat_id` is not 0. Or have a keeper say `is_undecided` for as long as a replica would.

## The models' rules

| rule | in the code |
|---|---|
| A restarted seat takes the latest promise and commit from what it hears | Yes, since 6, 7 and 8 were closed |
| It keeps nothing until then | The store's keeper takes any commit of its fence. Only the primary's last word of it stops that from counting, and the 400 ms of backing. No trail found |
| Without the third, only a new epoch, and only with the record's holders | Yes, and stricter |
| A vote leaves both with the later floor | With the cleared floor, and not the last commit, as is listed |
| The record names a keeper first; a swap expects the record from before its vote | Yes |
| Each change of the record needs a second seat | Not a change of `keeps` (`seats/seating.cc:123`). No trail found beyond the listed limit |
| A newcomer's ID and floor; its predecessor's word; no release after a vote | Yes, but see 5 |
| A joiner counts only once enrolled; a guest outranks a tail | Yes, but see 3 and 4 |

Nothing was found in `store/keeper.cc`, `tail_sender.cc`, `trail.cc` or the formula of `Durability`. The loader and the writer were not read.

## The simulator

This is how it stood. [A stricter simulator](a-stricter-simulator.md) has closed each gap below, but for `kImage` and the gaps after a join.

| loosening | verdict | why |
|---|---|---|
| No second disk is spoilt beside a put-back one | **A true limit, drawn too wide** | Two holders that both go back are a limit. But a disk is only put back to below another machine's synced floor (`tests/sim/arbiter.cc:139`), so a third machine can often show it, and the right result is a refusal. Now that is never demanded. Allow the fault, and excuse it only where no machine that is left knew better |
| An operator copies a lone deploy's files | **Hid a bug,** and is gone | Answers left that the other two machines couldn't serve, which broke P8. Now [a second seat has the program](a-second-seat-has-the-program.md) first |
| A join may reorder bytes that wait for a keeper | True limit | TCP puts them in order, and P1, P2's values and P8 are still checked. But every join without storage now has a keeper, and `may_have_gaps` is set for every stream, so little is left of that check |
| A killed backup's shadow counts until it hears of the kill | True limit | No protocol can act on a death that it hasn't heard of. That kill is the one fault, and the primary has everything |
| No recovery is demanded if a seat is lost before the pair is protected | **A true limit, drawn too wide** | Fewer than three seats are a limit, and the comment says that. The code waits for `protected`, which also needs a whole backup (`tests/sim/oracle.cc:88`). It should go by the seats |
| Single faults spare the primary until then | A true limit, with the same excess | The old rule spared it only until it had a backup. Nothing single now strikes a founder whose backup is enrolled but not yet protected. An upgrade or a revival begins with one seat too, and with real data |
| Overloads need not reach `kImage` | No bug in P8, but a gap | Rule 22 forbids that parting for load. `controller_test` still shows the verdict, so a slow link can give it, and now no run must |
| The operator revives less | No loosening | A revival excuses losses, so fewer are stricter. But the revival of a stuck replica beside a sound etcd is now never run. And it still revives on `record_lost`, which can hide two seats' failing to put the record back |

**"P8 at every release with no excuse" is not yet so,** for three reasons that were not on that list.

- **`has_base()` has an excuse** (`tests/sim/holders.cc:36`). A machine that was ever robbed counts as the base of any tail whose anchor is of that epoch or earlier, whatever it held, and also for commits made long after.
  Without storage any crash does that, even a keeper's. The header says that it is "of no help to any later segment". It should keep the commits that the machine could go back to, and ask whether one fits.
- **A keeper's disk is never put back.** It has no store, so `position_posted_by()` gives zeros, and `roll_back()` returns at once (`tests/sim/disk.cc:138`). The same holds for a spare that has never stored. The machine is counted as robbed all the same. So 6 and 7 can't show there.
- **Every fault heals,** most within 2.6 s (`tests/sim/faults.cc:150`), and a destroyed machine is back within 2.5 s. So "the other two serve" is never demanded beside a machine that stays sick, which hides 1 and 2. In `only_faulty` runs, let the last fault last for ever.

Seven aims had lost the planted bugs that used them, and nothing ran them: `late_enrolment`, `member_forgets`, `nobody_is_left_to_tell`, `old_disk_boots_first`, `only_the_spare_knows`, `snapshot` and `snapshot_and_restart`. Each is now a test that must pass.
