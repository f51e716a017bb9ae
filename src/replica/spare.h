// A replica with no state. It watches the record for a place: as the backup of a primary that has
// none or, once in a service's life and only on an operator's word, as its first primary.
#pragma once

#include "replica/role.h"

namespace abreast::replica {

class Spare : public Role {
 public:
  // Throws away whatever the replica had, and starts a new guest.
  explicit Spare(Replica& replica);

  Time advance() override;
  void on_guest_lost(const std::string& how) override;
  void on_link_up() override;
  void on_link_down(const std::string& reason) override;
  bool on_message(const Message& message) override;
  void on_arbiter_reply(const ArbiterReply& reply) override;
  bool may_end() const override { return true; }
  void describe(Status& status) const override;

 private:
  void look_for_place(const Record& record, int64_t version);
  void start_empty(const Record& record, int64_t version);
  void set_note(const std::string& note);

  std::optional<Record> record_;
  std::string note_;
  uint64_t first_request_id_;
  Time next_read_{};
  std::optional<Time> dialled_at_;
};

}  // namespace abreast::replica
