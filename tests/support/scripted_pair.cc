#include "support/scripted_pair.h"

namespace abreast::support {

constexpr size_t kKeeper = 2;

ScriptedPair::ScriptedPair(replica::Settings settings, bool has_spare)
    : settings_(std::move(settings)), has_spare_(has_spare) {
  arbiter.write({.lineage = 77, .primary = {.name = "A", .address = "A"}});
  restart('A');
  restart('B');
  restart('C');
}

void ScriptedPair::restart(char name) {
  replica::Settings settings = settings_;
  settings.name = settings.link_address = std::string(1, name);
  settings.runs_guest = name != 'C' || has_spare_;
  settings.service_address = kServiceAddress;
  settings.mac = {2, 0, 0, 0, 0, static_cast<uint8_t>(name)};
  // One that was killed comes back with a new disk.
  auto& machine = machines_.at(name - 'A');
  machine = std::make_unique<ScriptedEnvironment>(settings, ++boots_, arbiter, now_,
                                                  machine ? machine->kept_record() : "");
  delivered_.at(name - 'A') = 0;
  clock_lags_.at(name - 'A') = {};
}

void ScriptedPair::revert(char name, ScriptedPair& past) {
  const size_t index = name - 'A';
  machines_.at(index) = std::move(past.machines_.at(index));
  machines_[index]->move_to(arbiter);
  delivered_[index] = machines_[index]->frames_out.size();
  clock_lags_[index] = now_ - past.now_;
}

void ScriptedPair::step() {
  now_ += 1ms;
  for (size_t i = 0; i < machines_.size(); ++i) {
    if (!machines_[i]) continue;
    ScriptedEnvironment& one = *machines_[i];
    ScriptedEnvironment* keeper = reached_from(i, one.keeper_address);
    one.keeper = keeper != nullptr && !keeper->frozen ? keeper : nullptr;
    one.step(now_ - clock_lags_[i], i != kKeeper ? machines_[1 - i].get()
                                    : has_spare_ ? machines_[0].get()
                                                 : nullptr);
    for (auto& [address, word] : std::exchange(one.words_out, {})) {
      if (ScriptedEnvironment* to = reached_from(i, address)) to->words_in.push_back(word);
    }
    const std::vector<Buffer>& frames = machines_[i]->frames_out;
    while (delivered_[i] < frames.size()) deliver(frames[delivered_[i]++]);
  }
}

ScriptedEnvironment* ScriptedPair::reached_from(size_t from, const std::string& address) {
  const size_t index = address.empty() ? machines_.size() : address[0] - 'A';
  ScriptedEnvironment* to = index < machines_.size() ? machines_[index].get() : nullptr;
  if (to == nullptr || to->failure) return nullptr;
  const bool is_cut = from == kKeeper || index == kKeeper
                          ? to->keeper_cut || machines_[from]->keeper_cut
                          : to->control_held;
  return is_cut ? nullptr : to;
}

void ScriptedPair::deliver(Bytes frame) {
  auto packet = wire::parse_packet(frame.subspan(wire::kEthernetHeaderBytes));
  if (!packet) return;
  const wire::Segment& segment = packet->segment;
  auto found = clients_.find({segment.destination, segment.destination_port, segment.source_port});
  if (found == clients_.end()) return;
  Client& client = found->second;
  if (segment.has(wire::kSyn) && !client.first) client.first = segment.sequence;
  if (!client.first) return;
  uint32_t known = (*client.first + 1 + client.received.size()).distance_from(segment.sequence);
  if (known < segment.payload.size()) client.received += as_text(segment.payload.subspan(known));
}

void ScriptedPair::run(Duration time) {
  run_until([] { return false; }, time);
}

bool ScriptedPair::run_until(const std::function<bool()>& condition, Duration limit) {
  for (Time end = now_ + limit; !condition(); step()) {
    if (now_ >= end) return false;
  }
  return true;
}

bool ScriptedPair::run_until_protected() {
  return run_until(
      [&] { return machine('A').status().is_protected && machine('B').status().is_protected; });
}

Client& ScriptedPair::connect() {
  wire::Tuple tuple{kClientAddress, static_cast<uint16_t>(40000 + clients_.size()), kServicePort};
  Client& client = clients_[tuple] = {.tuple = tuple, .next = {7001}};
  wire::Segment segment = segment_from(tuple);
  segment.sequence = client.next - 1;
  segment.flags = wire::kSyn;
  send_frame(client_frame(wire::kEtherTypeIpv4, packet_of(segment)));
  run_until([&] { return client.first.has_value(); });
  return client;
}

void ScriptedPair::send(Client& client, std::string_view text, uint8_t flags) {
  wire::Segment segment = segment_from(client.tuple);
  segment.sequence = client.next;
  segment.ack = client.first.value() + 1 + client.received.size();
  segment.flags = flags;
  segment.payload = as_bytes(text);
  client.next = client.next + text.size();
  send_frame(client_frame(wire::kEtherTypeIpv4, packet_of(segment)));
}

std::string ScriptedPair::ask(Client& client, std::string_view text) {
  size_t before = client.received.size();
  send(client, text);
  run_until([&] { return client.received.size() > before; });
  return client.received.substr(before);
}

void ScriptedPair::send_frame(const Buffer& frame) {
  for (auto& machine : std::span(machines_).first(kKeeper)) {
    if (machine) machine->frames_in.push_back(frame);
  }
}

std::vector<Buffer> ScriptedPair::both_guests_send(Bytes packet) {
  // A guest may speak only while it has a batch to finish.
  const auto twins = std::span(machines_).first(kKeeper);
  for (auto& each : twins) each->guest_hung = true;
  run(60ms);
  const std::array before = {machines_[0]->frames_out.size(), machines_[1]->frames_out.size()};
  wire::OutPacket header{.next_hop = kClientMac, .incarnation = 9};
  for (auto& each : twins) each->node().on_guest_record(joined({bytes_of(header), packet}));
  run(5ms);
  std::vector<Buffer> sent;
  for (size_t index : {0, 1}) {
    const std::vector<Buffer>& frames = machines_[index]->frames_out;
    sent.insert(sent.end(), frames.begin() + before[index], frames.end());
  }
  std::erase_if(sent, [](const Buffer& frame) {
    return wire::parse_frame(frame).value_or(wire::Frame{}).type == wire::kEtherTypeArp;
  });
  return sent;
}

}  // namespace abreast::support
