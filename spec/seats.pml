/* Who may begin an epoch: promises, votes, etcd's record, seats that restart, and seating.
 *
 * There is no clock. Any seat may claim at any step, and a message that is lost or late is a step
 * that is not taken. keepers.pml has what a copy consists of. Here every copy is whole, and is only
 * the number of answers that it includes.
 */
#ifndef EPOCHS
#define EPOCHS 3
#endif
#ifndef LAST
#define LAST 1
#endif
#ifndef SEATINGS
#define SEATINGS 0
#endif
#ifdef FOURTH_MACHINE
#define N 4
#else
#define N 3
#endif
#define KEEPER 2
#ifdef KEEPER_AND_ETCD_GO_BACK
#define CAN_RUN(m) (m != KEEPER)
#else
#define CAN_RUN(m) true
#endif
#define BIT(m) (1 << (m))
#define BOTH(x, y) (BIT(x) | BIT(y))
#define MAX(a, b) ((a) > (b) -> (a) : (b))
/* An epoch and a number of answers, which compare in that order. */
#define COMMIT(e, n) ((e) * 8 + (n))
#define EPOCH_OF(c) ((c) / 8)
#define ANSWERS_OF(c) ((c) % 8)

byte told, latest_epoch, seatings;
byte faulty;                 /* the machines that have restarted, gone back or been replaced */

/* etcd's record: its epoch, and the seats with which a commit of that epoch may be cleared. */
byte record_epoch, record_holders;

/* On each machine's disk. ids[N * m + k] is the id of k's seat as m knows it, or 0. */
byte promised[N], held[N], held_with[N], ids[N * N];
byte floor[N];               /* the latest commit that it has been told of, and doesn't hold */
bool saw_later[N];           /* as a replica it has seen a write to etcd that the snapshot lacks */
/* In its memory. */
mtype = {twin, elected, leading};
mtype stage[N];
byte guest[N];               /* as a commit, or 0 */
byte claimed[N];             /* the state that it was elected with */
byte partners[N];            /* a leader's: the record's holders, as it has written them */
bool has_twin[N];
bool has_read[N];            /* a claimant: the record is still as it was before the vote */
byte unheard[N];             /* since it restarted */
bool has_voted[N];           /* since then, in the epoch of its promise */

/* One snapshot, which is put back once. */
mtype = {taken, used};
mtype snapshot;
byte old_machine, old_promised, old_held, old_held_with, old_epoch, old_holders;
bool etcd_is_old;            /* it has gone back to that, and no record has been written since */

/* The last seating that etcd has taken, until the newcomer sits or another epoch begins. */
bool is_seating, has_resigned;
byte seated_by, seconded_by, predecessor, newcomer;

hidden byte i, c;

#define KNOWS(m, k) (ids[N * (k) + (k)] != 0 && ids[N * (m) + (k)] == ids[N * (k) + (k)])
#define ARE_SEATED(x, y) (KNOWS(x, y) && KNOWS(y, x))
#define NEXT(x, y) (MAX(promised[x], promised[y]) + 1)
#define LEADS(m) (stage[m] == leading && promised[m] == EPOCH_OF(guest[m]))
#define LATER_LOG(x, y) MAX(held[x], held[y])

/* A seat that has restarted goes on without the third only if that can hold nothing newer. */
#ifdef ETCDS_VERSION_IGNORED
#define ETCD_AGREES(x, y) true
#else
#define ETCD_AGREES(x, y) !(etcd_is_old && (saw_later[x] || saw_later[y]))
#endif
#ifdef RECORDS_HOLDERS_IGNORED
#define MAY_START_COLD(x, y) true
#else
#define MAY_START_COLD(x, y) ((record_holders & ~BOTH(x, y)) == 0 && ETCD_AGREES(x, y))
#endif
#define IS_SURE(m) (unheard[m] == 0)

