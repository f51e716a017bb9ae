// The replica that follows: it runs the primary's inputs, reports its output, takes checkpoints,
// and takes over. Until the record names it, it is only joining, and can't be promoted.
#pragma once

#include "replica/role.h"

namespace abreast::replica {

class Backup : public Role {
 public:
  // The link is up, the primary has sent its Welcome, and the guest is in its first park.
  explicit Backup(Replica& replica);

  Time advance() override;
  void on_guest_output(const Output& output) override { send(output); }
  void on_guest_consumed(const wire::Consumed& consumed) override { send(consumed); }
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
  void keep_seat();
  bool enrolled() const { return replica_.seat->record().backup == replica_.self; }
  std::optional<std::string> doubt() const;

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

  uint64_t confirmed_ = 0;
  bool installing_ = false;
};

}  // namespace abreast::replica
