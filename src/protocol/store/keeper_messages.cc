#include "protocol/store/keeper_messages.h"

namespace abreast::store {
namespace {

struct PieceHeader {
  Salt salt{};
  uint64_t number = 0;
};

}  // namespace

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
