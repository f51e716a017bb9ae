/* replica/primary.cc, primary_seat.cc, peer.cc and checkpointer.cc, and lockstep/comparator.cc. */

#ifdef PERIODIC
#define mirroring false
#else
#define mirroring (P.last_cut > 0)
#endif
#define confirming (P.last_cut > P.last_confirmed)
#define accepts_link (!P.peer && !S.next && !backup_of(S.record) && S.trust == kSound)

/* Primary::vote_until(), with votes that last for ever unless they are taken back. */
#define by_backup (P.peer && !P.lost && !P.withdrawn && P.handover != kYielded)
#ifdef RELEASE_WHILE_SWAPPING
#define has_vote (P.mode == kAlone || by_backup)
#else
#define has_vote \
  (!S.next && S.trust != kForeign && (backup_of(S.record) -> by_backup : S.vouched))
#endif

#ifdef EARLY_RELEASE
#define follows_primary true
#else
#define follows_primary (P.mode == kAlone)
#endif

inline compare() {
  if
  :: follows_primary -> P.agreed = P.ours
  :: !follows_primary && P.mode == kCompare ->
     common = P.ours;
     do
     :: contains(P.theirs, common) -> break
     :: else -> common = common >> 1
     od;
     P.agreed = common
  :: else
  fi
}

/* Comparator::commit(), and then the output that Checkpointer kept back in after_cut_. */
inline commit(from_now_on) {
  P.agreed = P.ours; P.theirs = P.ours; P.mode = from_now_on;
  P.ours = guest[self];
  compare()
}

/* Releasing less could break no promise, so all that may leave does, at once. */
inline release() {
  if
  :: role[self] == kPrimary && primary_of(S.record) == self && has_vote ->
     assert(history_does_not_fork);
     assert(only_one_side_decides);
     assert(overtaken_has_no_vote);
     released = (P.agreed > released -> P.agreed : released);
     survivor = (survivor == self && P.mode == kAlone -> 0 : survivor)
  :: else
  fi
}

inline issue_batch(answer) {
  guest[self] = guest[self] << 1 | answer;
  if
  :: mirroring -> send_down(stream_down[P.peer], Input, length(guest[self]))
  :: else
  fi;
  if
  :: !confirming -> P.ours = guest[self]; compare()
  :: else
  fi
}

/* Checkpointer::cut() and on_guest_parked(). */
inline cut_and_capture() {
  P.last_cut++;
  if
  :: P.last_cut == 1 -> commit(kHold)
  :: else
  fi;
  send_down(stream_down[P.peer], Cut, guest[self]);
  image[P.peer] = (!P.lost && backup_listens(P.peer) -> guest[self] : image[P.peer])
}

inline primary_on_stream() {
  stream_up[P.peer] ? kind, value;
  makes_sense(P.hello == (kind != Hello));
  if
  :: kind == Hello -> P.hello = 1
  :: kind == Confirm ->
     makes_sense(confirming && value == P.last_cut);
     P.last_confirmed = value;
     commit((mirroring -> kCompare : kHold))
  :: kind == Output ->
     makes_sense(value >> 1 == P.last_confirmed && P.last_confirmed > 0);
     P.theirs = P.theirs << 1 | value & 1;
     compare()
  fi
}

inline primary_on_control() {
  control_up[P.peer] ? kind, value;
  makes_sense(P.hello);
  if
  :: kind == Echo ->
     P.withdrawn = 0;
     P.echo_since_distrust = P.echo_since_distrust || value & 1;
     P.restoration_needed = value >> 1
  :: kind == Withdraw -> P.withdrawn = 1
  fi
}

/* Only heartbeats that can change something are sent. The rest are in has_vote and `suspects`. */
#define knows_of_enrolment(who) \
  (as_backup[who].heard_enrolled || backup_of(seat[who].record) || \
   primary_of(seat[who].record) == who || len(control_down[who]) > 0)
#define echo_would_be_news                                           \
  (S.trust == kRolledBack -> !P.beat_since_distrust :                \
   seat[P.peer].trust == kRolledBack && !P.restoration_needed &&     \
   len(control_down[P.peer]) + len(control_up[P.peer]) == 0)
#define heartbeat_has_news                                                          \
  (P.hello && !P.lost && backup_of(S.record) == P.peer && backup_listens(P.peer) && \
   (!knows_of_enrolment(P.peer) || echo_would_be_news))

inline beat() {
  value = S.trust == kRolledBack && !P.beat_since_distrust;
  P.beat_since_distrust = P.beat_since_distrust || value;
  send_down(control_down[P.peer], Heartbeat, value)
}

/* The spare's dial, Peer's Welcome, and the new Backup's Hello. */
inline on_link_up() {
  members++;
  P.peer = members; P.peer_epoch = epoch_of(S.record);
  role[members] = kBackup; guest[members] = EMPTY;
  seat[members].record = S.record; seat[members].version = S.version;
  as_backup[members].epoch = epoch_of(S.record);
  as_backup[members].primary = self;
  as_backup[members].agreeing = 1;
  stream_up[members] ! Hello, 0
}

inline primary_on_link_down() { P.lost = 1; stop_hearing_backup() }

inline drop_peer() {
  dropped = dropped | (role[P.peer] != 0) << P.peer;
  commit(kAlone);
  forget_peer()
}

#ifdef JOIN_RECORDED_EARLY
#define has_state P.hello
#else
#define has_state (P.last_confirmed > 0)
#endif

inline keep_joiner(fault) {
  if
  :: fault -> never_mind(); drop_peer()
  :: !fault && has_state ->
     want_answer();
     if
     :: S.answered -> swap(S.record | P.peer)
     :: else
     fi
  :: else
  fi
}

#ifdef RESTORE_ON_OLD_VOTE
#define vote_is_fresh true
#else
#define vote_is_fresh P.echo_since_distrust
#endif
#define restores_by_itself \
  (S.trust == kRolledBack && backup_of(S.record) && has_vote && vote_is_fresh)

inline keep_backup(fault) {
  if
  :: fault ->
     want_answer();
     if
     :: S.answered ->
        swap(next_epoch(S.record, self));
#ifdef RELEASE_WHILE_SWAPPING
        commit(kAlone)
#endif
     :: else
     fi
  :: else -> on_restoration_needed(); never_mind()
  fi
}

/* `suspects` stands for every fault of Peer's and Checkpointer's but a lost link. */
inline primary_keep_seat(suspects) {
  if
  :: S.next
  :: !S.next && primary_of(S.record) != self -> step_down()
  :: else ->
     if
     :: P.peer && P.peer_epoch != epoch_of(S.record) -> drop_peer()
     :: else
     fi;
     if
     :: backup_of(S.record) -> keep_backup((suspects || P.lost || !P.peer))
     :: !backup_of(S.record) && P.peer -> keep_joiner((suspects || P.lost))
     :: else
     fi
  fi
}

inline primary_advance(suspects) { primary_keep_seat(suspects); release() }
