/* The arbiter, and protocol/seats/arbiter_session.cc. */

#ifdef NO_VERSION_GUARD
#define at_least(version, least) true
#else
#define at_least(version, least) ((version) >= (least))
#endif
#define would_write(expected, least) (arbiter == (expected) && at_least(arbiter_version, least))

inline forget_late_swaps() {
  for (member : 1 .. SLOTS - 1) {
    late[member].expected = 0; late[member].next = 0; late[member].least_version = 0
  }
  skip
}

/* A record never comes back, so a swap that expects an earlier one can be forgotten.
 * After a rollback, a write may or may not bring the version up to what some session has seen. */
inline write(written, catches_up) {
  if
  :: arbiter != written ->
     assert(written > arbiter);
     arbiter = written; latest = written;
     forget_late_swaps()
  :: else
  fi;
  arbiter_version = arbiter_version || (snapshot && !arbiter_went_back) ||
                    (arbiter_went_back && catches_up)
}

inline forget_reply() {
  reply[self].text = 0; reply[self].on_its_way = 0; reply[self].done = 0;
  reply[self].version = 0; reply[self].least_version = 0; reply[self].since_wanted = 0
}

/* The arbiter's word is a lease only for a primary that is alone. */
#define is_alone(record) (primary_of(record) == self && !backup_of(record))
#define would_be_news                                                           \
  (arbiter != S.record || arbiter_version != S.version || S.wanted != S.answered || \
   S.vouched != is_alone(S.record))

/* Any reply that was still on its way is lost. So is one that could change nothing. */
inline send_reply(wrote) {
  if
  :: wrote && !would_be_news -> forget_reply()
  :: else ->
     reply[self].on_its_way = 1; reply[self].done = wrote;
     reply[self].text = arbiter; reply[self].version = arbiter_version;
     reply[self].least_version = S.version; reply[self].since_wanted = S.wanted && wrote
  fi
}

inline ask_swap(from, to, least, catches_up) {
  if
  :: would_write(from, least) -> write(to, catches_up); send_reply(1)
  :: else -> send_reply(0)
  fi
}

/* canvass.cc, which every replica has had to finish since the arbiter went back. Some other has a
 * later record, which doesn't name this one. */
#define names(record, who) (primary_of(record) == (who) || backup_of(record) == (who))
#define is_rival(who)                                                                    \
  (who < SLOTS && role[who] && names(session[who].record, who) &&                        \
   !names(session[who].record, self) && session[who].record >> 4 > S.record >> 4)
#ifdef NO_CANVASS
#define has_rival false
#else
#ifdef WITNESS_LIVES
#define has_rival (arbiter_went_back && (is_rival(1) || is_rival(2) || is_rival(3)))
#else
#define has_rival false
#endif
#endif

inline may_land_late(from, to, least) {
  if
  :: (from >= arbiter || arbiter_went_back) && !has_rival ->
     late[self].expected = from; late[self].next = to; late[self].least_version = least
  :: else
  fi
}

inline session_advance(catches_up) {
  if
  :: S.trust != kSound || has_rival -> send_reply(0)
  :: S.trust == kSound && !has_rival && S.next ->
     may_land_late(S.record, S.next, S.version);
     ask_swap(S.record, S.next, S.version, catches_up)
  :: else -> ask_swap(S.record, S.record, S.version, catches_up)
  fi
}

inline never_mind() { S.wanted = 0; S.answered = 0; reply[self].since_wanted = 0 }

/* ArbiterSession::arbiter_answers(), whose result is S.answered. */
inline want_answer() { S.wanted = 1 }

inline swap(to) {
  S.next = to;
  may_land_late(S.record, S.next, S.version)
}

inline adopt() {
  S.record = reply[self].text; S.version = reply[self].version;
  S.trust = kSound; S.seen = 0; S.next = 0; S.vouched = 0;
  P.beat_since_distrust = 0; P.ack_since_distrust = 0;
  never_mind()
}

inline distrust(why) { S.trust = why; S.vouched = 0; S.answered = 0 }

/* The backup has seen a rollback that this session may have missed. */
inline on_restoration_needed() {
  if
  :: P.restoration_needed && S.trust == kSound && restoration_of(S.record) == 0 ->
     S.seen = S.record; distrust(kRolledBack)
  :: else
  fi
}

#define found reply[self].text
#define lost_backup \
  (epoch_of(found) == epoch_of(S.record) && backup_of(S.record) && !backup_of(found))
#define went_back                                                                              \
  (restoration_of(found) < restoration_of(S.record) || epoch_of(found) < epoch_of(S.record) || \
   lost_backup || !at_least(reply[self].version, reply[self].least_version))
#define forked                                                                          \
  (epoch_of(found) >= epoch_of(S.record) && primary_of(found) != primary_of(S.record) && \
   found != S.next)

inline judge() {
  if
  :: !found -> S.seen = found; distrust(kWiped)
  :: found && restoration_of(found) > restoration_of(S.record) -> adopt()
  :: else ->
     if
     :: went_back || S.trust != kSound ->
        S.seen = found; distrust((forked -> kForeign : kRolledBack))
     :: !went_back && S.trust == kSound && found != S.record -> adopt()
     :: else
     fi
  fi
}

inline on_reply() {
  if
  :: reply[self].done ->
     if
     :: found != S.record -> adopt()
     :: else
     fi;
     if
     :: S.trust == kSound ->
        S.version = S.version || reply[self].version;
        S.vouched = is_alone(S.record);
        S.answered = S.answered || reply[self].since_wanted
     :: else
     fi
  :: else -> judge()
  fi;
  forget_reply()
}

inline restore(catches_up) {
  value = (S.next -> S.next : S.record) | make_record(1, 0, 0, 0);
  may_land_late(S.seen, value, 0);
  ask_swap(S.seen, value, 0, catches_up)
}

inline forget_session() {
  S.record = 0; S.next = 0; S.seen = 0; S.trust = 0; S.version = 0; S.vouched = 0;
  never_mind();
  forget_reply()
}
