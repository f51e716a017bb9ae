// The issuer's books: every card, and a journal of approvals. No I/O.
#pragma once

#include <array>
#include <atomic>
#include <cstdint>
#include <mutex>
#include <span>
#include <string_view>

namespace authorizer {

using ApprovalCode = std::array<char, 6>;

// Six characters of 0-9A-Z.
ApprovalCode approval_code_from(uint64_t random);

// Aligned so that no record lies across two pages.
struct alignas(256) Card {
  static constexpr int64_t kMaxBalanceCents = 999'999'999'999;

  int64_t balance_cents = 100'000'000'000;
  uint64_t sequence = 0;
  uint64_t digest = 0xcbf29ce484222325;
  std::array<uint64_t, 29> filling{};  // stands for all else that an issuer keeps about a card

  // A purchase is a negative change, and a refund a positive one.
  bool allows(int64_t change_cents) const {
    return balance_cents + change_cents >= 0 && balance_cents + change_cents <= kMaxBalanceCents;
  }
};
static_assert(sizeof(Card) == 256);

class Cards {
 public:
  static constexpr size_t kJournalBytes = 64 << 20;

  // All its memory is resident once this returns. If `fd` is given, the cards live in that memfd:
  // new ones if it is empty, and else those that it has. Throws if those are not `count` cards.
  explicit Cards(size_t count, int fd = -1);
  ~Cards();
  Cards(const Cards&) = delete;
  Cards& operator=(const Cards&) = delete;

  // Gives each card a filling that doesn't compress. `random` seeds it afresh for each page.
  void fill(uint64_t (*random)());

  // Null unless `number` is that of an existing card, with the right check digit.
  Card* find(std::string_view number);

  // Threads that share the cards hold this while they read or change one.
  std::mutex& lock_of(const Card& card) { return locks_[(&card - cards_.data()) % kLocks].mutex; }

  // The card must allow the change.
  void approve(Card& card, int64_t change_cents, const ApprovalCode& code);
  static void decline(Card& card) { ++card.sequence; }

 private:
  static constexpr size_t kLocks = 64;

  struct alignas(64) Lock {
    std::mutex mutex;
  };
  struct JournalEntry {
    uint64_t card;
    uint64_t sequence;
    int64_t change_cents;
    ApprovalCode code;
  };

  // The memory has this, the journal, and the cards. Other builds read it, so a change to any of
  // the three needs a new version.
  struct alignas(4096) Header {
    uint64_t version = 1;
    std::atomic<uint64_t> approvals = 0;
  };

  size_t bytes_;
  Header* header_;
  std::span<JournalEntry> journal_;
  std::span<Card> cards_;
  std::array<Lock, kLocks> locks_;
};

}  // namespace authorizer
