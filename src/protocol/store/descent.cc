#include "protocol/store/descent.h"

#include <algorithm>

namespace abreast::store {

// A backup may name a cut by a later epoch than its primary did, so an epoch's end forgets nothing.
void Descent::extend(const Position& commit, int64_t stamp_ns, const Position& cleared) {
  const auto batch_of = [&](const Position& each) {
    return each.leads_to(commit) ? each.batch : 0;
  };
  const uint64_t cleared_batch = std::max(batch_of(cleared), batch_of(this->cleared()));
  std::erase_if(commits_, [&](const Name& each) {
    return each.batch <= cleared_batch || each.batch >= commit.batch;
  });
  if (commits_.size() == kMaxCommits) commits_.erase(commits_.begin() + kMaxCommits / 2);
  commits_.push_back({commit.batch, stamp_ns});
  span_ = {commit, cleared_batch, commits_.size()};
}

Position Descent::cleared() const {
  return {span_.last.restoration, span_.last.epoch, span_.cleared_batch};
}

bool Descent::lacks(const Position& commit, int64_t stamp_ns) const {
  return commit.leads_to(span_.last) && commit.batch > span_.cleared_batch &&
         std::ranges::find(commits_, Name{commit.batch, stamp_ns}) == commits_.end();
}

void Descent::append_to(Buffer& bytes) const {
  append(bytes, bytes_of(span_));
  append(bytes, bytes_of_all(commits_));
}

Descent Descent::take(Reader& reader) {
  Descent descent;
  descent.span_ = reader.take<Span>().value_or(Span{});
  while (descent.commits_.size() < descent.span_.commits) {
    const std::optional<Name> name = reader.take<Name>();
    if (!name) return {};
    descent.commits_.push_back(*name);
  }
  return descent;
}

}  // namespace abreast::store
