// The client's end of one connection to a driven guest. It does nothing unless it is told to.
#pragma once

#include <map>

#include "driver.h"

namespace abreast::launch {

// What the sample server's "send" command sends.
std::string letters(size_t count);

struct Client {
  // `number` gives it an address, a port and an incarnation of its own.
  Client(Driver& driver, uint32_t number);

  // The next segment that it would send, for a test to alter.
  wire::Segment segment(uint8_t flags = wire::kAck, std::string_view text = {}) const;
  void queue(const wire::Segment& made) const;
  // Queues the next segment, and moves on.
  void send(std::string_view text, uint8_t flags = wire::kAck);
  void send_syn() { send({}, wire::kSyn); }
  void acknowledge() { send({}); }
  // Acknowledges only the first `count` bytes.
  void acknowledge(size_t count) const;

  // Takes the packets that are its own, and puts their bytes in order.
  void take(const Sent& sent);
  Output take(Output output);

  // These run batches.
  Output run(uint8_t flags = 0) { return take(guest->run(flags)); }
  Output wait(Duration duration) { return take(guest->wait(duration)); }
  void connect();
  std::string ask(const std::string& command);

  // How many bytes the server has written, by the guest's latest report.
  size_t written() const { return written_end - 1 - server_start.value; }

  Driver* guest;
  wire::InPacket record;
  wire::Tuple tuple;
  wire::Sequence next = {0xffff'ff00};  // so that it wraps
  uint16_t window = 65535;
  uint8_t window_shift = 0;
  bool sends_timestamps = false;

  bool opened = false;
  bool finished = false;
  bool reset = false;
  wire::Sequence server_start;
  uint32_t written_end = 0;
  std::string received;
  std::map<size_t, Sent> early;
};

// Clients 1 to `count`, connected.
std::vector<Client> connect_clients(Driver& guest, uint32_t count, bool send_timestamps = false);
// The same clients, for a guest that has been overwritten with theirs.
std::vector<Client> moved_to(Driver& guest, std::vector<Client> clients);

inline GuestProcess::Options sample_options(Inject inject = Inject::kStack) {
  return options_for({"sample_server", "level"}, inject);
}

inline GuestProcess::Options sample_options_with_keepalive() {
  return options_for({"sample_server", "level", "keepalive"});
}

// A started sample server, and one client connected to it.
struct Session {
  explicit Session(const GuestProcess::Options& options = sample_options());

  // Parks both, and overwrites this guest with the other. Its client takes the other's place.
  void become(Session& other);

  Driver guest;
  Client client{guest, 1};
};

}  // namespace abreast::launch
