// Turns a connection's stream of requests into its stream of responses. No I/O.
#pragma once

#include <string>
#include <string_view>

#include "authorizer/cards.h"
#include "authorizer/iso8583.h"

namespace authorizer {

// Where approval codes come from. One of the two is called once for each approval.
struct Entropy {
  uint64_t (*from_kernel)();
  uint64_t (*from_processor)();
};

// What is left of a file. Its records are made only as the client takes them.
struct Download {
  uint32_t trace = 0;
  uint16_t next_record = 0;
  uint16_t records = 0;
  std::array<char, 8> terminal{};

  bool done() const { return next_record == records; }
};

// Any number of threads may call respond() at once.
class Service {
 public:
  // One call's output passes this by less than one message.
  static constexpr size_t kOutputLimitBytes = 32 << 10;

  // They pass to other builds by their numbers.
  enum class Next {
    kRead,     // Every whole request has been answered.
    kRespond,  // The output is full: call again once it has been sent.
    kClose,    // The stream is beyond repair: send the output, then close.
  };

  // Each request about a card costs `work_steps` dependent multiply-adds more. See Cards for `fd`.
  Service(size_t card_count, Entropy entropy, uint64_t work_steps = 0, int fd = -1)
      : cards_(card_count, fd), entropy_(entropy), work_steps_(work_steps) {}

  void fill_cards() { cards_.fill(entropy_.from_processor); }

  // Carries on with `download`, then takes requests off the front of `input`, which may hold any
  // bytes. Appends the responses to `output`.
  Next respond(std::string_view& input, Download& download, int64_t unix_seconds,
               std::string& output);

 private:
  class Reply;

  void answer_card_request(const Message& request, Reply& reply);
  void move_money(const Message& request, Card& card, int64_t change_cents, Reply& reply);

  Cards cards_;
  Entropy entropy_;
  uint64_t work_steps_;
};

}  // namespace authorizer
