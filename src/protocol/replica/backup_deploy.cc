// The backup's part in a deploy: it has a guest of the new build ready, and takes that up with the
// first checkpoint of that build.
#include "protocol/replica/backup.h"

namespace abreast::replica {

void Backup::on_release_offer(const ReleaseOffer& offer) {
  offered_release_ = offer.fingerprint.release.id;
  offered_release_ == 0 ? replica_.follower.forget()
                        : replica_.follower.want(offer.fingerprint, primary_.address);
}

void Backup::answer_release_offer() {
  if (offered_release_ == 0 || !replica_.follower.wants_any()) [[likely]]
    return;
  const Work work = replica_.follower.progress();
  if (work.state != Work::kUnderWay)
    send(ReleaseAnswer{std::exchange(offered_release_, 0), work.failure});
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
