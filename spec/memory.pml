/* Keepers without storage: output leaves between commits, and a machine that dies takes all that it
 * had. One machine may die at any step, and any may claim. There is no clock.
 *
 * A state is (epoch, position), and at(e, p) is the epoch that made position p of epoch e's history.
 * A twin's guest has all that was released, but only a checkpoint makes its memory the primary's.
 */
#ifndef EPOCHS
#define EPOCHS 3
#endif
#ifndef LAST
#define LAST 3
#endif
#define NONE 9
#define at(e, p) made[(e) * (LAST + 1) + (p)]
#define EXTENDS(e, p, f, q) ((q) <= (p) && at(e, q) == at(f, q))
#define MAX(a, b) ((a) > (b) -> (a) : (b))
#define MIN(a, b) ((a) < (b) -> (a) : (b))

byte made[(EPOCHS + 1) * (LAST + 1)];
byte told_e, told_p;                       /* what clients know */
byte dead = NONE;
bool has_switched_over, has_rebuilt;

byte promised[3];
/* A guest is at gp of epoch ge's history. A loser's stands still, and a joiner's doesn't count yet. */
mtype = {primary, twin, joiner, loser};
mtype role[3];
byte ge[3], gp[3];
byte partner[3];                           /* a primary's twin or joiner */
bool is_enrolled[3];                       /* that partner */
/* The shadow can be any commit from back_to through sp, of epoch se's history. */
byte se[3], sp[3], back_to[3];
byte anchor[3];                            /* in that history: where a new tail would start */
/* A tail leads from any commit since `from` to tp, of epoch te's history. te is 0 if there is none. */
byte te[3], tp[3], from[3];

hidden byte i, e, p, q;

#define LIVES(m) (dead != (m))
#define LEADS(m) (role[m] == primary && promised[m] == ge[m])
#define NEXT(x, y) (MAX(promised[x], promised[y]) + 1)

/* Votes compare these. A living guest is beyond every commit of its epoch. */
#ifdef JOINER_COUNTS
#define HAS_GUEST(m) (role[m] != 0)
#else
#define HAS_GUEST(m) (role[m] != 0 && role[m] != joiner)
#endif
#ifdef TAIL_OUTRANKS_GUEST
#define GUEST_RANK(m) (HAS_GUEST(m) -> ge[m] * 8 : 0)
#else
#define GUEST_RANK(m) (HAS_GUEST(m) -> ge[m] * 8 + 7 : 0)
#endif
#define TAIL_RANK(m) (te[m] * 8 + tp[m])
#define FURTHEST(x, y) MAX(MAX(GUEST_RANK(x), GUEST_RANK(y)), MAX(TAIL_RANK(x), TAIL_RANK(y)))

/* x's shadow can be some commit that t's tail leads on from. */
#define MEETING(x, t) MAX(back_to[x], from[t])
#define FITS(x, t) (se[x] != 0 && te[t] != 0 && MEETING(x, t) <= MIN(sp[x], tp[t]) && \
                    at(se[x], MEETING(x, t)) == at(te[t], MEETING(x, t)))
#define BY_GUEST(x, y) (HAS_GUEST(x) && GUEST_RANK(x) == FURTHEST(x, y))
#define BY_TAIL(x, y, t) (FITS(x, t) && TAIL_RANK(t) == FURTHEST(x, y))
#define HAS_TOLD(e, p) EXTENDS(e, p, told_e, told_p)
#define COULD_SERVE(x, y) ((BY_GUEST(x, y) && HAS_TOLD(ge[x], gp[x])) || \
  (BY_TAIL(x, y, x) && HAS_TOLD(te[x], tp[x])) || (BY_TAIL(x, y, y) && HAS_TOLD(te[y], tp[y])))
#define WITHOUT(m, x, y) ((dead != NONE && dead != m) || COULD_SERVE(x, y) || COULD_SERVE(y, x))
#define any_two_machines_can_serve_all (WITHOUT(0, 1, 2) && WITHOUT(1, 0, 2) && WITHOUT(2, 0, 1))
#define history_does_not_fork(e, p) (EXTENDS(e, p, told_e, told_p) || EXTENDS(told_e, told_p, e, p))

inline release(m, through) {
  p = through;
  assert(history_does_not_fork(ge[m], p));
  if :: p > told_p -> told_e = ge[m]; told_p = p :: else fi
}

inline promise(k, epoch) {
  if
  :: promised[k] < epoch ->
    promised[k] = epoch; partner[k] = NONE;
    if :: role[k] == primary || role[k] == twin -> role[k] = loser :: else fi
  :: else
  fi
}

/* m's guest goes on from `position` of that history, and its shadow is at `shared`. */
inline begin_epoch(m, k, from_e, shared, position) {
  e = NEXT(m, k); q = from_e; p = position;
  for (i : 0 .. LAST) { at(e, i) = (i <= p -> at(q, i) : e) }
  sp[m] = shared; se[m] = e;
  promise(m, e); promise(k, e);
  role[m] = primary; ge[m] = e; gp[m] = p
}

inline capture(m) {
  sp[m] = gp[m];
#ifdef NO_OLD_BYTES
  back_to[m] = sp[m]
#endif
}

