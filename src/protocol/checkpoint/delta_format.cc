#include "protocol/checkpoint/delta_format.h"

#include <zstd.h>

#include "base/check.h"

namespace abreast::checkpoint {
namespace {

using Word = uint32_t;
constexpr size_t kWordsInLine = kLineBytes / sizeof(Word);
constexpr size_t kWordsInPage = kPageBytes / sizeof(Word);

// The tokens follow it, and then the values. A section that is stored at its plain size is plain.
struct DeltaHeader {
  uint32_t token_bytes = 0;
  uint32_t value_bytes = 0;
  uint32_t stored_token_bytes = 0;
  uint32_t stored_value_bytes = 0;
};
constexpr size_t kMaxSectionBytes = 8 << 20;
constexpr int kCompressionLevel = 1;

// A word's token is the count of unchanged words before it, times 8, plus its form. In forms 0 to 4
// that many bytes of the values are the word itself. In 5 to 7, 1 to 3 bytes are its difference.
constexpr unsigned kForms = 8;
constexpr unsigned kLastPlainForm = 4;
constexpr size_t kMaxGap = 30;
constexpr std::array<uint8_t, kForms> kBytesOfForm = {0, 1, 2, 3, 4, 1, 2, 3};
constexpr std::array<Word, kForms> kMaskOfForm = {0,          0xff, 0xffff, 0xffffff,
                                                  0xffffffff, 0xff, 0xffff, 0xffffff};
// The other tokens. The last two are followed by the number of a line.
constexpr uint8_t kEndOfPage = (kMaxGap + 1) * kForms;
constexpr uint8_t kSeekLine = kEndOfPage + 1;
constexpr uint8_t kWholeLine = kEndOfPage + 2;  // its 64 bytes are in the values
// From here on a line's tokens would save too little to be worth their time.
constexpr int kWordsOfWholeLine = 13;

// Every value is read and written as a whole word, so the section ends with some slack.
constexpr size_t kSlackBytes = sizeof(Word);
constexpr size_t kMaxNumberBytes = 5;
constexpr std::array<uint8_t, kPageBytes> kZeros{};

Word load(const uint8_t* bytes) {
  Word word = 0;
  std::memcpy(&word, bytes, sizeof word);
  return word;
}

// Zigzag coding, which makes small differences of either sign into small numbers.
Word fold(Word difference) { return difference << 1 ^ -(difference >> 31); }
Word unfold(Word folded) { return folded >> 1 ^ -(folded & 1); }

unsigned bytes_in(Word word) { return std::bit_width(uint64_t{word} << 7 | 0x7f) / 8; }

// Without -march, std::popcount is a call into libgcc.
bool is_worth_sending_whole(unsigned changed_words) {
  unsigned unchanged = changed_words ^ 0xffff;
  for (size_t count = kWordsOfWholeLine; count < kWordsInLine; ++count) unchanged &= unchanged - 1;
  return unchanged == 0;
}

// Seven bits to a byte, the lowest first, with the eighth set in all but the last.
uint8_t* put_number(uint64_t number, uint8_t* out) {
  for (; number >= 0x80; number >>= 7) *out++ = static_cast<uint8_t>(number | 0x80);
  *out++ = static_cast<uint8_t>(number);
  return out;
}

std::optional<uint64_t> take_number(Bytes bytes, size_t& at) {
  uint64_t number = 0;
  for (size_t count = 0; count < kMaxNumberBytes && at < bytes.size(); ++count) {
    number |= uint64_t{bytes[at] & 0x7fU} << 7 * count;
    if (bytes[at++] < 0x80) return number;
  }
  return std::nullopt;
}

// Moves `token` and `value` past one page, and gives the lines that it writes. Nothing if its
// tokens are malformed. The caller must check that there were enough values.
std::optional<LineMask> measure_page(Bytes tokens, size_t& token, size_t& value) {
  LineMask lines = 0;
  size_t value_bytes = 0;
  for (size_t at = token, word = 0; at < tokens.size();) {
    const uint8_t code = tokens[at++];
    if (code < kEndOfPage) {
      word += code / kForms;
      if (word >= kWordsInPage) break;
      lines |= LineMask{1} << word++ / kWordsInLine;
      value_bytes += kBytesOfForm[code % kForms];
    } else if (code == kEndOfPage) {
      token = at;
      value += value_bytes;
      return lines;
    } else {
      if (code > kWholeLine || at == tokens.size() || tokens[at] >= kLinesInPage) break;
      word = tokens[at++] * kWordsInLine;
      if (code == kSeekLine) continue;
      lines |= LineMask{1} << word / kWordsInLine;
      word += kWordsInLine;
      value_bytes += kLineBytes;
    }
  }
  return std::nullopt;
}

}  // namespace

DeltaWriter::DeltaWriter() : compressor_(nullptr, ZSTD_freeCCtx) {}

void DeltaWriter::add_changes(PageNumber page, LineMask lines, const uint8_t* live, uint8_t* shadow,
                              WordMasks* words) {
  add_page(page, false, [&](auto add_line) {
    for_each_line(lines, [&](size_t offset) {
      std::array<uint8_t, kLineBytes> old;
      std::memcpy(old.data(), shadow + offset, kLineBytes);
      std::memcpy(shadow + offset, live + offset, kLineBytes);
      add_line(offset, shadow + offset, old.data());
      if (words != nullptr) words->push_back(differing_words(shadow + offset, old.data()));
    });
  });
}

void DeltaWriter::add_replacement(PageNumber page, const uint8_t* bytes) {
  add_page(page, true, [&](auto add_line) {
    for_each_line(differing_lines(bytes, kZeros.data()),
                  [&](size_t offset) { add_line(offset, bytes + offset, kZeros.data()); });
  });
}

// A line whose old bytes are unknown has a token for every word, though its zeros take no values.
void DeltaWriter::add_lines(PageNumber page, LineMask lines, const uint8_t* bytes) {
  repeats_values_ = true;
  add_page(page, false, [&](auto add_line) {
    for_each_line(lines, [&](size_t offset) { add_line(offset, bytes + offset, nullptr); });
  });
}

template <typename Visit>
void DeltaWriter::add_page(PageNumber page, bool replaces, Visit for_each_changed_line) {
  std::array<uint8_t, kWordsInPage + 2 * kLinesInPage + 1> tokens;
  std::array<uint8_t, kMaxNumberBytes + kPageBytes + kSlackBytes> values;
  uint8_t* token = tokens.data();
  uint8_t* value = put_number(uint64_t{fold(page - last_page_)} * 2 + replaces, values.data());
  last_page_ = page;
  size_t next_word = 0;

  for_each_changed_line([&](size_t offset, const uint8_t* line, const uint8_t* old) {
    const unsigned old_is_known = old != nullptr ? ~0U : 0;
    if (old == nullptr) old = kZeros.data();
    unsigned changed = differing_words(line, old);
    const bool whole = is_worth_sending_whole(changed);
    changed |= 0xffff & ~old_is_known;
    if (changed == 0) return;
    const size_t first_word = offset / sizeof(Word);
    if (whole || first_word + std::countr_zero(changed) - next_word > kMaxGap) {
      *token++ = whole ? kWholeLine : kSeekLine;
      *token++ = offset / kLineBytes;
      next_word = first_word;
    }
    if (whole) {
      value = copy_bytes({line, kLineBytes}, value);
      next_word += kWordsInLine;
      return;
    }
    for (; changed != 0; changed &= changed - 1) {
      const size_t index = std::countr_zero(changed);
      const Word word = load(line + index * sizeof(Word));
      const Word difference = fold(word - load(old + index * sizeof(Word)));
      // A branch here would be mispredicted all the time.
      const unsigned as_difference = bytes_in(difference) < bytes_in(word) ? old_is_known : 0;
      const Word shorter = (difference & as_difference) | (word & ~as_difference);
      const unsigned count = bytes_in(shorter);
      *token++ =
          (first_word + index - next_word) * kForms + count + (kLastPlainForm & as_difference);
      std::memcpy(value, &shorter, sizeof shorter);
      value += count;
      next_word = first_word + index + 1;
    }
  });

  *token++ = kEndOfPage;
  append(tokens_, {tokens.data(), token});
  append(values_, {values.data(), value});
}

void DeltaWriter::finish(Buffer& out, size_t compress_from_bytes) {
  if (tokens_.empty()) return;
  const bool compresses = size() >= compress_from_bytes;
  values_.resize(values_.size() + kSlackBytes);
  ABREAST_CHECK(std::max(tokens_.size(), values_.size()) <= kMaxSectionBytes);
  DeltaHeader header{static_cast<uint32_t>(tokens_.size()), static_cast<uint32_t>(values_.size())};
  const size_t start = out.size();
  out.resize(start + sizeof header);
  header.stored_token_bytes = append_section(tokens_, compresses, out);
  header.stored_value_bytes = append_section(values_, compresses && !repeats_values_, out);
  copy_bytes(bytes_of(header), &out[start]);
  tokens_.clear();
  values_.clear();
  last_page_ = 0;
  repeats_values_ = false;
}

uint32_t DeltaWriter::append_section(Bytes section, bool compresses, Buffer& out) {
  const size_t start = out.size();
  if (compresses) {
    if (!compressor_) compressor_.reset(ZSTD_createCCtx());
    ABREAST_CHECK(compressor_);
    // It fails for want of room unless it saves something.
    out.resize(start + section.size());
    const size_t stored = ZSTD_compressCCtx(compressor_.get(), &out[start], section.size() - 1,
                                            section.data(), section.size(), kCompressionLevel);
    out.resize(ZSTD_isError(stored) != 0 ? start : start + stored);
  }
  if (out.size() == start) append(out, section);
  return out.size() - start;
}

void PageChange::apply(uint8_t* bytes) const {
  if (replaces) std::memset(bytes, 0, kPageBytes);
  const uint8_t* value = values;
  uint8_t* at = bytes;
  for (const uint8_t* token = tokens; *token != kEndOfPage;) {
    const uint8_t code = *token++;
    if (code > kEndOfPage) {
      at = bytes + *token++ * kLineBytes;
      if (code == kSeekLine) continue;
      at = copy_bytes({value, kLineBytes}, at);
      value += kLineBytes;
      continue;
    }
    const unsigned form = code % kForms;
    at += code / kForms * sizeof(Word);
    const Word given = load(value) & kMaskOfForm[form];
    const Word as_difference = form > kLastPlainForm ? ~0U : 0;
    const Word word = ((load(at) + unfold(given)) & as_difference) | (given & ~as_difference);
    at = copy_bytes(bytes_of(word), at);
    value += kBytesOfForm[form];
  }
}

// A peer's tokens may visit the lines in any order.
void PageChange::list_words(WordMasks& words) const {
  std::array<WordMask, kLinesInPage> of_lines{};
  size_t word = 0;
  for (const uint8_t* token = tokens; *token != kEndOfPage;) {
    const uint8_t code = *token++;
    if (code < kEndOfPage) {
      word += code / kForms;
      of_lines[word / kWordsInLine] |= 1 << word % kWordsInLine;
      ++word;
      continue;
    }
    word = *token++ * kWordsInLine;
    if (code == kSeekLine) continue;
    of_lines[word / kWordsInLine] = kAllWords;
    word += kWordsInLine;
  }
  words.clear();
  for_each_line(lines, [&](size_t offset) { words.push_back(of_lines[offset / kLineBytes]); });
}

DeltaReader::DeltaReader() : decompressor_(nullptr, ZSTD_freeDCtx) {}

std::optional<Bytes> DeltaReader::split_off(Reader& deltas) {
  const DeltaHeader header = Reader(deltas.rest()).take<DeltaHeader>().value_or(DeltaHeader{});
  return deltas.take_bytes(sizeof header + header.stored_token_bytes + header.stored_value_bytes);
}

bool DeltaReader::read(Bytes delta, size_t page_count) {
  changes_.clear();
  Reader reader(delta);
  const std::optional<DeltaHeader> header = reader.take<DeltaHeader>();
  const auto stored_tokens = header ? reader.take_bytes(header->stored_token_bytes) : std::nullopt;
  if (!header || !stored_tokens) return false;
  const std::optional<Bytes> tokens = expand(*stored_tokens, header->token_bytes, tokens_);
  const std::optional<Bytes> values = expand(reader.rest(), header->value_bytes, values_);
  if (!tokens || !values) return false;

  size_t value = 0;
  PageNumber page = 0;
  for (size_t token = 0; token < tokens->size();) {
    const std::optional<uint64_t> number = take_number(*values, value);
    if (!number) return false;
    page += unfold(static_cast<Word>(*number / 2));
    PageChange change{page, *number % 2 != 0, 0, tokens->data() + token, values->data() + value};
    const std::optional<LineMask> lines = measure_page(*tokens, token, value);
    if (!lines || page >= page_count) return false;
    change.lines = *lines;
    changes_.push_back(change);
  }
  return value + kSlackBytes == values->size();
}

std::optional<Bytes> DeltaReader::expand(Bytes stored, size_t plain_bytes, Buffer& room) {
  if (stored.size() == plain_bytes) return stored;
  if (plain_bytes > kMaxSectionBytes) return std::nullopt;
  if (!decompressor_) decompressor_.reset(ZSTD_createDCtx());
  ABREAST_CHECK(decompressor_);
  if (room.size() < plain_bytes) room.resize(plain_bytes);
  const size_t expanded = ZSTD_decompressDCtx(decompressor_.get(), room.data(), plain_bytes,
                                              stored.data(), stored.size());
  return expanded == plain_bytes ? std::optional(Bytes(room).first(plain_bytes)) : std::nullopt;
}

}  // namespace abreast::checkpoint
