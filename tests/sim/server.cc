#include "sim/server.h"

#include <algorithm>

namespace abreast::sim {

Outcome Books::execute(const Request& request, uint16_t chance) {
  using Kind = Request::Kind;
  bool heads = chance % 2 == 1;
  size_t filler_bytes = request.filler_bytes;
  if (request.kind == Kind::kAnswerAnyLength) filler_bytes += chance % 64;
  if (request.kind == Kind::kInquire) filler_bytes = entries * sizeof(LedgerEntry);

  uint32_t& balance = balances[request.account % kAccounts];
  balance = balance * 31 + request.id + (request.kind == Kind::kPayAnyAmount ? chance : 0);
  Outcome outcome{
      .head = {request.id,
               static_cast<uint16_t>(sizeof(Outcome::Head) + filler_bytes + sizeof(Outcome::Tail))},
      .tail = {entries, balance},
      .lists_ledger = request.kind == Kind::kInquire,
      .closes = request.kind == Kind::kClose || (request.kind == Kind::kMaybeClose && heads),
      .resets = request.kind == Kind::kReset || (request.kind == Kind::kMaybeReset && heads)};
  if (outcome.resets || (request.kind == Kind::kMaybeAnswer && heads)) {
    outcome.head.answer_bytes = 0;
  }
  bool advises = request.kind == Kind::kAdvise || (request.kind == Kind::kMaybeAdvise && heads);
  if (advises && advice_count < kMaxAdvices) {
    uint32_t choice = request.kind == Kind::kAdvise ? request.account : chance / 2;
    advices[advice_count++] = {request.id, static_cast<uint8_t>(choice % 2), choice % 3 != 0,
                               outcome.tail};
  }
  // Only what mattered is recorded, or the closing inquiry would differ between twins that agree.
  if (request.kind < Kind::kPayAnyAmount) chance = 0;
  ledger[entries++ % kMaxRequests] = {request.id, chance};
  return outcome;
}

uint8_t Books::answer_byte(const Outcome& outcome, size_t index) const {
  if (index < sizeof outcome.head) return bytes_of(outcome.head)[index];
  size_t tail_start = outcome.head.answer_bytes - sizeof outcome.tail;
  if (index >= tail_start) return bytes_of(outcome.tail)[index - tail_start];
  index -= sizeof outcome.head;
  if (outcome.lists_ledger) return bytes_of(ledger)[index % sizeof ledger];
  return static_cast<uint8_t>(outcome.head.request_id + index * 7 + index / 251);
}

void Conversation::serve(Tcp& tcp, Books& books, TcpHabits& habits,
                         const std::function<uint64_t()>& draw) {
  while (tcp.state == Tcp::State::kEstablished) {
    for (; answered_bytes < outcome.head.answer_bytes; ++answered_bytes) {
      if (tcp.writable() == 0) return;
      tcp.write(books.answer_byte(outcome, answered_bytes));
    }
    if (outcome.closes || tcp.at_end()) {
      tcp.fin_written = true;
      for (uint32_t left = std::min(tcp.readable(), Tcp::kBufferBytes); left > 0; --left) {
        tcp.read();
      }
      return;
    }
    if (!has_request) {
      if (tcp.readable() < sizeof request) return;
      std::ranges::generate_n(reinterpret_cast<uint8_t*>(&request), sizeof request,
                              [&] { return tcp.read(); });
      has_request = true;
    }
    if (has_crashed()) return;
    for (; request.padding_bytes > 0; --request.padding_bytes) {
      if (tcp.readable() == 0) return;
      tcp.read();
    }
    has_request = false;
    answered_bytes = 0;
    outcome = books.execute(request, static_cast<uint16_t>(draw()));
    if (outcome.resets) tcp.abort(habits);
  }
}

}  // namespace abreast::sim
