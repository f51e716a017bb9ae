// All that the clients sent and got, and P2's judgement of it. It knows nothing of replicas.
#pragma once

#include <deque>
#include <map>

#include "sim/server.h"
#include "sim/world.h"

namespace abreast::sim {

// One connection, as its client saw it.
struct Session {
  enum class Ending { kNone, kEndOfStream, kResetByServer, kAbandoned };

  size_t number = 0;
  std::vector<uint16_t> request_ids;
  Buffer received;
  Ending ending = Ending::kNone;
  bool crashes_server = false;
  bool meets_restart = false;
  bool may_be_given_up = false;  // see GivenUp
};

class History {
 public:
  explicit History(World& world) : world_(world) {}

  Session& begin_session();
  // Leaves room in the ledger for the closing inquiry, which a revival may make a client repeat.
  bool has_room() const { return requests_.size() + 4 < kMaxRequests; }
  // Gives it its id.
  Request add(Session& session, Request request);
  const Request& request(uint16_t id) const { return requests_.at(id).request; }

  void on_advice(const Advice& advice);
  // Whether the issuer has all that the judged ledger says it should.
  bool advices_are_complete() const {
    return replayed_books_ && advices_.size() == replayed_books_->advice_count;
  }

  // The latest ledger of a history that has been given up. All sessions before the first such call
  // may be that one's.
  void fork(std::span<const LedgerEntry> ledger);

  // Replays the ledger on a single server, and compares what that sends with what clients got.
  void judge(std::span<const LedgerEntry> ledger);
  // The same, with the ledger that the last session was sent as its one answer.
  void judge_by_inquiry();

 private:
  struct Sent {
    Request request;
    size_t session;
  };
  struct Replayed {
    Buffer stream;
    size_t requests = 0;
    bool closed = false;
    bool reset = false;
  };

  // By session.
  std::vector<Replayed> replay(std::span<const LedgerEntry> ledger, Books& books);
  void compare(const Advice& advice, const Books& books);
  // Empty if that explains all that its client got.
  static std::string flaw_of(const Session& session, const Replayed& replayed);

  World& world_;
  std::deque<Session> sessions_;
  std::vector<Sent> requests_;
  std::map<uint16_t, Advice> advices_;  // that the issuer got, by request
  std::optional<Books> replayed_books_;
  std::optional<std::vector<LedgerEntry>> given_up_ledger_;
};

}  // namespace abreast::sim
