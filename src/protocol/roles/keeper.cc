#include "protocol/roles/keeper.h"

namespace abreast::replica {

// The other seats bring it the news sooner, once it knows who they are.
constexpr Duration kReadEvery = 250ms;

Keeper::Keeper(Replica& replica) : Role(replica) {
  replica.self = {replica.settings.name, replica.settings.link_address,
                  random_number(replica.environment), replica.settings.host};
}

Time Keeper::advance() {
  if (replica_.clocks.now >= read_at_ + kReadEvery) {
    read_at_ = replica_.clocks.now;
    replica_.environment.ask_arbiter({.id = ++replica_.last_request_id});
  }
  return read_at_ + kReadEvery;
}

void Keeper::on_arbiter_reply(const ArbiterReply& reply) {
  if (const std::optional<Record> record = decode_record(reply.text.value_or("")))
    replica_.seats.follow(*record);
}

void Keeper::describe(Status& status) const {
  const Seats& seats = replica_.seats;
  status.role = "keeper";
  status.record = seats.record();
  if (!seats.record()) {
    status.note = "The service has no record yet.";
  } else if (seats.own_word().stance.is_seated == 0) {
    status.note = "Waiting for a seat.";
  } else if (seats.own_word().stance.memory == Memory::kInDoubt) {
    status.note = "Waiting to hear the replicas and etcd, since this machine has been restarted.";
  }
}

}  // namespace abreast::replica
