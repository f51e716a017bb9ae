/* protocol/roles/primary.cc, peer.cc, checkpointer.cc and replication_stream.cc. */

#ifdef PERIODIC
#define mirroring false
#else
#define mirroring (P.last_cut > 0)
#endif
#define confirming (P.last_cut > P.last_confirmed)
#define accepts_link (!P.peer && !S.next && !backup_of(S.record) && S.trust == kSound)

/* Primary::lease_until(), with leases that last for ever unless they are taken back. */
#define by_backup (P.peer && !P.lost && !P.withdrawn && P.switchover_phase != kDemoted)
#define by_record \
  (!S.next && S.trust != kForeign && (backup_of(S.record) -> by_backup : S.vouched))
#ifdef RELEASE_WHILE_SWAPPING
#define presumes_to_win (S.next && !backup_of(S.next))
#else
#define presumes_to_win false
#endif
#define has_lease (by_record || presumes_to_win)

/* Outflow::discards(), from a joiner's first cut until it is dropped. */
#ifdef RELEASE_UNTIL_ENROLLED
#define backup_releases backup_of(S.record)
#else
#define backup_releases (P.last_cut > 0 && !presumes_to_win)
#endif

/* Its guest sends again whatever a backup may have been holding, so that is all it has made. */
inline release_if_alone() {
  if
  :: role[self] == kPrimary && primary_of(S.record) == self && has_lease ->
     assert(overtaken_has_no_lease);
     if
     :: backup_releases
     :: else ->
        assert(only_one_side_decides);
        release(guest[self]);
        survivor = (survivor == self -> 0 : survivor)
     fi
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
  :: P.last_cut > 0 -> send_down(stream_down[P.peer], Reports, guest[self])
  :: else
  fi;
  release_if_alone()
}

/* Checkpointer::cut() and Primary::on_guest_parked(). */
inline cut_and_capture() {
  P.last_cut++;
  send_down(stream_down[P.peer], Cut, guest[self]);
  image[P.peer] = (!P.lost && backup_listens(P.peer) -> guest[self] : image[P.peer])
}

inline primary_on_stream() {
  stream_up[P.peer] ? kind, value;
  makes_sense(P.hello == (kind != Hello));
  if
  :: kind == Hello -> P.hello = 1
  :: kind == Confirm -> makes_sense(confirming && value == P.last_cut); P.last_confirmed = value
  fi
}

inline primary_on_control() {
  control_up[P.peer] ? kind, value;
  makes_sense(P.hello);
  if
  :: kind == HeartbeatAck ->
     P.withdrawn = 0;
     P.ack_since_distrust = P.ack_since_distrust || value & 1;
     P.restoration_needed = value >> 1
  :: kind == Withdraw -> P.withdrawn = 1
  fi
}

/* Only heartbeats that can change something are sent. The rest are in has_lease and `suspects`. */
#define knows_of_enrolment(who) \
  (as_backup[who].heard_enrolled || backup_of(session[who].record) || \
   primary_of(session[who].record) == who || len(control_down[who]) > 0)
#define ack_would_be_news                                           \
  (S.trust == kRolledBack -> !P.beat_since_distrust :                \
   session[P.peer].trust == kRolledBack && !P.restoration_needed &&     \
   len(control_down[P.peer]) + len(control_up[P.peer]) == 0)
#define heartbeat_has_news                                                          \
  (P.hello && !P.lost && backup_of(S.record) == P.peer && backup_listens(P.peer) && \
   (!knows_of_enrolment(P.peer) || ack_would_be_news))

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
  session[members].record = S.record; session[members].version = S.version;
  as_backup[members].epoch = epoch_of(S.record);
  as_backup[members].primary = self;
  as_backup[members].agreeing = 1;
  stream_up[members] ! Hello, 0
}

inline primary_on_link_down() { P.lost = 1; stop_hearing_backup() }

inline drop_peer() {
  dropped = dropped | (role[P.peer] != 0) << P.peer;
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

#ifdef RESTORE_ON_OLD_LEASE
#define backup_awaits has_lease
#else
#define backup_awaits (!P.lost && P.ack_since_distrust)
#endif
#define restores_by_itself \
  (S.trust == kRolledBack && backup_of(S.record) && backup_awaits)

inline keep_backup(fault) {
  if
  :: fault ->
     want_answer();
     if
     :: S.answered -> swap(next_epoch(S.record, self))
     :: else
     fi
  :: else -> on_restoration_needed(); never_mind()
  fi
}

/* `suspects` stands for every fault of Peer's and Checkpointer's but a lost link. */
inline primary_keep_session(suspects) {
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

inline primary_advance(suspects) { primary_keep_session(suspects); release_if_alone() }
