// The backup's part in a switchover, at either end of it: see switchover.h.
#include "replica/backup.h"

namespace abreast::replica {

// The new primary announces the address often for this long, in case some announcements are lost.
constexpr Duration kRelayFor = 1s;
constexpr Duration kClientsServedAfter = 300ms;
constexpr Duration kQuietBeforeLeaving = 100ms;

void Backup::carry_on(Turn& turn) {
  if (turn.comparator) retired_.emplace(std::move(*turn.comparator));
  link_lost_ = turn.link_lost;
  confirmed_ = 1;
  turned_at_ = relayed_at_ = replica_.clocks.awake;
  replica_.machine.turn_image(epoch_);
  guest_.set_follows(true);
  if (replica_.settings.mode == Mode::kLockstep) guest_.resume();
}

lockstep::Comparator& Backup::table() {
  if (!table_) table_.emplace(replica_.client_side, replica_.settings.max_connections);
  return *table_;
}

bool Backup::on_summaries(const Summaries& part) {
  if (handed_over_) return false;
  if (part.summaries.empty()) table_.reset();
  return std::ranges::all_of(part.summaries,
                             [&](const auto& summary) { return table().inherit(summary); });
}

void Backup::prepare_for_turn() {
  const Clocks& clocks = replica_.clocks;
  if (clocks.awake > turned_at_ + kClientsServedAfter) retired_.reset();
  if (!turn_is_wanted()) {
    turn_wanted_since_ = Time::max();
  } else if (turn_wanted_since_ == Time::max()) {
    turn_wanted_since_ = clocks.now;
  }
}

void Backup::on_packet(const wire::MacAddress& next_hop, const wire::Packet& packet,
                       Duration /*waited*/) {
  if (replica_.clocks.awake > turned_at_ + kRelayFor) return;
  relayed_at_ = replica_.clocks.awake;
  send(Relay{next_hop, packet.bytes});
}

bool Backup::turn_is_wanted() const {
  return heartbeat_.hands_over != 0 || replica_.switchover.asked() || last_cut_made_;
}

// Once the primary has paused, it is too late to say no.
bool Backup::ready_for_turn() const {
  Time answered_at = replica_.seat->vouched_at();
  return turn_is_wanted() && enrolled() && (last_cut_made_ || !replica_.leaving) &&
         answered_at >= turn_wanted_since_ &&
         replica_.clocks.now < answered_at + replica_.settings.peer_timeout;
}

bool Backup::ready_to_leave() const {
  return replica_.leaving && !last_cut_made_ &&
         replica_.clocks.awake > relayed_at_ + kQuietBeforeLeaving;
}

bool Backup::on_last_words(const Message& message) {
  const auto* yield = std::get_if<Yield>(&message.body);
  if (cut_ || handed_over_ || yield == nullptr) return false;
  handed_over_ = yield->connections == table().connections();
  return handed_over_;
}

}  // namespace abreast::replica
