// One guest, run in real time without a network. One client is made up.
#pragma once

#include <map>
#include <set>

#include "cli/doctor/client.h"
#include "io/launch/guest_process.h"
#include "protocol/wire/guest_records.h"
#include "protocol/wire/tcp.h"

namespace abreast::doctor {

// For the main thread. Each wait gives up after `patience`, or when the guest ends; from then on
// stuck() or the process's exit_reason() says so, and nothing more happens.
class Trial {
 public:
  // Waits for the guest's first park. Throws Error if it can't be launched.
  Trial(launch::GuestProcess::Options options, Duration patience);

  bool alive() const { return !stuck_ && !process_.exit_reason(); }
  bool stuck() const { return stuck_; }

  // Runs the batches that the guest asks for. The first stops as soon as the server listens.
  void run_until_listening();
  void run_until_accepted();
  void run_for(Duration duration);
  // Runs one that ends in a park, as for a checkpoint.
  void cut() { run_batch(wire::Batch::kCut); }

  // These run a batch or two.
  void connect();
  void say(std::string_view request) { send(wire::kAck, request); }
  void hang_up();
  // Passes packets both ways, until the client ends.
  void serve(Client& client);
  // Lets that much of the guest's time pass in a moment, by ever longer steps.
  void skip(Duration duration);

  bool listening() const { return listening_; }
  // Those that it has dialled or sent a datagram to, without its own ports.
  const std::set<wire::Tuple>& peers() const { return peers_; }
  // Since the server began to listen.
  Duration longest_batch() const { return longest_batch_; }
  const launch::GuestProcess& process() const { return process_; }
  launch::GuestProcess& process() { return process_; }
  std::string end_of_output() const;

 private:
  template <typename Done>
  void run_until(Time end, Done done);
  void run_batch(uint8_t flags = 0, Bytes packet = {});
  int64_t stamp_ns() const;
  void send(uint8_t flags, std::string_view text = {});
  void read_until(wire::RecordKind last);
  void take(Bytes record);
  void take_packet(const wire::OutPacket& header, wire::Segment segment);
  wire::Incarnation incarnation_for(Bytes packet);

  const Duration patience_;
  const wire::Ipv4Address service_;
  Descriptor output_;
  launch::GuestProcess process_;
  Buffer record_ = Buffer(wire::kMaxRecordBytes);
  bool parked_ = true;
  bool stuck_ = false;
  bool listening_ = false;
  uint64_t batch_ = 0;
  int64_t next_timer_ns_ = 0;
  Duration longest_batch_{};
  Duration skipped_{};
  Client* client_ = nullptr;  // while it is being served
  std::map<wire::Tuple, wire::Incarnation> connections_;
  std::set<wire::Tuple> peers_;
  wire::Sequence client_next_;
  wire::Sequence server_next_;
};

}  // namespace abreast::doctor
