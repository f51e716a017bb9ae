#include "mirror/receiver.h"

#include <poll.h>

namespace abreast::mirror {

using Kind = BulkHeader::Kind;

constexpr Duration kCutComesWithin = 3ms;
constexpr Duration kCheckGuestEvery = 100ms;
constexpr int kMaxStoppedChecks = 5;

Receiver::Receiver(Setup setup, Verdicts& verdicts)
    : Worker(std::move(setup)), rhythm_(setup_.image) {
  if (setup_.verify) verifier_.emplace(setup_.image, verdicts);
  start([this] { run(); });
}

void Receiver::run() {
  if (!setup_.turned) own_extents_ = setup_.image.restart([this] { check_stopping(); });
  for (;;) {
    check_stopping();
    stale_bytes_.store(restorer_.stale_bytes(), std::memory_order_relaxed);
    Time due = rhythm_.due();
    if (rhythm_.taken_at() < hurry_until_) due = rhythm_.taken_at() + kHurriedPeriod;
    if (reviewed_while_parked_) due = Time::max();
    check_guest_can_run();
    if (auto command = next_command()) {
      if (!std::exchange(reviewed_while_parked_, true)) review(true);
      if (command->order == Order::kInstall) install();
    } else if (Clock::now() >= due) {
      review(false);
      listen();  // however long reviews take, they mustn't keep the deltas waiting
    } else if (!listen()) {
      bool listening = !arrived() && !failed_ && !delta_start_ && !offers_;
      if (offers_) due = std::min(due, Clock::now() + kHurriedPeriod);
      wait(std::min(due, guest_checked_at_ + kCheckGuestEvery),
           listening ? POLLIN | (setup_.bulk.wants_write() ? POLLOUT : 0) : 0);
    }
  }
}

// A failure leaves the thread running, because an install that was ordered must still happen.
bool Receiver::listen() {
  if (arrived() || failed_) return false;
  try {
    if (answer_owed_ && setup_.image.backlog() <= kSmallBacklog) {
      answer_owed_ = false;
      send(Kind::kCaughtUp, {});
    }
    setup_.bulk.flush();
    if (!delta_start_ && !offers_) {
      auto message = receive();
      if (!message) return false;
      if (!take(message->first, message->second)) throw Error(kNonsense);
      if (checkpoint_ == 1) fill_done_bytes_ = message->first.fill_done_bytes;
    }
    if (delta_start_ && !finish_delta()) return false;
    if (offers_ && !answer_offers()) return false;
    // Before the first checkpoint the guest has never run, and there is nothing to keep whole.
    if (checkpoint_ == 1) restorer_.install();
    if (arrived()) tell(replica::ImageEvent::kArrived, checkpoint_);
  } catch (const Error& error) {
    failed_ = true;
    offers_.reset();
    lanes_.await({});
    tell_failure(error.what());
  }
  return true;
}

bool Receiver::take(const BulkHeader& header, Bytes body) {
  if (!seed_) return header.kind == Kind::kExtents && take_extents(body, header.number);
  if (header.kind == Kind::kFill) return fills_owed_-- > 0 && restorer_.apply({body});
  if (ended_) return false;
  switch (header.kind) {
    case Kind::kDelta:
      lanes_.await(header.number);
      delta_start_ = body;
      return true;
    case Kind::kOffers:
      offers_ = body;
      offered_after_batch_ = setup_.backup_runs && checkpoint_ > 1 ? header.number : 0;
      return true;
    case Kind::kPrepare:
      expect_more(kCutComesWithin);
      setup_.image.prepare_for_cut();
      if (setup_.image.follows_writes()) hurry_until_ = Clock::now() + kCutComesWithin;
      return true;
    case Kind::kCaughtUp:
      answer_owed_ = true;
      return true;
    case Kind::kProof:
      return !verifier_ || verifier_->take(header.number, body);
    case Kind::kEnd:
      ended_ = true;
      return true;
    default:
      return false;
  }
}

bool Receiver::finish_delta() {
  std::optional<std::vector<Bytes>> parts = lanes_.receive();
  if (!parts) return false;
  parts->push_back(std::exchange(delta_start_, std::nullopt).value_or(Bytes{}));
  if (!restorer_.apply(*parts)) throw Error(kNonsense);
  return true;
}

bool Receiver::take_extents(Bytes body, uint64_t seed) {
  memory::Image image = setup_.image.image();
  Extents extents;
  for (Reader reader(body); !reader.done();) {
    auto extent = reader.take<Extent>();
    if (!extent || extent->first >= extent->end || extent->end > image.pages() ||
        (!extents.empty() && extent->first < extents.back().end)) {
      return false;
    }
    extents.push_back(*extent);
    fill_total_bytes_ += uint64_t{extent->end - extent->first} * memory::kPageBytes;
  }
  seed_ = seed;
  if (setup_.turned) return extents.empty();
  // Each page within them will be offered or replaced. All the rest must become zeros.
  setup_.image.keep_shadow_only_in(extents);
  populator_.emplace(extents, [this](Extent piece) {
    setup_.image.populate_shadow(piece);
    setup_.image.populate_guest(piece);
  });
  pages_.clear();
  append_pages(own_extents_, pages_);
  restorer_.review(pages_);
  return true;
}

bool Receiver::answer_offers() {
  if (setup_.image.finished_batch() < offered_after_batch_) return false;
  Bytes body = std::exchange(offers_, std::nullopt).value_or(Bytes{});
  std::optional<PageList> wanted = restorer_.accept(body, seed_.value_or(0));
  if (!wanted) throw Error(kNonsense);
  fills_owed_ += wanted->empty() ? 0 : 1;
  send(Kind::kWants, bytes_of_all(*wanted));
  setup_.bulk.flush();
  return true;
}

// In periodic mode the guest stays parked, so nothing else would show that it can't take over.
void Receiver::check_guest_can_run() {
  Time now = Clock::now();
  if (now < guest_checked_at_ + kCheckGuestEvery) return;
  guest_checked_at_ = now;
  stopped_checks_ = setup_.image.guest_is_stopped() ? stopped_checks_ + 1 : 0;
  if (stopped_checks_ > kMaxStoppedChecks) throw GuestGone{};
}

void Receiver::review(bool all) {
  all ? setup_.image.take_all(pages_) : setup_.image.take_some(pages_);
  if (all) setup_.image.sweep();  // the guest is parked, and has nothing better to do
  rhythm_.took(pages_.size());
  restorer_.review(pages_);
}

void Receiver::install() {
  restorer_.install();
  if (verifier_) verifier_->judge(checkpoint_);
  stale_bytes_.store(0, std::memory_order_relaxed);
  ended_ = reviewed_while_parked_ = answer_owed_ = false;
  hurry_until_ = {};
  if (checkpoint_ == 1) fill_total_bytes_ = 0;
  tell(replica::ImageEvent::kInstalled, checkpoint_++);
  expect_more({});
}

}  // namespace abreast::mirror