#ifdef RESTARTED_SEAT_VOTES
#define MAY_ELECT(x, y) ARE_SEATED(x, y)
#else
#define MAY_ELECT(x, y) (ARE_SEATED(x, y) && ((IS_SURE(x) && IS_SURE(y)) || MAY_START_COLD(x, y)))
#endif
#ifdef RESTARTED_SEAT_KEEPS
#define MAY_HELP(k, m) ARE_SEATED(k, m)
#else
#ifdef COLD_START_WITHOUT_A_SWAP
#define MAY_HELP(k, m) MAY_ELECT(k, m)
#else
#define MAY_HELP(k, m) (ARE_SEATED(k, m) && (IS_SURE(k) || (has_voted[k] && promised[k] == promised[m])))
#endif
#endif
#define BACKS(k, m) (MAY_HELP(k, m) && promised[k] <= promised[m])
#ifdef ONLY_THE_RECORDS_MACHINES_CLAIM
#define MAY_SWAP(m) (record_holders & BIT(m))
#else
#define MAY_SWAP(m) true
#endif

#ifdef RECORD_READ_AFTER_VOTE
#define IS_UNCHANGED(m) true
#else
#define IS_UNCHANGED(m) has_read[m]
#endif

#ifdef NO_FLOOR
#define FLOOR(x, y) 0
#else
#define FLOOR(x, y) MAX(floor[x], floor[y])
#endif
#define GUEST_IS_CURRENT(m, k) \
  (guest[m] != 0 && EPOCH_OF(guest[m]) >= EPOCH_OF(MAX(LATER_LOG(m, k), FLOOR(m, k))))
#define HAS_STATE(m, k) (GUEST_IS_CURRENT(m, k) || LATER_LOG(m, k) >= FLOOR(m, k))

#define history_does_not_fork(m) (ANSWERS_OF(guest[m]) == told)
#define only_the_latest_speaks(m) (EPOCH_OF(guest[m]) == latest_epoch)
#define COULD_SERVE(m, k) (CAN_RUN(m) && MAY_ELECT(m, k) && HAS_STATE(m, k) && MAY_SWAP(m))
#define EITHER_COULD_SERVE(x, y) (COULD_SERVE(x, y) || COULD_SERVE(y, x))
#define CAN_GO_ON(x, y) ((faulty & BOTH(x, y)) != 0 || EITHER_COULD_SERVE(x, y))
#define ONE_AT_MOST(set) (((set) & ((set) - 1)) == 0)
#define two_sound_machines_can_serve (!ONE_AT_MOST(faulty) || (CAN_GO_ON(0, 1) && CAN_GO_ON(0, 2) && CAN_GO_ON(1, 2)))

inline step_down(m) { stage[m] = 0; claimed[m] = 0; partners[m] = 0; has_twin[m] = false; has_read[m] = false; has_voted[m] = false }

inline restart(m) {
  step_down(m); guest[m] = 0; unheard[m] = 0;
  for (i : 0 .. N - 1) {
    if :: i != m && ids[N * m + i] != 0 -> unheard[m] = unheard[m] | BIT(i) :: else fi
  }
  faulty = faulty | BIT(m)
}

inline promise(m, e) {
  if :: promised[m] < e -> promised[m] = e; step_down(m) :: else fi
}

inline take_floor(m, commit) {
  if :: commit > held[m] -> floor[m] = MAX(floor[m], commit) :: else fi
}

#ifdef VOTE_HAS_NO_FLOOR
#define SHARE_FLOORS(k, m) skip
#else
#define SHARE_FLOORS(k, m) take_floor(k, held[m]); take_floor(k, floor[m]); take_floor(m, held[k]); take_floor(m, floor[k])
#endif

inline hold(k, m, holders) {
  promise(k, promised[m]); held[k] = guest[m]; held_with[k] = holders; unheard[k] = 0; floor[k] = 0; has_voted[k] = false
}

inline end_seating() { is_seating = false; has_resigned = false; seated_by = 0; seconded_by = 0; predecessor = 0; newcomer = 0 }

inline write_record(m) {
  if :: record_epoch != promised[m] -> end_seating() :: else fi;
  if
  :: record_epoch != promised[m] || record_holders != partners[m] -> etcd_is_old = false; for (i : 0 .. N - 1) { has_read[i] = false }
  :: else
  fi;
  record_epoch = promised[m]; record_holders = partners[m]
}

