// The other machines of a service, by what each has last said. A word counts only if it echoes a
// newer one of this process's, so whoever is heard here hears this machine too.
#pragma once

#include <map>

#include "protocol/environment/clocks.h"
#include "protocol/environment/seat_port.h"
#include "protocol/seats/word.h"

namespace abreast::replica {

inline constexpr Duration kWordEvery = 20ms;
inline constexpr Duration kSeatIsSilentAfter = 200ms;  // longer than a hiccup

struct Acquaintance {
  // How long words have lately spent in queues, there and back. Right to half of kWordEvery.
  Duration queueing() const;

  std::optional<Word> word;       // the last that counted, since this process began
  Time heard_at{};                // by the awake clock: when that came, or this entry was made
  Time reached_at = Time::min();  // when the word that it echoes was sent
  Time claiming_since{};          // by the awake clock
  Time claim_heard_at{};          // the same moment, by the clock of `reached_at`
  Echo to_echo;                   // of its latest word, whether or not that counted
  Stamp record;                   // likewise
  Time called_at{};               // likewise, by the awake clock
  // Set by its first word that was not undecided: a commit that this machine may have confirmed
  // before its start, and forgotten. A living replica's floor says just which have been cleared.
  std::optional<store::Position> first_commit;
  Duration round_trip{};  // from a word to its echo, on average
  Duration least_round_trip = kSeatIsSilentAfter;
};

class Acquaintances {
 public:
  enum class News {
    kNothing,
    kNewLife,   // it has yet to hear this process
    kWord,      // Acquaintance::word has changed
    kGoneBack,  // this process has forgotten words that it has sent
  };

  // Both must outlive it.
  Acquaintances(SeatPort& port, const Clocks& clocks, uint64_t life)
      : port_(port), clocks_(clocks), life_(life) {}

  uint64_t life() const { return life_; }
  // As if the process had been restarted.
  void begin_life(uint64_t life);
  // These are called whether or not they call.
  void call(std::vector<std::string> addresses);
  // Unless `is_understood`, it is only echoed.
  News on_word(Word word, bool is_understood);
  // To all. `record` is the text of the one that the word's stance names.
  void send(Word word, const std::string& record);

  const std::map<std::string, Acquaintance>& all() const { return all_; }  // by address
  Duration silence_of(const Acquaintance& one) const { return clocks_.awake - one.heard_at; }
  // Its word, if it is not silent.
  const Word* heard(const Acquaintance& one) const {
    return one.word && silence_of(one) < kSeatIsSilentAfter ? &*one.word : nullptr;
  }
  // These give null if there is none, and else the one that has spoken last.
  const Acquaintance* with_id(uint64_t seat_id) const;
  const Acquaintance* named(const std::string& name) const;
  const Acquaintance* at(const std::string& address) const;

 private:
  template <typename Matches>
  const Acquaintance* find(const Matches& matches) const;

  SeatPort& port_;
  const Clocks& clocks_;
  uint64_t life_;
  uint64_t round_ = 1;
  std::vector<std::string> called_;
  std::map<std::string, Acquaintance> all_;
};

}  // namespace abreast::replica
