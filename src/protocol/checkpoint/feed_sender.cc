#include "protocol/checkpoint/feed_sender.h"

#include <algorithm>

#include "base/error.h"

namespace abreast::checkpoint {
namespace {

// A step takes a fraction of a millisecond, since a switchover waits for the one under way.
constexpr size_t kPagesInOffer = 64;
constexpr size_t kLineBytesInMessage = 64 << 10;
constexpr size_t kBlocksInStep = 64;
constexpr size_t kMaxUnansweredOffers = 32;
// A spare that has lacked so many pages in a row is probably empty, and is sent as many unasked.
constexpr size_t kMissesOfEmptySpare = 4096;
constexpr size_t kMaxUnsentBytes = 128 << 10;
constexpr size_t kCompressFromBytes = 512;

// A join is sent whole pages for all that changed since the last round. Longer rounds would make
// that more, and save only the lines that change twice in one.
constexpr Duration kRoundEvery = 100ms;
constexpr Duration kHurriedRoundEvery = 4ms;
// Nobody waits for a feed, so it keeps far less in the network's queue than a resync does. But on
// a busy machine its thread wakes a millisecond or two late, and then sends only the least window.
constexpr ResyncWindow::Allowance kAllowance{250us, 128 << 10};
constexpr Duration kLookForRoomEvery = 200us;
constexpr Duration kLookWhileThrottledEvery = 10ms;

}  // namespace

FeedSender::FeedSender(Setup setup, const PageHashKey& key)
    : ImageEndpoint(std::move(setup)), key_(key) {}

FeedSender::Wait FeedSender::step(Time now) {
  if (state_ == State::kFailed) return kUntilOrdered;
  try {
    return work(now);
  } catch (const Error& error) {
    state_ = State::kFailed;
    tell_failure(error.what());
    return kUntilOrdered;
  }
}

bool FeedSender::spare_is_warm(Time now) const {
  return state_ != State::kFailed && now < confirmed_as_of_ + kWarmWithin;
}

FeedSender::Wait FeedSender::work(Time now) {
  heard_at_ = std::min(heard_at_, now);
  read_answers(now);
  if (now > heard_at_ + kFeedSilenceLimit) throw Error("it was silent");
  if (state_ == State::kAwaitingSpare) return {now + kRoundEvery, true};

  if (!window_) window_.emplace(link_.least_round_trip(), now, link_.sent_bytes(), kAllowance);
  // The spare's receiver takes nothing before the extents.
  if (state_ != State::kSurveying && !unconfirmed_as_of_ && now > pinged_at_ + kFeedPingEvery)
    ping(now, Time::min());
  const bool is_neighbour = link_.least_round_trip() <= kRoundTripOfNeighbours;
  link_.flush(is_neighbour ? std::nullopt
                           : std::optional(window_->size_bytes(now, link_.sent_bytes())));
  const Wait for_spare{now + (link_.unsent_bytes() > 0 ? kLookForRoomEvery : kRoundEvery), true,
                       is_neighbour};
  if (link_.unsent_bytes() > kMaxUnsentBytes) return for_spare;

  if (state_ == State::kSurveying) {
    survey_block();
  } else if (pace_ == FeedPace::kStopped) {
    return {std::min(for_spare.until, now + kLookWhileThrottledEvery), true};
  } else if (!missed_.empty()) {
    send_whole(missed_.front(), Kind::kPages);
    missed_.pop_front();
  } else if (state_ == State::kOffering) {
    if (unanswered_.size() >= (offered_ < to_offer_.size() ? kMaxUnansweredOffers : 1))
      return for_spare;
    offer_part();
  } else if (state_ == State::kSendingLines && next_block_ < blocks_.size()) {
    send_lines();
  } else if (unconfirmed_as_of_) {
    return for_spare;
  } else if (state_ == State::kSendingLines) {
    send(Kind::kVersion, bytes_of(version_));
    ping(now, round_began_);
    state_ = State::kResting;
  } else if (now >= next_round()) {
    begin_round(now);
  } else {
    return {std::min(for_spare.until, next_round()), true};
  }
  return kNoWait;
}

Time FeedSender::next_round() const {
  return round_began_ + (pace_ == FeedPace::kHurried ? kHurriedRoundEvery : kRoundEvery);
}

void FeedSender::read_answers(Time now) {
  while (std::optional<Message> message = receive()) {
    heard_at_ = now;
    const Kind kind = message->header.kind;
    if (state_ == State::kAwaitingSpare) {
      require_of_peer(kind == Kind::kVersion);
      send(Kind::kFeedKey, key_, log_.settled().history);
      blocks_ = log_.blocks();
      state_ = State::kSurveying;
    } else if (kind == Kind::kCaughtUp) {
      require_of_peer(unconfirmed_as_of_.has_value());
      confirmed_as_of_ = std::max(confirmed_as_of_, unconfirmed_as_of_.value_or(Time::min()));
      unconfirmed_as_of_.reset();
    } else {
      require_of_peer(kind == Kind::kMisses && !unanswered_.empty());
      PageList pages = take_misses(message->body, unanswered_.front());
      missed_in_a_row_ = pages.size() == unanswered_.front() ? missed_in_a_row_ + pages.size() : 0;
      unanswered_.pop_front();
      if (!pages.empty()) missed_.push_back(std::move(pages));
    }
  }
}

// What has changed so far is forgotten before the page is first read, and not after.
void FeedSender::survey_block() {
  heard_at_ = Time::max();  // the spare has nothing to answer yet
  if (next_block_ == blocks_.size()) {
    send_extents(extents_);
    append_pages(std::exchange(extents_, {}), to_offer_);
    progress_.total_bytes = to_offer_.size() * kPageBytes;
    state_ = State::kOffering;
    return;
  }
  ShadowLog::Block& block = *blocks_[next_block_++];
  for (PageNumber index = 0; index < ShadowLog::Block::kPages; ++index) {
    const PageNumber page = block.first_page() + index;
    block.take_unfed(page);
    if (!block.has(page)) continue;
    if (!is_zeros(image_.shadow_page(page))) append_page(page, extents_);
  }
}

void FeedSender::offer_part() {
  if (offered_ == to_offer_.size()) {
    to_offer_ = {};
    progress_ = {};
    state_ = State::kResting;
    return;
  }
  const Pages part =
      Pages(to_offer_).subspan(offered_, std::min(to_offer_.size() - offered_, kPagesInOffer));
  offered_ += part.size();
  progress_.done_bytes = offered_ * kPageBytes;
  if (offered_ <= unhashed_until_) return send_whole(part, Kind::kDelta);
  if (missed_in_a_row_ >= kMissesOfEmptySpare) unhashed_until_ = offered_ + kMissesOfEmptySpare;
  PageHasher hash_of(key_);
  message_.clear();
  for (PageNumber page : part)
    append(message_, bytes_of(HashedPage{page, hash_of(snapshot(page, kAllLines))}));
  send(Kind::kHashes, message_);
  unanswered_.push_back(part.size());
}

// A link that has taken all so far is faster than the compressor.
void FeedSender::send_whole(Pages pages, Kind kind) {
  for (PageNumber page : pages) writer_.add_replacement(page, snapshot(page, kAllLines));
  send_delta(kind, link_.unsent_bytes() == 0 ? DeltaWriter::kNeverCompress : kCompressFromBytes);
}

// The version is read before the lines are, so the round covers every change up to it.
void FeedSender::begin_round(Time now) {
  const uint64_t before = std::exchange(version_, log_.settled()).position;
  blocks_ = version_.position == before ? std::vector<ShadowLog::Block*>{} : log_.blocks();
  next_block_ = next_in_block_ = 0;
  round_began_ = now;
  state_ = State::kSendingLines;
}

void FeedSender::send_lines() {
  const size_t end = std::min(next_block_ + kBlocksInStep, blocks_.size());
  while (next_block_ < end && writer_.size() < kLineBytesInMessage) {
    ShadowLog::Block& block = *blocks_[next_block_];
    const PageNumber page = block.first_page() + next_in_block_;
    if (const LineMask lines = block.take_unfed(page))
      writer_.add_lines(page, lines, snapshot(page, lines));
    next_in_block_ = (next_in_block_ + 1) % ShadowLog::Block::kPages;
    next_block_ += next_in_block_ == 0 ? 1 : 0;
  }
  if (writer_.size() >= (next_block_ < blocks_.size() ? kLineBytesInMessage : 1))
    send_delta(Kind::kDelta, kCompressFromBytes);
}

void FeedSender::send_delta(Kind kind, size_t compress_from_bytes) {
  message_.clear();
  writer_.finish(message_, compress_from_bytes);
  send(kind, message_);
}

void FeedSender::ping(Time now, Time copy_as_of) {
  send(Kind::kCaughtUp);
  unconfirmed_as_of_ = copy_as_of;
  pinged_at_ = now;
}

const uint8_t* FeedSender::snapshot(PageNumber page, LineMask lines) {
  copy_lines(page_.data(), image_.shadow_page(page), lines);
  return page_.data();
}

}  // namespace abreast::checkpoint
