// What the sender sends, and when. How that leaves is in sender_link.cc.
#include "mirror/sender.h"

#include <poll.h>

#include "base/random.h"
#include "mirror/populator.h"
#include "net/sockets.h"

namespace abreast::mirror {
namespace {

using Kind = BulkHeader::Kind;
using memory::Pages;

constexpr size_t kMaxExtents = net::kMaxMessageBytes / 2 / sizeof(Extent);
constexpr size_t kPagesInMessage = 512;
constexpr size_t kMaxUnsentBytes = 1 << 20;
constexpr size_t kBytesWorthALane = 32 << 10;
constexpr size_t kMaxUnansweredOffers = 16;
// While offers mostly fail, one is tried now and then to see whether that has changed.
constexpr double kMaxWantedShare = 0.7;
constexpr size_t kPagesBetweenTrials = 4096;

// A cut waits until little is on its way, rounds of copying are short, and few pages are open.
constexpr size_t kMaxUndeliveredAtCut = 512 << 10;
constexpr Duration kMaxRoundAtCut = 5ms;
constexpr size_t kMaxBacklogAtCut = 1024;
constexpr Duration kOutrunAfter = 3s;
constexpr Duration kRoundOfOutrunLink = 500ms;
// Then it gives the guests a moment to close their pages, each of which would lengthen the pause.
constexpr Duration kMaxWaitForGuests = 800us;
constexpr Duration kCutComesWithin = 2ms;

// Between machines this close, the only queue is the sender's own, which its kernel keeps short. A
// window would just keep the two ends from working ahead of each other.
constexpr Duration kRoundTripOfNeighbours = 100us;
constexpr Duration kInsistEvery = 500ms;

template <typename Visit>
void for_each_part(Pages pages, Visit visit) {
  for (size_t done = 0; done < pages.size(); done += kPagesInMessage) {
    visit(pages.subspan(done, std::min(pages.size() - done, kPagesInMessage)));
  }
}

}  // namespace

Sender::Sender(Setup setup)
    : Worker(std::move(setup)), rhythm_(setup_.image), seed_(random_number()) {
  start([this] { run(); });
}

void Sender::run() {
  setup_.turned ? send(Kind::kExtents, {}, seed_) : copy_everything();
  for (bool at_cut = false;;) {
    Time due = at_cut ? Time::max() : rhythm_.due();
    if (auto command = next_command()) {
      at_cut = command->order == Order::kPrepare;
      at_cut ? prepare() : capture(command->checkpoint);
    } else if (Clock::now() >= due) {
      copy_ahead();
    } else {
      wait(due, unanswered_.empty() ? 0 : POLLIN);
      drain_to(0, kMaxUnansweredOffers);
    }
  }
}

// Nothing is tracked yet. This pass is long, and the guest would pay for every page that it wrote.
void Sender::copy_everything() {
  Duration round_trip = net::least_round_trip(setup_.bulk.fd());
  if (round_trip > kRoundTripOfNeighbours) window_.emplace(round_trip, Clock::now(), sent_bytes());
  memory::Image image = setup_.image.image();
  Extents extents = memory::merge_to_at_most(setup_.image.existing(), kMaxExtents);
  send(Kind::kExtents, bytes_of_all(extents), seed_);
  setup_.image.keep_shadow_only_in(extents);
  Populator populator(extents, [this](Extent piece) { setup_.image.populate_shadow(piece); });

  PageList everything;
  append_pages(extents, everything);
  fill_total_bytes_ = everything.size() * memory::kPageBytes;
  for_each_part(everything, [&](Pages part) {
    fill_done_bytes_ += part.size() * memory::kPageBytes;
    send_part(part, [&](memory::Share share, Handful& handful) {
      for (memory::PageNumber page : part) {
        if (!share.has(page)) continue;
        std::memcpy(image.shadow_page(page), image.live_page(page), memory::kPageBytes);
        handful.whole.push_back(page);
      }
    });
    drain_to(kMaxUnsentBytes, kMaxUnansweredOffers);
  });
  begin_tracking(extents);
}

// What was written before now is found by comparing every page that guest or shadow may have.
void Sender::begin_tracking(const Extents& copied) {
  PageList existing, in_shadow;
  append_pages(setup_.image.restart([this] { check_stopping(); }), existing);
  append_pages(copied, in_shadow);
  PageList either;
  std::ranges::set_union(existing, in_shadow, std::back_inserter(either));
  for_each_part(either, [&](Pages part) {
    send_changes(part, true);
    // Keeping up as we go leaves little to do at the end. It gets at most half of the time.
    if (Clock::now() >= rhythm_.due() && Clock::now() > rhythm_.taken_at() + 2 * last_round_) {
      copy_ahead();
      if (last_round_ > kRoundOfOutrunLink) complain();
    }
  });
}

// A copy that is giving way to clients is slow for no fault of the guest's.
void Sender::complain() {
  if (!giving_way_) tell(replica::ImageEvent::kOutrun, checkpoint_);
}

void Sender::copy_ahead() {
  Time began = Clock::now();
  setup_.image.take_some(pages_);
  rhythm_.took(pages_.size());
  send_changes(pages_, true);
  drain_to(0, kMaxUnansweredOffers);
  Duration before = std::exchange(last_round_, Clock::now() - began);
  // One long round may only mean that the joiner was slow to start.
  if (window_ && before > kInsistEvery && last_round_ > before) window_->insist();
}

void Sender::prepare() {
  TrackedImage& image = setup_.image;
  for (image.expect_cut(); image.cut_awaits_sweep(); copy_ahead()) wait(rhythm_.due(), 0);
  if (std::optional<Duration> period = image.period()) catch_up(*period);
  window_.reset();
  expect_more(kCutComesWithin);
  if (image.can_hurry_for_cut()) shrink_remainder();
  tell(replica::ImageEvent::kReadyToCut, checkpoint_);
}

void Sender::catch_up(Duration period) {
  TrackedImage& image = setup_.image;
  Time complain_at = Clock::now() + kOutrunAfter;
  Time insist_at = Clock::now() + kInsistEvery;
  while (last_round_ > period + kMaxRoundAtCut || image.backlog() > kMaxBacklogAtCut ||
         setup_.bulk.undelivered_bytes() + lanes_.undelivered_bytes() > kMaxUndeliveredAtCut) {
    if (image.backlog() > kMaxBacklogAtCut) image.sweep();
    wait(Clock::now() + kHurriedPeriod, 0);
    copy_ahead();
    if (window_ && Clock::now() >= insist_at) {
      window_->insist();
      insist_at += kInsistEvery;
    }
    if (Clock::now() < complain_at) continue;
    complain();
    complain_at = Clock::now() + kOutrunAfter;
  }
}

// Only the connections that differ wait for this, and everyone waits for whatever it leaves.
void Sender::shrink_remainder() {
  Time give_up = Clock::now() + kMaxWaitForGuests;
  auto copy_while = [&](auto condition) {
    for (copy_ahead(); condition() && Clock::now() < give_up; copy_ahead()) {
      wait(Clock::now() + kHurriedPeriod, awaits_answer() ? POLLIN : 0);
    }
  };
  send(Kind::kPrepare, {});
  setup_.bulk.flush();
  setup_.image.prepare_for_cut();
  copy_while([&] { return setup_.image.backlog() > kSmallBacklog; });
  send(Kind::kCaughtUp, {});
  backup_is_behind_ = true;
  copy_while([&] { return backup_is_behind_; });
}

void Sender::capture(uint64_t checkpoint) {
  backup_is_behind_ = false;  // so nothing is read beyond the last kWants, which a turn may follow
  setup_.image.take_all(pages_);
  rhythm_.took(pages_.size());
  send_changes(pages_, false);
  if (setup_.verify) send_proof();
  tell(replica::ImageEvent::kCaptured, checkpoint);
  send(Kind::kEnd, {});
  // The shadow must stay as it was at the cut, for as long as the backup may want a page of it.
  drain_to(0, 0);
  checkpoint_ = checkpoint + 1;
  if (checkpoint == 1) {
    wanted_share_ = 0;  // only now does the backup's guest start to compute
    fill_total_bytes_ = 0;
  }
  expect_more({});
}

void Sender::send_changes(Pages pages, bool paced) {
  for_each_part(pages, [&](Pages part) {
    check_stopping();
    send_part(part, [&](memory::Share share, Handful& handful) {
      memory::append_delta(setup_.image.image(), part, handful.delta, &handful.whole, share);
    });
    if (paced) drain_to(kMaxUnsentBytes, kMaxUnansweredOffers);
  });
}

void Sender::send_part(Pages part, const std::function<void(memory::Share, Handful&)>& gather) {
  memory::Image image = setup_.image.image();
  const bool offers_fail = wanted_share_ > kMaxWantedShare;
  const bool offering = !offers_fail || pages_since_offer_ >= kPagesBetweenTrials;
  crew_.run(part.size(), [&](memory::Share share) {
    Handful& handful = handfuls_[share.hand];
    gather(share, handful);
    offering ? memory::append_offers(image, handful.whole, seed_, handful.offers)
             : memory::append_replacements(image, handful.whole, handful.delta);
    handful.in_lane = share.hands > 1 && handful.delta.size() >= kBytesWorthALane;
    if (!handful.in_lane) return;
    lanes_.queue(share.hand, handful.delta);
    handful.delta.clear();
  });

  LaneSet lanes;
  for (size_t hand = 0; hand < handfuls_.size(); ++hand) {
    lanes[hand] = std::exchange(handfuls_[hand].in_lane, false);
  }
  static_assert(memory::Crew::kMaxHands == 4);
  auto send_all = [&](Kind kind, Buffer Handful::*bytes, uint64_t number) {
    auto& [a, b, c, d] = handfuls_;
    setup_.bulk.send({bytes_of(header(kind, number)), a.*bytes, b.*bytes, c.*bytes, d.*bytes});
  };
  auto any = [&](Buffer Handful::*bytes) {
    return !std::ranges::all_of(handfuls_, &Buffer::empty, bytes);
  };
  if (lanes.any() || any(&Handful::delta))
    send_all(Kind::kDelta, &Handful::delta, lanes.to_ulong());
  // A trial is not worth keeping everything behind it waiting for the backup's guest.
  if (any(&Handful::offers))
    send_all(Kind::kOffers, &Handful::offers, offers_fail ? 0 : setup_.image.finished_batch());
  size_t whole_pages = 0;
  for (Handful& handful : handfuls_) {
    whole_pages += handful.whole.size();
    handful.delta.clear();
    handful.offers.clear();
    handful.whole.clear();
  }
  pages_since_offer_ += whole_pages;
  if (!offering || whole_pages == 0) return;
  unanswered_.push_back(whole_pages);
  pages_since_offer_ = 0;
}

// Owes nothing to tracking or to the shadow, which are what it is there to check.
void Sender::send_proof() {
  for (auto [first, end] : setup_.image.existing()) {
    for (; first < end; first += kPagesInMessage) {
      Extent part{first, std::min<memory::PageNumber>(first + kPagesInMessage, end)};
      send(Kind::kProof, part.in(setup_.image.image().live), first);
      drain_to(kMaxUnsentBytes, kMaxUnansweredOffers);
    }
  }
}

}  // namespace abreast::mirror
