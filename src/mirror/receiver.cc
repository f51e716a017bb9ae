#include "mirror/receiver.h"

#include <poll.h>
#include <spdlog/spdlog.h>

namespace abreast::mirror {

constexpr Duration kReviewEvery = 50ms;

Receiver::Receiver(Setup setup, Verdicts& verdicts)
    : Worker(std::move(setup)), verdicts_(verdicts), restorer_(setup_.image.image()) {
  if (setup_.verify) proof_.emplace(setup_.image.image().live.size());
  start([this] { run(); });
}

void Receiver::run() {
  restorer_.review(setup_.image.restart());
  for (;;) {
    check_stopping();
    stale_bytes_.store(restorer_.stale_bytes(), std::memory_order_relaxed);
    bool listening = !arrived_ && !failed_;
    bool reviewing = setup_.image.tracks_writes() && !reviewed_while_parked_;
    Time due = reviewing ? reviewed_at_ + kReviewEvery : Time::max();
    if (auto command = next_command()) {
      if (!reviewed_while_parked_) review();
      reviewed_while_parked_ = true;
      if (command->order == Order::kInstall) install();
    } else if (Clock::now() >= due) {
      review();
    } else if (!listening || !receive()) {
      wait(due, listening && !failed_ ? POLLIN : 0);
    }
  }
}

// A failure leaves the thread running, because an install that was ordered must still happen.
bool Receiver::receive() {
  auto message = setup_.bulk.receive();
  if (message && take(*message)) return true;
  failed_ = message || setup_.bulk.broken();
  if (failed_) tell_failure(message ? "it sent a malformed delta" : setup_.bulk.broken_reason());
  return false;
}

bool Receiver::take(Bytes message) {
  Reader reader(message);
  auto header = reader.take<BulkHeader>();
  if (!header || header->epoch != setup_.epoch || header->checkpoint != checkpoint_) return false;
  Bytes body = reader.rest();
  switch (header->kind) {
    case BulkHeader::Kind::kDelta:
      if (!restorer_.apply(body)) return false;
      // Before the first checkpoint the guest has never run, and there is nothing to keep whole.
      if (checkpoint_ == 1) restorer_.install();
      return true;
    case BulkHeader::Kind::kProof:
      if (!proof_) return true;
      if (header->offset != proof_bytes_ || body.size() > proof_->bytes().size() - proof_bytes_) {
        return false;
      }
      std::ranges::copy(body, &proof_->bytes()[proof_bytes_]);
      proof_bytes_ += body.size();
      return true;
    case BulkHeader::Kind::kEnd:
      arrived_ = true;
      tell(replica::ImageEvent::kArrived, checkpoint_);
      return true;
  }
  return false;
}

void Receiver::review() {
  // In periodic mode the guest stays parked, so nothing else would show that it can't take over.
  if (setup_.image.guest_is_stopped()) throw GuestGone{};
  reviewed_at_ = Clock::now();
  setup_.image.take_written(pages_);
  restorer_.review(pages_);
}

void Receiver::install() {
  restorer_.install();
  if (size_t bytes = std::exchange(proof_bytes_, 0); bytes != 0) {
    Bytes live = setup_.image.image().live;
    size_t same = std::ranges::mismatch(live.first(bytes), proof_->bytes()).in1 - live.begin();
    ++(same == bytes ? verdicts_.equal : verdicts_.different);
    if (same != bytes) {
      spdlog::error("After checkpoint {} the images differ at offset {:#x}.", checkpoint_, same);
    }
  }
  stale_bytes_.store(0, std::memory_order_relaxed);
  arrived_ = reviewed_while_parked_ = false;
  tell(replica::ImageEvent::kInstalled, checkpoint_++);
}

}  // namespace abreast::mirror
