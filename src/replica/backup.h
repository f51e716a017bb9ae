// The replica that follows: it runs the primary's inputs, reports its output, takes checkpoints,
// and takes over. Until the record names it, it is only joining, and can't be promoted.
#pragma once

#include "replica/role.h"
#include "replica/skip_allowance.h"

namespace abreast::replica {

class Backup : public Role {
 public:
  // The link is up, the primary has sent its Welcome, and the guest is in its first park. Or this
  // replica has just handed over, and its guest is parked at the last cut.
  explicit Backup(Replica& replica);

  Time advance() override;
  bool wants_packets() override { return !handed_over_; }
  void on_packet(const wire::MacAddress& next_hop, const wire::Packet& packet,
                 Duration waited) override;
  void on_guest_output(const Output& output) override;
  void on_guest_consumed(const wire::Consumed& consumed) override;
  void on_guest_parked() override;
  void on_guest_lost(const std::string& how) override;
  void on_guest_unlike_twin(const std::string& why) override { unlike_twin_ = why; }
  void on_link_down(const std::string& reason) override;
  bool on_message(const Message& message) override;
  void on_image(ImageEvent event, uint64_t checkpoint) override;
  void describe(Status& status) const override;

 private:
  void send(Body body);
  void on_heartbeat(const Heartbeat& heartbeat);
  void install_if_whole();
  void skip_if_allowed(const Cut& cut);
  void keep_seat();
  bool enrolled() const { return replica_.seat->record().backup == replica_.self; }
  std::optional<std::string> doubt() const;
  void take_over();

  // In backup_switchover.cc.
  void carry_on(Turn& turn);
  void prepare_for_turn();
  lockstep::Comparator& table();
  bool on_summaries(const Summaries& part);
  void note_turn_is_over() {
    if (!last_cut_made_) replica_.switchover.finish(replica_.clocks.now);
  }
  bool turn_is_wanted() const;
  bool ready_for_turn() const;
  bool ready_to_leave() const;
  bool on_last_words(const Message& message);

  Guest& guest_;
  const uint64_t epoch_;
  const Member primary_;

  Time heard_at_;
  Heartbeat heartbeat_;
  std::optional<std::string> link_lost_;
  std::optional<std::string> unlike_twin_;
  // Once false, nothing more goes to the primary, and nothing more is taken from it.
  bool agreeing_ = true;

  // The checkpoint that is on its way.
  std::vector<lockstep::Offset> offsets_;
  std::optional<Cut> cut_;
  bool image_arrived_ = false;
  // The guest has been denied input, so that checkpoint must be installed whatever happens now.
  bool skipping_ = false;
  SkipAllowance skip_allowance_;

  uint64_t confirmed_ = 0;
  bool installing_ = false;

  Time turn_wanted_since_ = Time::max();
  std::optional<lockstep::Comparator> table_;  // what it will be the primary with
  // What it was the primary with. Freeing that takes milliseconds, so not while clients wait.
  std::optional<lockstep::Comparator> retired_;
  bool last_cut_made_ = false;
  bool handed_over_ = false;
  // Clients' packets may come here for a while after this replica has handed over.
  Time turned_at_ = Time::min();
  Time relayed_at_ = Time::min();
};

}  // namespace abreast::replica
