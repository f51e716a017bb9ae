#include "protocol/flow/report_codec.h"

#include <algorithm>

namespace abreast::replica {
namespace {

using lockstep::Report;
using Header = HeaderFields<kReportFields>;

// Which of a report's words each field is: first those that change often, and then the rest.
constexpr auto kWordOfField = [] {
  constexpr std::array kBusyOffsets = {
      offsetof(Report, sequence),    offsetof(Report, ack),          offsetof(Report, echo),
      offsetof(Report, written_end), offsetof(Report, window_bytes), offsetof(Report, flags)};
  std::array<size_t, kReportFields> words{};
  auto* next =
      std::ranges::transform(kBusyOffsets, words.begin(), [](size_t at) { return at / 4; }).out;
  for (size_t word = 0; word < kReportFields; ++word) {
    if (std::find(words.begin(), next, word) == next) *next++ = word;
  }
  return words;
}();

}  // namespace

void ReportEncoder::add(const Report& report, Bytes payload) {
  // What the server has written beyond this segment is usually nothing.
  Report relative = report;
  relative.written_end.value = report.written_end.distance_from(report.sequence + payload.size());
  auto words = std::bit_cast<Header>(relative);
  Header header;
  for (size_t field = 0; field < kReportFields; ++field) header[field] = words[kWordOfField[field]];
  bool opens_or_ends = report.has(wire::kSyn | wire::kRst) || report.kind == Report::Kind::kClosed;
  reports_.put(encoded_, opens_or_ends ? kNoConnection : report.incarnation, header, payload);
}

std::optional<ReportDecoder::Entry> ReportDecoder::take(Reader& reader) {
  auto entry = reports_.take(reader);
  if (!entry) return std::nullopt;
  Header words;
  for (size_t field = 0; field < kReportFields; ++field)
    words[kWordOfField[field]] = entry->header[field];
  auto report = std::bit_cast<Report>(words);
  report.written_end = report.sequence + entry->payload.size() + report.written_end.value;
  return Entry{report, entry->payload};
}

}  // namespace abreast::replica
