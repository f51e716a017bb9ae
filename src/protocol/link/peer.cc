#include "protocol/link/peer.h"

namespace abreast::replica {

// The backup counts its lease by its own clock, which may be the slower.
constexpr int kClocksAgreeToOneIn = 20;

Peer::Peer(LinkPort& link, const Clocks& clocks, const Settings& settings, uint64_t epoch,
           std::optional<Member> member)
    : link_(link),
      clocks_(clocks),
      settings_(settings),
      epoch_(epoch),
      member_(std::move(member)),
      has_had_cut_(member_.has_value()),
      heard_at_(clocks.awake) {}

void Peer::send(uint64_t checkpoint, Body body) {
  if (lost_) return;
  if (const auto* reports = std::get_if<Reports>(&body)) reported_.add(reports->bytes);
  send_message(link_, {epoch_, checkpoint, std::move(body)});
}

bool Peer::on_hello(const Hello& hello, const Member& self) {
  if (member_ || hello.member.name == self.name || hello.member.shares_host_with(self))
    return false;
  member_ = hello.member;
  heard_at_ = clocks_.awake;
  return true;
}

void Peer::on_ack(const HeartbeatAck& ack) {
  if (is_enrolled() && acked_at_ != Time::min())
    longest_silence_ = std::max(longest_silence_, clocks_.now - acked_at_);
  last_ack_ = ack;
  Time sent = std::clamp(Time(Duration(ack.heartbeat_sent_ns)), Time{}, clocks_.now);
  answered_beat_ = sent;
  if (revoked_at_ && sent >= *revoked_at_) granted_until_ = Time::min();
  // However many come, acks that are too late for any lease leave the pair unable to serve.
  bool in_time = clocks_.now - sent + 2 * settings_.heartbeat < settings_.longest_timeout();
  // Heartbeats that have waited through a pause of the backup's were in no queue.
  if (own_forbearance_ > timeout() && unheard_for() > timeout()) woke_at_ = clocks_.now;
  // A shorter gap may be a sudden queue. But only after a pause do the late acks all come at once.
  if (own_forbearance_ > timeout() && is_overdue()) {
    queueing_before_burst_ = queueing();
    burst_ends_at_ = clocks_.now + settings_.heartbeat;
  }
  if (in_time) heard_at_ = clocks_.awake;
  acked_at_ = in_time ? clocks_.now : Time::min();
  if (sent >= woke_at_) round_trip_.add(clocks_.now - sent);
  lease_until_ =
      sent + std::clamp(Duration(ack.timeout_ns), Duration{}, settings_.longest_timeout());
}

void Peer::on_demoted(const Demoted& demoted, Time at) {
  const Duration lease =
      std::clamp(Duration(demoted.timeout_ns), Duration{}, settings_.longest_timeout());
  granted_until_ = at + lease + lease / kClocksAgreeToOneIn;
  // After a slow swap they would run out before an ack could renew them.
  if (clocks_.now > at + lease / 2) return;
  last_ack_.sent_ns = demoted.sent_ns;
  acked_at_ = at;
  lease_until_ = at + lease;
  revoked_at_.reset();
  granted_since_ = Time::min();
}

void Peer::lose(const std::string& reason) {
  if (!lost_) lost_ = "the link to the backup was lost: " + reason;
  lease_until_ = Time::min();
}

void Peer::lose_guest() {
  lost_ = "the backup's guest died or was stopped";
  lease_until_ = Time::min();
}

Time Peer::beat(uint64_t checkpoint, Heartbeat news, Time grant_until) {
  Time now = clocks_.now;
  has_had_cut_ = checkpoint > 0;
  // Only an answer shows that the joiner is past the work of joining.
  if (news.enrolled == 0) enrolled_at_ = now;
  bool grants = acked_at_ != Time::min() && grant_until > now;
  if (now < next_beat_ && news.health == told_health_ && grants != revoked_at_.has_value())
    return next_look();
  next_beat_ = now + settings_.heartbeat;
  told_health_ = news.health;
  const Duration timeout = this->timeout();
  news.timeout_ns = timeout.count();
  news.ack_sent_ns = last_ack_.sent_ns;
  if (grants) {
    auto lease =
        std::chrono::floor<std::chrono::milliseconds>(std::min(grant_until - now, timeout));
    news.lease_ms = static_cast<uint16_t>(lease.count());
    granted_until_ =
        std::max(granted_until_, acked_at_ + lease + Duration(lease) / kClocksAgreeToOneIn);
    if (std::exchange(revoked_at_, std::nullopt)) granted_since_ = now;
  } else if (!revoked_at_) {
    revoked_at_ = now;
  }
  if (member_) {
    // Or a backup whose acks are being lost would take over, just because the primary is patient.
    const Duration forborne =
        std::max(own_forbearance_ - std::max(timeout, settings_.least_patience()), Duration{});
    const Duration unheard = std::clamp<Duration>(unheard_for() - forborne, 0s, 1min);
    news.sent_ns = now.time_since_epoch().count();
    news.unheard_ms = static_cast<uint16_t>(unheard / 1ms);
    send(checkpoint, news);
  }
  return next_look();
}

Duration Peer::latest_queueing() const {
  if (answered_beat_ == Time::min()) return {};
  const Duration distance = round_trip_.recent() - round_trip_.queueing();
  return std::max(round_trip_.queueing(),
                  clocks_.now - answered_beat_ - settings_.heartbeat - distance);
}

// A silence is noticed, and a lease seen to have ended, at once and not at the next heartbeat.
Time Peer::next_look() const {
  Time next = next_beat_;
  for (Time due : {clocks_.now + patience() - unheard_for() + 1us, granted_until_}) {
    if (due > clocks_.now) next = std::min(next, due);
  }
  return next;
}

// A resync keeps both machines busy, and to notice a joiner's death sooner would gain nothing.
Duration Peer::timeout() const {
  return std::max({round_trip_.timeout(settings_), shared_forbearance_,
                   is_enrolled() ? Duration{} : settings_.joiner_timeout()});
}

// A joiner whose very first answer is late has not paused, but is too far or behind a queue.
Duration Peer::patience() const {
  const bool is_resyncing = !has_had_cut_ && has_answered();
  if (!member_ || is_resyncing) return tuning::kResyncBearsSilenceFor;
  return std::max(timeout(), own_forbearance_) +
         (has_answered() ? Duration{} : std::min(link_.distance(), tuning::kFurthestJoiner));
}

std::optional<std::string> Peer::fault(bool may_leave) const {
  if (last_ack_.leaving == Leaving::kGuestStopped) return "the backup's guest was stopped";
  if (last_ack_.leaving == Leaving::kUnlikeTwin) return "the backup had other files";
  if (last_ack_.leaving != Leaving::kNo && may_leave) return "the backup was asked to stop";
  if (is_heard()) return std::nullopt;
  if (lost_) return lost_;
  const bool is_too_far = !has_answered() && link_.distance() > tuning::kFurthestJoiner;
  return is_too_far ? "the backup was too far away for timing.peer_timeout_ms"
                    : "the backup was silent";
}

}  // namespace abreast::replica
