/* Three machines, and who may release when a pair parts: rules 20, 21 and 25. It stands for
 * primary_authority.cc, backup_authority.cc, standby.cc and spare.cc.
 *
 * This model stands alone. Here a follower takes its primary's state whole, and pair.pml checks how
 * it gets that. Any machine may suspect any other at any time, so a faulty one needs no faults of
 * its own: it is the one that may be destroyed.
 */
#ifndef FAULTY
#define FAULTY 1 /* machines, of the three */
#endif
#ifndef EPOCHS
#define EPOCHS 3 /* that suspicion alone may lead to; 5 at most */
#endif
#ifndef INPUTS
#define INPUTS 1
#endif

/* A guest's state is one bit for each request, behind a leading 1. A spare's is 0. */
#define EMPTY 1
#define length(history) ((history) >= 8 -> 3 : ((history) >= 4 -> 2 : ((history) >= 2 -> 1 : 0)))
#define contains(whole, part) \
  ((whole) >= (part) && ((whole) >> (length(whole) - length(part))) == (part))

/* Members are machines 1 to 3. When a life ends, it becomes NOBODY wherever it is named. */
#define NOBODY 0
#define PAIRING 1 /* the partner stands by */
#define ALONE 2
#define PAIRED 3
#define make_record(epoch, shape, primary, partner) \
  ((epoch) << 6 | (shape) << 4 | (primary) << 2 | (partner))
#define epoch_of(record) ((record) >> 6)
#define shape_of(record) ((record) >> 4 & 3)
#define primary_of(record) ((record) >> 2 & 3)
#define partner_of(record) ((record) & 3)
#define names(record, machine) (primary_of(record) == (machine) || partner_of(record) == (machine))

typedef Machine {
  short view;        /* the record, as it last read it */
  short swap;        /* from that one, and on its way to the arbiter */
  bool is_swapping;  /* so it neither agrees nor releases, until it has read the outcome */
  byte state;
  byte arriving;     /* from the primary that it follows */
  byte leader;       /* that one */
  bool follows;
  byte peer;         /* a primary's backup or joiner */
  bool has_peer;
  bool peer_confirmed;
  bool is_faulty;
  bool is_destroyed
};
Machine machine[4];
short record = make_record(1, PAIRED, 1, 2);
byte released = EMPTY;
bool spare_is_warm = true; /* one faulty machine may starve the feed, but that doesn't count */
bool has_begun;
bool is_calm;              /* from now on, only the dead are suspected */

byte each; /* scratch, cleared after each step */
#define self _pid
#define me machine[self]
#define leads (primary_of(me.view) == self)
#define in_shape(shape) (shape_of(me.view) == (shape) && !me.is_swapping)
#define has_news (!contains(released, me.state) || (is_calm && !has_served && me.view == record))
#define is_gone(member) ((member) == NOBODY)
/* Even in the calm, a pair whose link has been given up must part. */
#define link_is_down (shape_of(me.view) == PAIRED && \
    (leads -> !is_linked(partner_of(me.view)) : !me.follows))
#define suspects(member) (is_calm -> is_gone(member) || link_is_down : epoch_of(me.view) < EPOCHS)

#define is_sound(member) ((member) != NOBODY && !machine[member].is_faulty)
#define has_all(member) contains(machine[member].state, released)
#define named_copies_have_all \
  ((is_gone(primary_of(record)) || has_all(primary_of(record))) && \
   (is_gone(partner_of(record)) || has_all(partner_of(record))))
#define a_sound_machine_has_all \
  (FAULTY > 1 || is_sound(primary_of(record)) || is_sound(partner_of(record)))
#define nobody_releases_alone (FAULTY > 1 || shape_of(me.view) != ALONE)
#define history_does_not_fork (contains(me.state, released) || contains(released, me.state))
#define sound_machines_serve (FAULTY > 1 || (shape_of(record) == PAIRED && \
    !is_gone(primary_of(record)) && !is_gone(partner_of(record)) && has_served))
bool has_served; /* since the calm, under the present record */

