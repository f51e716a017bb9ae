#include "protocol/seats/word.h"

#include <tuple>

namespace abreast::replica {
namespace {

// A later release may add to the end of a word, and keep this.
constexpr uint32_t kVersion = 1;

struct Head {
  uint32_t version = kVersion;
  uint32_t service_address = 0;
  Echo own;
  Echo heard;
  Stance stance;
  store::Position floor;
  store::Position log;
  store::Position guest;
  store::Position offer;
  OutputMark released;
};

void append_text(Buffer& bytes, const std::string& text) {
  append(bytes, bytes_of(static_cast<uint32_t>(text.size())));
  bytes.insert(bytes.end(), text.begin(), text.end());
}

bool take_text(Reader& reader, std::string& text) {
  const std::optional<uint32_t> size = reader.take<uint32_t>();
  const std::optional<Bytes> bytes = size ? reader.take_bytes(*size) : std::nullopt;
  if (bytes) text.assign(bytes->begin(), bytes->end());
  return bytes.has_value();
}

}  // namespace

bool Stamp::is_later_than(const Stamp& other) const {
  return lineage == other.lineage && std::tie(restoration, epoch, revision) >
                                         std::tie(other.restoration, other.epoch, other.revision);
}

Buffer encode_word(const Word& word) {
  const Stock& stock = word.stock;
  Buffer bytes;
  bytes.reserve(2 * sizeof(Head) + word.record.size());
  append(bytes, bytes_of(Head{kVersion, word.service_address, word.own, word.heard, word.stance,
                              stock.floor, stock.log, stock.guest, stock.offer, stock.released}));
  store::append_holding(bytes, stock.tail);
  for (const std::string* text : {&word.name, &word.address, &word.record})
    append_text(bytes, *text);
  return bytes;
}

std::optional<Word> decode_word(Bytes bytes) {
  Reader reader(bytes);
  const std::optional<Head> head = reader.take<Head>();
  if (!head || head->version != kVersion || head->stance.place > Place::kPrimary ||
      head->stance.memory > Memory::kSure)
    return std::nullopt;
  std::optional<store::Holding> tail = store::take_holding(reader);
  if (!tail) return std::nullopt;
  Word word{.service_address = head->service_address,
            .own = head->own,
            .heard = head->heard,
            .stance = head->stance,
            .stock = {head->floor, head->log, head->guest, head->offer, std::move(*tail),
                      head->released}};
  for (std::string* text : {&word.name, &word.address, &word.record}) {
    if (!take_text(reader, *text)) return std::nullopt;
  }
  return word;
}

}  // namespace abreast::replica