/* A claimant may have read the very record that has come back. */
inline put_back_record(epoch, holders) {
  record_epoch = epoch; record_holders = holders;
  for (i : 0 .. N - 1) { has_read[i] = (stage[i] == elected) };
  skip
}

/* Beyond the last answer, it only repeats. */
inline answer(m) {
  assert(history_does_not_fork(m));
  if :: told < LAST -> told++; guest[m]++ :: else fi
}

inline renew_lease(m) { assert(only_the_latest_speaks(m)) }

inline put_back_disk() {
  promised[old_machine] = old_promised; held[old_machine] = old_held;
  held_with[old_machine] = old_held_with; floor[old_machine] = 0; saw_later[old_machine] = false; restart(old_machine)
}

inline forget_snapshot() {
  snapshot = used; old_machine = 0; old_promised = 0; old_held = 0; old_held_with = 0; old_epoch = 0; old_holders = 0
}

#define COPY_DISK(m) old_machine = m; old_promised = promised[m]; old_held = held[m]; old_held_with = held_with[m]
#define COPY_RECORD old_epoch = record_epoch; old_holders = record_holders

/* The limits, when a disk and etcd go back together. */
#ifdef SNAPSHOT_OF_THE_LAST_MOMENT
#define HAS_OUTLIVED_IT(m) true
#else
#define HAS_OUTLIVED_IT(m) (m == old_machine || !(old_holders & BIT(m)) || saw_later[m])
#endif
#define SNAPSHOT_IS_OUTLIVED (HAS_OUTLIVED_IT(0) && HAS_OUTLIVED_IT(1) && HAS_OUTLIVED_IT(2))
#ifdef PUT_BACK_DURING_A_CLAIM
#define MAY_PUT_BACK true
#else
#define MAY_PUT_BACK (stage[0] != elected && stage[1] != elected && stage[2] != elected)
#endif

#define NOTES_ETCD(m) \
  :: d_step { snapshot == taken && (stage[m] == twin || stage[m] == leading) && (old_holders & BIT(m)) -> saw_later[m] = true }
#ifdef DISK_GOES_BACK
#define SNAPSHOT_OF(m) :: d_step { snapshot == 0 -> snapshot = taken; COPY_DISK(m) }
#else
#ifdef DISK_AND_ETCD_GO_BACK
#define SNAPSHOT_OF(m) :: d_step { snapshot == 0 -> snapshot = taken; COPY_DISK(m); COPY_RECORD } NOTES_ETCD(m)
#else
#ifdef KEEPER_AND_ETCD_GO_BACK
#define SNAPSHOT_OF(m) NOTES_ETCD(m)
#else
#define SNAPSHOT_OF(m)
#endif
#endif
#endif
#ifdef NO_RESTARTS
#define MAY_RESTART(m) false
#else
#define MAY_RESTART(m) !(faulty & BIT(m))
#endif

#define ALONE(m) \
  SNAPSHOT_OF(m) \
  :: d_step { MAY_RESTART(m) -> restart(m) } \
  /* It votes for a claimant that never hears of that. */ \
  :: d_step { promised[m] < EPOCHS -> c = promised[m] + 1; promise(m, c) } \
  /* The swap replaces any record of an earlier epoch, whomever that names. */ \
  :: d_step { stage[m] == elected && record_epoch < promised[m] && IS_UNCHANGED(m) && MAY_SWAP(m) -> \
       write_record(m); guest[m] = claimed[m]; claimed[m] = 0; stage[m] = leading; has_read[m] = false; \
       latest_epoch = MAX(latest_epoch, promised[m]) }

