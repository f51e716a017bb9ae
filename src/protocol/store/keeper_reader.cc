#include "protocol/store/keeper_reader.h"

#include <utility>

#include "protocol/store/entries.h"

namespace abreast::store {
namespace {

using Kind = KeeperHeader::Kind;

// It doubles, so that repeats don't fill a link that is slow.
constexpr Duration kLeastPatience = 100ms;
constexpr Duration kMostPatience = 2s;

template <typename T>
T sound(std::optional<T> value) {
  if (!value) throw Error("The keeper's answer made no sense.");
  return std::move(*value);
}

}  // namespace

void KeeperReader::begin(const std::string& address, uint64_t lineage, const Holding& wanted) {
  const std::lock_guard lock(mutex_);
  address_ = address;
  question_ = {.session = Reader(fresh_salt()).take<uint64_t>().value_or(0), .term = {lineage}};
  wanted_ = wanted;
  answer_.reset();
  ask_at_ = Time::min();
  patience_ = kLeastPatience;
  cursor_ = {};
  opener_.emplace(key_);
  entries_ = {};
  given_bytes_ = 0;
}

void KeeperReader::deliver(const KeeperHeader& header, Bytes body) {
  const std::lock_guard lock(mutex_);
  if (header.session == question_.session && header.sequence == question_.sequence)
    answer_.emplace(header.kind, Buffer(body.begin(), body.end()));
}

std::optional<Buffer> KeeperReader::take_answer(Kind question, Kind expected, Time now) {
  std::unique_lock lock(mutex_);
  if (auto answer = std::exchange(answer_, std::nullopt)) {
    auto& [kind, body] = *answer;
    ++question_.sequence;
    ask_at_ = Time::min();
    patience_ = kLeastPatience;
    if (kind == expected) return std::move(body);
    throw Error("The keeper at " + address_ + " can't give the commit. " +
                (kind == Kind::kNotFound ? std::string(body.begin(), body.end())
                                         : "Its answer made no sense."));
  }
  if (now < ask_at_) return std::nullopt;
  ask_at_ = now + std::exchange(patience_, std::min(2 * patience_, kMostPatience));
  question_.kind = question;
  Buffer message =
      make_message(question_, {question == Kind::kFetch ? bytes_of(cursor_) : Bytes{}});
  append_holding(message, wanted_);
  const std::string address = address_;
  lock.unlock();
  send_(address, std::move(message));
  return std::nullopt;
}

std::optional<KeeperReader::Commit> KeeperReader::poll_commit(Time now) {
  const std::optional<Buffer> answer = take_answer(Kind::kSurvey, Kind::kFound, now);
  if (!answer) return std::nullopt;
  Reader reader(*answer);
  const Mark mark = sound(reader.take<Mark>());
  const Holding holding = sound(take_holding(reader));
  Buffer description;
  Opener(key_).open_piece(reader.rest(), description);
  const std::lock_guard lock(mutex_);
  if (!wanted_.reach.has(mark.position)) sound<Mark>(std::nullopt);
  wanted_.reach = Reach::only(mark.position);
  return Commit{{Condition::kWhole, "", mark, {description.begin(), description.end()}}, holding};
}

std::optional<Bytes> KeeperReader::poll_entries(Time now) {
  const std::optional<Buffer> answer = take_answer(Kind::kFetch, Kind::kPieces, now);
  if (!answer) return std::nullopt;
  Reader reader(*answer);
  cursor_ = sound(reader.take<Cursor>());
  // The keeper reads the next while these are applied.
  if (!is_done()) take_answer(Kind::kFetch, Kind::kPieces, now);
  entries_.erase(entries_.begin(), entries_.begin() + static_cast<ptrdiff_t>(given_bytes_));
  while (!reader.done()) opener_.value().open_piece(take_entry(reader).value, entries_);
  given_bytes_ = whole_entries_bytes(entries_);
  return Bytes(entries_).first(given_bytes_);
}

}  // namespace abreast::store