/* Rule 25. A sound machine hears the other sound one, so as a standby it keeps writing the record,
 * and as a primary it has a joiner that gets on. A faulty one may seem to do either, or neither.
 * turns.pml proves from the timers that the overtime is long enough. */
#ifdef STANDBY_NOT_AWAITED
#define standby_writes false
#else
#define standby_writes is_sound(partner_of(me.view))
#endif
#ifdef JOINER_NOT_AWAITED
#define joiner_gets_on false
#else
#define joiner_gets_on is_sound(self)
#endif
/* All that the failure detector may not say is that the overtime has passed in spite of this. */
#ifdef DEADLINE_PASSES_ANYWAY
#define pair_may_yet_form false
#else
#define pair_may_yet_form (FAULTY == 1 && (standby_writes || joiner_gets_on))
#endif

#ifdef STARVED_FEED_COUNTS
#define feed_matters true
#else
#define feed_matters (FAULTY > 1)
#endif
#ifdef ALONE_AT_ONCE
#define expects_to_pair false
#else
#define expects_to_pair spare_is_warm
#endif

inline strike_from(text) {
  if :: primary_of(text) == self -> text = text & ~12 :: else fi;
  if :: partner_of(text) == self -> text = text & ~3 :: else fi
}

inline hang_up() {
  me.follows = false; me.leader = NOBODY; me.arriving = 0;
  me.has_peer = false; me.peer = NOBODY; me.peer_confirmed = false
}

/* A swap that it has sent may still land. */
inline end_life() {
  hang_up();
  me.state = 0; me.is_swapping = false;
  strike_from(record);
  for (each : 1 .. 3) {
    strike_from(machine[each].view);
    strike_from(machine[each].swap);
    if :: machine[each].peer == self -> machine[each].peer = NOBODY :: else fi;
    if :: machine[each].leader == self -> machine[each].leader = NOBODY :: else fi
  }
  if :: me.swap == 0 -> me.view = 0 :: else fi
}

inline ask(epochs, shape, partner) {
  me.swap = make_record(epoch_of(me.view) + epochs, shape, self, partner);
  me.is_swapping = true
}

inline release() {
  assert(history_does_not_fork);
  assert(nobody_releases_alone);
  if :: me.state > released -> released = me.state :: else fi;
  has_served = has_served || (is_calm && me.view == record)
}

inline evict(loser) {
  if :: expects_to_pair -> ask(1, PAIRING, loser) :: else -> ask(1, ALONE, NOBODY) fi;
  hang_up()
}

inline read_record() {
  if :: record != me.view && !(me.has_peer && shape_of(record) == PAIRED) &&
        !(me.follows && shape_of(record) == PAIRED) -> hang_up()
     :: else
  fi;
  me.view = record; me.is_swapping = false;
  if :: !names(record, self) -> end_life()
#ifdef STANDBY_DISCARDS
     :: shape_of(record) == PAIRING && partner_of(record) == self -> end_life()
#endif
     :: else
  fi
}

#define is_linked(follower) \
  (me.peer == (follower) && machine[follower].follows && machine[follower].leader == self)
#define may_welcome(joiner) (leads && !me.is_swapping && shape_of(me.view) != PAIRED && \
    !me.has_peer && (joiner) != self && !machine[joiner].is_destroyed && \
    !machine[joiner].follows && !machine[joiner].is_swapping && \
    (machine[joiner].state == 0 || machine[joiner].view == me.view))

/* The joiner is a spare, or keeps the state that it has until a whole one has arrived. */
inline welcome(joiner) {
  me.has_peer = true; me.peer = joiner;
  machine[joiner].follows = true; machine[joiner].leader = self; machine[joiner].view = me.view
}

#define lacks_news (me.peer != NOBODY && is_linked(me.peer) && machine[me.peer].arriving == 0 && \
    (machine[me.peer].state != me.state || !me.peer_confirmed))
#ifdef ENROLLED_BEFORE_CONFIRMING
#define may_enrol me.has_peer
#else
#define may_enrol me.peer_confirmed
#endif

inline check() {
  each = 0;
  assert(named_copies_have_all);
  assert(a_sound_machine_has_all)
}

