// The replica that serves. It is the proxy: it mirrors input, compares output, and releases what
// has a second vote. It finds itself a backup, and drops one that fails.
#pragma once

#include "replica/aftermath.h"
#include "replica/briefing.h"
#include "replica/checkpointer.h"
#include "replica/trouble_guard.h"

namespace abreast::replica {

class Primary : public Role {
 public:
  // The seat's record names this replica, or is at epoch 0 and the guest is about to start empty.
  explicit Primary(Replica& replica);

  Time advance() override;
  bool wants_packets() override;
  void on_packet(const wire::MacAddress& next_hop, const wire::Packet& packet,
                 Duration waited) override;
  void on_guest_output(const Output& output) override;
  void on_guest_consumed(const wire::Consumed& consumed) override;
  void on_guest_parked() override;
  void on_guest_lost(const std::string& how) override;
  bool accepts_link() const override;
  void on_link_up() override;
  void on_link_down(const std::string& reason) override;
  bool on_message(const Message& message) override;
  void on_image(ImageEvent event, uint64_t checkpoint) override;
  bool request_checkpoint() override;
  bool may_end() const override;
  void describe(Status& status) const override;

 private:
  enum class Handover { kNone, kDraining, kYielded };

  bool takes_input() const;
  bool throttled() const;
  Time next_tick() const;
  void issue_batch(uint8_t flags);
  void cut();
  size_t held_bytes() const;
  void note_miscompares();

  void keep_seat();
  void claim_first_epoch();
  void keep_joiner();
  void keep_backup();
  void drop_peer();
  std::optional<std::string> peer_fault() const;
  Sickness sickness() const;
  Time vote_until() const;
  bool started() const { return guest_.consumed() >= first_batch_; }
  bool serving() const { return replica_.client_side.has_vote() && started() && has_listened_; }
  bool is_protected() const;

  void inherit(const Turn& turn);
  bool wants_to_hand_over() const;
  Time keep_briefing();
  bool may_hand_over() const;
  void yield_if_drained();
  bool on_turned(const Turned& turned);
  void step_down();

  Guest& guest_;
  Seat& seat_;
  Batcher batcher_;
  lockstep::Comparator comparator_;
  Aftermath aftermath_{comparator_, replica_.primary_heard_at};
  std::optional<Peer> peer_;
  std::optional<Checkpointer> checkpointer_;  // once the peer has said hello
  std::optional<Briefing> briefing_;          // while a switchover is wanted
  Checkpointer::Counts counts_;
  Histogram backup_lag_;
  std::optional<TakeoverWatch> takeover_;
  TroubleGuard troubles_{replica_};

  const uint64_t first_batch_;
  bool founding_;
  bool has_listened_;
  bool first_batch_due_ = true;
  uint8_t first_batch_flags_ = wire::Batch::kResend;
  Handover handover_ = Handover::kNone;
  Time next_look_for_stuck_{};
  Duration rest_{};
  Time next_join_at_ = replica_.clocks.now;
  std::string note_;
};

}  // namespace abreast::replica