#define IS_OWN(m) (at(ge[m], sp[m]) == ge[m])
#define FOLLOWS(k, m) (LEADS(m) && partner[m] == k && promised[k] == ge[m] && ge[k] == ge[m] && LIVES(k))
#ifdef TAIL_FROM_NOW
#define TAIL_START(m) sp[m]
#else
#define TAIL_START(m) anchor[m]
#endif
#ifdef NO_FENCE
#define ACCEPTS(k, m) LIVES(k)
#else
#define ACCEPTS(k, m) (LIVES(k) && promised[k] <= ge[m])
#endif
#ifdef JOINER_RELEASES
#define AGREES(k) (role[k] == twin || role[k] == joiner)
#else
#define AGREES(k) (role[k] == twin)
#endif
#ifdef KEEPER_REPLACES_TWIN
#define HAS_TWIN(m) false
#else
#define HAS_TWIN(m) (partner[m] != NONE && is_enrolled[m])
#endif

#define ALONE(m) \
  :: d_step { LEADS(m) && gp[m] < LAST -> gp[m]++ } \
  :: d_step { LEADS(m) -> capture(m) } \
  /* A joiner is given up. A twin goes only with the epoch. */ \
  :: d_step { LEADS(m) && partner[m] != NONE && !is_enrolled[m] -> partner[m] = NONE } \
  :: d_step { dead == NONE -> dead = m; role[m] = 0; ge[m] = 0; gp[m] = 0; partner[m] = NONE; promised[m] = 0; \
       se[m] = 0; sp[m] = 0; back_to[m] = 0; anchor[m] = 0; te[m] = 0; tp[m] = 0; from[m] = 0; is_enrolled[m] = false }

#define WITH(m, k) \
  /* The twin runs, and what both have said leaves with no commit. */ \
  :: d_step { FOLLOWS(k, m) && role[k] != loser -> gp[k] = gp[m] } \
  :: d_step { FOLLOWS(k, m) && AGREES(k) -> release(m, gp[k]) } \
  /* It confirms a checkpoint, which is its anchor. The primary hears of that later. */ \
  :: d_step { FOLLOWS(k, m) && role[k] == twin && gp[k] >= sp[m] -> se[k] = ge[m]; sp[k] = sp[m]; anchor[k] = sp[k] } \
  :: d_step { FOLLOWS(k, m) && role[k] == twin && se[k] == ge[m] -> \
       anchor[m] = sp[k]; back_to[m] = MAX(back_to[m], sp[k]); back_to[k] = sp[k] } \
  /* k keeps m's last commit, and its output leaves. */ \
  :: d_step { LEADS(m) && !HAS_TWIN(m) && IS_OWN(m) && ACCEPTS(k, m) -> \
       promise(k, ge[m]); te[k] = ge[m]; tp[k] = sp[m]; from[k] = TAIL_START(m); release(m, sp[m]) } \
  /* k joins at a commit that has been cleared. Its old guest and shadow go. */ \
  :: d_step { LEADS(m) && partner[m] == NONE && ACCEPTS(k, m) && told_e == ge[m] && told_p == sp[m] -> \
       promise(k, ge[m]); partner[m] = k; is_enrolled[m] = false; role[k] = joiner; ge[k] = ge[m]; gp[k] = sp[m]; \
       se[k] = ge[m]; sp[k] = sp[m]; back_to[k] = sp[m]; anchor[k] = sp[m] } \
  :: d_step { FOLLOWS(k, m) && role[k] == joiner && gp[k] >= sp[m] -> role[k] = twin; is_enrolled[m] = true } \
  /* The two switch over at a checkpoint, with nothing to copy. */ \
  :: d_step { FOLLOWS(k, m) && role[k] == twin && sp[k] == gp[m] && NEXT(m, k) <= EPOCHS -> \
       begin_epoch(k, m, ge[k], sp[k], gp[k]); role[m] = twin; ge[m] = ge[k]; se[m] = ge[k]; \
       partner[k] = m; is_enrolled[k] = true; SWITCHED_OVER } \
  /* m claims with k's vote: from its guest, or from its shadow and either's tail. */ \
  :: d_step { LIVES(k) && NEXT(m, k) <= EPOCHS && BY_GUEST(m, k) -> begin_epoch(m, k, ge[m], sp[m], gp[m]) } \
  REBUILD(m, k, m) REBUILD(m, k, k)

#define REBUILD(m, k, t) \
  :: d_step { LIVES(k) && NEXT(m, k) <= EPOCHS && BY_TAIL(m, k, t) -> \
       anchor[m] = from[t]; back_to[m] = MEETING(m, t); begin_epoch(m, k, te[t], tp[t], tp[t]); REBUILT }

#ifdef PROBE_REBUILT_AFTER_SWITCHOVER
#define SWITCHED_OVER has_switched_over = true
#define REBUILT has_rebuilt = has_switched_over && dead != NONE
#else
#define SWITCHED_OVER skip
#define REBUILT skip
#endif

init {
  d_step {
    for (i : 0 .. 2) { promised[i] = 1; partner[i] = NONE }
    for (i : 0 .. LAST) { at(1, i) = 1 }
    for (i : 0 .. 1) { ge[i] = 1; se[i] = 1 }
    role[0] = primary; role[1] = twin; partner[0] = 1; is_enrolled[0] = true; told_e = 1
  }
end:
  do
  :: d_step { !any_two_machines_can_serve_all -> assert(any_two_machines_can_serve_all) }
  :: d_step { has_rebuilt -> assert(!has_rebuilt) }
  ALONE(0) ALONE(1) ALONE(2)
  WITH(0, 1) WITH(0, 2) WITH(1, 0) WITH(1, 2) WITH(2, 0) WITH(2, 1)
  od
}
