#include "sim/arbiter.h"
#include "sim/host.h"
#include "sim/network.h"
#include "sim/oracle.h"

namespace abreast::sim {

constexpr Duration kDialTimeout = 300ms;
constexpr Duration kRestartAfterFailing = 200ms;

void Host::start_guest() {
  world_.oracle->before_discarding_state(*this);
  process_->copier.reset();
  process_->guest.emplace(world_, name());
  process_->has_state = process_->guest_killed = false;
  process_->last_batch = 0;
  // A replica draws its incarnation just before it starts a guest.
  process_->incarnation = last_random_;
  watch_guest();
}

void Host::seed_guest() {
  process_->has_state = true;
  world_.oracle->on_founding(last_secret_);
}

void Host::resume_guest() {
  process_->guest->resume();
  watch_guest();
}

bool Host::guest_has_room(size_t records, size_t /*bytes*/) {
  return process_->guest->has_room(records);
}

void Host::write_to_guest(std::initializer_list<Bytes> record) {
  process_->guest->write(record);
  auto batch = Reader(*record.begin()).take<wire::Batch>();
  if (!batch || batch->kind != wire::RecordKind::kBatch) return;
  uint64_t last = std::exchange(process_->last_batch, batch->number);
  if (last != 0 && batch->number > last + 1)
    world_.count("skips of input that a checkpoint covered");
  if ((batch->flags & wire::Batch::kCut) != 0) world_.reached(Step::kCutIssued, *this);
  if ((batch->flags & wire::Batch::kResend) != 0) world_.reached(Step::kResending, *this);
}

void Host::publish_to_guest() {
  process_->guest->publish();
  watch_guest();
}

void Host::send_frame(Bytes frame, uint32_t /*flow*/) {
  act([this, bytes = Buffer(frame.begin(), frame.end()), deadline = process_->speaks_until] {
    if (clock() >= std::min(deadline, process_->speaks_until))
      return world_.oracle->on_frame_fenced();
    world_.oracle->on_frame(*this, bytes);
    world_.network->from_host(*this, bytes);
  });
}

void Host::send_probe(Bytes frame) {
  act([this, bytes = Buffer(frame.begin(), frame.end())] {
    world_.network->from_host(*this, bytes);
  });
}

void Host::dial(const std::string& address) {
  Host& other = *world_.hosts.at(address.at(0) - 'a');
  act([this, &other, hang_ups = process_->hang_ups] { connect_to(other, hang_ups); });
}

void Host::connect_to(Host& other, uint64_t hang_ups) {
  bool cut = world_.link_cuts[index_][other.index_] + world_.link_cuts[other.index_][index_] > 0;
  std::shared_ptr<Link> link;
  if (!cut && other.running() && &other != this) {
    link = std::make_shared<Link>(world_, index_, other.index_);
  }
  auto dialled = [this, link, hang_ups] {
    if (process_->hang_ups != hang_ups) return link ? link->close(index_) : void();
    if (!link) return process_->node->on_link_down("nobody answered");
    process_->link = link;
    process_->node->on_link_up();
  };
  Duration handshake = cut ? kDialTimeout : 4 * world_.scenario.link_delay;
  world_.scheduler.after(handshake, [post = mailbox(), dialled] { post(dialled); });
  if (!link) return;
  world_.scheduler.after(
      world_.random.up_to(2 * handshake),
      [post = other.mailbox(), &other, link] { post([&other, link] { other.take_call(link); }); });
}

void Host::take_call(const std::shared_ptr<Link>& link) {
  if (!process_->node->accepts_link()) return link->close(index_);
  process_->link = link;
  process_->node->on_link_up();
}

void Host::hang_up() {
  Process& process = *process_;
  // The node gives up an install only together with the guest.
  if (process.copier && process.copier->installing() != nullptr) {
    world_.oracle->before_discarding_state(*this);
    process.has_state = false;
  }
  ++process.hang_ups;
  process.copier.reset();
  process.link_down = false;
  if (auto link = std::exchange(process.link, nullptr)) act([this, link] { link->close(index_); });
}

void Host::send(replica::Channel channel, std::initializer_list<Bytes> message) {
  Parcel parcel;
  for (Bytes part : message) append(parcel.bytes, part);
  replica::Body body = replica::decode_message(parcel.bytes).value_or(replica::Message{}).body;
  parcel.confirms = std::holds_alternative<replica::Confirm>(body);
  send_parcel(channel == replica::Channel::kControl ? Lane::kControl : Lane::kStream,
              std::move(parcel));

  if (std::holds_alternative<replica::Echo>(body) && process_->link) {
    world_.oracle->on_echo(process_->link->peer_of(index_));
  }
  if (std::holds_alternative<replica::Welcome>(body)) world_.reached(Step::kWelcomeSent, *this);
  if (std::holds_alternative<replica::Hello>(body)) world_.reached(Step::kHelloSent, *this);
  if (std::holds_alternative<replica::Confirm>(body)) world_.reached(Step::kConfirmSent, *this);
  if (std::holds_alternative<replica::Withdraw>(body)) world_.reached(Step::kWithdrawn, *this);
  if (std::holds_alternative<replica::Yield>(body)) world_.reached(Step::kYielded, *this);
  if (std::holds_alternative<replica::Relay>(body)) world_.reached(Step::kRelayed, *this);
  const auto* cut = std::get_if<replica::Cut>(&body);
  if (cut != nullptr && cut->last != 0) world_.reached(Step::kLastCutSent, *this);
}

void Host::send_parcel(Lane lane, Parcel parcel) {
  world_.require(process_->link != nullptr, "contract: {} sent a message with no link", name());
  if (!process_->link) return;
  act([this, link = process_->link, lane, parcel = std::move(parcel)]() mutable {
    link->send(index_, lane, std::move(parcel));
  });
}

void Host::start_sending_image(uint64_t /*epoch*/) {
  process_->copier.emplace(world_, *process_->guest,
                           [this](Parcel parcel) { send_parcel(Lane::kImage, std::move(parcel)); });
}

void Host::prepare_cut() {
  process_->copier->prepare_cut();
  world_.reached(Step::kPreparing, *this);
}

void Host::capture_image(uint64_t checkpoint) {
  process_->copier->capture(checkpoint);
  world_.reached(Step::kCapturing, *this);
}

void Host::start_receiving_image(uint64_t /*epoch*/) {
  process_->copier.emplace(world_, *process_->guest, nullptr);
}

void Host::install_image() {
  process_->copier->install();
  process_->has_state = true;
  world_.reached(Step::kInstalling, *this);
}

void Host::turn_image(uint64_t /*epoch*/) {
  process_->copier->turn([this](Parcel parcel) { send_parcel(Lane::kImage, std::move(parcel)); });
  world_.reached(Step::kImageTurned, *this);
}

size_t Host::stale_image_bytes() {
  return process_->copier->stale_bytes() * world_.scenario.drift_magnified;
}

void Host::ask_arbiter(const replica::ArbiterRequest& request) {
  auto answer = [this, post = mailbox()](const replica::ArbiterReply& reply) {
    post([this, reply] { process_->node->on_arbiter_reply(reply); });
  };
  act([this, request, answer] { world_.arbiter->ask(*this, request, answer); });
}

void Host::random_bytes(MutableBytes out) {
  for (uint8_t& byte : out) byte = static_cast<uint8_t>(world_.random.next());
  last_secret_ = Reader(out).take<replica::Secret>().value_or(last_secret_);
  last_random_ = Reader(out).take<uint64_t>().value_or(0);
}

uint32_t Host::keyed_hash(const replica::Secret& secret, uint64_t value) {
  return world_.oracle->wire_initial(secret, value).value;
}

// Each reading is wrong in its own way, by up to a day.
int64_t Host::wall_clock_ns() { return (500'000h + world_.random.up_to(24h)).count(); }

void Host::log(const std::string& sentence) {
  world_.trace("{}: {}", name(), sentence);
  // Dropping the backup would hide a mistake in the protocol. But a primary that has given up on a
  // switchover, which then succeeds, is right to refuse the next epoch's messages.
  bool refused = sentence.ends_with("the backup was lost: it sent a message that made no sense.");
  world_.require(!refused || world_.oracle->switchovers() > 0,
                 "contract: {} refused a message of its backup's", name());
}

void Host::fail(const std::string& sentence) {
  log(sentence);
  world_.oracle->before_discarding_state(*this);
  crash(true);
  world_.scheduler.after(kRestartAfterFailing, [this] { start(); });
}

}  // namespace abreast::sim
