#include "protocol/store/keeper.h"

#include <fmt/core.h>

#include <utility>

#include "base/check.h"
#include "protocol/store/entries.h"
#include "protocol/store/promise_file.h"

namespace abreast::store {
namespace {

using Kind = KeeperHeader::Kind;

// Several senders' windows. Beyond it messages are lost, as on the way.
constexpr size_t kMostIncomingBytes = 128 << 20;
constexpr size_t kBytesInFetch = 2 << 20;
constexpr uint64_t kFramesOfFreeRoom = 4;
constexpr const char* kTrialFile = "trial";

}  // namespace

void Keeper::write_promise(Promise promise) {
  {
    const std::lock_guard lock(mutex_);
    wanted_promise_ = std::move(promise);
  }
  setup_.on_work();
}

void Keeper::discard(const Position& commit) {
  {
    const std::lock_guard lock(mutex_);
    if (published_.holding.is_empty() || published_.holding.last() > commit) return;
    wanted_discard_ = commit;
  }
  setup_.on_work();
}

void Keeper::deliver(const std::string& from, Buffer message) {
  {
    const std::lock_guard lock(mutex_);
    if (incoming_bytes_ > kMostIncomingBytes) return;
    incoming_bytes_ += message.size() + sizeof(Incoming);
    incoming_.push_back({from, std::move(message)});
  }
  setup_.on_work();
}

KeeperStatus Keeper::status() const {
  const std::lock_guard lock(mutex_);
  return published_;
}

// The description is a Holding without the commit itself, so that it seldom changes, and then the
// service's description, sealed. An empty one says that nothing is held.
Holding Keeper::holding_of(const Found& found) {
  if (found.condition != Condition::kWhole || found.description.empty()) return {};
  Reader reader(bytes_of_text(found.description));
  std::optional<Holding> holding = take_holding(reader);
  if (!holding) throw Unusable(Condition::kTooNew, "A later release wrote the keeper's log.");
  if (holding->is_whole) holding->reach.first = found.mark.position;
  holding->reach.extend(found.mark.position);
  holding->last_stamp_ns = found.mark.stamp_ns;
  return *holding;
}

Time Keeper::step(Time now) {
  try {
    if (!status_.is_open && now >= log_retry_at_) open(now);
    if (status_.is_open && keep_promise(now)) return now;
    if (status_.promise && !writer_ && !is_too_new_ && now >= log_retry_at_) {
      open_log(fence_.lineage);
      publish();
    }
    if (writer_ && ((unsynced_ && messages_before_sync_ == 0) ||
                    writer_->unsynced_bytes() >= setup_.tuning.max_unsynced_bytes)) {
      sync();
      return now;
    }
    if (writer_ && now >= log_retry_at_ && discard_if_asked()) return now;
    if (status_.is_open && now >= log_retry_at_ && !log_trouble_.empty() && !session_ &&
        !unsynced_ && !is_too_new_) {
      try_disk(now);
      return now;
    }
    if (const std::optional<Incoming> incoming = take_incoming()) {
      take(*incoming);
      return now;
    }
    answer();
  } catch (const Error& error) {
    fail(error, now);
    return now;
  }
  auto unless_past = [&](Time time) { return time > now ? time : Time::max(); };
  return std::min(unless_past(promise_retry_at_), unless_past(log_retry_at_));
}

void Keeper::open(Time now) {
  std::string damage;
  try {
    status_.promise = read_promise_file(setup_.promise_disk);
  } catch (const Unusable& error) {
    promise_is_damaged_ = true;
    is_too_new_ = error.condition == Condition::kTooNew;
    damage = error.what();
  }
  if (status_.promise) {
    fence_ = status_.promise->term;
    open_log(fence_.lineage);
  }
  if (!log_is_damaged_) log_trouble_ = damage;
  if (!log_trouble_.empty()) log_retry_at_ = now + setup_.tuning.retry_after;
  status_.is_open = true;
  publish();
}

void Keeper::open_log(uint64_t lineage) {
  Disk& disk = setup_.log_disk;
  log_is_damaged_ = true;  // unless it can be read
  kept_digest_.reset();
  for (const std::string& file : disk.list()) {
    const std::optional<SegmentName> name = SegmentName::parse(file);
    if (name && name->lineage != lineage) disk.remove(file);
  }
  Survey found = survey(disk, kOpenKey, lineage);
  try {
    status_.holding = holding_of(found.found);
  } catch (const Unusable& error) {
    found.found = {error.condition, error.what()};
  }
  const Position last = found.found.mark.position;
  if (const Term kept{lineage, last.restoration, last.epoch}; outranks(kept, fence_)) fence_ = kept;
  log_trouble_ = found.found.detail;
  log_is_damaged_ = !log_trouble_.empty();
  is_too_new_ = found.found.condition == Condition::kTooNew;
  if (is_too_new_) return;
  described_.description = found.found.description;
  writer_.emplace(disk, kOpenKey, described_, lineage, found, setup_.tuning.segment_bytes, true)
      .set_room(setup_.room_bytes);
}

// It goes ahead of all messages. A log that fails doesn't keep a seat from voting.
bool Keeper::keep_promise(Time now) {
  std::unique_lock lock(mutex_);
  if (!wanted_promise_ || now < promise_retry_at_ || is_too_new_) return false;
  const Promise promise = *wanted_promise_;
  lock.unlock();
  const bool is_new_lineage = !status_.promise || promise.term.lineage != fence_.lineage;
  if (unsynced_ && (is_new_lineage || outranks(promise.term, fence_))) {
    sync();
    return true;
  }
  try {
    write_promise_file(setup_.promise_disk, promise);
  } catch (const Error& error) {
    promise_trouble_ = error.what();
    promise_retry_at_ = now + setup_.tuning.retry_after;
    publish();
    return true;
  }
  if (is_new_lineage) {
    end_session(Verdict::kUnknown, "");
    writer_.reset();
    being_read_.reset();
    status_.holding = {};
    status_.stored_bytes = 0;
  }
  if (is_new_lineage || outranks(promise.term, fence_)) fence_ = promise.term;
  status_.promise = promise;
  promise_is_damaged_ = false;
  promise_trouble_.clear();
  lock.lock();
  if (wanted_promise_ == promise) wanted_promise_.reset();
  lock.unlock();
  // The log may be of this lineage already, if the last promise was damaged.
  if (is_new_lineage) open_log(fence_.lineage);
  // The seat has sworn anew, knowing what it lacks. A restart need not tell it again.
  if (log_is_damaged_ && writer_ && !session_ && !unsynced_) end_log();
  publish();
  return true;
}

// Nobody sends commits to a seat that has trouble, so it must find out by itself when that is over.
void Keeper::try_disk(Time now) {
  log_retry_at_ = now + setup_.tuning.retry_after;
  const uint64_t needed_bytes = std::min<uint64_t>(kFramesOfFreeRoom * setup_.tuning.frame_bytes,
                                                   setup_.room_bytes / kFramesOfFreeRoom);
  if (writer_ && writer_->segments_bytes() + needed_bytes > setup_.room_bytes) return;
  setup_.log_disk.list();
  setup_.log_disk.create(kTrialFile, Buffer(needed_bytes));
  setup_.log_disk.remove(kTrialFile);
  log_trouble_.clear();
  publish();
}

bool Keeper::discard_if_asked() {
  std::unique_lock lock(mutex_);
  const std::optional<Position> wanted = std::exchange(wanted_discard_, std::nullopt);
  lock.unlock();
  if (!wanted || unsynced_ || status_.holding.is_empty() || status_.holding.last() > *wanted)
    return false;
  end_log();
  return true;
}

// Removed files may come back after a loss of power, some and not others. So a commit ends the log.
void Keeper::end_log() {
  const Position last = status_.holding.last();
  end_session(Verdict::kUnknown, "");
  Writer& writer = writer_.value();
  writer.begin_base(false);
  writer.end_base();
  Buffer entries;
  commit({}, {}, entries, {last});
  writer.sync();
  writer.pin_cleared(last);
  sync();
}

// The commits that have come behind one sync share the next.
std::optional<Keeper::Incoming> Keeper::take_incoming() {
  const std::lock_guard lock(mutex_);
  if (incoming_.empty()) return std::nullopt;
  Incoming incoming = std::move(incoming_.front());
  incoming_.pop_front();
  incoming_bytes_ -= incoming.bytes.size() + sizeof(Incoming);
  auto is_commit = [](const Incoming& each) {
    return Reader(each.bytes).take<KeeperHeader>().value_or(KeeperHeader{}).kind == Kind::kCommit;
  };
  if (messages_before_sync_ > 0) {
    --messages_before_sync_;
  } else if (is_commit(incoming)) {
    messages_before_sync_ =
        incoming_.rend() - std::find_if(incoming_.rbegin(), incoming_.rend(), is_commit);
  }
  return incoming;
}

void Keeper::take(const Incoming& incoming) {
  Reader body(incoming.bytes);
  const std::optional<KeeperHeader> header = body.take<KeeperHeader>();
  if (!header) return;
  if (header->kind == Kind::kSurvey || header->kind == Kind::kFetch)
    return setup_.send(incoming.from, answer_reader(*header, body));

  const bool is_current =
      session_ && session_->id == header->session && session_->address == incoming.from;
  auto reject = [&](Verdict verdict, const std::string& sentence) {
    is_current ? end_session(verdict, sentence)
               : turn_away(incoming.from, header->session, verdict, sentence);
  };
  if (const auto reason = reason_to_refuse(header->term)) return reject(Verdict::kRefused, *reason);
  if (!writer_) return reject(Verdict::kFailing, log_trouble_);
  const bool begins = header->kind == Kind::kBegin;
  const bool follows =
      is_current && header->sequence == session_->taken_bytes && header->digest == session_->digest;
  if (begins ? is_current || header->sequence != 0 : !follows) return reject(Verdict::kUnknown, "");

  fence_ = header->term;
  if (begins) {
    sync();
    if (!is_remembered(header->term, body))
      return reject(Verdict::kForked, "It has a commit that this machine has forgotten.");
    end_session(Verdict::kUnknown, "");
    session_ = Session{.address = incoming.from,
                       .id = header->session,
                       .progress = {.room_bytes = setup_.room_bytes}};
  }
  Session& session = session_.value();
  session.taken_bytes += incoming.bytes.size();
  if (!begins) session.digest = digest_after(session.digest, incoming.bytes);
  if (begins && !begin_log(session, body)) return end_session(Verdict::kNoFit, "");
  if (!begins && !take_in_session(session, header->kind, body))
    return end_session(Verdict::kUnknown, "");
  if (begins || session.taken_bytes >= session.answered_bytes + setup_.tuning.frame_bytes) answer();
}

std::optional<std::string> Keeper::reason_to_refuse(const Term& term) const {
  if (!status_.promise || term.lineage != fence_.lineage) return "It has no seat in this service.";
  if (outranks(fence_, term)) return fmt::format("It has promised epoch {}.", fence_.epoch);
  return std::nullopt;
}

// An epoch has one primary. A later one has been elected with all that this seat holds.
bool Keeper::is_remembered(const Term& term, Reader beginning) const {
  const Position last = status_.holding.last();
  if (status_.holding.is_empty() || outranks(term, {term.lineage, last.restoration, last.epoch}))
    return true;
  beginning.take<Beginning>();
  take_holding(beginning);
  return SentCommits::take_rest(beginning).has(last, kept_digest_);
}

bool Keeper::begin_log(Session& session, Reader& body) {
  const std::optional<Beginning> how = body.take<Beginning>();
  const std::optional<Holding> offer = take_holding(body);
  if (!how || !offer) return false;
  Writer& writer = writer_.value();
  if (how == Beginning::kWhole) {
    writer.begin_base(false);
    session.progress.began_whole = 1;
    session.holding.is_whole = true;
    return true;
  }
  if (offer->is_empty()) return false;
  if (continue_log(session, offer->reach, how == Beginning::kAnchored)) return true;
  if (how != Beginning::kAnchored) return false;
  writer.begin_base(false);
  writer.end_base();
  session.holding.reach = offer->reach;
  return true;
}

// A tail that has filled half of the room without becoming whole is better begun anew.
bool Keeper::continue_log(Session& session, const Reach& reach, bool only_if_whole) {
  Writer& writer = writer_.value();
  Holding holding = status_.holding;
  if (holding.is_empty() || holding.last() < reach.first) return false;
  if (!holding.is_whole && (only_if_whole || writer.segments_bytes() > setup_.room_bytes / 2))
    return false;
  if (reach.has(holding.last())) {
    writer.resume();
  } else {
    const Survey earlier = survey_back(setup_.log_disk, kOpenKey, fence_.lineage, reach);
    holding = holding_of(earlier.found);
    if (holding.is_empty() || (only_if_whole && !holding.is_whole)) return false;
    writer.resume_from(earlier);
  }
  for (const Position& end : reach.ends) holding.reach.extend(end);
  session.holding = holding;
  session.progress.began_whole = holding.is_whole ? 1 : 0;
  session.progress.began_with_bytes = writer.log_bytes();
  return true;
}

bool Keeper::take_in_session(Session& session, Kind kind, Reader& body) {
  Writer& writer = writer_.value();
  switch (kind) {
    case Kind::kDescribe:
      session.description.assign(body.rest().begin(), body.rest().end());
      return true;
    case Kind::kEntries: {
      Buffer entries = sealed_entry(body.rest());
      writer.append(entries);
      return true;
    }
    case Kind::kCommit: {
      const std::optional<CommitNote> note = body.take<CommitNote>();
      if (!note || !writer.can_commit()) return false;
      const Position position = note->mark.position;
      Buffer entries = sealed_entry(body.rest());
      // A new primary's first commits may be earlier than the last that its predecessor sent.
      if (position < std::max(unsynced_.value_or(status_.holding).last(), session.holding.last())) {
        writer.append(entries);
        return true;
      }
      session.holding.reach.extend(position);
      if (session.holding.is_whole) session.holding.reach = Reach::only(position);
      session.holding.last_stamp_ns = note->mark.stamp_ns;
      commit(session.holding, session.description, entries, note->mark);
      unsynced_digest_ = session.digest;
      writer.pin_cleared(note->cleared);
      return true;
    }
    case Kind::kPass: {
      const std::optional<Position> passed = body.take<Position>();
      if (passed) session.holding.reach.extend(*passed);
      return passed.has_value();
    }
    case Kind::kBeginBase:
      if (!writer.can_commit()) return false;
      sync();
      writer.begin_base(true);
      return true;
    case Kind::kEndBase:
      if (!writer.writes_base()) return false;
      writer.end_base();
      session.holding.is_whole = true;
      return true;
    default:
      return kind == Kind::kPing;
  }
}

Buffer Keeper::sealed_entry(Bytes piece) const {
  if (writer_.value().segments_bytes() + piece.size() > setup_.room_bytes) {
    throw Error(
        fmt::format("The keeper's log has filled its room of {} MiB. See storage.keeper_mib.",
                    setup_.room_bytes >> 20));
  }
  Buffer entries;
  entries.reserve(piece.size() + kBlockBytes);
  append_entry(entries, Tag::kSealed, piece);
  return entries;
}

void Keeper::commit(const Holding& holding, Bytes description, Buffer& entries, const Mark& mark) {
  Buffer bytes;
  if (!holding.is_empty()) {
    Holding before = holding.is_whole ? Holding{.is_whole = true} : Holding{.reach = holding.reach};
    if (!before.is_empty()) before.reach.ends.pop_back();
    append_holding(bytes, before);
    append(bytes, description);
  }
  Writer& writer = writer_.value();
  if (std::string text(bytes.begin(), bytes.end()); text != described_.description) {
    described_.description = text;
    writer.describe({.description = std::move(text)});
  }
  writer.commit(entries, mark);
  unsynced_ = holding;
}

void Keeper::sync() {
  writer_.value().sync();
  if (!unsynced_) return;
  ABREAST_CHECK(unsynced_->is_empty() || unsynced_->last() >= status_.holding.last());
  status_.holding = *unsynced_;
  kept_digest_ = unsynced_digest_;
  unsynced_.reset();
  being_read_.reset();
  log_is_damaged_ = false;
  log_trouble_.clear();
  publish();
  if (!session_) return;
  session_->progress.kept = status_.holding.last();
  session_->progress.kept_is_whole = status_.holding.is_whole ? 1 : 0;
  session_->progress.kept_digest = unsynced_digest_;
  session_->answered_bytes = 0;
  answer();
}

void Keeper::answer() {
  if (!session_ || session_->answered_bytes == session_->taken_bytes) return;
  session_->answered_bytes = session_->taken_bytes;
  setup_.send(session_->address,
              make_message({Kind::kProgress, session_->id, session_->taken_bytes},
                           {bytes_of(session_->progress)}));
}

void Keeper::end_session(Verdict verdict, const std::string& sentence) {
  if (session_) turn_away(session_->address, session_->id, verdict, sentence);
  session_.reset();
}

void Keeper::turn_away(const std::string& address, uint64_t session, Verdict verdict,
                       const std::string& sentence) {
  setup_.send(address, make_message({Kind::kProgress, session},
                                    {bytes_of(Progress{verdict}), bytes_of_text(sentence)}));
}

void Keeper::fail(const Error& error, Time now) {
  log_trouble_ = error.what();
  log_retry_at_ = now + setup_.tuning.retry_after;
  unsynced_.reset();
  end_session(Verdict::kFailing, log_trouble_);
  try {
    if (writer_) writer_->abandon();
  } catch (const Error&) {  // What it could not remove, it tries to again with the next session.
  }
  publish();
}

Buffer Keeper::answer_reader(const KeeperHeader& header, Reader& body) {
  auto reply = [&](Kind kind) { return KeeperHeader{kind, header.session, header.sequence}; };
  const std::optional<Cursor> cursor = header.kind == Kind::kFetch ? body.take<Cursor>() : Cursor{};
  const std::optional<Holding> wanted = take_holding(body);
  try {
    // A machine whose disk is new has promised nothing, and so names no lineage.
    const bool is_ours = header.term.lineage == fence_.lineage || header.term.lineage == 0;
    if (!cursor || !wanted || !status_.promise || !is_ours)
      throw Error("It has no seat in this service.");
    if (!being_read_ || being_read_->first != wanted->reach)
      being_read_ = {wanted->reach,
                     survey_back(setup_.log_disk, kOpenKey, fence_.lineage, wanted->reach)};
    const Found& found = being_read_.value().second.found;
    const Holding holding = holding_of(found);
    if (holding.is_empty() || (wanted->is_whole && !holding.is_whole))
      throw Error("It does not have that commit.");
    if (header.kind == Kind::kFetch) return read_pieces(reply(Kind::kPieces), *cursor);
    Buffer message = make_message(reply(Kind::kFound), {bytes_of(found.mark)});
    append_holding(message, holding);
    Reader description(bytes_of_text(found.description));
    take_holding(description);
    append(message, description.rest());
    return message;
  } catch (const Error& error) {
    being_read_.reset();
    return make_message(reply(Kind::kNotFound), {bytes_of_text(error.what())});
  }
}

Buffer Keeper::read_pieces(KeeperHeader header, Cursor cursor) {
  const std::vector<Place>& chain = being_read_.value().second.chain;
  if (cursor.segment >= chain.size() || (cursor.log != Salt{} && cursor.log != chain.back().salt))
    throw Error("Its log has changed.");
  Buffer message = make_message(header, {bytes_of(cursor)});
  const Place& end = chain[cursor.segment];
  SegmentReader segment(setup_.log_disk, kOpenKey, {fence_.lineage, end.segment});
  cursor.offset = std::max<uint64_t>(cursor.offset, kBlockBytes);
  while (cursor.offset < end.offset && message.size() < kBytesInFetch) {
    const std::optional<SegmentReader::Frame> frame = segment.read(cursor.offset);
    if (!frame) throw segment.damage_at(cursor.offset);
    for (Reader entries(frame->body); !entries.done();) {
      if (const Entry entry = take_entry(entries); entry.tag == Tag::kSealed)
        append_entry(message, entry.tag, entry.value);
    }
    cursor.offset = frame->end;
  }
  if (cursor.offset >= end.offset) cursor = {.segment = cursor.segment + 1};
  cursor.log = chain.back().salt;
  cursor.done_bytes = cursor.offset;
  cursor.total_bytes = 0;
  for (size_t index = 0; index < chain.size(); ++index) {
    if (index < cursor.segment) cursor.done_bytes += chain[index].offset;
    cursor.total_bytes += chain[index].offset;
  }
  copy_bytes(bytes_of(cursor), &message[sizeof header]);
  return message;
}

void Keeper::publish() {
  if (writer_) {
    status_.written_bytes += writer_->take_written_bytes();
    status_.stored_bytes = writer_->stored_bytes();
  }
  status_.is_damaged = promise_is_damaged_ || log_is_damaged_;
  status_.trouble = promise_trouble_.empty() ? log_trouble_ : promise_trouble_;
  const std::lock_guard lock(mutex_);
  published_ = status_;
  ++changes_;
}

}  // namespace abreast::store
