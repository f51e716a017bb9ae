/* protocol/roles/backup.cc, installer.cc and releaser.cc, and the backup's guest.
 *
 * Its lease lasts from its first commit until it withdraws or sees the link break, whatever its
 * primary does meanwhile. That is longer than any real one, so no promise rests on its ending. */

#define enrolled (backup_of(S.record) == self)
#define guest_parked \
  (B.confirmed == 0 || B.installing || (B.cut && length(guest[self]) >= length(B.cut)))
#define guest_has_work (!guest_parked && length(guest[self]) < B.last_fed)

#ifdef PERIODIC
#define compares false
#else
#define compares (B.confirmed > 0 && backup_listens(self) && B.primarys)
#endif
#ifdef EARLY_RELEASE
#define own_guest_agrees true
#else
#define own_guest_agrees contains(state_of(self), value)
#endif
#ifdef COMPARED_BEFORE_COMMIT
#define is_past_cut false
#else
#define is_past_cut B.cut
#endif

inline compare() {
  if
  :: compares ->
     value = B.primarys;
     do
     :: own_guest_agrees -> break
     :: else -> value = value >> 1
     od;
     release(value)
  :: else
  fi
}

/* Releaser::commit(). All that the comparator has from the primary counts as agreed. */
inline commit() {
  release(B.primarys);
  B.primarys = (B.after_cut -> B.after_cut : B.primarys); B.after_cut = 0
}

inline install_if_whole() {
  if
  :: B.cut && B.arrived && guest_parked && backup_listens(self) ->
     B.installing = B.arrived; B.arrived = 0; B.cut = 0;
     B.confirmed++;
     send_up(stream_up[self], Confirm, B.confirmed);
     commit()
  :: else
  fi
}

inline backup_guest_runs(answer) {
  guest[self] = guest[self] << 1 | answer;
  compare();
  install_if_whole()
}

/* The first cut comes with the table of connections, and so with all earlier output. */
inline on_cut() {
  makes_sense(!B.cut && (B.confirmed == 0 || B.primarys == value));
  B.cut = value; B.primarys = value;
#ifdef RELEASE_AT_CUT
  release(B.primarys);
#endif
  install_if_whole()
}

inline backup_on_stream() {
  stream_down[self] ? kind, value;
  if
  :: kind == Input -> B.last_fed = value
  :: kind == Reports && is_past_cut -> B.after_cut = value
  :: kind == Reports && !is_past_cut -> B.primarys = value; compare()
  :: kind == Cut -> on_cut()
  :: kind == Demoted -> makes_sense(!B.cut); B.primary_is_demoted = 1
  fi
}

/* It says that the backup is enrolled. Its value is whether it was sent since a rollback was seen. */
inline on_heartbeat() {
  control_down[self] ? kind, value;
  value = value && kind == Heartbeat;
  B.heard_enrolled = !enrolled;
  /* ArbiterSession::on_primary_heard(), and then awaited_restoration(). */
  value = value && !S.next && !restoration_of(S.record) && S.trust != kForeign;
  if
  :: value && S.trust == kSound -> forget_reply(); distrust(kWiped)
  :: else
  fi;
  if
  :: kind == Promoted || value || S.trust == kRolledBack ->
     send_up(control_up[self], HeartbeatAck, (S.trust == kRolledBack) << 1 | value)
  :: else
  fi
}

inline on_image_arrived() { B.arrived = image[self]; image[self] = 0; install_if_whole() }
inline on_image_installed() { guest[self] = B.installing; B.installing = 0; install_if_whole() }
inline backup_on_link_down() { B.link_lost = 1; stop_hearing_primary() }

inline become_primary() {
  assert(promoted_is_up_to_date);
  P.overtaken = is_overtaken;
  if
  :: backup_of(S.record) && B.primary_is_demoted -> inherit()
  :: else
  fi;
  forget_backup();
  role[self] = kPrimary
}

#ifdef TAKEOVER_FROM_OLDER_STATE
#define waits_for_install false
#else
#define waits_for_install B.installing
#endif
#ifdef JOIN_RECORDED_EARLY
#define may_be_enrolled true
#else
#define may_be_enrolled (B.confirmed > 0)
#endif
#ifdef LEAVE_ON_OLD_ANSWER
#define awaits_enrolment false
#else
#define awaits_enrolment B.heard_enrolled
#endif

inline take_over_or_leave() {
  if
  :: may_be_enrolled -> want_answer()
  :: else
  fi;
  if
  :: may_be_enrolled && !S.answered
  :: else ->
     if
     :: enrolled ->
        if
        :: B.agreeing -> send_up(control_up[self], Withdraw, 0)
        :: else
        fi;
        B.agreeing = 0;
#ifndef TAKEOVER_WHILE_AGREEING
        stop_hearing_primary();
#endif
        swap(next_epoch(S.record, self))
     :: !enrolled && awaits_enrolment
     :: else -> become_spare()
     fi
  fi
}

/* `suspects` stands for the primary's silence and for its sickness. */
#define doubt(suspects) (suspects || B.link_lost || !B.agreeing)

inline backup_keep_session(suspects) {
  if
  :: S.next
  :: !S.next && primary_of(S.record) == self ->
     if
     :: waits_for_install
     :: else -> become_primary()
     fi
  :: else ->
     B.leaving = doubt(suspects) && !enrolled;
     B.heard_enrolled = B.heard_enrolled && !enrolled;
     if
     :: epoch_of(S.record) != B.epoch || primary_of(S.record) != B.primary ||
        (backup_of(S.record) && !enrolled) -> become_spare()
     :: else ->
        if
        :: doubt(suspects) -> take_over_or_leave()
        :: !doubt(suspects) && B.primary_is_demoted && enrolled ->
           send_up(control_up[self], Withdraw, 0);
           B.agreeing = 0;
           stop_hearing_primary();
           swap(exchanged(S.record))
        :: !doubt(suspects) && B.heard_enrolled -> want_answer()
        :: else -> never_mind()
        fi
     fi
  fi
}
