// Messages into a keeper, its primary and a machine that reads from it, in the middle of a tail.
// Nothing may crash, and what the keeper says that it holds must outlast a loss of power.
#include "fuzz/entry.h"
#include "fuzz/steps.h"
#include "protocol/store/test_seats.h"

void abreast::fuzz(Bytes input) {
  using namespace store;
  TestSeats test(1, false);
  auto& [primary, loser, keeper] = test.seats;
  test.link(primary, loser);
  primary->keeping->pin_anchor(test.checkpoint());
  test.hang_up();
  test.serve_alone(primary);
  primary->keeping->start_keeping(keeper.address, test.term());
  test.save(primary);
  loser->keeping->survey_keeper(keeper.address, {.reach = Reach::only({0, 1, test.batch})});

  for (const auto& [choices, bytes] : steps_of(input)) {
    // A stranger could not guess a session, so the next real message lends its header.
    test.run_until([&] { return !test.on_way.empty(); }, 1ms);
    if ((choices & 0x40) != 0 || test.on_way.empty()) {
      const KeeperHeader header{static_cast<KeeperHeader::Kind>(choices & 0xf), 1, 0, test.term()};
      test.on_way.push_back({&loser, &keeper, make_message(header, {bytes})});
    } else if (Buffer& message = test.on_way.front().bytes; (choices & 0x20) != 0) {
      message.resize((choices & 0x10) != 0 ? 0 : std::min(message.size(), sizeof(KeeperHeader)));
      if (!message.empty()) message.front() = choices & 0xf;
      append(message, bytes);
    } else if (bytes.size() >= 2 && !message.empty()) {
      message[bytes[0] % message.size()] ^= bytes[1];
    }
    if ((choices & 0x80) != 0) {
      test.write(primary, 1);
      test.save(primary, 5ms);
      test.serve_alone(primary);
    }
    test.run_for(500us);
  }
  const Holding holding = keeper->keeping->keeper_status().holding;
  test.lose_power(keeper);
  const KeeperStatus after = keeper->keeping->keeper_status();
  ABREAST_CHECK(!after.is_damaged && after.holding.last() >= holding.last());
  test.load(loser, LoadPlan{LoadPlan::Base::kOwnShadow, "", keeper.address, holding}, 5ms);
}