#ifdef HOLDER_NOT_RECORDED
#define IS_RECORDED(k, m) true
#else
#define IS_RECORDED(k, m) (partners[m] & BIT(k))
#endif
#ifdef LEASE_FROM_ETCD_ALONE
#define GIVES_WORD(k, m) true
#else
#define GIVES_WORD(k, m) BACKS(k, m)
#endif
#ifdef RECORD_WRITTEN_BY_ONE
#define MAY_NAME(k, m) KNOWS(m, k)
#else
#define MAY_NAME(k, m) BACKS(k, m)
#endif
#ifdef PROMISES_NOT_HEARD
#define HEARD_PROMISE(k) 0
#else
#define HEARD_PROMISE(k) promised[k]
#endif
#ifdef LAST_COMMIT_NOT_HEARD
#define HEARD_COMMIT(k) (faulty & BIT(k) -> floor[k] : held[k])
#else
#define HEARD_COMMIT(k) held[k]
#endif
#ifdef HEARD_BEFORE_ITS_DISK_IS_READ
#define HEARS_NOTHING(m, k) :: d_step { (unheard[m] & BIT(k)) && unheard[k] != 0 -> unheard[m] = unheard[m] & ~BIT(k) }
#else
#define HEARS_NOTHING(m, k)
#endif
#ifdef SEAT_KEEPS_ITS_ID
#define NEW_ID 1
#else
#define NEW_ID (seatings + 1)
#endif
#define OWNS_RECORD(m) (LEADS(m) && record_epoch == promised[m])

#define WITH(m, k) \
  /* A seat that has restarted hears another. */ \
  :: d_step { (unheard[m] & BIT(k)) && ARE_SEATED(m, k) -> \
       c = HEARD_PROMISE(k); promise(m, c); unheard[m] = unheard[m] & ~BIT(k); \
       c = HEARD_COMMIT(k); take_floor(m, c) } \
  HEARS_NOTHING(m, k) \
  /* k votes for m's state, and m promises the epoch too. */ \
  :: d_step { CAN_RUN(m) && NEXT(m, k) <= EPOCHS && MAY_ELECT(m, k) && HAS_STATE(m, k) -> \
       i = NEXT(m, k); c = (GUEST_IS_CURRENT(m, k) -> guest[m] : LATER_LOG(m, k)); \
       promise(k, i); promise(m, i); has_voted[k] = !IS_SURE(k); SHARE_FLOORS(k, m); has_read[m] = true; \
       claimed[m] = COMMIT(i, ANSWERS_OF(c)); stage[m] = elected; partners[m] = BOTH(m, k) } \
  /* Two seats put back a record that etcd has lost. */ \
  :: d_step { LEADS(m) && record_epoch < promised[m] && BACKS(k, m) -> write_record(m) } \
  /* The record names a seat before any commit is cleared with it, and until two others hold the last. */ \
  :: d_step { OWNS_RECORD(m) && MAY_NAME(k, m) -> partners[m] = partners[m] | BIT(k); write_record(m) } \
  :: d_step { OWNS_RECORD(m) && held[m] == guest[m] && held_with[m] == BOTH(m, k) && IS_RECORDED(k, m) && MAY_NAME(k, m) -> \
       partners[m] = BOTH(m, k); write_record(m) } \
  /* A lease, as for ARP. */ \
  :: d_step { OWNS_RECORD(m) && GIVES_WORD(k, m) -> renew_lease(m) } \
  /* k becomes the twin. The primary then does without it only in a later epoch. */ \
  :: d_step { LEADS(m) && !has_twin[m] && CAN_RUN(k) && BACKS(k, m) && IS_RECORDED(k, m) -> \
       hold(k, m, BOTH(m, k)); hold(m, m, BOTH(m, k)); stage[k] = twin; guest[k] = guest[m]; has_twin[m] = true } \
  /* An answer leaves, once m and k hold it. No lease has run out. */ \
  :: d_step { LEADS(m) && BACKS(k, m) && IS_RECORDED(k, m) && \
       (!has_twin[m] || (stage[k] == twin && guest[k] == guest[m])) -> \
       answer(m); \
       hold(k, m, BOTH(m, k)); hold(m, m, BOTH(m, k)); \
       if :: has_twin[m] -> guest[k] = guest[m] :: else fi } \
  /* k consents to the seats that m proposes. */ \
  :: d_step { SEATINGS > 0 && LEADS(m) && BACKS(k, m) -> \
       promise(k, promised[m]); for (i : 0 .. N - 1) { ids[N * k + i] = ids[N * m + i] } }

