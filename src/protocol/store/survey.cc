#include "protocol/store/survey.h"

#include <algorithm>

#include "protocol/store/entries.h"

namespace abreast::store {
namespace {

constexpr const char* kNoBase = "The disk has no checkpoint that the changes lead on from.";

// Calls `visit` for each of the segment's commits.
void scan(
    SegmentReader& segment, uint64_t number,
    const std::function<void(const Entry&, const Place&, const std::string& description)>& visit) {
  std::string description;
  uint64_t offset = kBlockBytes;
  while (const auto frame = segment.read(offset)) {
    offset = frame->end;
    for (Reader body(frame->body); !body.done();) {
      const Entry entry = take_entry(body);
      if (entry.tag == Tag::kDescription)
        description.assign(entry.value.begin(), entry.value.end());
      if (entry.tag == Tag::kCommit)
        visit(entry, {number, frame->end, segment.salt()}, description);
    }
  }
  // A loss of power tears only what was never synced. A writer that is still at work may have
  // filled the gap meanwhile.
  if (segment.was_synced_beyond(offset) && !segment.read(offset)) throw segment.damage_at(offset);
}

// Gives the last of the segment's commits that `counts`, if any, and notes that in `survey`.
std::optional<Commit> find_last(
    SegmentReader& segment, uint64_t number, Survey& survey,
    const std::function<bool(const Entry&)>& counts = [](const Entry&) { return true; }) {
  std::optional<Commit> commit;
  scan(segment, number,
       [&](const Entry& entry, const Place& place, const std::string& description) {
         if (!counts(entry)) return;
         commit = commit_in(entry);
         survey.commit = place;
         survey.found = {
             .mark = commit->mark, .description = description, .descent = descent_in(entry)};
       });
  return commit;
}

void follow_chain(Disk& disk, const Key& key, uint64_t lineage, uint64_t first, Survey& survey) {
  for (Place place = survey.commit;;) {
    const SegmentName name{lineage, place.segment};
    const SegmentReader segment(disk, key, name);
    if (segment.salt() != place.salt) throw segment.damage_at(0);
    if (const uint64_t size = disk.size(name.text()); size < place.offset)
      throw segment.damage_at(size);
    survey.chain.push_back(place);
    if (place.segment == first) break;
    place = segment.links().previous;
  }
  std::ranges::reverse(survey.chain);
}

void find_checkpoint(Disk& disk, const Key& key, uint64_t lineage, Survey& survey) {
  const uint64_t newest = *survey.segments.rbegin();
  survey.commit = {.segment = newest};
  SegmentReader segment(disk, key, {lineage, newest});
  std::optional<Commit> commit = find_last(segment, newest, survey);
  if (!commit) {
    const Place expected = survey.commit = segment.links().commit;
    if (expected.segment == 0) return;
    SegmentReader older(disk, key, {lineage, expected.segment});
    commit = find_last(older, expected.segment, survey);
    if (!commit || older.salt() != expected.salt || survey.commit.offset < expected.offset) {
      survey.commit = expected;
      throw older.damage_at(expected.offset);
    }
  }
  follow_chain(disk, key, lineage, commit->first_segment, survey);
  survey.found.condition = Condition::kWhole;
}

// A loss of power may have brought back part of an older log, so one that fails is passed over.
void find_in_reach(Disk& disk, const Key& key, uint64_t lineage, const Reach& reach,
                   Survey& survey) {
  std::string trouble;
  bool has_passed_reach = false;
  for (auto number = survey.segments.rbegin();
       number != survey.segments.rend() && !has_passed_reach; ++number) {
    try {
      SegmentReader segment(disk, key, {lineage, *number});
      const std::optional<Commit> commit =
          find_last(segment, *number, survey, [&](const Entry& entry) {
            const Position each = commit_in(entry).mark.position;
            has_passed_reach |= each < reach.first;
            return reach.has(each);
          });
      if (!commit) continue;
      survey.chain.clear();
      follow_chain(disk, key, lineage, commit->first_segment, survey);
      survey.found.condition = Condition::kWhole;
      return;
    } catch (const Error& error) {
      if (trouble.empty()) trouble = std::string(" ") + error.what();
    }
  }
  survey.found = {Condition::kEmpty, kNoBase + trouble};
}

// The commits to which a tail of that reach might be applied.
class Bases {
 public:
  struct Base {
    Commit commit;
    Place place;
    bool is_own = false;  // this machine made it, as the primary
  };

  Bases(Disk& disk, const Key& key, uint64_t lineage, const Reach& reach, const Survey& survey)
      : reach_(reach) {
    for (auto number = survey.segments.rbegin();
         number != survey.segments.rend() && !has_passed_reach_; ++number) {
      try {
        SegmentReader segment(disk, key, {lineage, *number});
        take(segment, *number);
      } catch (const Error& error) {
        note_trouble(error);
      }
    }
  }

