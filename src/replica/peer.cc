#include "replica/peer.h"

namespace abreast::replica {

constexpr Duration kHelloWithin = 1s;
constexpr int kLagDebtFadesSlower = 4;

Peer::Peer(Replica& replica)
    : replica_(replica),
      epoch_(replica.seat->record().epoch),
      voted_at_(replica.clocks.awake),
      lag_noted_at_(replica.clocks.awake) {
  send(0, Welcome{replica.seat->record(), replica.seat->version(), replica.secret,
                  replica.machine.guest_fingerprint(), replica.settings.mode, replica.history});
}

Peer::Peer(Replica& replica, Member member)
    : replica_(replica),
      epoch_(replica.seat->record().epoch),
      member_(std::move(member)),
      voted_at_(replica.clocks.awake),
      lag_noted_at_(replica.clocks.awake) {
  send(0, Turned{replica.seat->version()});
}

void Peer::send(uint64_t checkpoint, Body body) const {
  if (!lost_) send_message(replica_.machine, {epoch_, checkpoint, std::move(body)});
}

bool Peer::on_hello(const Hello& hello) {
  if (member_ || hello.member.name == replica_.self.name ||
      hello.member.shares_host_with(replica_.self))
    return false;
  member_ = hello.member;
  voted_at_ = replica_.clocks.awake;
  return true;
}

void Peer::on_echo(const Echo& echo) {
  echo_ = echo;
  Time sent = std::clamp(Time(Duration(echo.heartbeat_sent_ns)), Time{}, replica_.clocks.now);
  round_trip_ = replica_.clocks.now - sent;
  vote_until_ = sent + replica_.settings.peer_timeout;
  if (vote_until_ > replica_.clocks.now) voted_at_ = replica_.clocks.awake;
}

void Peer::lose(const std::string& reason) {
  if (!lost_) lost_ = reason;
  vote_until_ = Time::min();
}

Time Peer::beat(uint64_t checkpoint, Sickness sickness, bool hands_over) {
  Time now = replica_.clocks.now;
  if (now < next_beat_ && sickness == told_sickness_) return next_beat_;
  next_beat_ = now + replica_.settings.heartbeat;
  told_sickness_ = sickness;
  if (member_) {
    Duration unheard = std::min<Duration>(replica_.clocks.awake - voted_at_, 1min);
    send(checkpoint, Heartbeat{.sent_ns = now.time_since_epoch().count(),
                               .stamp_ns = replica_.service_clock.stamp(now),
                               .sickness = sickness,
                               .enrolled = replica_.seat->record().backup == member_,
                               .unheard_ms = static_cast<uint16_t>(unheard / 1ms),
                               .hands_over = hands_over});
  }
  return next_beat_;
}

void Peer::note_lag(Duration lag) {
  Duration elapsed = replica_.clocks.awake - std::exchange(lag_noted_at_, replica_.clocks.awake);
  lag_debt_ += lag > replica_.settings.lag_limit ? elapsed : -elapsed / kLagDebtFadesSlower;
  lag_debt_ = std::max(lag_debt_, Duration{});
}

std::optional<std::string> Peer::fault() const {
  const Settings& settings = replica_.settings;
  if (echo_.leaving != 0) return "the backup was asked to stop";
  if (lost_) return "the link to the backup was lost: " + *lost_;
  if (replica_.clocks.awake > voted_at_ + (member_ ? settings.peer_timeout : kHelloWithin)) {
    return "the backup was silent";
  }
  if (lags()) return "the backup could not keep up";
  return std::nullopt;
}

bool Peer::lags() const {
  const Settings& settings = replica_.settings;
  return lag_debt_ + settings.lag_limit > std::max(settings.hold_limit, 2 * settings.lag_limit);
}

}  // namespace abreast::replica
