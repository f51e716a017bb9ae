#include "protocol/store/tail_sender.h"

#include <fmt/core.h>

#include <utility>

#include "protocol/store/entries.h"

namespace abreast::store {
namespace {

using Kind = KeeperHeader::Kind;
using State = KeptStatus::State;
using Verdict = Progress::Verdict;

// It shows the keeper that earlier messages were lost.
constexpr Duration kPingAfter = 25ms;
// A seat's own promise may be a moment behind its primary's first message.
constexpr Duration kAskAgainAfter = 20ms;
// Manifests that come while nothing is sent wake nobody.
constexpr Duration kTakeManifestsEvery = 200ms;

}  // namespace

void TailSender::start(const std::string& address, const Term& term) {
  {
    const std::lock_guard lock(mutex_);
    const bool is_same = is_wanted_ && address == address_ && term.lineage == term_.lineage &&
                         term.restoration == term_.restoration;
    if (term.lineage != term_.lineage) sent_ = {};
    const bool term_changes = std::exchange(term_, term) != term;
    if (is_same && (open_log_ != 0 || !term_changes)) return;
    address_ = address;
    if (std::exchange(kept_by_, address) != address) known_.kept.reset();
    known_.has_no_fit = false;
    needed_bytes_ = 0;
    status_ = {.state = State::kStarting};
    is_wanted_ = true;
    open_next_log();
  }
  on_work_();
}

void TailSender::stop() {
  const std::lock_guard lock(mutex_);
  if (!is_wanted_.exchange(false)) return;
  status_ = {};
  open_next_log();
}

void TailSender::open_next_log() {
  session_ = {};
  bytes_on_way_ = 0;
  pause_.reset();
  retry_at_ = Time::max();
  open_log_ = is_wanted_ && forked_in_ != term_ ? ++last_log_ : 0;
  ++changes_;
}

void TailSender::grow(bool grows) {
  const std::lock_guard lock(mutex_);
  known_.grows = grows;
}

void TailSender::pin_cleared(const Position& commit) {
  const std::lock_guard lock(mutex_);
  cleared_ = commit;
}

KeptStatus TailSender::status() const {
  const std::lock_guard lock(mutex_);
  KeptStatus status = status_;
  status.forked_in = forked_in_;
  if (const uint64_t needed = needed_bytes_; needed != 0 && status.state == State::kKeeping) {
    status.trouble = fmt::format(
        "It has no room for the whole state, which needs {} MiB. See storage.keeper_mib.",
        (needed >> 20) + 1);
  }
  return status;
}

TailSender::Known TailSender::known() const {
  const std::lock_guard lock(mutex_);
  Known known = known_;
  known.restoration = term_.restoration;
  known.progress = session_.progress;
  return known;
}

void TailSender::set_kept(const std::string& address, std::optional<Position> commit) {
  const std::lock_guard lock(mutex_);
  kept_by_ = is_wanted_ ? address_ : address;
  known_.kept = kept_by_ == address ? commit : std::nullopt;
  if (is_wanted_) status_ = {.state = State::kStarting};
  open_next_log();
}

void TailSender::set_wants_checkpoint(bool wants) {
  const std::lock_guard lock(mutex_);
  wants = wants && is_wanted_;
  if (std::exchange(status_.wants_checkpoint, wants) != wants) ++changes_;
}

void TailSender::begin_anew() {
  const std::lock_guard lock(mutex_);
  if (session_.log == 0) return;
  known_.has_no_fit = true;
  open_next_log();
}

void TailSender::deliver(const KeeperHeader& header, Bytes body) {
  Reader reader(body);
  const std::optional<Progress> progress = reader.take<Progress>();
  std::unique_lock lock(mutex_);
  if (!progress || session_.log == 0 || header.session != session_.id) return;
  ++changes_;
  if (progress->verdict == Verdict::kTaken) {
    if (header.sequence < session_.taken_bytes || header.sequence > session_.sent_bytes ||
        progress->kept > session_.last_commit ||
        (progress->kept != Position{} && !sent_.has(progress->kept, progress->kept_digest)))
      return;
    status_.delivered_bytes +=
        header.sequence - std::exchange(session_.taken_bytes, header.sequence);
    bytes_on_way_ = session_.sent_bytes - session_.taken_bytes;
    session_.progress = progress;
    // A disk that is full takes a session's first message, and no more.
    if (status_.state != State::kFailing || progress->kept != Position{}) {
      status_.state = State::kKeeping;
      status_.trouble.clear();
    }
    if (progress->kept == Position{}) return;
    sent_.note_confirmed(progress->kept);
    known_.has_no_fit = false;
    known_.kept = status_.kept = progress->kept;
    status_.is_whole = progress->kept_is_whole != 0;
    return;
  }
  if (progress->verdict == Verdict::kForked) forked_in_ = term_;
  open_next_log();
  if (progress->verdict == Verdict::kNoFit) known_.has_no_fit = true;
  if (progress->verdict != Verdict::kRefused && progress->verdict != Verdict::kFailing) return;
  const bool is_refused = progress->verdict == Verdict::kRefused;
  status_.state = is_refused ? State::kRefused : State::kFailing;
  status_.trouble.assign(reader.rest().begin(), reader.rest().end());
  status_.wants_checkpoint = false;
  open_log_ = 0;
  pause_ = is_refused ? kAskAgainAfter : tuning_.retry_after;
  lock.unlock();
  on_work_();
}

Time TailSender::step(Time now) {
  std::optional<Job> job = take_job();
  if (!job) return keep_in_touch(now);
  run(*job);
  if (std::exchange(has_sent_, false)) ping_at_ = now + kPingAfter;
  return now;
}

Time TailSender::keep_in_touch(Time now) {
  std::unique_lock lock(mutex_);
  if (pause_) retry_at_ = now + *pause_;
  pause_.reset();
  if (now >= retry_at_) open_next_log();
  const Time next = std::min(retry_at_, now + kTakeManifestsEvery);
  const bool awaits_answer = session_.taken_bytes < session_.sent_bytes ||
                             session_.progress.value_or(Progress{}).kept < session_.last_commit;
  lock.unlock();
  if (!awaits_answer) return next;
  if (now >= ping_at_) {
    send(make_message({Kind::kPing}));
    ping_at_ = now + kPingAfter;
  }
  return std::min(next, ping_at_);
}

void TailSender::run(Job& job) {
  if (job.kind == Job::Kind::kDescribe) next_ = job.manifest.mark;
  if (job.kind == Job::Kind::kBeginLog || job.kind == Job::Kind::kBeginTail)
    return begin_session(job);
  if (sending_log_ == 0 || sending_log_ != open_log_) return;
  if (job.kind == Job::Kind::kDescribe) {
    append_manifest(unsent_, job.manifest);
    if (job.manifest.description) send_description();
  }
  if (job.log != sending_log_) return;
  switch (job.kind) {
    case Job::Kind::kAppend:
      return send_entries(job.entries, std::nullopt);
    case Job::Kind::kCommit: {
      std::unique_lock lock(mutex_);
      if (session_.log == sending_log_) session_.last_commit = next_.position;
      const CommitNote note{next_, cleared_};
      lock.unlock();
      append_entry(unsent_, Tag::kCommit, bytes_of(Commit{next_}));
      return send_entries(job.entries, note);
    }
    case Job::Kind::kPass:
      return send(make_message({Kind::kPass}, {bytes_of(job.reach.last())}));
    case Job::Kind::kBeginBase:
      append_connections(unsent_, described_.connections);
      return send(make_message({Kind::kBeginBase}));
    case Job::Kind::kEndBase:
      return send(make_message({Kind::kEndBase}));
    default:
      return;
  }
}

// The keeper's log may end with any table, so each session brings a whole one.
void TailSender::begin_session(const Job& job) {
  const Beginning how = job.kind == Job::Kind::kBeginLog ? Beginning::kWhole
                        : job.reach_is_anchored          ? Beginning::kAnchored
                                                         : Beginning::kContinue;
  Buffer message = make_message({Kind::kBegin}, {bytes_of(how)});
  append_holding(message, {.reach = job.reach});
  {
    const std::lock_guard lock(mutex_);
    if (job.log != open_log_) return;
    session_ = {.log = job.log,
                .id = Reader(fresh_salt()).take<uint64_t>().value_or(0),
                .address = address_};
    sent_.append_to(message);
  }
  sending_log_ = job.log;
  sealer_.emplace(key_);
  send(std::move(message));
  send_description();
  unsent_.clear();
  append_connections(unsent_, described_.connections);
}

void TailSender::send_description() {
  Buffer message = make_message({Kind::kDescribe});
  Sealer(key_).append_piece(bytes_of_text(described_.description), message);
  send(std::move(message));
}

void TailSender::send_entries(Buffer& entries, const std::optional<CommitNote>& commit) {
  append(entries, unsent_);
  unsent_.clear();
  Bytes left = entries;
  do {
    const Bytes body = left.first(std::min(left.size(), kMaxPieceBytes));
    left = left.subspan(body.size());
    Buffer message = commit && left.empty() ? make_message({Kind::kCommit}, {bytes_of(*commit)})
                                            : make_message({Kind::kEntries});
    sealer_.value().append_piece(body, message);
    send(std::move(message));
  } while (!left.empty());
}

// Fills in all of its header but the kind.
void TailSender::send(Buffer message) {
  KeeperHeader header = Reader(message).take<KeeperHeader>().value_or(KeeperHeader{});
  std::unique_lock lock(mutex_);
  if (session_.log != sending_log_) return;
  header = {header.kind, session_.id, session_.sent_bytes, term_, session_.digest};
  session_.sent_bytes += message.size();
  if (header.kind != Kind::kBegin) session_.digest = digest_after(session_.digest, message);
  if (header.kind == Kind::kCommit) sent_.add({session_.last_commit, session_.digest});
  bytes_on_way_ = session_.sent_bytes - session_.taken_bytes;
  const std::string address = session_.address;
  lock.unlock();
  copy_bytes(bytes_of(header), message.data());
  has_sent_ = true;
  send_(address, std::move(message));
}

}  // namespace abreast::store
