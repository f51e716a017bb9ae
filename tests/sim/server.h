// The simulated server: a few accounts that all connections share, and a ledger of every request.
//
// What it does is a function of the order of requests and of one random number for each. The ledger
// records both, so anyone who has read it can work out every byte that a single server had sent.
#pragma once

#include "sim/tcp.h"

namespace abreast::sim {

inline constexpr size_t kMaxRequests = 2048;
inline constexpr size_t kAccounts = 4;
inline constexpr size_t kMaxAdvices = 128;

// Followed by `padding_bytes`.
struct Request {
  enum class Kind : uint8_t {
    kPay,
    kClose,  // after answering
    kReset,
    kInquire,  // is answered with the ledger
    kAdvise,   // tells the issuer too
    // The outcome of these depends on the random number.
    kPayAnyAmount,
    kAnswerAnyLength,
    kMaybeAnswer,
    kMaybeClose,
    kMaybeReset,
    kMaybeAdvise,
    kCrash,  // has no outcome
  };

  uint16_t id;
  Kind kind;
  uint8_t account;
  uint16_t filler_bytes;  // in the answer
  uint16_t padding_bytes;
};

struct LedgerEntry {
  uint16_t request_id;
  uint16_t chance;
};

// An answer is its head, filler and its tail, so that two may differ only after a long way.
struct Outcome {
  struct Head {
    uint16_t request_id;
    uint16_t answer_bytes;  // 0 for no answer
  };
  struct Tail {
    uint32_t place_in_ledger;
    uint32_t balance;
  };

  Head head;
  Tail tail;
  bool lists_ledger;
  bool closes;
  bool resets;
};

// What the server tells the issuer of a request, over a connection that it dials.
struct Advice {
  uint16_t request_id;
  uint8_t port_index;
  bool closes;  // or else the link is kept for the next one
  Outcome::Tail tail;
};

struct Books {
  std::span<const LedgerEntry> entered() const {
    return std::span(ledger).first(std::min<size_t>(entries, kMaxRequests));
  }
  Outcome execute(const Request& request, uint16_t chance);
  uint8_t answer_byte(const Outcome& outcome, size_t index) const;

  uint32_t entries;
  std::array<uint32_t, kAccounts> balances;
  uint32_t advice_count;
  std::array<Advice, kMaxAdvices> advices;
  std::array<LedgerEntry, kMaxRequests> ledger;
};

// The server's side of one connection. All zeros is a new one.
struct Conversation {
  // Goes on until it has to wait for the connection.
  void serve(Tcp& tcp, Books& books, TcpHabits& habits, const std::function<uint64_t()>& draw);
  bool has_crashed() const { return has_request && request.kind == Request::Kind::kCrash; }

  bool has_request;
  Request request;
  Outcome outcome;
  uint16_t answered_bytes;
};

}  // namespace abreast::sim