  const std::vector<Base>& all() const { return all_; }  // the earliest first
  bool is_vouched_for(const Base& base) const {
    const Mark& mark = base.commit.mark;
    const auto cleared = cleared_.lower_bound(mark.position);
    return !base.is_own ||
           (mark.position.batch == reach_.first.batch && mark.stamp_ns == reach_.first_stamp_ns) ||
           (cleared != cleared_.end() && mark.position.leads_to(*cleared));
  }
  void note_trouble(const Error& error) {
    if (trouble_.empty()) trouble_ = std::string(" ") + error.what();
  }
  const std::string& trouble() const { return trouble_; }

 private:
  // Of one epoch's commits on one image only the first and the last are of use. No later one is
  // vouched for if the first is not, and a tail has its own history's latest commits.
  void take(SegmentReader& segment, uint64_t number) {
    std::vector<Base> bases;
    scan(segment, number, [&](const Entry& entry, const Place& place, const std::string&) {
      const Commit commit = commit_in(entry);
      const Position& position = commit.mark.position;
      const Descent descent = descent_in(entry);
      note_cleared(descent.cleared());
      has_passed_reach_ |= position <= reach_.first;
      if (!reach_.has(position) || descent.lacks(reach_.first, reach_.first_stamp_ns)) return;
      const auto is_alike = [&](const Base& each) {
        return each.commit.first_segment == commit.first_segment &&
               each.commit.mark.position.leads_to(position);
      };
      if (bases.size() >= 2 && std::all_of(bases.end() - 2, bases.end(), is_alike))
        bases.pop_back();
      bases.push_back({commit, place, descent != Descent{}});
    });
    all_.insert(all_.begin(), bases.begin(), bases.end());
  }
  void note_cleared(const Position& commit) {
    const auto next = cleared_.insert(commit).first;
    if (next != cleared_.begin() && std::prev(next)->leads_to(commit))
      cleared_.erase(std::prev(next));
  }

  const Reach& reach_;
  std::vector<Base> all_;
  std::set<Position> cleared_;  // the last of each epoch in each segment
  bool has_passed_reach_ = false;
  std::string trouble_;
};

// A compaction removes the first segments of commits that stand in a later one.
void find_base(Disk& disk, const Key& key, uint64_t lineage, const Reach& reach, Survey& survey) {
  Bases bases(disk, key, lineage, reach, survey);
  std::vector<Bases::Base> in_order = bases.all();
  for (const bool is_vouched_for : {true, false}) {
    if (!is_vouched_for) std::ranges::reverse(in_order);
    for (const Bases::Base& base : in_order) {
      if (bases.is_vouched_for(base) != is_vouched_for) continue;
      try {
        survey.commit = base.place;
        survey.chain.clear();
        follow_chain(disk, key, lineage, base.commit.first_segment, survey);
        survey.found = {.condition = Condition::kWhole, .mark = base.commit.mark};
        survey.is_vouched_for = is_vouched_for;
        return;
      } catch (const Error& error) {
        bases.note_trouble(error);
      }
    }
  }
  survey.found = {Condition::kEmpty, kNoBase + bases.trouble()};
}

Survey survey_by(Disk& disk, uint64_t lineage, const std::function<void(Survey&)>& find) {
  Survey survey;
  bool has_others = false;
  for (const std::string& file : disk.list()) {
    const std::optional<SegmentName> name = SegmentName::parse(file);
    if (name && name->lineage == lineage) survey.segments.insert(name->number);
    has_others |= name && name->lineage != lineage;
  }
  try {
    for (uint64_t number : survey.segments) disk.drop_cache(SegmentName{lineage, number}.text());
    find(survey);
  } catch (const Unusable& error) {
    survey.found = {error.condition, error.what()};
  } catch (const Error& error) {  // A file is missing, or can't be read.
    survey.found = {Condition::kDamaged, error.what()};
  }
  if (survey.found.condition == Condition::kEmpty && has_others)
    survey.found.condition = Condition::kForeign;
  if (survey.found.condition != Condition::kWhole) survey.chain.clear();
  return survey;
}

}  // namespace

Survey survey(Disk& disk, const Key& key, uint64_t lineage) {
  return survey_by(disk, lineage, [&](Survey& found) {
    if (!found.segments.empty()) find_checkpoint(disk, key, lineage, found);
  });
}

Survey survey_back(Disk& disk, const Key& key, uint64_t lineage, const Reach& reach) try {
  return survey_by(disk, lineage,
                   [&](Survey& found) { find_in_reach(disk, key, lineage, reach, found); });
} catch (const Error& error) {
  return {.found = {Condition::kDamaged, error.what()}};
}

Survey survey_base(Disk& disk, const Key& key, uint64_t lineage, const Reach& reach) try {
  return survey_by(disk, lineage,
                   [&](Survey& found) { find_base(disk, key, lineage, reach, found); });
} catch (const Error& error) {
  return {.found = {Condition::kDamaged, error.what()}};
}

}  // namespace abreast::store
