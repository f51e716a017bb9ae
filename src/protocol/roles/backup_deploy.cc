// The backup's part in a deploy: it has a guest of the new build ready, and takes that up with the
// first checkpoint of that build. It sees to it that the spare which it feeds has one too, since a
// spare can't join in time if it has yet to fetch the build.
#include "protocol/roles/backup.h"

namespace abreast::replica {

// A spare of 0.1.0 ends its feed at each offer.
constexpr int kMaxOffersToSpare = 3;

void Backup::on_release_offer(const ReleaseOffer& offer) {
  offers_to_spare_ = 0;
  const bool spare_has_earlier = std::exchange(feed_has_offer_, false);
  if (offer.fingerprint.release.id != 0) {
    release_offer_ = offer;
    return replica_.follower.want(offer.fingerprint, primary_.address);
  }
  release_offer_.reset();
  replica_.follower.forget();
  if (spare_has_earlier) send_to_spare(replica_.environment, {epoch_, 0, offer});
}

void Backup::answer_release_offer() {
  if (!release_offer_ || !replica_.follower.wants_any()) [[likely]]
    return;
  Work work = replica_.follower.progress();
  // The primary sends its files to one machine at a time.
  if (work.state == Work::kDone) work = prepare_spare(*release_offer_);
  if (work.state == Work::kUnderWay) return;
  send(ReleaseAnswer{release_offer_->fingerprint.release.id, work.failure});
  release_offer_.reset();
}

// A spare that still counts is about to be fed again, as after a switchover or another deploy.
Work Backup::prepare_spare(const ReleaseOffer& offer) {
  Environment& environment = replica_.environment;
  if (environment.fed_spare() == Warmth::kNone)
    return {replica_.has_warm_spare ? Work::kUnderWay : Work::kDone};
  if (!std::exchange(feed_has_offer_, true)) {
    if (++offers_to_spare_ > kMaxOffersToSpare)
      return {Work::kFailed, "Its spare keeps hanging up. Upgrade Abreast there, or stop it."};
    environment.log("The spare loads the new build.");
    send_to_spare(environment, {epoch_, 0, offer});
  }
  const std::optional<Buffer> bytes = environment.take_spares_message();
  const std::optional<Message> message = bytes ? decode_message(*bytes) : std::nullopt;
  const auto* answer = message ? std::get_if<ReleaseAnswer>(&message->body) : nullptr;
  if (answer == nullptr || answer->release != offer.fingerprint.release.id) return {};
  if (answer->failure.empty()) return {Work::kDone};
  return {Work::kFailed, "Mend or stop its spare, which says: " + answer->failure};
}

// Says whether it could.
bool Backup::take_up_release(uint64_t release) {
  Environment& environment = replica_.environment;
  if (!replica_.follower.is_ready_for(release)) {
    forgoes_checkpoints_ = true;
    environment.log("This machine has no guest of the new build, so it takes no more checkpoints.");
    return false;
  }
  replica_.follower.take_up();
  if (installer_.confirmed() > 0)
    note_deploy(replica_.history, environment.guest_release(), unix_ms(environment));
  return true;
}

}  // namespace abreast::replica