/* It is process 0, so that each machine's process has that machine's number. */
active proctype world() {
  atomic {
    for (each : 1 .. 2) { machine[each].view = record; machine[each].state = EMPTY }
    machine[1].has_peer = true; machine[1].peer = 2; machine[1].peer_confirmed = true;
    machine[2].follows = true; machine[2].leader = 1;
    select (each : 1 .. 3);
    machine[each].is_faulty = true;
    if :: FAULTY > 1 -> machine[each % 3 + 1].is_faulty = true :: else fi;
    each = 0;
    has_begun = true
  }
  timeout;
  assert(sound_machines_serve)
}

active [3] proctype replica() {
  has_begun;
end:
  do
  :: atomic {
    if
    /* The data path. */
    :: !is_calm && leads && !me.is_swapping && length(me.state) < INPUTS ->
      if :: me.state = 2 * me.state :: me.state = 2 * me.state + 1 fi
    :: leads && !me.is_swapping && lacks_news -> machine[me.peer].arriving = me.state
    :: me.arriving != 0 ->
      me.state = me.arriving; me.arriving = 0;
      if :: me.leader != NOBODY && machine[me.leader].peer == self ->
        machine[me.leader].peer_confirmed = true
      :: else
      fi

    /* Nothing here has a lease that runs out, so a backup that was put out releases until it knows. */
    :: has_news && in_shape(PAIRED) && partner_of(me.view) == self -> release()
    :: has_news && in_shape(ALONE) && leads && !me.has_peer -> release()
#ifdef RELEASE_WHILE_PAIRING
    :: has_news && in_shape(PAIRING) && leads -> release()
#endif
#ifdef JOINER_RELEASES_EARLY
    :: has_news && in_shape(PAIRING) && me.follows && me.state != 0 -> release()
#endif

    /* The swaps. */
    :: in_shape(PAIRED) && leads && suspects(partner_of(me.view)) -> evict(partner_of(me.view))
    :: in_shape(PAIRED) && partner_of(me.view) == self && suspects(primary_of(me.view)) ->
      evict(primary_of(me.view))
    :: leads && !me.is_swapping && shape_of(me.view) != PAIRED && may_enrol &&
       !(is_calm && is_gone(me.peer)) -> ask(0, PAIRED, me.peer)
    :: in_shape(PAIRING) && leads && !pair_may_yet_form ->
      ask(0, ALONE, NOBODY); hang_up()
#ifndef STANDBY_NEVER_CLAIMS
    :: in_shape(PAIRING) && partner_of(me.view) == self && suspects(primary_of(me.view)) ->
      ask(1, PAIRING, primary_of(me.view)); hang_up()
#endif
    :: me.swap != 0 ->
      if :: record == me.view -> record = me.swap; has_served = false :: else fi;
      me.swap = 0;
      if :: me.is_destroyed -> me.view = 0 :: else fi
    :: !me.is_destroyed && me.view != 0 && me.swap == 0 && (me.is_swapping || me.view != record) ->
      read_record()

    /* Joining, and giving that up. One that has confirmed may yet be enrolled, so it keeps its state. */
    :: may_welcome(1) -> welcome(1)
    :: may_welcome(2) -> welcome(2)
    :: may_welcome(3) -> welcome(3)
    :: me.has_peer && !me.is_swapping && shape_of(me.view) != PAIRED &&
       (!is_calm || is_gone(me.peer) || !is_linked(me.peer)) -> hang_up()
    :: me.follows && shape_of(me.view) != PAIRED &&
       (!is_calm || is_gone(me.leader) || machine[me.leader].peer != self) ->
#ifdef JOINER_FORGETS
      if :: !names(me.view, self) -> end_life() :: else -> hang_up() fi
#else
      if :: me.state == 0 -> end_life() :: else -> hang_up() fi
#endif

    /* A faulty machine starves the feed, or is destroyed. Some time after that, the doubts end. */
    :: me.is_faulty && spare_is_warm && feed_matters -> spare_is_warm = false
    :: me.is_faulty && !me.is_destroyed && !is_calm -> me.is_destroyed = true; end_life()
    :: me.is_destroyed && !is_calm -> is_calm = true
    fi;
    check()
  }
  od
}
