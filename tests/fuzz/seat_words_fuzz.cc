// Words, into each of three seats, beside a whole pair or a lone primary. Another machine can make
// a seat wrong, but must not make it crash.
#include "fuzz/entry.h"
#include "fuzz/serving_pair.h"
#include "fuzz/steps.h"

namespace abreast {
namespace {

// A stranger could not guess an echo, so a real word is forged: each three bytes of `changes` are a
// place in it, and the bits to flip there. It may bring a record too, which can then be forged.
Buffer forged(replica::Word word, const std::string& record, Bytes changes) {
  word.record = record;
  Buffer bytes = replica::encode_word(word);
  for (Reader reader(changes); reader.rest().size() >= 3;) {
    const size_t place = reader.take<uint16_t>().value() % bytes.size();
    bytes[place] ^= reader.take<uint8_t>().value();
  }
  return bytes;
}

}  // namespace

void fuzz(Bytes input) {
  constexpr uint8_t kBringsRecord = 4;
  if (input.empty()) return;
  const char victim = static_cast<char>('A' + input[0] % 3);
  const char other = static_cast<char>('A' + (input[0] % 3 + 1 + input[0] / 3 % 2) % 3);
  ServingPair pair;
  if (input[0] / 6 % 2 != 0) {
    pair.machine('A').control_held = pair.machine('B').control_held = true;
    pair.run(400ms);
  }
  for (const Step& step : steps_of(input.subspan(1))) {
    support::ScriptedEnvironment& machine = pair.machine(victim);
    if (machine.failure) return;
    const std::string record = (step.choices & kBringsRecord) != 0 ? machine.kept_record() : "";
    const auto& all = machine.node().seats().acquaintances().all();
    if (const auto& real = std::next(all.begin(), step.choices / 8 % all.size())->second.word)
      machine.node().on_seat_message(forged(*real, record, step.bytes));
    pair.run_a_little(step.choices);
  }
  // So that two seats go on with whatever the victim has been told.
  pair.machine(other).hang_up();
  pair.kill(other);
  pair.run(300ms);
  if (!pair.machine(victim).failure) pair.machine(victim).status();
}

}  // namespace abreast