#ifdef SEATED_WITHOUT_A_FLOOR
#define NEWCOMERS_FLOOR(m, k) 0
#else
#define NEWCOMERS_FLOOR(m, k) MAX(LATER_LOG(m, k), FLOOR(m, k))
#endif
#ifdef SEATED_BY_ONE
#define HAS_CONSENTED(k, m, n) true
#else
#define HAS_CONSENTED(k, m, n) (KNOWS(k, m) && promised[k] == promised[m] && ids[N * k + n] == ids[N * m + n])
#endif

/* m proposes n for the seat of `old`, and then gives n that seat, with k's consent and its floor. */
#define SEATING(m, k, old, n) \
  :: d_step { LEADS(m) && !has_twin[m] && seatings < SEATINGS && KNOWS(m, k) && ids[N * m + old] != 0 && \
       (old == n || ids[N * m + n] == 0) -> \
       note_seating(m, k, old, n); seatings++; ids[N * m + old] = 0; ids[N * m + n] = NEW_ID } \
  :: d_step { LEADS(m) && KNOWS(m, k) && ids[N * m + n] != 0 && !ARE_SEATED(m, n) && HAS_CONSENTED(k, m, n) && \
       promised[n] <= promised[m] -> \
       step_down(n); guest[n] = 0; promised[n] = promised[m]; unheard[n] = 0; floor[n] = NEWCOMERS_FLOOR(m, k); \
       for (i : 0 .. N - 1) { ids[N * n + i] = ids[N * m + i] }; if :: n == newcomer -> end_seating() :: else fi }

inline note_seating(m, k, old, n) {
  end_seating();
  if :: old != n && OWNS_RECORD(m) && KNOWS(m, old) -> is_seating = true; seated_by = m; seconded_by = k; predecessor = old; newcomer = n :: else fi
}

/* The predecessor's consent stands in for that of k, which is either of the other two. The newcomer is a twin. */
#define HAS_READ_SEATING(k) (ids[N * (k) + newcomer] == ids[N * seated_by + newcomer] && ids[N * (k) + predecessor] == 0)
#ifdef PREDECESSOR_CANNOT_CONSENT
#define MAY_RESIGN false
#else
#define MAY_RESIGN (is_seating && !has_resigned)
#endif
#ifdef PREDECESSOR_STAYS
#define RESIGN skip
#else
#define RESIGN ids[N * predecessor + predecessor] = 0; step_down(predecessor)
#endif
#ifdef PREDECESSORS_COMMITS_IGNORED
#define INHERITED(k) held[k]
#else
#define INHERITED(k) LATER_LOG(k, predecessor)
#endif
#ifdef PREDECESSORS_PROMISE_IGNORED
#define INHERITED_PROMISE(k) promised[k]
#else
#define INHERITED_PROMISE(k) MAX(promised[k], promised[predecessor])
#endif
#define MAY_SUCCEED(k) (is_seating && has_resigned && HAS_READ_SEATING(k))
#define SUCCEED(k) \
  :: d_step { MAY_SUCCEED(k) -> \
       step_down(newcomer); guest[newcomer] = 0; promised[newcomer] = MAX(promised[newcomer], INHERITED_PROMISE(k)); \
       held[newcomer] = INHERITED(k); floor[newcomer] = FLOOR(k, predecessor); \
       for (i : 0 .. N - 1) { ids[N * newcomer + i] = ids[N * k + i] }; end_seating() }

/* Without m, two can serve, or the seating can take another step. */
#define SEATING_MOVES_WITHOUT(m) (is_seating && m != newcomer && m != predecessor && \
  (MAY_RESIGN || (m != seconded_by && !HAS_READ_SEATING(seconded_by)) || MAY_SUCCEED(seated_by + seconded_by - m)))
