/* replica/primary_switchover.cc and backup_switchover.cc. It happens once at most. After it the link
 * has the index of the old primary, and Turned stands for the first heartbeat too. */

#define exchanged(record) \
  make_record(restoration_of(record), epoch_of(record) + 1, backup_of(record), primary_of(record))

inline inherit() {
  P.peer = backup_of(S.record); P.peer_epoch = epoch_of(S.record);
  P.hello = 1; P.lost = B.link_lost; P.withdrawn = 1; P.last_cut = 1; P.last_confirmed = 1;
  P.theirs = guest[self];
#ifdef PERIODIC
  P.mode = kHold;
#else
  P.mode = kCompare;
#endif
  if
  :: !P.lost && role[P.peer] -> control_down[P.peer] ! Turned, S.version
  :: else
  fi
}

inline step_down() {
  if
  :: P.handover == kYielded && backup_of(S.record) == self ->
     B.link_lost = P.lost;
     forget_peer();
     P.ours = 0; P.agreed = 0; role[self] = kBackup;
     B.epoch = epoch_of(S.record); B.primary = primary_of(S.record);
     B.agreeing = 1; B.confirmed = 1; B.last_fed = length(guest[self])
  :: else -> become_spare()
  fi
}

inline yield() { P.handover = kYielded; send_down(stream_down[P.peer], Yield, 0) }

/* The message stays where it is, for the new Backup to answer. */
inline on_turned() {
  control_down[self] ? <kind, value>;
  if
  :: epoch_of(S.record) == P.peer_epoch && !S.next && S.trust == kSound ->
     forget_reply();
     reply[self].text = exchanged(S.record); reply[self].version = value;
     adopt();
     forget_reply();
     step_down()
  :: else
  fi
}
