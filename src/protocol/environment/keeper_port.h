// This machine as a keeper of others' commits, and its replica's use of a keeper.
//
// A keeper holds a *tail*: sealed changes, which lead from a commit that another machine has whole
// to the primary's last. A tail grows into a whole log. store::Keeping does the work, and the node
// comes round whenever a status has changed.
//
// With storage or without, each checkpoint must have been given to
// StorePort::describe_checkpoint(), and both replicas must give it the same position.
#pragma once

#include "protocol/store/holding.h"
#include "protocol/store/state.h"

namespace abreast::replica {

class KeeperPort {
 public:
  virtual ~KeeperPort() = default;

  // For every seat.

  // Commits are taken only of that lineage, and of that epoch or a later one. The last call counts.
  // Another lineage's log is removed.
  virtual void write_promise(const store::Promise& /*promise*/) {}
  virtual const store::KeeperStatus& keeper_status() {
    static const store::KeeperStatus none;
    return none;
  }
  // Both other seats are whole through `commit`. Frees what is held, unless that has come further.
  virtual void discard_held(const store::Position& /*commit*/) {}

  // For both replicas. Each commit that is named here must be in every later history, as one is
  // that has been cleared, and that the twin has if there is one. The replicas need not name the
  // same.

  // The disk and the shadow keep their way back to this commit and to each later one, and give up
  // that to earlier ones. It also counts while a keeper is relied on, and bounds the room for that.
  virtual void pin_cleared(const store::Position& /*commit*/) {}
  // Another machine has this commit whole, and so has this one. A new tail leads on from it. A
  // guest that is new or has just joined has no anchor, and a keeper's first commit then takes an
  // image.
  virtual void pin_anchor(const store::Position& /*commit*/) {}

  // For the primary.

  // Each later checkpoint also goes to that keeper, and the guest stays parked while too much is on
  // its way there. A keeper that is whole stays so. With the same address, only the term changes.
  virtual void start_keeping(const std::string& /*address*/, const store::Term& /*term*/) {}
  virtual void stop_keeping() {}
  // Whether the tail is being made a whole log. It is anyway, once it is larger than the image.
  virtual void grow_tail(bool /*grows*/) {}
  virtual store::KeptStatus kept_status() { return {}; }

  // For a recovery.

  // Whether this machine's shadow can go back to a commit that the tail fits.
  virtual bool shadow_fits(const store::Holding& /*tail*/) { return false; }
  // Asks that keeper, again and again, for the mark and the description of the holding's last
  // commit. keeper_found() gives them once it has answered, or else what is wrong.
  virtual void survey_keeper(const std::string& /*address*/, const store::Holding& /*holding*/) {}
  virtual std::optional<store::Found> keeper_found() { return std::nullopt; }
  // As StorePort::load_image(). This machine's own log goes on from there, and so does the anchor.
  virtual void load_image_with(const store::LoadPlan& /*plan*/) {}
};

}  // namespace abreast::replica
