#include "sim/history.h"

namespace abreast::sim {

Session& History::begin_session() { return sessions_.emplace_back(Session{sessions_.size()}); }

Request History::add(Session& session, Request request) {
  request.id = static_cast<uint16_t>(requests_.size());
  session.request_ids.push_back(request.id);
  requests_.push_back({request, session.number});
  return request;
}

void History::on_advice(const Advice& advice) {
  world_.require(advices_.emplace(advice.request_id, advice).second,
                 "P2: the issuer heard of request {} twice", advice.request_id);
  world_.count("advices to the issuer");
  if (replayed_books_) compare(advice, *replayed_books_);
}

void History::judge_by_inquiry() {
  Reader reader(sessions_.back().received);
  reader.take<Outcome::Head>();
  std::vector<LedgerEntry> ledger;
  while (reader.rest().size() > sizeof(Outcome::Tail)) {
    ledger.push_back(reader.take<LedgerEntry>().value_or(LedgerEntry{}));
  }
  ledger.push_back({requests_.back().request.id, 0});
  judge(ledger);
}

void History::judge(std::span<const LedgerEntry> ledger) {
  Books books{};
  std::vector<Replayed> replays(sessions_.size());
  for (const LedgerEntry& entry : ledger) {
    if (entry.request_id >= requests_.size()) {
      return world_.require(false, "P2: the ledger has a request that nobody made");
    }
    const auto& [request, session] = requests_[entry.request_id];
    const std::vector<uint16_t>& ids = sessions_[session].request_ids;
    Replayed& replayed = replays[session];
    world_.require(replayed.requests < ids.size() && ids[replayed.requests] == request.id,
                   "P2: request {} was carried out twice, or out of turn", request.id);
    ++replayed.requests;
    Outcome outcome = books.execute(request, entry.chance);
    for (size_t index = 0; index < outcome.head.answer_bytes; ++index) {
      replayed.stream.push_back(books.answer_byte(outcome, index));
    }
    replayed.closed |= outcome.closes;
    replayed.reset |= outcome.resets;
  }
  for (const Session& session : sessions_) compare(session, replays[session.number]);
  for (const auto& [id, advice] : advices_) compare(advice, books);
  replayed_books_ = books;
  world_.count("connections", sessions_.size());
  world_.count("requests", ledger.size());
}

void History::compare(const Advice& advice, const Books& books) {
  auto same = [&](const Advice& due) {
    return std::ranges::equal(bytes_of(due), bytes_of(advice));
  };
  world_.require(std::ranges::any_of(std::span(books.advices).first(books.advice_count), same),
                 "P2: the issuer was told of request {} what a single server would not have said",
                 advice.request_id);
}

void History::compare(const Session& session, const Replayed& replayed) {
  auto difference = std::ranges::mismatch(session.received, replayed.stream);
  world_.require(difference.in1 == session.received.end(),
                 "P2: from byte {}, session {} got what a single server would not have sent",
                 difference.in1 - session.received.begin(), session.number);
  if (session.ending == Session::Ending::kEndOfStream) {
    bool all_served = replayed.closed || replayed.requests == session.request_ids.size();
    world_.require(difference.in2 == replayed.stream.end() && all_served && !replayed.reset,
                   "P2: the stream of session {} ended early", session.number);
  }
  world_.require(session.ending != Session::Ending::kResetByServer || replayed.reset ||
                     session.crashes_server || session.meets_restart,
                 "P3: session {} was reset, and not by the server", session.number);
}

}  // namespace abreast::sim
