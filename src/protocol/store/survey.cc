#include "protocol/store/survey.h"

#include <algorithm>

#include "protocol/store/entries.h"

namespace abreast::store {
namespace {

constexpr const char* kNoBase = "The disk has no checkpoint that the changes lead on from.";

// Gives the last of the segment's commits that `counts`, if any, and notes that in `survey`.
std::optional<Commit> scan(
    SegmentReader& segment, uint64_t number, Survey& survey,
    const std::function<bool(const Entry&)>& counts = [](const Entry&) { return true; }) {
  std::optional<Commit> commit;
  std::string description;
  uint64_t offset = kBlockBytes;
  while (const auto frame = segment.read(offset)) {
    offset = frame->end;
    for (Reader body(frame->body); !body.done();) {
      const Entry entry = take_entry(body);
      if (entry.tag == Tag::kDescription)
        description.assign(entry.value.begin(), entry.value.end());
      if (entry.tag != Tag::kCommit || !counts(entry)) continue;
      commit = commit_in(entry);
      survey.commit = {number, frame->end, segment.salt()};
      survey.found = {
          .mark = commit->mark, .description = description, .descent = descent_in(entry)};
    }
  }
  // A loss of power tears only what was never synced. A writer that is still at work may have
  // filled the gap meanwhile.
  if (segment.was_synced_beyond(offset) && !segment.read(offset)) throw segment.damage_at(offset);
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
  std::optional<Commit> commit = scan(segment, newest, survey);
  if (!commit) {
    const Place expected = survey.commit = segment.links().commit;
    if (expected.segment == 0) return;
    SegmentReader older(disk, key, {lineage, expected.segment});
    commit = scan(older, expected.segment, survey);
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
      const std::optional<Commit> commit = scan(segment, *number, survey, [&](const Entry& entry) {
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

// A compaction removes the first segments of commits that stand in a later one.
void find_base(Disk& disk, const Key& key, uint64_t lineage, const Reach& reach, Survey& survey) {
  const std::set<uint64_t> segments = survey.segments;
  std::string trouble;
  bool has_passed_reach = false;
  for (auto number = segments.rbegin(); number != segments.rend() && !has_passed_reach; ++number) {
    for (std::set<uint64_t> broken_bases;;) {
      std::optional<uint64_t> base;
      try {
        Survey found{.segments = segments};
        SegmentReader segment(disk, key, {lineage, *number});
        scan(segment, *number, found, [&](const Entry& entry) {
          const auto [mark, first_segment] = commit_in(entry);
          has_passed_reach |= mark.position <= reach.first;
          if (base || !reach.has(mark.position) || broken_bases.contains(first_segment) ||
              descent_in(entry).lacks(reach.first, reach.first_stamp_ns))
            return false;
          base = first_segment;
          return true;
        });
        if (!base) break;
        follow_chain(disk, key, lineage, *base, found);
        found.found.condition = Condition::kWhole;
        survey = std::move(found);
        break;
      } catch (const Error& error) {
        if (trouble.empty()) trouble = std::string(" ") + error.what();
        if (!base) break;
        broken_bases.insert(*base);
      }
    }
  }
  if (survey.chain.empty()) survey.found = {Condition::kEmpty, kNoBase + trouble};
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
