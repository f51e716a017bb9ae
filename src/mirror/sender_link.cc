// The sender's end of the link: what it has queued leaves here, and the backup's answers come in.
#include <poll.h>

#include "mirror/sender.h"

namespace abreast::mirror {

using Kind = BulkHeader::Kind;

constexpr double kPagesRemembered = 2048;
constexpr Duration kLookForRoomEvery = 200us;

void Sender::answer_wants() {
  while (auto message = awaits_answer() ? receive() : std::nullopt) {
    if (message->first.kind == Kind::kCaughtUp) {
      if (message->first.checkpoint == checkpoint_) backup_is_behind_ = false;
      continue;
    }
    if (unanswered_.empty()) throw Error(kNonsense);
    memory::Image image = setup_.image.image();
    PageList wanted;
    Reader reader(message->second);
    while (auto page = reader.take<memory::PageNumber>()) wanted.push_back(*page);
    auto offered = static_cast<double>(unanswered_.front());
    if (message->first.kind != Kind::kWants || wanted.size() > unanswered_.front() ||
        std::ranges::any_of(wanted, [&](size_t page) { return page >= image.pages(); })) {
      throw Error(kNonsense);
    }
    unanswered_.pop_front();
    wanted_share_ +=
        (static_cast<double>(wanted.size()) - wanted_share_ * offered) / kPagesRemembered;
    if (wanted.empty()) continue;
    body_.clear();
    memory::append_replacements(image, wanted, body_);
    send(Kind::kFill, body_);
  }
}

void Sender::drain_to(size_t unsent_bytes, size_t unanswered_offers) {
  net::TlsStream& bulk = setup_.bulk;
  for (;;) {
    check_stopping();
    answer_wants();
    bool sent_any = flush();
    size_t unsent = bulk.unsent_bytes() + lanes_.unsent_bytes();
    if (unsent <= unsent_bytes && unanswered_.size() <= unanswered_offers) return;
    if (!window_ || unsent == 0) {
      wait(Time::max(), (bulk.wants_write() ? POLLOUT : 0) | (unanswered_.empty() ? 0 : POLLIN));
    } else if (!sent_any) {
      std::this_thread::sleep_for(kLookForRoomEvery);
    }
  }
}

bool Sender::flush() {
  net::TlsStream& bulk = setup_.bulk;
  const uint64_t before_bytes = sent_bytes();
  if (!window_) {
    bulk.flush();
    lanes_.flush();
  } else if (Time now = Clock::now(); !giving_way_ || now >= sent_at_ + window_->rest()) {
    // Each has a share of its own, since the joiner may read none of the others until it has come.
    size_t sharers = std::max<size_t>(lanes_.count_wanting_write() + bulk.wants_write(), 1);
    size_t share_bytes = window_->size_bytes(now, before_bytes) / sharers;
    bulk.flush_within(share_bytes);
    lanes_.flush_each_within(share_bytes);
    if (sent_bytes() != before_bytes) sent_at_ = now;
  }
  if (bulk.broken()) throw Error(bulk.broken_reason());
  return sent_bytes() != before_bytes;
}

}  // namespace abreast::mirror
