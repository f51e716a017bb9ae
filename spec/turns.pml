/* The turns of three machines after an eviction, with their timers: rule 25. It proves what
 * pairing.pml takes for granted, that the gate doesn't open while two sound machines can pair.
 * It stands for role.cc, primary_authority.cc, standby.cc and summoner.cc.
 *
 * A tick is 50 ms. No machine knows which is the faulty one: each acts on its own timers, and on
 * what has reached it. Whatever the faulty machine sends or is sent on the link may be lost, a join
 * of its may crawl, stand still or break, and it may die. The standby has not been found sick.
 */
#ifndef LAG
#define LAG 2 /* at most, until the spare or the standby has read a new record */
#endif
#ifndef CLAIM
#define CLAIM 4 /* at most, from a summons until the claim is in the record */
#endif
#ifndef JOIN
#define JOIN 4 /* at most, for a join of two sound machines */
#endif

/* As in tuning.h, standby.cc and summoner.cc. */
#define LONGEST_WINDOW 22
#define LEAST_FIRST_WINDOW 8
#define LEAST_WINDOW 6
#define LEAST_TURN 5
#define WELCOMES_WITHIN 4
#define STANDS_STILL_AFTER 5
#define MISSED_BY_THE_DEAD 3
#define PRIMARY_IS_DEAD_AFTER 6
#define GIVES_WAY_FOR 4
#define SUMMONS_IS_LATE_AFTER 3
#define CALLER_COUNTS_FOR 14
#define FAILED_JOINER_DEFERS_FOR 6
#define overtime (window <= LEAST_FIRST_WINDOW -> 6 : 10)

#define NOBODY 0
#define SPARE 3
#define standby (3 - primary)
#define max(one, other) ((one) > (other) -> (one) : (other))
#define count_down(ticks) ticks = (ticks > 0 -> ticks - 1 : 0)

byte faulty;
bool has_died;
#define lives(machine) ((machine) != faulty || !has_died)
#define are_sound(one, other) ((one) != faulty && (other) != faulty)

/* The record, and the time since it was written. */
byte primary = 1, attempt = 1, window, age;
bool is_paired, is_alone;
/* The primary's. */
byte joiner, joined_for, still_for, standby_unseen_for;
/* The spare's. */
byte spares_lag, defers_for;
/* The standby's. */
byte standbys_lag, has_heard_for, primary_unseen_for, claim_lands_in;
bool passes; /* scratch */

#define half_window max(window / 2, LEAST_TURN)
#define spares_age (age - spares_lag)
#define standbys_age (age - standbys_lag)

inline send(one, other) {
  if
  :: lives(one) && lives(other) -> passes = true
  :: !are_sound(one, other) -> passes = false
  fi
}

inline hang_up() {
  if :: joiner == SPARE -> defers_for = FAILED_JOINER_DEFERS_FOR :: else fi;
  joiner = NOBODY; joined_for = 0; still_for = 0
}

inline dial(caller) {
  send(caller, primary);
  if :: passes && joiner == NOBODY -> joiner = caller :: else fi
}

inline begin_epoch() {
  hang_up();
  age = 0; defers_for = 0; standby_unseen_for = 0; primary_unseen_for = 0; has_heard_for = 0;
  select (spares_lag : 0 .. LAG);
  select (standbys_lag : 0 .. LAG)
}

inline link_step() {
  if
  :: joiner == NOBODY
  :: joiner != NOBODY && lives(joiner) && lives(primary) -> is_paired = true
  :: joiner != NOBODY && are_sound(joiner, primary) && joined_for + 1 < JOIN -> joined_for++
  :: joiner != NOBODY && !are_sound(joiner, primary) ->
    if
    :: lives(joiner) && lives(primary) -> still_for = 0
    :: still_for = (still_for > STANDS_STILL_AFTER -> still_for : still_for + 1)
    :: hang_up()
    fi
  fi
}

