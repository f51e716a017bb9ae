#include "guest/succession/succession.h"

#include "guest/core/gauges.h"
#include "guest/core/process.h"
#include "guest/core/refusals.h"
#include "guest/files/descriptors.h"
#include "guest/filesystem/file_mappings.h"
#include "guest/filesystem/hand_over.h"
#include "guest/filesystem/shared_memory.h"
#include "guest/signals/signals.h"
#include "guest/succession/descriptor_store.h"
#include "guest/succession/memory_files.h"
#include "guest/tcp/hand_over.h"
#include "guest/threads/phase.h"

namespace abreast::guest::succession {
namespace {

using descriptor_store::Stored;
using state::Tag;
using wire::ServerPhase;

// For how long after it is ready a build may still take up a port on which the last one listened.
constexpr int64_t kPortsWaitNs = 10 * kSecond;

// The latest, oldest first. An operator who can't know whether one was given asks again.
std::array<uint64_t, kRememberedSignals> signal_ids;
int64_t drop_stand_ins_at_ns = kNever;
bool was_passed_descriptors = false;
bool has_settled_bequest = false;
// No packet comes while the server ends, so it alone can make them fewer.
uint32_t connections_before_ending = 0;

std::optional<tcp::Heir> sockets;
StoredFile* latest_file = nullptr;  // until its Holder comes

void send_from_manager(int signal) {
  siginfo_t details{.si_signo = signal, .si_code = SI_USER};
  details.si_pid = 1;
  send_signal(details, nullptr);
}

// Most such signals would kill both twins.
bool is_unhandled(int signal) {
  return !action_for(signal).has_handler() &&
         this_process().threads->all.find([&](const Thread& thread) {
           return (thread.signals.blocked & bit_of_signal(signal)) == 0;
         }) != nullptr;
}

void publish_signals() { std::ranges::copy(signal_ids, control().signal_ids.begin()); }

void remember_signal(uint64_t id) {
  std::shift_left(signal_ids.begin(), signal_ids.end(), 1);
  signal_ids.back() = id;
  publish_signals();
}

// The host rolls the guest back afterwards, so its process must outlast the server's end. A
// control has the signal 0.
void rehearse_signal(int signal) {
  if (signal != 0 && is_unhandled(signal)) return;
  is_rehearsing = true;
  server_phase = ServerPhase::kEnding;
  // It may have begun to listen on another machine.
  tcp::only_stack().ports.publish_one();
  if (signal != 0) send_from_manager(signal);
}

// A request that waits may be the very one that the server crashed or hung on.
void end_for_restart() {
  if (!server_has_ended()) kill_server();
  tcp::only_stack().reset_everything();
  has_settled_bequest = false;
}

// What operators have ordered outlasts even a restart.
void write_orders(state::Writer& writer) {
  for (Limit limit : kEveryLimit) {
    // The files' own two go with the files.
    if (limit == Limit::kFiles || limit == Limit::kFileNames) continue;
    writer.add_named(state::GivenLimit{gauge(limit).given / row_of(limit).unit},
                     row_of(limit).name);
  }
  for (uint64_t id : signal_ids) writer.add(state::Signal{id});
}

void write_store(state::Writer& writer, bool with_connections) {
  descriptor_store::for_each([&](const Stored& stored) {
    const state::Holder holder{state::Holder::kStore, stored.file.status_flags, stored.is_polled};
    if (stored.file.kind == File::Kind::kSocket) {
      auto& socket = static_cast<tcp::TcpSocket&>(stored.file);
      return with_connections ? socket.hand_over(writer, holder, stored.name)
                              : socket.hand_over_port(writer, holder, stored.name);
    }
    memory_files::write(static_cast<StoredFile&>(stored.file), writer);
    writer.add_named(holder, stored.name);
  });
  shared_memory::write_segments(writer);
}

void take_limit(const state::Record& record) {
  for (Limit limit : kEveryLimit) {
    if (row_of(limit).name != record.text()) continue;
    move_limit({.limit = static_cast<uint8_t>(limit),
                .only_raises = 1,
                .value = record.as<state::GivenLimit>().value});
  }
}

void take_holder(const state::Record& record) {
  auto holder = record.as<state::Holder>();
  if (holder.who == state::Holder::kStore && control().drops_store != 0)
    holder.who = state::Holder::kEndedServer;
  File* file = latest_file != nullptr ? static_cast<File*>(latest_file) : sockets->finish(holder);
  if (holder.who == state::Holder::kStore) {
    file->status_flags = holder.status_flags;
    descriptor_store::add(*file, record.text(), holder.is_polled != 0);
  }
  if (latest_file != nullptr) let_go_of(*std::exchange(latest_file, nullptr));
}

void take_kept_files(const state::KeptFiles& kept) {
  if (!window::inherit_borrowed(kept.address, kept.bytes))
    give_up("the addresses of the last build's files are taken");
}

// False if the tag is unknown.
bool take(const state::Record& record) {
  switch (record.tag) {
    case Tag::kClock:  // It comes first in a deploy, and not at all in a restart.
      server_phase = ServerPhase::kStarting;
      restore_clock(record.as<state::Clock>());
      tcp::only_stack().timers.fire(tcp::only_stack(), false);  // none is set, but its wheels turn
      return true;
    case Tag::kEntropy:
      return restore_entropy(record.as<state::Entropy>()), true;
    case Tag::kLimit:
      return take_limit(record), true;
    case Tag::kSignal:
      return remember_signal(record.as<state::Signal>().id), true;
    case Tag::kKeptFiles:
      return take_kept_files(record.as<state::KeptFiles>()), true;
    case Tag::kFile:
      return latest_file = &memory_files::restore(record.as<state::File>()), true;
    case Tag::kFileData:
    case Tag::kKeptMemory:
      return memory_files::restore_part(*latest_file, record), true;
    case Tag::kSharedSegment:
    case Tag::kSharedData:
      return shared_memory::restore_segment(record), true;
    case Tag::kHolder:
      return take_holder(record), true;
    default:
      return sockets->take(record);
  }
}

}  // namespace

void obey(const wire::Order& order) {
  switch (order.kind) {
    case wire::Order::kMoveLimit:
      return move_limit(order);
    case wire::Order::kSignal:
      if (order.signal > kLastSignal || server_phase != ServerPhase::kServing) return;
      if (order.value == 0) return rehearse_signal(order.signal);
      if (order.signal == 0 || std::ranges::count(signal_ids, order.value) != 0) return;
      if (is_unhandled(order.signal)) return control().unhandled_signal_id.store(order.value);
      remember_signal(order.value);
      return send_from_manager(order.signal);
    case wire::Order::kDraw:
      return chance::give(order.value);
    case wire::Order::kReplay:
      return chance::note_replay();
    case wire::Order::kEndServer:
      if (order.signal == SIGKILL) return end_for_restart();
      if (server_phase == ServerPhase::kEnding || server_has_ended()) return;
      server_phase = ServerPhase::kEnding;
      drop_stand_ins_at_ns = kNever;
      connections_before_ending = tcp::count_unfinished(tcp::only_stack());
      // To all, as systemd does. The main one may be a script that passes nothing on.
      return for_each_process([](Process& process) {
        const ActingAs receiver(process);
        if (process.state == Process::State::kAlive) send_from_manager(SIGTERM);
      });
  }
}

void note_ready() {
  if (server_phase != ServerPhase::kStarting) return;
  server_phase = ServerPhase::kServing;
  begin_serving();  // It may have all of its clients from the store, and never accept one.
  control().took_store =
      was_passed_descriptors && !tcp::only_stack().ports.server_has_listened ? 1 : 0;
  drop_stand_ins_at_ns = after(kPortsWaitNs);
}

void advance() {
  tcp::Ports& ports = tcp::only_stack().ports;
  if (server_phase == ServerPhase::kStarting && ports.server_has_listened) note_ready();
  if (now_ns() >= drop_stand_ins_at_ns) {
    drop_stand_ins_at_ns = kNever;
    ports.drop_stand_ins();
  }
  if (server_has_ended() && !std::exchange(has_settled_bequest, true)) {
    descriptor_store::prune();
    publish();
  }
}

int64_t next_timer_ns() { return drop_stand_ins_at_ns; }

void publish() {
  publish_signals();
  if (!server_has_ended()) return;
  Bequest bequest{.exit_status = servers_end.shell_status(),
                  .refused_descriptors = descriptor_store::refusals()};
  if (const Stretch files = kept_files(); !is_empty(files))
    bequest.kept[bequest.kept_count++] = {files.lower(), window::offset_of(files.lower()),
                                          length(files)};
  descriptor_store::for_each([&](const Stored& stored) {
    if (stored.file.kind == File::Kind::kSocket) return void(++bequest.stored_sockets);
    ++bequest.stored_files;
    memory_files::list_kept(static_cast<StoredFile&>(stored.file), bequest);
  });
  keep_named_files_mappings(bequest);
  const uint32_t unfinished = tcp::count_unfinished(tcp::only_stack());
  const uint32_t closed = std::max(connections_before_ending, unfinished) - unfinished;
  bequest.lost_connections = tcp::count_left_open(tcp::only_stack()) + closed;
  control().bequest = bequest;
}

void bequeath(state::Writer& writer) {
  if (!leaves_pages_in_place()) {
    write_orders(writer);
    return write_store(writer, /*with_connections=*/false);
  }
  publish();
  writer.add(describe_clock());
  writer.add(describe_entropy());
  if (const Stretch files = kept_files(); !is_empty(files))
    writer.add(state::KeptFiles{files.lower(), length(files)});
  write_orders(writer);
  tcp::hand_over_unstored(tcp::only_stack(), writer);
  write_store(writer, /*with_connections=*/true);
}

void inherit(Bytes block) {
  if (!sockets) sockets.emplace(tcp::only_stack());
  for (Reader reader(block); !reader.done();) {
    const auto record = state::take_record(reader);
    if (!record) give_up("the last build's state came damaged");
    if (!take(*record) && !record->is_skippable())
      give_up("the last build's state is of a later release");
  }
}

void start_server(char** environment) {
  if (server_phase != ServerPhase::kStarting) tcp::only_stack().ports.await_server();
  was_passed_descriptors = descriptor_store::pass_to_server(environment);
}

}  // namespace abreast::guest::succession
