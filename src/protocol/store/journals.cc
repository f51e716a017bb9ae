#include "protocol/store/journals.h"

#include <utility>

namespace abreast::store {
namespace {

using Kind = JobQueue::Job::Kind;

constexpr Duration kTendEvery = 1ms;
constexpr Duration kLookForSessionEvery = 2ms;
// With storage the disk is the way back, and the shadow only a quicker one.
constexpr uint64_t kMostOldBytesBesideStore = 256 << 20;

}  // namespace

Journals::Journals(Keeping& keeping, checkpoint::Tracker& tracker)
    : keeping_(keeping), tracker_(tracker) {
  std::optional<Keeping::LeftShadow> left = keeping.take_left_shadow();
  forget_shadow();
  tracker.set_sink(this);
  if (!left) return;
  trail_ = std::move(left->trail);
  tracker.shadow_log().begin(0, left->extents);
  tend_trail();
}

void Journals::leave_shadow() {
  break_off(false);
  if (own_ || trail_.way_back().empty()) return keeping_.publish_trail({}, std::nullopt);
  keeping_.leave_shadow({std::exchange(trail_, {}), tracker_.shadow_log().extents()});
}

void Journals::forget_shadow() {
  if (Store* store = keeping_.store()) own_.emplace(*store, tracker_.image().shadow);
  tail_.reset();
  trail_ = {};
  knows_shadow_ = false;
  keeping_.forget_pins();
  sender_.set_kept("", std::nullopt);
  tend_trail();
}

std::optional<Trail::Return> Journals::go_back(const Reach& reach) {
  tend_trail();
  tail_.reset();
  std::optional<Trail::Return> back = trail_.go_back(reach, tracker_.image().shadow);
  tend_trail();
  return back;
}

// The next manifest may tell only of changes, and neither log has had this table.
void Journals::on_loaded(Loaded loaded) {
  knows_shadow_ = true;
  last_mark_is_described_ = false;
  tail_.reset();
  keeping_.forget_pins();
  sender_.set_kept(loaded.keeper, loaded.commit);
  trail_.begin(loaded.commit, std::move(loaded.anchor));
  tend_trail();
  Manifest manifest{.description = std::move(loaded.description), .is_left_out = true};
  manifest.replace_table(loaded.connections);
  loaded.keeper.empty() ? sender_.describe(std::move(manifest))
                        : keeping_.describe_checkpoint(manifest);
  keeping_.keep_loaded_connections(std::move(loaded.connections));
}

void Journals::break_off(bool is_fed) {
  trail_.break_off();
  if (is_fed) trail_.forget_before_break();
  tend_trail();
}

// A tail must fit shadows that it has never seen, so it names the lines that have become zeros.
void Journals::keep_only(const checkpoint::Extents& extents) {
  knows_shadow_ = true;
  if (own_) own_->keep_only(extents);
  tail_.reset();
}

void Journals::note(checkpoint::PageNumber page, checkpoint::LineMask lines,
                    std::span<const checkpoint::WordMask> words) {
  if (own_) own_->note(page, lines, words);
  if (tail_) tail_->note(page, lines, words);
}

// The keeper goes first, since it is further away.
void Journals::commit() {
  const std::optional<Position> before = trail_.last_mark();
  const std::optional<Mark> mark = sender_.post_manifests();
  last_mark_is_described_ = mark.has_value();
  if (mark) {
    trail_.mark(mark->position, mark->stamp_ns);
    if (tail_ && before && !before->leads_to(mark->position))
      sender_.post({.kind = Kind::kPass, .log = tail_log_, .reach = Reach::only(*before)});
  }
  follow_sender();
  if (mark && tail_) tail_->commit_described();
  if (own_) own_->commit();
  tend_at_ = {};
  tend_trail();
}

bool Journals::holds_shadow() const {
  return (own_ && own_->holds_shadow()) || (tail_ && tail_->holds_shadow());
}

Time Journals::step(Time now) {
  follow_sender();
  if (now >= tend_at_) {
    tend_at_ = now + kTendEvery;
    tend_trail();
    tend_tail();
  }
  Time next = own_ ? own_->step(now) : Time::max();
  if (tail_) next = std::min(next, tail_->step(now));
  return sender_.is_wanted() ? std::min(next, now + kLookForSessionEvery) : next;
}

void Journals::follow_sender() {
  const uint64_t log = knows_shadow_ ? sender_.open_log() : 0;
  if (tail_ && log == tail_log_) return;
  tail_.reset();
  if (log != 0) begin_tail(log);
}

// The least that the keeper may lack is offered first. If its log doesn't fit that, it says so.
void Journals::begin_tail(uint64_t log) {
  tend_trail();
  const TailSender::Known known = sender_.known();
  if (trail_.last_mark() && trail_.last_mark()->restoration != known.restoration) break_off(false);
  std::optional<Trail::Changes> changes;
  if (!known.has_no_fit && (known.kept || !trail_.bytes_since_anchor()))
    changes = trail_.since(known.kept.value_or(Position{}));
  const bool is_anchored = !changes;
  if (is_anchored) changes = trail_.since_anchor();
  if (changes)
    sender_.post({.kind = Kind::kBeginTail,
                  .log = log,
                  .reach = changes->reach,
                  .reach_is_anchored = is_anchored});
  tail_.emplace(sender_, tracker_.image().shadow)
      .begin_tail(log, tracker_.shadow_log().extents(), changes ? &changes->lines : nullptr);
  tail_log_ = log;
  has_heard_keeper_ = false;
  first_tail_bytes_ = 0;
  tend_at_ = {};
}

void Journals::tend_tail() {
  if (tail_) {
    keeping_.publish_image_bytes(tail_->image_bytes());
    const TailSender::Known known = sender_.known();
    if (known.progress && !std::exchange(has_heard_keeper_, true))
      tail_->add_log_bytes(known.progress->began_with_bytes);
    // Clients are waiting for the first commit.
    if (known.progress && known.progress->kept != Position{}) {
      fit_tail_in_room(*known.progress);
      tail_->want_base(known.grows && known.progress->began_whole == 0 &&
                       known.progress->kept_is_whole == 0);
    }
    if (tail_->lacks_commit() && last_mark_is_described_ && trail_.is_at_mark())
      tail_->commit_described();
  }
  const bool wants = tail_ && tail_->lacks_commit();
  const bool wanted = std::exchange(wants_checkpoint_, wants);
  if (wants || wanted) sender_.set_wants_checkpoint(wants);
  if (wants && !wanted) keeping_.wake_node();
}

// A keeper that is full can give nothing up, and a whole log can't become a tail again. So a tail
// grows only where there is room for good. Otherwise it is begun anew, with each line once, while
// that still fits beside it.
void Journals::fit_tail_in_room(const Progress& progress) {
  Journal& tail = tail_.value();
  const bool stays_tail = progress.began_whole == 0 && progress.kept_is_whole == 0 &&
                          !tail.writes_base() && !tail.lacks_commit() &&
                          tail.most_whole_bytes() > progress.room_bytes;
  tail.forbid_base(stays_tail);
  sender_.set_lack_of_room(stays_tail ? tail.most_whole_bytes() : 0);
  if (first_tail_bytes_ == 0) first_tail_bytes_ = tail.log_bytes() - progress.began_with_bytes;
  if (stays_tail && tail.log_bytes() > std::max(progress.room_bytes / 5 * 2, 2 * first_tail_bytes_))
    sender_.begin_anew();
}

void Journals::tend_trail() {
  const Keeping::Pins pins = keeping_.pins();
  if (std::exchange(lineage_, pins.lineage) != pins.lineage) trail_.forget_before_break();
  trail_.pin_anchor(pins.anchor);
  trail_.pin_cleared(pins.cleared);
  if (own_ && trail_.old_bytes() > kMostOldBytesBesideStore) trail_.drop_way_back();
  keeping_.publish_trail(trail_.way_back(), trail_.bytes_since_anchor());
}

}  // namespace abreast::store
