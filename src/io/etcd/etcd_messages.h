// What is asked of etcd and what it answers, and both as its JSON gateway spells them. No I/O.
#pragma once

#include <cstdint>
#include <map>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "base/time.h"

namespace abreast::io {

struct EtcdRequest {
  enum class Kind {
    kRead,       // linearizable
    kSwap,       // writes if the value is `expected_value`, and the version within both bounds
    kCreate,     // writes if there is no such key
    kOverwrite,  // writes
    kRemove,     // deletes the key on the conditions of a swap
    kList,       // reads every key that starts with `key`, which ends in '/'; linearizable
    // Lists `key`, and every key that is `key`, a space and more, as `member` alone remembers them.
    // That takes no leader, and may be out of date.
    kRecall,
    // Lists the same keys, but is linearizable. The reply has the version of the first.
    kReadAround,
    kInspect,  // asks `member` about its process, and has no key
    // Has none either, and its outcome stays unknown. `is_complaint` says that `member` is up, and
    // has kept the connection, if there was one.
    kPing,
  };

  std::string key;
  Kind kind = Kind::kRead;
  std::string expected_value;
  int64_t least_version = 0;
  std::string new_value;
  std::optional<int64_t> most_version;
  size_t member = 0;  // below a reply's `members`
  // For a swap or a creation: a second key, whose version comes back as the tally. With
  // `most_tally` that is a further condition, and the key is written together with the first.
  std::string tally_key;
  std::optional<int64_t> most_tally;
  Time send_by = Time::max();  // or it is dropped, with an unknown outcome
  int64_t least_tally = 0;     // with `most_tally`, the lower bound
  bool checks_log = false;     // with `most_tally`: the reply waits for a look at etcd's log
  // For a swap: if there is such a key, it gets that value together with the first, unless its
  // own sorts between that and the ceiling.
  std::string side_key;
  std::string side_value;
  std::string side_ceiling;

  bool is_about_process() const { return kind == Kind::kInspect || kind == Kind::kPing; }
  bool only_reads() const {
    return kind == Kind::kRead || kind == Kind::kList || kind == Kind::kRecall ||
           kind == Kind::kReadAround;
  }
};

struct EtcdReply {
  enum class Outcome {
    kDone,
    kRefused,  // the condition didn't hold, and nothing was written
    kUnknown,  // a write may have happened, or may still happen at any later time
  };

  Outcome outcome = Outcome::kUnknown;
  // Unless the outcome is unknown: the key as the request left it. Its version counts the writes to
  // it, and is 0 if it is absent.
  std::optional<std::string> value;
  int64_t version = 0;
  std::map<std::string, std::string> listing;  // for a list, instead: values by their whole keys
  std::string error;                           // a phrase, if the outcome is unknown
  bool is_late = false;                        // it came after the timeout
  std::string cluster;                         // the ID of the one that answered, if it gave any
  size_t members = 1;  // how many can be asked by number, whatever the outcome
  std::string term;    // Raft's
  std::optional<int64_t> tally;
  bool is_complaint = false;     // the outcome is unknown, but the member is up
  bool is_bad_password = false;  // and has refused the login
  std::string member_id;         // of the one that answered
  // All that an inspection gives: its outcome stays unknown. They are when the member's process
  // began, or empty, and how often that has been inspected.
  std::string process_start;
  uint64_t inspections = 0;
  size_t cluster_size = SIZE_MAX;   // by its own list, once that has been read
  std::optional<bool> is_restored;  // for a recall or a write with a tally: see EtcdLog
};

// A cluster's voting members, as one of them lists them.
struct EtcdRoll {
  std::string cluster;
  std::string member_id;                                 // of that one
  std::map<std::string, std::vector<std::string>> urls;  // for clients, by each member's ID
};

// How far one member has got.
struct EtcdProgress {
  std::optional<std::string> cluster;  // its metrics don't say
  std::string member_id;
  int64_t revision = 0;   // of its keys
  int64_t log_index = 0;  // of Raft's last committed entry, or 0 just after a restart
};

struct GatewayCall {
  std::string path;
  std::string body;
};

GatewayCall encode_request(const EtcdRequest& request);
// Anything but a well-formed answer to that kind of request is an unknown outcome.
EtcdReply decode_reply(EtcdRequest::Kind kind, std::string_view body);

GatewayCall encode_login(const std::string& user, const std::string& password);
std::optional<std::string> decode_token(std::string_view body);

GatewayCall encode_roll_call();
std::optional<EtcdRoll> decode_roll(std::string_view body);

// A member's status is short, but some versions of etcd give it only to root. Its metrics need no
// login, but take it some milliseconds.
enum class ProgressSource { kStatus, kMetrics };
GatewayCall encode_progress_call(ProgressSource source);
std::optional<EtcdProgress> decode_progress(ProgressSource source, std::string_view body);

// Whether a member wrote this body of an answer that is not a success, and not a proxy before it.
bool is_members_complaint(std::string_view body);
// The complaint in the body of an answer that is not a success.
std::string decode_error(std::string_view body);

}  // namespace abreast::io
