/* protocol/datapath/replay_log.cc, between a client, a network that floods, and the backup's guest.
 * README.md says what it stands for. A segment is its number, and the first is the SYN. */

#define SEGMENTS 3
#define REPEATS 2
#define COPIES (SEGMENTS + REPEATS)

byte sent, repeats;
/* How many copies of each segment are on their way to each machine, or lie unread there. */
byte to_primary[SEGMENTS], to_backup[SEGMENTS];
chan stream = [COPIES] of { byte };
bit taken_over;

/* ReplayLog. The run is from run_start up to run_end. */
byte log[COPIES], entries, run_start, run_end;

/* The guest: a bit for each segment that it has been given, and that its TCP has kept; and the next. */
byte given, early, expected;

/* What only the checks know. */
byte heard, read_by_server;

hidden byte segment, place, kept, replayed;

#define nothing_heard_is_lost ((heard & ~given) == 0)
#define is_replayed_once (!(replayed & 1 << segment))
#define is_read_once_in_order(number) (number == read_by_server)

inline server_reads(number) {
  assert(is_read_once_in_order(number));
  read_by_server++
}

/* TCP keeps what comes early, though not before the SYN, and discards what it has had. */
inline give_to_guest(number) {
  given = given | 1 << number;
  if
  :: number == 0 || expected > 0 -> early = early | 1 << number
  :: else
  fi;
  do
  :: early & 1 << expected -> server_reads(expected); expected++
  :: else -> break
  od;
  skip
}

#define is_covered(number) (run_start <= number && number < run_end)
#ifdef SKIPS_GAPS
#define joins_run(number) (run_end > 0 && number + 1 >= run_start)
#else
#define joins_run(number) (number <= run_end && number + 1 >= run_start)
#endif

inline cover(number) {
  if
  :: joins_run(number) ->
     run_start = (number < run_start -> number : run_start);
     run_end = (number >= run_end -> number + 1 : run_end)
  :: else -> run_start = number; run_end = number + 1
  fi
}

inline compact() {
  kept = 0;
  for (place : 0 .. entries - 1) {
    segment = log[place]; log[place] = 0;
    if
    :: !is_covered(segment) -> log[kept] = segment; kept++
#ifdef TRUSTS_ORDER
    :: else -> kept = 0
#else
    :: else
#endif
    fi
  }
  entries = kept
}

inline backup_reads(number) {
  to_backup[number]--;
  if
  :: taken_over -> give_to_guest(number)
  :: else ->
     heard = heard | 1 << number;
     if
     :: !is_covered(number) -> log[entries] = number; entries++
     :: else
     fi
  fi
}

#ifdef INCLUDES_REPEATS
#define is_queued false
#else
#define is_queued (replayed & 1 << segment)
#endif

inline replay_one() {
  assert(is_replayed_once);
  replayed = replayed | 1 << segment;
#ifdef TAKEN_FOR_NEW
  expected = (segment < expected -> segment : expected);
#endif
  give_to_guest(segment)
}

/* What the primary had sent and the backup had not taken is lost with the link. */
inline take_over() {
  taken_over = 1; replayed = 0;
  for (place : 0 .. entries - 1) {
    segment = log[place]; log[place] = 0;
    if
    :: !is_covered(segment) && !is_queued -> replay_one()
    :: else
    fi
  }
  entries = 0;
  assert(nothing_heard_is_lost)
}

inline send(number) { to_primary[number]++; to_backup[number]++ }

/* One for each segment. A frame that is lost is one that is never read. */
active [SEGMENTS] proctype frames() {
end:
  do
  :: d_step { sent == _pid -> send(_pid); sent++ }
  :: d_step { sent > _pid && repeats < REPEATS -> send(_pid); repeats++ }
  :: d_step { to_primary[_pid] && !taken_over -> to_primary[_pid]--; stream ! _pid }
  :: d_step { to_backup[_pid] -> backup_reads(_pid) }
  od
}

active proctype backup() {
end:
  do
  :: d_step { !taken_over && len(stream) > 0 -> stream ? segment; cover(segment); give_to_guest(segment) }
  :: d_step { !taken_over -> compact() }
  :: d_step { !taken_over -> compact(); run_start = 0; run_end = 0 }
  :: d_step { !taken_over -> take_over() }
  od
}
