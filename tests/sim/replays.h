// Judges what a new primary replays, by what its machine heard and what its guest was given.
//
// It shares nothing with replica::ReplayLog: it keeps every segment of the run, and looks at bytes.
#pragma once

#include <map>

#include "protocol/wire/tcp.h"
#include "sim/world.h"

namespace abreast::sim {

class Replays {
 public:
  explicit Replays(World& world) : world_(world) {}

  // A client has sent it, whole or in fragments.
  void on_sent(Bytes frame);
  void on_forged(Bytes frame);
  void on_crashing_request(const wire::Tuple& tuple) { culprits_.insert(tuple.packed()); }
  // A backup has read a frame for the shared MAC address. A joiner with no state need not keep it.
  void on_heard(size_t host, Bytes frame, Time arrived_at, bool has_state);
  // A cut has kept a flooded frame from one machine.
  void on_gap() { has_gaps_ = true; }
  // A machine that has switched over passes a packet on.
  void on_relayed(Bytes packet);
  void on_given_to_guest(size_t host, Bytes packet);
  // `replayed` is how many segments the replica says that it has queued.
  void on_takeover(size_t host, uint64_t replayed);
  void on_new_guest(size_t host) { machines_.at(host) = {}; }

 private:
  // Which part of which stream. A RST is in one of its own.
  struct Span {
    uint64_t tuple = 0;
    bool resets = false;
    uint32_t start = 0;
    uint32_t length = 0;

    auto operator<=>(const Span&) const = default;  // NOLINT(modernize-use-nullptr)
  };
  struct Heard {
    Span span;
    Time arrived_at;
    bool is_owed;
  };
  struct Machine {
    std::vector<Heard> heard;  // since it last became the backup
    std::set<Span> given;
    std::vector<Span> owed;  // to the guest, ahead of anything that is sent after `took_over_at`
    Time took_over_at = kNever;
  };

  static std::optional<Span> span_of(Bytes packet);
  bool is_new_since(const Span& span, Time since) const;
  void note_order(const Span& span);
  static bool has_all(const std::set<Span>& given, const Span& span);

  World& world_;
  bool has_gaps_ = false;
  std::map<Span, size_t> copies_sent_;
  std::map<Span, Time> first_sent_at_;  // by anyone
  std::set<Span> given_to_any_;
  std::set<Span> relayed_;
  std::set<uint64_t> culprits_;  // by their tuples
  std::set<Span> overtakers_;    // that a guest was given before an earlier one, which was relayed
  std::array<Machine, kMaxMachines> machines_;
};

}  // namespace abreast::sim
