// A simulated guest process. It keeps the contract in protocol/wire/guest_records.h.
#pragma once

#include <bitset>
#include <deque>

#include "protocol/checkpoint/page.h"
#include "protocol/wire/guest_records.h"
#include "sim/deploys.h"
#include "sim/ends.h"
#include "sim/server.h"
#include "sim/world.h"

namespace abreast::sim {

inline constexpr size_t kMaxAnswers = 512;

// A guest's whole state. All zeros is a guest that has not begun.
struct alignas(checkpoint::kPageBytes) GuestMemory {
  struct Connection {
    wire::Incarnation incarnation;  // 0 if the slot is free
    wire::Tuple tuple;
    wire::MacAddress next_hop;
    bool awaits_room : 1;  // these three only with Scenario::writers
    bool reported_awaits_room : 1;
    bool has_hung : 1;
    uint32_t reported_end;
    Conversation conversation;
    Time close_at;  // if it was dialled
    Tcp tcp;
  };

  Time now;
  uint64_t finished_batch;
  Duration day_offset;  // the time of day, less that
  Ends ends;
  uint32_t advices_sent;
  uint32_t dials;
  uint8_t datagrams_sent;
  uint8_t setbacks;  // since the last cut
  wire::ServerPhase phase;
  uint64_t release;      // whose image it is
  uint64_t server;       // 0, or the number that Restarts gave it
  uint64_t last_signal;  // its id
  Time exits_at;         // if it is not zero
  Books books;
  std::array<Connection, kMaxConnections> connections;
  std::bitset<kMaxAnswers> answers_taken;  // of the Collector's, by their numbers
  // Written now and then for no reason, by one twin or by both.
  alignas(checkpoint::kPageBytes) std::array<uint8_t, 2 * checkpoint::kPageBytes> scratch;
};

inline constexpr size_t kImagePages = sizeof(GuestMemory) / checkpoint::kPageBytes;

class Guest {
 public:
  // It will take its first step at next_step().
  Guest(World& world, Host& host);

  bool has_room(size_t records) const;
  void write(std::initializer_list<Bytes> record);
  void publish();
  void resume();
  void change_habits();
  std::deque<Buffer>& output() { return output_; }

  Time next_step() const;
  void step();
  void hang_until(Time time) { hung_until_ = time; }
  Time hung_until() const { return hung_until_; }
  bool has_started() const { return has_started_; }
  bool parked() const { return parked_; }

  // A deploy, in guest_deploys.cc.
  Fate fate = Fate::kSound;  // of the trial that is under way
  bool is_on_trial() const { return memory_->phase != wire::ServerPhase::kServing; }
  void become_heir();
  void end_heir();  // it is then the old guest again, parked

  GuestMemory& memory() { return *memory_; }
  // The pages written since the last call.
  std::vector<checkpoint::PageNumber> take_dirty();

 private:
  using Connection = GuestMemory::Connection;

  void run_batch(const wire::Batch& batch);
  bool change_phase();  // false if it exits instead
  void do_harm(const wire::Batch& batch);
  void scribble(uint64_t batch);
  void take_packet(Bytes record);
  void accept(const wire::InPacket& header, const wire::Tuple& tuple, const wire::Segment& syn);
  // A free slot, or that of one in TIME_WAIT. Null if there is neither.
  Connection* vacate_slot();
  Tcp::Opening opening();
  void send_advices();
  void send_datagrams();
  void take_datagram(Bytes payload);
  Connection* dial(uint16_t issuer_port);
  void serve(Connection& connection);
  bool handles_fault() const;
  bool wake_writer(Connection& connection);  // says whether it runs
  void fail_request(Connection& connection);
  void finish_batch_for(Connection& connection);
  void forget(Connection& connection);
  // What TCP sends from now on is this connection's, which may be written.
  void turn_to(Connection& connection);
  void emit(const Connection& connection, const wire::Segment& segment, uint8_t flags);
  void emit(const wire::OutPacket& header, const wire::Tuple& tuple, wire::Segment segment);
  template <typename Record>
  void tell(const Record& record);
  template <typename Part>
  Part& dirty(Part& part);
  void plan_step();
  // Gives `fresh`, unless a replay has given another value for it.
  uint64_t draw(uint64_t fresh);

  World& world_;
  Host& host_;
  const std::string name_;
  std::unique_ptr<GuestMemory> memory_ = std::make_unique<GuestMemory>();
  uint32_t dirty_ = 0;

  Random random_;
  TcpHabits habits_;
  Connection* current_ = nullptr;
  std::vector<uint64_t> draws_;  // these three are of the present batch
  size_t drawn_ = 0;
  bool is_unrepeatable_ = false;

  std::deque<Buffer> input_;
  size_t published_ = 0;
  std::deque<Buffer> output_;
  Time step_at_;
  Time hung_until_{};
  bool has_started_ = false;
  bool parking_ = true;
  bool parked_ = false;
  bool was_failing_ = false;  // as it parked
};

template <typename Record>
void Guest::tell(const Record& record) {
  append(output_.emplace_back(), bytes_of(record));
}

template <typename Part>
Part& Guest::dirty(Part& part) {
  size_t start = reinterpret_cast<uint8_t*>(&part) - reinterpret_cast<uint8_t*>(memory_.get());
  size_t last = (start + sizeof part - 1) / checkpoint::kPageBytes;
  for (size_t page = start / checkpoint::kPageBytes; page <= last; ++page) dirty_ |= 1U << page;
  return part;
}

}  // namespace abreast::sim
