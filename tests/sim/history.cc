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

void History::fork(std::span<const LedgerEntry> ledger) {
  if (!given_up_ledger_) {
    for (Session& session : sessions_) session.may_be_given_up = true;
  }
  // A backup may be behind its primary.
  if (!given_up_ledger_ || ledger.size() >= given_up_ledger_->size())
    given_up_ledger_.emplace(ledger.begin(), ledger.end());
}

std::vector<History::Replayed> History::replay(std::span<const LedgerEntry> ledger, Books& books) {
  std::vector<Replayed> replays(sessions_.size());
  for (const LedgerEntry& entry : ledger) {
    if (entry.request_id >= requests_.size()) {
      world_.require(false, "P2: the ledger has a request that nobody made");
      break;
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
  return replays;
}

void History::judge(std::span<const LedgerEntry> ledger) {
  Books books{};
  std::vector<Replayed> replays = replay(ledger, books);
  std::vector<Replayed> given_up;
  if (given_up_ledger_) given_up = replay(*given_up_ledger_, *std::make_unique<Books>());
  for (const Session& session : sessions_) {
    const std::string flaw = flaw_of(session, replays[session.number]);
    const bool is_given_up = !flaw.empty() && session.may_be_given_up &&
                             flaw_of(session, given_up.at(session.number)).empty();
    if (is_given_up) world_.count("connections whose answers a revival gave up");
    world_.require(flaw.empty() || is_given_up, "{}", flaw);
  }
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

std::string History::flaw_of(const Session& session, const Replayed& replayed) {
  auto difference = std::ranges::mismatch(session.received, replayed.stream);
  if (difference.in1 != session.received.end()) {
    return fmt::format("P2: from byte {}, session {} got what a single server would not have sent",
                       difference.in1 - session.received.begin(), session.number);
  }
  const bool all_served = replayed.closed || replayed.requests == session.request_ids.size();
  if (session.ending == Session::Ending::kEndOfStream &&
      (difference.in2 != replayed.stream.end() || !all_served || replayed.reset))
    return fmt::format("P2: the stream of session {} ended early", session.number);
  if (session.ending == Session::Ending::kResetByServer && !replayed.reset &&
      !session.crashes_server && !session.meets_restart)
    return fmt::format("P3: session {} was reset, and not by the server", session.number);
  return "";
}

}  // namespace abreast::sim
