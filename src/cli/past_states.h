// Finds an earlier state of the service on this machine's disk: a restore point's, or that of any
// commit which the store or a point still has whole. All of it throws Error.
#pragma once

#include "io/disk/open_files.h"
#include "protocol/store/survey.h"

namespace abreast::cli {

struct PastState {
  disk::OpenFiles segments;  // which last, whatever becomes of the point
  uint64_t lineage = 0;
  store::Survey survey;  // it is whole
};

// What `--to` may be: see docs/going-back.md. Gives the last nanosecond that is meant.
int64_t parse_time(const std::string& text, int64_t now_unix_ns);

// The point of that name, or else the latest state that is no later than that time, if it is near.
PastState find_past_state(const std::filesystem::path& store, const store::Key& key,
                          const std::string& point_or_time);
// The last checkpoint of `lineage`, if the store has one.
std::optional<store::Found> last_state_of(const std::filesystem::path& store, const store::Key& key,
                                          uint64_t lineage);

}  // namespace abreast::cli
