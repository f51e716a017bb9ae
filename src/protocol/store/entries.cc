#include "protocol/store/entries.h"

#include <utility>

#include "protocol/store/segment.h"

namespace abreast::store {
namespace {

using checkpoint::kLinesInPage;
using checkpoint::kWordBytes;
using checkpoint::LineMask;
using checkpoint::PageNumber;
using checkpoint::WordMask;

static_assert(sizeof(Commit) == 48 && sizeof(Row) == 24 && sizeof(Reset) == 40 &&
              sizeof(checkpoint::Extent) == 8);

// That leaves room for the entry that passes it, and for what an archive puts before the frame.
constexpr size_t kFullFrameBytes = kMaxFrameBodyBytes / 4;
constexpr size_t kMaxRowsInEntry = 262144;
constexpr size_t kMaxResets = 262144;
constexpr int64_t kResetsAreKeptNs = 10'000'000'000;

struct EntryHeader {
  Tag tag{};
  uint32_t value_bytes = 0;
};

// Its words follow it.
struct [[gnu::packed]] LineHeader {
  uint8_t line = 0;
  WordMask words = 0;
};

template <typename Visit>
void for_each_word(const LineHeader& header, Visit visit) {
  for (unsigned left = header.words; left != 0; left &= left - 1)
    visit(header.line * kLineBytes + std::countr_zero(left) * kWordBytes);
}

// The frame was authentic, so it is not the disk that has changed it.
template <typename T>
T understood(const std::optional<T>& value) {
  if (!value) throw Unusable(Condition::kTooNew, "It has entries that a later release wrote.");
  return *value;
}

}  // namespace

void append_entry(Buffer& body, Tag tag, Bytes value) {
  append(body, bytes_of(EntryHeader{tag, static_cast<uint32_t>(value.size())}));
  append(body, value);
}

void append_lines(Buffer& body, Tag tag, PageNumber page, LineMask lines, const uint8_t* bytes) {
  const uint32_t value_bytes = sizeof page + sizeof lines + std::popcount(lines) * kLineBytes;
  append(body, bytes_of(EntryHeader{tag, value_bytes}));
  append(body, bytes_of(page));
  append(body, bytes_of(lines));
  if (lines == checkpoint::kAllLines) return append(body, {bytes, checkpoint::kPageBytes});
  checkpoint::for_each_line(lines, [&](size_t at) { append(body, {bytes + at, kLineBytes}); });
}

void append_words(Buffer& body, PageNumber page, LineMask lines, std::span<const WordMask> words,
                  const uint8_t* bytes) {
  constexpr size_t kMostBytes = sizeof page + kLinesInPage * (sizeof(LineHeader) + kLineBytes);
  std::array<uint8_t, sizeof(EntryHeader) + kMostBytes> entry;
  uint8_t* const value = entry.data() + sizeof(EntryHeader);
  uint8_t* end = copy_bytes(bytes_of(page), value);
  auto mask = words.begin();
  checkpoint::for_each_line(lines, [&](size_t offset) {
    const LineHeader header{static_cast<uint8_t>(offset / kLineBytes), *mask++};
    end = copy_bytes(bytes_of(header), end);
    for_each_word(header, [&](size_t at) { end = copy_bytes({bytes + at, kWordBytes}, end); });
  });
  copy_bytes(bytes_of(EntryHeader{Tag::kWords, static_cast<uint32_t>(end - value)}), entry.data());
  append(body, {entry.data(), end});
}

void append_description(Buffer& body, const std::string& description) {
  append_entry(body, Tag::kDescription,
               {reinterpret_cast<const uint8_t*>(description.data()), description.size()});
}

void append_rows(Buffer& body, std::span<const Row> rows) {
  do {
    const auto part = rows.first(std::min(rows.size(), kMaxRowsInEntry));
    append_entry(body, Tag::kRows, bytes_of_all(std::vector(part.begin(), part.end())));
    rows = rows.subspan(part.size());
  } while (!rows.empty());
}

size_t first_frame_bytes(Bytes entries) {
  if (entries.size() <= kFullFrameBytes) return entries.size();
  Reader reader(entries);
  while (entries.size() - reader.rest().size() < kFullFrameBytes) take_entry(reader);
  return entries.size() - reader.rest().size();
}

void append_connections(Buffer& body, const Connections& connections) {
  const auto& [table, resets] = connections;
  std::vector<Row> rows;
  rows.reserve(table.size());
  for (const auto& [tuple, row] : table) rows.push_back(row);
  append_entry(body, Tag::kClearTable, {});
  append_rows(body, rows);
  append_entry(body, Tag::kResets, bytes_of_all(std::vector(resets.begin(), resets.end())));
}

void append_commit(Buffer& body, const Commit& commit, const Descent& descent) {
  Buffer value;
  append(value, bytes_of(commit));
  if (descent != Descent{}) descent.append_to(value);
  append_entry(body, Tag::kCommit, value);
}

void append_manifest(Buffer& body, const Manifest& manifest) {
  if (manifest.replaces_table) append_entry(body, Tag::kClearTable, {});
  if (!manifest.rows.empty()) append_rows(body, manifest.rows);
  if (!manifest.resets.empty()) append_entry(body, Tag::kResets, bytes_of_all(manifest.resets));
}

size_t whole_entries_bytes(Bytes bytes) {
  for (Reader reader(bytes);;) {
    const size_t whole = bytes.size() - reader.rest().size();
    const std::optional<EntryHeader> header = reader.take<EntryHeader>();
    if (!header || !reader.take_bytes(header->value_bytes)) return whole;
  }
}

void Connections::add(const Reset& reset) {
  resets.push_back(reset);
  while (resets.size() > kMaxResets || resets.front().stamp_ns < reset.stamp_ns - kResetsAreKeptNs)
    resets.pop_front();
}

void Manifest::replace_table(const Connections& connections) {
  replaces_table = true;
  rows.clear();
  for (const auto& [tuple, row] : connections.table) rows.push_back(row);
  resets.assign(connections.resets.begin(), connections.resets.end());
}

void apply_row(const Row& row, Table& table) {
  if (row.incarnation == 0) {
    table.erase(row.tuple);
  } else {
    table[row.tuple] = row;
  }
}

Entry take_entry(Reader& body) {
  const auto [tag, value_bytes] = understood(body.take<EntryHeader>());
  const bool may_go_on = (tag >= Tag::kLines && tag <= Tag::kSealed) || tag >= Tag::kFirstOptional;
  return {tag, understood(may_go_on ? body.take_bytes(value_bytes) : std::nullopt)};
}

PageLines lines_in(const Entry& entry) {
  Reader reader(entry.value);
  const PageNumber page = understood(reader.take<PageNumber>());
  if (entry.tag != Tag::kWords) {
    const LineMask lines = understood(reader.take<LineMask>());
    return {entry.tag, page, lines,
            understood(reader.take_bytes(std::popcount(lines) * kLineBytes))};
  }
  PageLines found{entry.tag, page, 0, entry.value.subspan(sizeof page)};
  while (!reader.done()) {
    const LineHeader header = understood(reader.take<LineHeader>());
    const auto words = reader.take_bytes(std::popcount(unsigned{header.words}) * kWordBytes);
    understood(header.line < kLinesInPage ? words : std::nullopt);
    found.lines |= LineMask{1} << header.line;
  }
  return found;
}

void PageLines::write_to(uint8_t* page_bytes) const {
  const uint8_t* next = bytes.data();
  auto take = [&](void* to, size_t count) {
    std::memcpy(to, std::exchange(next, next + count), count);
  };
  if (tag != Tag::kWords)
    return checkpoint::for_each_line(lines, [&](size_t at) { take(page_bytes + at, kLineBytes); });
  for (LineHeader header; next != bytes.data() + bytes.size();) {
    take(&header, sizeof header);
    for_each_word(header, [&](size_t at) { take(page_bytes + at, kWordBytes); });
  }
}

Commit commit_in(const Entry& entry) { return understood(Reader(entry.value).take<Commit>()); }

Descent descent_in(const Entry& commit) {
  Reader reader(commit.value);
  reader.take<Commit>();
  return Descent::take(reader);
}

}  // namespace abreast::store
