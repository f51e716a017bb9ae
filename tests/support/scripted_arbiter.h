// One key of an arbiter, with the meaning that etcd gives to its versions.
#pragma once

#include <array>
#include <map>

#include "protocol/environment/environment.h"
#include "protocol/membership/record.h"

namespace abreast::support {

// A test wipes it by assigning a new one, and rolls it back by assigning an earlier copy.
struct ScriptedArbiter {
  std::optional<std::string> text;
  int64_t version = 0;
  std::vector<std::string> notices;
  // The last of its three members may be silent, or remember something else.
  bool lacks_member = false;
  bool only_complains = false;  // as one does that wants a login, and has no leader
  std::optional<std::string> last_member_recalls;
  std::map<std::string, int64_t> tallies;
  std::string term;
  static constexpr size_t kMembers = 3;
  static inline const replica::MemberLife kFirstLife{"at first", 100};
  std::array<std::optional<replica::MemberLife>, kMembers> lives{kFirstLife, kFirstLife,
                                                                 kFirstLife};
  size_t more_addresses = 0;           // that lead to the first member too
  bool is_behind_one_address = false;  // whichever member is asked, the first answers
  bool has_one_address = false;        // and the replicas know that they can ask no other

  replica::ArbiterReply answer(const replica::ArbiterRequest& request);
  void write(const replica::Record& record);
  // There must be one.
  replica::Record record() const;

 private:
  replica::ArbiterReply apply(const replica::ArbiterRequest& request);
};

}  // namespace abreast::support
