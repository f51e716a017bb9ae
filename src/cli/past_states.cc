#include "cli/past_states.h"

#include <fmt/core.h>

#include <algorithm>
#include <ctime>
#include <regex>

#include "base/time.h"
#include "io/disk/point.h"
#include "protocol/store/entries.h"

namespace abreast::cli {
namespace {

namespace fs = std::filesystem;

// An idle replica saves a checkpoint each second.
constexpr Duration kMostEarlierThanAsked = 3s;

// Segments of one lineage, and the time of the last commit that they surely have.
struct Source {
  fs::path folder;
  uint64_t lineage = 0;
  int64_t unix_ns = 0;
};

std::set<uint64_t> numbers_in(store::Disk& disk, uint64_t lineage) {
  std::set<uint64_t> numbers;
  for (const std::string& file : disk.list()) {
    const auto name = store::SegmentName::parse(file);
    if (name && name->lineage == lineage) numbers.insert(name->number);
  }
  return numbers;
}

std::optional<store::Mark> last_mark_by(store::SegmentReader segment, int64_t unix_ns) {
  std::optional<store::Mark> last;
  for (uint64_t offset = store::kBlockBytes; const auto frame = segment.read(offset);) {
    offset = frame->end;
    for (Reader body(frame->body); !body.done();) {
      const store::Entry entry = store::take_entry(body);
      if (entry.tag != store::Tag::kCommit) continue;
      if (commit_in(entry).mark.unix_ns > unix_ns) return last;
      last = commit_in(entry).mark;
    }
  }
  return last;
}

PastState with_survey(PastState state, const store::Key& key, const store::Position& commit) {
  state.survey = survey_back(state.segments, key, state.lineage, store::Reach::only(commit));
  return state;
}

bool is_whole(const PastState& state) {
  return state.survey.found.condition == store::Condition::kWhole;
}

// It is not whole if a compaction has removed that commit's base.
PastState state_by(const Source& source, const store::Key& key, int64_t unix_ns) {
  PastState state{disk::OpenFiles::segments_in(source.folder), source.lineage};
  for (std::set<uint64_t> left = numbers_in(state.segments, source.lineage); !left.empty();) {
    const store::SegmentName name{source.lineage, left.extract(*left.rbegin()).value()};
    if (const auto mark = last_mark_by({state.segments, key, name}, unix_ns))
      return with_survey(std::move(state), key, mark->position);
    state.segments.remove(name.text());  // so the survey needn't read it
  }
  return state;
}

std::vector<Source> sources_in(const fs::path& store, const store::Key& key) {
  std::vector<Source> sources;
  const disk::PointsFolder points(store);
  for (const disk::Point& point : points.list())
    sources.push_back({points.folder_of(point), point.lineage, point.mark.unix_ns});
  std::set<uint64_t> lineages;
  for (const std::string& file : disk::OpenFiles::segments_in(store).list())
    lineages.insert(store::SegmentName::parse(file).value_or(store::SegmentName{}).lineage);
  for (const uint64_t lineage : lineages) {
    if (const auto last = last_state_of(store, key, lineage))
      sources.push_back({store, lineage, last->mark.unix_ns});
  }
  std::ranges::sort(sources, {}, &Source::unix_ns);
  return sources;
}

// The next source may reach back that far, and the one before may have grown since.
PastState state_at(const fs::path& store, const store::Key& key, int64_t unix_ns) {
  const std::vector<Source> sources = sources_in(store, key);
  const auto next = std::ranges::upper_bound(sources, unix_ns, {}, &Source::unix_ns);
  PastState later = next != sources.end() ? state_by(*next, key, unix_ns) : PastState{};
  const int64_t later_ns = is_whole(later) ? later.survey.found.mark.unix_ns : INT64_MIN;
  if (next != sources.begin() && (next - 1)->unix_ns > later_ns) {
    PastState earlier = state_by(*(next - 1), key, unix_ns);
    if (is_whole(earlier)) return earlier;
  } else if (is_whole(later)) {
    return later;
  }
  throw Error(
      fmt::format("This machine has no whole state of {} or earlier. `abreast points` lists what "
                  "it has, and the other replica may have more.",
                  disk::time_text(unix_ns)));
}

// A disk may have been behind, or not in use, and then far more would be given up than was meant.
PastState state_near(const fs::path& store, const store::Key& key, int64_t unix_ns) {
  PastState state = state_at(store, key, unix_ns);
  const int64_t found_ns = state.survey.found.mark.unix_ns;
  const Duration gap(unix_ns - found_ns);
  if (gap <= kMostEarlierThanAsked) return state;
  throw Error(fmt::format(
      "This machine's nearest state is {} s earlier than that, and a replica may have a nearer "
      "one. To take this one, give --to {}.",
      gap / 1s, disk::time_text(found_ns)));
}

std::optional<int64_t> time_ago(const std::string& text, int64_t now_unix_ns) {
  const std::regex form(R"((\d{1,6}) ?(s|seconds?|m|min|minutes?|h|hours?) ago)");
  std::smatch parts;
  if (!std::regex_match(text, parts, form)) return std::nullopt;
  const char letter = parts[2].str().front();
  const Duration unit = letter == 's' ? Duration(1s) : letter == 'm' ? Duration(1min) : 1h;
  return now_unix_ns - (std::stoi(parts[1]) * unit).count();
}

std::optional<int64_t> time_of_day(const std::string& text) {
  const std::regex form(
      R"((2[01]\d\d)-(\d\d)-(\d\d)[T ](\d\d):(\d\d)(?::(\d\d)(?:\.(\d{3}))?)?(Z| UTC)?)");
  std::smatch parts;
  if (!std::regex_match(text, parts, form)) return std::nullopt;
  const auto number = [&](size_t index) { return std::stoi("0" + parts[index].str()); };
  const std::tm given{.tm_sec = number(6),
                      .tm_min = number(5),
                      .tm_hour = number(4),
                      .tm_mday = number(3),
                      .tm_mon = number(2) - 1,
                      .tm_year = number(1) - 1900,
                      .tm_isdst = -1};
  std::tm real = given;
  const std::time_t seconds = parts[8].matched ? timegm(&real) : std::mktime(&real);
  if (std::tie(real.tm_mon, real.tm_mday, real.tm_hour, real.tm_min) !=
      std::tie(given.tm_mon, given.tm_mday, given.tm_hour, given.tm_min)) {
    return std::nullopt;
  }
  return (seconds * 1s + (number(7) + 1) * 1ms - 1ns).count();
}

}  // namespace

int64_t parse_time(const std::string& text, int64_t now_unix_ns) {
  if (const auto unix_ns = time_ago(text, now_unix_ns)) return *unix_ns;
  const std::optional<int64_t> unix_ns = time_of_day(text);
  if (!unix_ns) {
    throw Error(fmt::format(
        "\"{}\" is no restore point and no time. Give one that `abreast points` lists, or a time "
        "such as \"2027-01-08 14:07:30 UTC\" or \"10 minutes ago\".",
        text));
  }
  if (*unix_ns > now_unix_ns)
    throw Error(fmt::format("{} has yet to come.", disk::time_text(*unix_ns)));
  return *unix_ns;
}

PastState find_past_state(const fs::path& store, const store::Key& key,
                          const std::string& point_or_time) {
  const disk::PointsFolder points(store);
  const std::optional<disk::Point> point = points.find(point_or_time);
  if (!point) return state_near(store, key, parse_time(point_or_time, wall_clock().count()));
  PastState state =
      with_survey({disk::OpenFiles::segments_in(points.folder_of(*point)), point->lineage}, key,
                  point->mark.position);
  if (is_whole(state)) return state;
  throw Error(fmt::format(
      "The point {} is damaged, or has another storage key. Try another, or the other replica's.",
      point->name()));
}

std::optional<store::Found> last_state_of(const fs::path& store, const store::Key& key,
                                          uint64_t lineage) {
  disk::OpenFiles segments = disk::OpenFiles::segments_in(store);
  store::Found found = survey(segments, key, lineage).found;
  if (found.condition != store::Condition::kWhole) return std::nullopt;
  return found;
}

}  // namespace abreast::cli
