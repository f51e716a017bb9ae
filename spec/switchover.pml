/* Both ends of protocol/link/switchover.h. It happens once at most. After it the link has the
 * index of the old primary, and Promoted stands for the first heartbeat too. */

#define exchanged(record) \
  make_record(restoration_of(record), epoch_of(record) + 1, backup_of(record), primary_of(record))

inline inherit() {
  P.peer = backup_of(S.record); P.peer_epoch = epoch_of(S.record);
  P.hello = 1; P.lost = B.link_lost; P.withdrawn = 1; P.last_cut = 1; P.last_confirmed = 1;
  if
  :: !P.lost && role[P.peer] -> control_down[P.peer] ! Promoted, S.version
  :: else
  fi
}

inline step_down() {
  if
  :: P.switchover_phase == kDemoted && backup_of(S.record) == self ->
     B.link_lost = P.lost;
     forget_peer();
     role[self] = kBackup;
     B.epoch = epoch_of(S.record); B.primary = primary_of(S.record);
     B.agreeing = 1; B.confirmed = 1; B.last_fed = length(guest[self]);
     if
     :: !B.link_lost -> B.primarys = guest[self]; release(B.primarys)
     :: else
     fi
  :: else -> become_spare()
  fi
}

inline demote() { P.switchover_phase = kDemoted; send_down(stream_down[P.peer], Demoted, 0) }

/* The message stays where it is, for the new Backup to answer. */
inline on_promoted() {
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
