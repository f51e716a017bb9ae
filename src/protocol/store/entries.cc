#include "protocol/store/entries.h"

#include "protocol/store/segment.h"

namespace abreast::store {
namespace {

using checkpoint::LineMask;
using checkpoint::PageNumber;

static_assert(sizeof(Commit) == 48 && sizeof(Row) == 24 && sizeof(Reset) == 40 &&
              sizeof(checkpoint::Extent) == 8);

constexpr size_t kMaxResets = 262144;
constexpr int64_t kResetsAreKeptNs = 10'000'000'000;

struct EntryHeader {
  Tag tag{};
  uint32_t value_bytes = 0;
};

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

void append_description(Buffer& body, const std::string& description) {
  append_entry(body, Tag::kDescription,
               {reinterpret_cast<const uint8_t*>(description.data()), description.size()});
}

void append_connections(Buffer& body, const Connections& connections) {
  const auto& [table, resets] = connections;
  std::vector<Row> rows;
  rows.reserve(table.size());
  for (const auto& [tuple, row] : table) rows.push_back(row);
  append_entry(body, Tag::kClearTable, {});
  append_entry(body, Tag::kRows, bytes_of_all(rows));
  append_entry(body, Tag::kResets, bytes_of_all(std::vector(resets.begin(), resets.end())));
}

void Connections::add(const Reset& reset) {
  resets.push_back(reset);
  while (resets.size() > kMaxResets || resets.front().stamp_ns < reset.stamp_ns - kResetsAreKeptNs)
    resets.pop_front();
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
  const bool may_go_on = (tag >= Tag::kLines && tag <= Tag::kResets) || tag >= Tag::kFirstOptional;
  return {tag, understood(may_go_on ? body.take_bytes(value_bytes) : std::nullopt)};
}

PageLines lines_in(const Entry& entry) {
  Reader reader(entry.value);
  const PageNumber page = understood(reader.take<PageNumber>());
  const LineMask lines = understood(reader.take<LineMask>());
  return {page, lines, understood(reader.take_bytes(std::popcount(lines) * kLineBytes))};
}

Commit commit_in(const Entry& entry) { return understood(Reader(entry.value).take<Commit>()); }

}  // namespace abreast::store
