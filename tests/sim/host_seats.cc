// The connections between seats. Whatever befalls the network between two machines befalls these.
#include "protocol/seats/oath.h"
#include "sim/arbiter.h"
#include "sim/host.h"
#include "sim/oracle.h"

namespace abreast::sim {

constexpr Duration kSlowDelay = 150ms;
constexpr Duration kRepeatedAfter = 200ms;
constexpr uint64_t kForgottenRounds = 1'000'000;

void Host::revert() {
  const std::optional<replica::Word> word = last_word();
  if (!running() || !word) return;
  world_.oracle->holders().before_loss(*this);
  process_->reverted_life = word->own.life;
  process_->is_reverted = true;
  keeping_.revert();
  disk_.set_reverted(true);
  reset_link();
}

void Host::revert_briefly() {
  world_.oracle->on_brief_revert(*this);
  reset_link();
}

void Host::send_to_seat(const std::string& address, Bytes message) {
  world_.require(message.size() <= replica::kLongestSeatMessage, "contract: a word is too long");
  world_.require(process_->reverted_life != 0 || !kept_status().forked_in,
                 "P3: a keeper says that {} has gone back, and it has not", name());
  watch_oath();
  last_word_.assign(message.begin(), message.end());
  if (process_->reverted_life != 0) {
    replica::Word word = last_word().value();
    const bool has_found_out = word.own.life != process_->reverted_life;
    if (!has_found_out) word.own.round += kForgottenRounds;
    if (has_found_out) keeping_.note_found_out();
    if (has_found_out) disk_.set_reverted(false);
    // A recovery's swap may have made it the primary meanwhile.
    const bool has_place = process_->is_replica || is(world_.oracle->record().primary);
    process_->is_reverted = !has_found_out || (process_->is_reverted && has_place);
    last_word_ = encode_word(word);
  }
  Host& other = *world_.hosts.at(address.at(0) - 'a');
  act([this, &other, bytes = last_word_]() mutable {
    if (!other.running() || world_.link_cuts[index_][other.index_] > 0) return;
    Random& random = world_.random;
    const bool is_slow = world_.slow_links > 0 && random.percent(20);
    const Duration most = is_slow ? kSlowDelay : world_.scenario.link_delay;
    Time due = world_.now() + random.between(most / 4, most);
    const uint32_t loss = world_.loss_percent.at(index_) + world_.loss_percent.at(other.index_);
    if (loss > 0 && random.percent(loss))
      due += random.percent(loss / 4) ? kRepeatedAfter : replica::kWordEvery;
    // One overtakes another only where the connection is dialled anew.
    Time& last = process_->last_word_due.at(other.index_);
    if (!random.percent(1)) due = last = std::max(last, due);
    world_.scheduler.after(due - world_.now(),
                           [&other, post = other.mailbox(), bytes = std::move(bytes)]() mutable {
                             post([&other, bytes = std::move(bytes)] { other.take_word(bytes); });
                           });
  });
}

void Host::take_word(Bytes bytes) {
  GivenUp& given_up = world_.oracle->given_up();
  const bool has_forgotten_output = world_.oracle->is_reverted_briefly(*this);
  if (!given_up.record() && !has_forgotten_output) return process_->node->on_seat_message(bytes);
  replica::Word word = replica::decode_word(bytes).value();
  if (!word.record.empty()) given_up.on_told(*this, word.stance.record.restoration);
  if (has_forgotten_output) ++word.stock.released.digest;
  process_->node->on_seat_message(encode_word(word));
}

// By the disk's own word, and not by the node's.
void Host::watch_oath() {
  const store::KeeperStatus& status = keeper_status();
  if (!status.is_open) return;
  if (!status.promise) {
    synced_oath_.reset();
    synced_oath_text_.clear();
  } else if (status.promise->text != synced_oath_text_) {
    synced_oath_text_ = status.promise->text;
    synced_oath_ = replica::decode_oath(synced_oath_text_);
    world_.arbiter->note_promise(*this, synced_oath_.value().promised);
  }
}

}  // namespace abreast::sim
