// What is asked of etcd and what it answers, and both as its JSON gateway spells them. No I/O.
#pragma once

#include <cstdint>
#include <map>
#include <optional>
#include <string>
#include <string_view>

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
    // Lists the same keys, but is linearizable.
    kReadAround,
  };

  std::string key;
  Kind kind = Kind::kRead;
  std::string expected_value;
  int64_t least_version = 0;
  std::string new_value;
  std::optional<int64_t> most_version;
  size_t member = 0;  // an index into the endpoints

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
  bool is_complaint = false;                   // the outcome is unknown, but the member is up
  bool is_bad_password = false;                // and has refused the login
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

// Whether a member wrote this body of an answer that is not a success, and not a proxy before it.
bool is_members_complaint(std::string_view body);
// The complaint in the body of an answer that is not a success.
std::string decode_error(std::string_view body);

}  // namespace abreast::io
