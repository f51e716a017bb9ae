#include "protocol/store/keeper_messages.h"

#include <algorithm>

namespace abreast::store {
namespace {

struct PieceHeader {
  Salt salt{};
  uint64_t number = 0;
};

// Far more than are ever on their way. They fit a message.
constexpr size_t kMostSentCommits = 16 << 10;

}  // namespace

// FNV-1a.
uint64_t digest_after(uint64_t digest, Bytes message) {
  constexpr uint64_t kPrime = 0x100000001b3;
  const Bytes body = message.subspan(sizeof(KeeperHeader));
  for (const uint8_t byte : body.last(std::min(body.size(), kTagBytes)))
    digest = (digest ^ byte) * kPrime;
  return digest;
}

void SentCommits::add(const Commit& commit) {
  commits_.push_back(commit);
  if (commits_.size() <= kMostSentCommits) return;
  commits_.pop_front();
  known_before_ = std::max(known_before_, commits_.front().position);
}

void SentCommits::note_confirmed(const Position& position) {
  known_before_ = std::max(known_before_, position);
  while (!commits_.empty() && commits_.front().position < known_before_) commits_.pop_front();
}

bool SentCommits::has(const Position& position, std::optional<uint64_t> digest) const {
  return position < known_before_ || std::ranges::any_of(commits_, [&](const Commit& each) {
           return each.position == position && each.digest == digest.value_or(each.digest);
         });
}

void SentCommits::append_to(Buffer& message) const {
  append(message, bytes_of(known_before_));
  for (const Commit& each : commits_) append(message, bytes_of(each));
}

SentCommits SentCommits::take_rest(Reader& reader) {
  SentCommits sent;
  sent.known_before_ = reader.take<Position>().value_or(Position{});
  while (const std::optional<Commit> each = reader.take<Commit>()) sent.commits_.push_back(*each);
  return sent;
}

Buffer make_message(const KeeperHeader& header, std::initializer_list<Bytes> parts) {
  Buffer message;
  append(message, bytes_of(header));
  for (Bytes part : parts) append(message, part);
  return message;
}

Bytes bytes_of_text(const std::string& text) {
  return {reinterpret_cast<const uint8_t*>(text.data()), text.size()};
}

void Sealer::append_piece(Bytes body, Buffer& out) {
  const PieceHeader header{salt_, pieces_++};
  const size_t at = out.size();
  out.resize(at + sizeof header + body.size() + kTagBytes);
  cipher_.seal(header.number, bytes_of(header), body, copy_bytes(bytes_of(header), &out[at]));
}

void Opener::open_piece(Bytes piece, Buffer& out) {
  Reader reader(piece);
  const std::optional<PieceHeader> header = reader.take<PieceHeader>();
  const bool goes_on = header && cipher_ && header->salt == salt_;
  if (!header || reader.rest().size() < kTagBytes || (goes_on && header->number != next_))
    throw Unusable(Condition::kDamaged, "A part of the keeper's log is missing.");
  if (!goes_on) cipher_.emplace(key_, salt_ = header->salt);
  next_ = header->number + 1;
  const Bytes sealed = reader.rest();
  const size_t at = out.size();
  append(out, sealed.first(sealed.size() - kTagBytes));
  if (!cipher_.value().open(header->number, bytes_of(*header), MutableBytes(out).subspan(at),
                            sealed.last(kTagBytes)))
    throw Unusable(Condition::kWrongKey, "The keeper's log was sealed with another key.");
}

}  // namespace abreast::store
