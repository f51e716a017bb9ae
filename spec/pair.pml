/* A pair through its life: every step that a replica, the network, the arbiter or an operator can
 * take, in every order. README.md says what it stands for. */

#include "state.pml"
#include "session.pml"
#include "link.pml"
#include "switchover.pml"
#include "backup.pml"
#include "primary.pml"

#define is_primary (role[self] == kPrimary)
#define is_backup (role[self] == kBackup)

/* The first guest always answers 0 and the others answer as they like, so any two can differ. */
#define may_differ (self > 1)
#ifdef INPUT_AFTER_LAST_CUT
#define paused false
#else
#define paused P.switchover_phase
#endif
/* Primary::advance() drops the peer of a past epoch before it does either of these. */
#define peer_is_current (!P.peer || P.peer_epoch == epoch_of(S.record))
#define takes_input \
  (is_primary && peer_is_current && has_lease && !paused && length(guest[self]) < INPUTS)
/* A new primary's first batch waits for the old one's lease. */
#define may_cut                                                                     \
  (P.hello && !S.next && !confirming && !P.switchover_phase && P.last_cut < CHECKPOINTS &&  \
   peer_is_current && !(switchover_began && P.withdrawn))

/* When `abreast restore-record` may be run. */
#ifdef CARELESS_OPERATOR
#define operator_vouches true
#else
#define operator_vouches (primary_of(latest) == self || S.record == latest)
#endif
#define restores \
  (role[self] && S.trust != kSound && (operator_vouches || (is_primary && restores_by_itself)))

/* A primary that has gone on alone, and can be asked until the record is restored. */
#ifdef WITNESS_LIVES
#define is_witness(who) \
  (role[who] == kPrimary && primary_of(latest) == who && !backup_of(latest) && session[who].record == latest)
#else
#define is_witness(who) false
#endif

/* Which snapshots the arbiter may be put back to. */
#define has_seen_later_write(member) (member >= SLOTS || !role[member] || session[member].version)
#ifdef ANY_SNAPSHOT
#define rollback_is_covered true
#else
#define rollback_is_covered \
  (snapshot == latest || is_witness(primary_of(latest)) ||   \
   (has_seen_later_write(1) && has_seen_later_write(2) && has_seen_later_write(3)))
#endif

inline crash() {
  if
  :: pair_is_protected && self == primary_of(arbiter) -> survivor = backup_of(arbiter)
  :: pair_is_protected && self == backup_of(arbiter) -> survivor = primary_of(arbiter)
  :: !pair_is_protected && switchover_is_protected -> survivor = 3 - self
  :: else
  fi;
  become_spare()
}

/* Requests don't outlive the arbiter that they were sent to. Replies may. */
inline arbiter_goes_back(text) {
  arbiter = text; arbiter_version = 0; arbiter_went_back = 1; snapshot = 0;
  forget_late_swaps()
}

active proctype world() {
  d_step {
    arbiter = make_record(0, 1, 1, 0); latest = arbiter;
    role[1] = kPrimary; session[1].record = arbiter;
    guest[1] = EMPTY
  }
end:
  do
  :: d_step { !released_output_survives -> assert(released_output_survives) }
#ifdef ARBITER_FAULTS
  :: d_step { !snapshot && !arbiter_went_back -> snapshot = arbiter }
  :: d_step { snapshot && !survivor && rollback_is_covered -> arbiter_goes_back(snapshot) }
  :: d_step { !snapshot && !arbiter_went_back && !survivor -> arbiter_goes_back(0) }
#endif
  od
}

/* No stuck state. However the survivor has been treated so far, it serves again once it has noticed
 * the silence and the arbiter has answered it a few times. */
#define ROUNDS_TO_RECOVER 6
#define survivor_serves (is_primary && !survivor && released == guest[self])

inline recover() {
  for (round : 1 .. ROUNDS_TO_RECOVER) {
    if
    :: role[self] && reply[self].on_its_way -> on_reply()
    :: else
    fi;
    if
    :: is_backup && B.installing -> on_image_installed()
    :: is_backup && !B.installing -> backup_keep_session(true)
    :: is_primary -> primary_advance(true)
    :: else
    fi;
    if
    :: role[self] -> session_advance(true)
    :: else
    fi
  }
  assert(survivor_serves)
}

/* With PROMPT_REPLIES, a reply comes at once. A swap that lands late is still one that gets none. */
inline reply_travels() {
#ifdef PROMPT_REPLIES
  if
  :: reply[self].on_its_way -> on_reply()
  :: else
  fi;
#endif
  skip
}

active [JOINS + 1] proctype replica() {
end:
  do
  :: d_step { role[self] && survivor != self && !(arbiter != latest && is_witness(self)) -> crash() }
  :: d_step { survivor == self -> recover() }

  :: d_step { role[self] -> session_advance(true); reply_travels() }
  :: d_step { reply[self].on_its_way -> on_reply() }
  :: d_step {
       late[self].next && would_write(late[self].expected, late[self].least_version) ->
       write(late[self].next, true)
     }
#ifdef ARBITER_FAULTS
  :: d_step { role[self] && arbiter_went_back -> session_advance(false); reply_travels() }
  :: d_step { restores -> restore(false); reply_travels() }
#endif

  :: d_step { is_primary -> primary_advance(false) }
  :: d_step { is_primary && P.peer -> primary_advance(true) }
  :: d_step { takes_input -> issue_batch(0) }
  :: d_step { takes_input && may_differ -> issue_batch(1) }
  :: d_step { is_primary && accepts_link && members <= JOINS && !survivor -> on_link_up() }
  :: d_step { may_cut -> cut_and_capture() }
  :: d_step { heartbeat_has_news -> beat() }
  :: d_step { len(control_up[P.peer]) > 0 -> primary_on_control() }
  :: d_step { len(stream_up[P.peer]) > 0 -> primary_on_stream() }

  :: d_step { is_backup -> backup_keep_session(false) }
  :: d_step { is_backup -> backup_keep_session(true) }
  :: d_step { is_backup && guest_has_work -> backup_guest_runs(0) }
  :: d_step { is_backup && guest_has_work -> backup_guest_runs(1) }
  :: d_step { is_backup && len(control_down[self]) > 0 -> on_heartbeat() }
  :: d_step { len(stream_down[self]) > 0 -> backup_on_stream() }
  :: d_step { image[self] && !B.installing -> on_image_arrived() }
  :: d_step { B.installing -> on_image_installed() }

#ifdef SWITCHOVER
  :: d_step {
       may_cut && backup_of(S.record) && backup_of(session[P.peer].record) && !switchover_began ->
       switchover_began = 1; P.switchover_phase = kPaused; cut_and_capture()
     }
  :: d_step { P.switchover_phase == kPaused && !confirming -> demote() }
  :: d_step { P.switchover_phase == kDemoted && !P.lost && len(control_down[self]) > 0 -> on_promoted() }
#endif

#ifndef STALLS_ONLY
  :: d_step { P.peer && !P.lost -> primary_on_link_down() }
  :: d_step { backup_listens(self) -> backup_on_link_down() }
#endif
  od
}