#define GO_ON_WITHOUT(m, x, y, z) \
  (SEATING_MOVES_WITHOUT(m) || EITHER_COULD_SERVE(x, y) || EITHER_COULD_SERVE(x, z) || EITHER_COULD_SERVE(y, z))
#define a_seating_outlives_any_death (!is_seating || seatings > 1 || \
  (GO_ON_WITHOUT(0, 1, 2, 3) && GO_ON_WITHOUT(1, 0, 2, 3) && GO_ON_WITHOUT(2, 0, 1, 3) && GO_ON_WITHOUT(3, 0, 1, 2)))

#define WIPE(m) \
  :: d_step { SEATINGS > 0 && faulty == 0 -> \
       for (i : 0 .. N - 1) { ids[N * m + i] = 0 }; promised[m] = 0; held[m] = 0; held_with[m] = 0; floor[m] = 0; restart(m) }

#ifdef FOURTH_MACHINE
#define LED_BY(m, x, y, z) ALONE(m) WITH(m, x) WITH(m, y) WITH(m, z) \
  SEATING(m, x, y, z) SEATING(m, x, z, y) SEATING(m, y, x, z) SEATING(m, y, z, x) SEATING(m, z, x, y) SEATING(m, z, y, x)
#else
#define LED_BY(m, x, y, z) ALONE(m) WITH(m, x) WITH(m, y) WIPE(m) SEATING(m, x, y, y) SEATING(m, y, x, x)
#endif

init {
  d_step {
    for (i : 0 .. 2) { promised[i] = 1; ids[N * i] = 1; ids[N * i + 1] = 1; ids[N * i + 2] = 1 }
    latest_epoch = 1; record_epoch = 1; record_holders = BOTH(0, 1);
    stage[0] = leading; stage[1] = twin; has_twin[0] = true; partners[0] = BOTH(0, 1);
    for (i : 0 .. 1) { guest[i] = COMMIT(1, 0); held[i] = guest[i]; held_with[i] = BOTH(0, 1) }
  }
end:
  do
  :: d_step { SEATINGS == 0 && !two_sound_machines_can_serve -> assert(two_sound_machines_can_serve) }
#ifdef DISK_GOES_BACK
  :: d_step { snapshot == taken -> put_back_disk(); forget_snapshot() }
#endif
#ifdef ETCD_GOES_BACK
  /* At any step and as often as it likes: to a record of any earlier epoch, or to none. */
  :: d_step { put_back_record(0, 0) }
  :: d_step { record_epoch > 0 -> c = record_epoch - 1; put_back_record(c, BOTH(0, 1)) }
  :: d_step { record_epoch > 0 -> c = record_epoch - 1; put_back_record(c, BOTH(0, 2)) }
  :: d_step { record_epoch > 0 -> c = record_epoch - 1; put_back_record(c, BOTH(1, 2)) }
#endif
#ifdef KEEPER_AND_ETCD_GO_BACK
  :: d_step { snapshot == 0 -> snapshot = taken; COPY_DISK(KEEPER); COPY_RECORD }
#endif
#ifndef DISK_GOES_BACK
  :: d_step { snapshot == taken && SNAPSHOT_IS_OUTLIVED && MAY_PUT_BACK ->
       put_back_disk(); put_back_record(old_epoch, old_holders); etcd_is_old = true; forget_snapshot() }
#endif
  LED_BY(0, 1, 2, 3) LED_BY(1, 0, 2, 3) LED_BY(2, 0, 1, 3)
#ifdef FOURTH_MACHINE
  LED_BY(3, 0, 1, 2)
  :: d_step { is_seating && !HAS_READ_SEATING(seconded_by) -> promise(seconded_by, record_epoch);
       ids[N * seconded_by + newcomer] = ids[N * seated_by + newcomer]; ids[N * seconded_by + predecessor] = 0 }
  :: d_step { MAY_RESIGN -> has_resigned = true; RESIGN }
  SUCCEED(seated_by) SUCCEED(seconded_by)
  :: d_step { !a_seating_outlives_any_death -> assert(a_seating_outlives_any_death) }
#endif
  od
}