/* Summoner::turn_ends_at() */
#ifdef WINNER_KEEPS_ITS_TURN
#define turn_is_shared false
#else
#define turn_is_shared (attempt == 1 && spares_age < window)
#endif
#define turn_is_over (joiner == SPARE -> turn_is_shared && spares_age >= half_window : \
    spares_age >= (attempt > 1 -> window : 0) + (WELCOMES_WITHIN << (attempt - 1)))

inline spare_step() {
  count_down(defers_for);
  if
  :: spares_age == 0 || turn_is_over ->
    send(SPARE, standby);
    if :: passes -> has_heard_for = CALLER_COUNTS_FOR :: else fi;
    if
    :: passes && turn_is_over && standbys_age >= 0 && joiner != standby && claim_lands_in == 0 ->
      hang_up();
      select (claim_lands_in : 1 .. CLAIM)
    :: else
    fi
  :: else
  fi;
  if :: defers_for == 0 && claim_lands_in == 0 && joiner == NOBODY -> dial(SPARE) :: else fi
}

#ifdef STANDBY_ASKS_LATE
#define asks_primary seeks_turn
#else
#define asks_primary (standbys_age >= half_window)
#endif
#define seeks_turn (standbys_age >= half_window + SUMMONS_IS_LATE_AFTER)
#define gives_way (has_heard_for == 0 && claim_lands_in == 0 && primary_unseen_for == 0 && \
    standbys_age > window - GIVES_WAY_FOR && standbys_age < window + GIVES_WAY_FOR)

inline standby_step() {
  count_down(has_heard_for);
  if
  :: asks_primary && claim_lands_in == 0 ->
    send(standby, primary);
    if :: passes -> has_heard_for = CALLER_COUNTS_FOR :: else fi;
    if :: passes && seeks_turn -> dial(standby) :: else fi
  :: else
  fi;
  if :: !gives_way -> standby_unseen_for = 0 :: else fi;
  if
  :: primary_unseen_for >= PRIMARY_IS_DEAD_AFTER && claim_lands_in == 0 ->
    select (claim_lands_in : 1 .. CLAIM)
  :: else
  fi
}

/* Primary::pair_may_yet_form(), and the gate. */
#ifdef STANDBY_NOT_AWAITED
#define standby_writes false
#else
#define standby_writes (standby_unseen_for < MISSED_BY_THE_DEAD)
#endif
#define joiner_gets_on (joiner != NOBODY && still_for <= STANDS_STILL_AFTER)
#define gate_opens (age >= window + (standby_writes || joiner_gets_on -> overtime : 0))

/* A spare whose own join crawls holds the one link, and nothing tells that from a large image. */
#ifdef CRAWLING_SPARE_COUNTS
#define is_excused false
#else
#define is_excused (faulty == SPARE && spare_has_called)
#endif
bool spare_has_called;
#define the_faulty_machine_is_not_alone (!is_alone || primary != faulty)
#define sound_machines_pair (!is_alone || is_excused)

active proctype world() {
  atomic {
    select (faulty : 1 .. 3);
    select (window : LEAST_FIRST_WINDOW .. LONGEST_WINDOW);
    begin_epoch()
  }
  do
  :: is_paired || is_alone -> break
  :: atomic {
    !is_paired && !is_alone ->
    if :: has_died = true :: skip fi;
    link_step();
    if :: lives(SPARE) && spares_age >= 0 -> spare_has_called = true; spare_step() :: else fi;
    if
    :: lives(standby) && standbys_age >= 0 -> standby_step()
    :: else
    fi;
    is_alone = !is_paired && lives(primary) && gate_opens;
    assert(the_faulty_machine_is_not_alone);
    assert(sound_machines_pair);

    passes = false;
    age++;
    if :: standby_unseen_for < MISSED_BY_THE_DEAD -> standby_unseen_for++ :: else fi;
    if :: !lives(primary) -> primary_unseen_for++ :: else fi;
    if
    :: claim_lands_in == 1 ->
      window = max(window - standbys_age, LEAST_WINDOW);
      primary = standby; attempt++;
      begin_epoch()
    :: else
    fi;
    count_down(claim_lands_in)
  }
  od
}
