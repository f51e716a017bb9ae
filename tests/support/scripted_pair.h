// Two scripted machines, "A" and "B", a keeper "C", an arbiter and clients, in steps of a
// millisecond.
#pragma once

#include <functional>
#include <memory>

#include "support/scripted_environment.h"

namespace abreast::support {

// Takes what arrives in order, and never sends anything again.
struct Client {
  wire::Tuple tuple;
  wire::Sequence next;
  std::optional<wire::Sequence> first;  // the service's, once it has answered the SYN
  std::string received;
};

class ScriptedPair {
 public:
  // All machines have just been switched on, and an operator has let A start the service.
  // With `has_spare`, C is a cold spare that can join A.
  explicit ScriptedPair(replica::Settings settings = {}, bool has_spare = false);

  ScriptedEnvironment& machine(char name) { return *machines_.at(name - 'A'); }
  void kill(char name) { machines_.at(name - 'A').reset(); }
  void restart(char name);
  // Puts it back to an earlier moment, with its memory and its clocks. `past` has been given all
  // that this pair was until then, and may not run again.
  void revert(char name, ScriptedPair& past);

  void run(Duration time);
  // False if `limit` passed first.
  bool run_until(const std::function<bool()>& condition, Duration limit = 2s);
  // Until both say that the pair is protected.
  bool run_until_protected();
  Time now() const { return now_; }

  // Runs until the SYN is answered, or for 2 s.
  Client& connect();
  void send(Client& client, std::string_view text, uint8_t flags = wire::kAck);
  // Sends `text`, and runs until more has been received, or for 2 s. Gives what is new.
  std::string ask(Client& client, std::string_view text);
  // To every machine.
  void send_frame(const Buffer& frame);
  // Has each guest write any packet, at a moment when it may speak, and leaves them hung. Gives the
  // frames that either then sends, but for ARP.
  std::vector<Buffer> both_guests_send(Bytes packet);

  ScriptedArbiter arbiter;

 private:
  void step();
  ScriptedEnvironment* reached_from(size_t from, const std::string& address);
  void deliver(Bytes frame);

  replica::Settings settings_;
  bool has_spare_;
  Time now_ = Time(1h);
  uint32_t boots_ = 0;
  std::array<std::unique_ptr<ScriptedEnvironment>, 3> machines_;
  std::array<size_t, 3> delivered_{};
  std::array<Duration, 3> clock_lags_{};
  std::map<wire::Tuple, Client> clients_;
};

}  // namespace abreast::support
