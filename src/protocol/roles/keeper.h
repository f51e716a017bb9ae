// The role of a machine that runs no guest. Its seat does all the work, as on any other machine, so
// this only reads the record.
#pragma once

#include "protocol/roles/role.h"

namespace abreast::replica {

class Keeper : public Role {
 public:
  explicit Keeper(Replica& replica);

  Time advance() override;
  void on_guest_lost(const std::string& /*how*/) override {}
  void on_link_down(const std::string& /*reason*/) override {}
  bool on_message(const Message& /*message*/) override { return false; }
  void on_arbiter_reply(const ArbiterReply& reply) override;
  void testify(Testimony& own) const override { own.is_keeper = true; }
  bool may_end() const override { return !replica_.seats.is_relied_on(); }
  void describe(Status& status) const override;

 private:
  Time read_at_ = Time::min();
};

}  // namespace abreast::replica
