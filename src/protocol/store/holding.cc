#include "protocol/store/holding.h"

#include <algorithm>

namespace abreast::store {
namespace {

struct HoldingHeader {
  uint32_t is_whole = 0;
  uint32_t epochs = 0;
  Position first;
  int64_t first_stamp_ns = 0;
  int64_t last_stamp_ns = 0;
};

}  // namespace

bool Reach::has(const Position& commit) const {
  return commit >= first &&
         std::ranges::any_of(ends, [&](const Position& end) { return commit.leads_to(end); });
}

void Reach::extend(const Position& commit) {
  if (!ends.empty() && commit <= ends.back()) return;
  if (!ends.empty() && ends.back().leads_to(commit)) ends.pop_back();
  if (ends.size() == kMaxEpochs) ends.erase(ends.begin() + 1);
  ends.push_back(commit);
}

Reach Reach::through(const Position& commit) const {
  Reach part{first, {}, first_stamp_ns};
  for (const Position& end : ends) {
    if (end <= commit || commit.leads_to(end)) part.ends.push_back(std::min(end, commit));
  }
  return part;
}

void append_holding(Buffer& bytes, const Holding& holding) {
  const auto& [first, ends, first_stamp_ns] = holding.reach;
  append(bytes, bytes_of(HoldingHeader{holding.is_whole, static_cast<uint32_t>(ends.size()), first,
                                       first_stamp_ns, holding.last_stamp_ns}));
  append(bytes, bytes_of_all(ends));
}

std::optional<Holding> take_holding(Reader& reader) {
  const std::optional<HoldingHeader> header = reader.take<HoldingHeader>();
  if (!header || header->is_whole > 1 || header->epochs > Reach::kMaxEpochs) return std::nullopt;
  Holding holding{
      header->is_whole != 0, {header->first, {}, header->first_stamp_ns}, header->last_stamp_ns};
  for (uint32_t index = 0; index < header->epochs; ++index) {
    const std::optional<Position> end = reader.take<Position>();
    if (!end) return std::nullopt;
    holding.reach.ends.push_back(*end);
  }
  return holding;
}

}  // namespace abreast::store
