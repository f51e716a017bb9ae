#include "protocol/roles/roll_forward.h"

#include <fmt/core.h>

#include "base/check.h"

namespace abreast::replica {

constexpr uint64_t kTriesBeforeDoubt = 8;

RollForward::RollForward(Replica& replica, const store::Mark& checkpoint, store::LoggedInput input)
    : replica_(replica),
      input_(std::move(input)),
      checkpoints_batch_(checkpoint.position.batch),
      position_(checkpoint.position),
      stamp_ns_(checkpoint.stamp_ns) {
  read_entries(checkpoint.stamp_ns);
  if (replica.replay_tries.towards != position_) replica.replay_tries = {position_};
}

// Batches after the last claim are left out, since one of them may be what crashed the server.
void RollForward::read_entries(int64_t checkpoints_stamp_ns) {
  Reader reader(input_.entries);
  while (const std::optional<LogEntry> entry = LogEntry::take(reader)) {
    const wire::BatchReader batch(entry->input);
    const wire::Batch& header = batch.header();
    if (header.number <= checkpoints_batch_ && entries_.empty()) continue;
    const bool is_sound = header.number == checkpoints_batch_ + entries_.size() + 1 &&
                          (!entries_.empty() || entry->previous_stamp_ns == checkpoints_stamp_ns) &&
                          batch.for_each_packet([](const auto&, const auto&) {}) &&
                          twin_.expect(entry->claims);
    if (!is_sound) {
      input_.damage = "Its input log does not follow from its checkpoint.";
      break;
    }
    entries_.push_back(*entry);
    if (entry->claims.empty()) continue;
    position_.batch = header.number;
    stamp_ns_ = header.stamp_ns;
  }
  entries_.resize(position_.batch - checkpoints_batch_);
}

bool RollForward::is_in_doubt() const {
  return replica_.replay_tries.count > kTriesBeforeDoubt && !is_done();
}

std::string RollForward::note() const {
  if (!is_in_doubt()) return "Replaying the input that followed the checkpoint.";
  return fmt::format(
      "The server's replay does not match what clients may have been told, so it is being tried "
      "again and again.{} `abreast restore-record --revive` serves it all the same.",
      replica_.settings.logs_input ? "" : " Give this machine storage.mode = \"log\".");
}

void RollForward::begin(bool must_match) {
  must_match_ = must_match;
  began_at_ = replica_.clocks.now;
  if (!must_match && replica_.replay_tries.has_crashed) {
    entries_.resize(std::min(entries_.size(), replica_.replay_tries.outlived));
    replica_.environment.log(
        fmt::format("The server crashes in its replay, so only the first {} batches are revived.",
                    entries_.size()));
  }
  if (!entries_.empty()) return begin_try();
  state_ = State::kDone;
}

void RollForward::begin_try() {
  state_ = State::kFeeding;
  ++replica_.replay_tries.count;
  replica_.replay_tries.has_crashed = false;
  fed_ = 0;
  resets_.clear();
  twin_.begin_try();
  replica_.guest.value().resume();
  advance();
}

// One batch at a time, since the next may answer a SYN-ACK whose offset is yet to be learnt.
void RollForward::advance() {
  Guest& guest = replica_.guest.value();
  guest.pump();
  if (state_ != State::kFeeding || guest.consumed() < guest.last_fed()) return;
  const bool is_lost = must_match_ && twin_.has_differed();
  if (is_lost || fed_ == entries_.size()) return end_try();
  replica_.replay_tries.outlived = fed_;
  feed(entries_[fed_++]);
}

void RollForward::feed(const LogEntry& entry) {
  const wire::BatchReader reader(entry.input);
  wire::Batch header = reader.header();
  batch_.assign(reader.record().begin(), reader.record().end());
  for (Reader draws(entry.draws); const auto value = draws.take<uint64_t>(); ++header.order_count)
    append(batch_, bytes_of(wire::Order{.kind = wire::Order::kDraw, .value = *value}));
  if (header.order_count == 0) {
    append(batch_, bytes_of(wire::Order{.kind = wire::Order::kReplay}));
    header.order_count = 1;
  }
  append(batch_, entry.input.subspan(reader.record().size()));
  copy_bytes(bytes_of(header), batch_.data());
  fed_stamp_ns_ = header.stamp_ns;
  ABREAST_CHECK(replica_.guest.value().feed(batch_));
}

// Each connection then says where it stands, even if its ACK was yet to be sent. The server doesn't
// run in such a batch, since its next step may be the one that crashed it.
void RollForward::end_try() {
  state_ = State::kEnding;
  Guest& guest = replica_.guest.value();
  ABREAST_CHECK(guest.feed(bytes_of(wire::Batch{.flags = wire::Batch::kCut | wire::Batch::kResend,
                                                .number = guest.last_fed() + 1,
                                                .stamp_ns = fed_stamp_ns_})));
}

void RollForward::on_guest_output(const Output& output) {
  twin_.take(output.report, output.payload);
  if (output.report.has(wire::kRst)) resets_.push_back(output.report);
}

void RollForward::on_guest_parked() {
  Guest& guest = replica_.guest.value();
  if (state_ != State::kEnding || guest.consumed() < guest.last_fed()) return guest.resume();
  if (twin_.matches() || !must_match_) return finish();
  state_ = State::kRewinding;
  replica_.environment.rewind_image();
}

void RollForward::on_rewound() {
  replica_.guest.value().rewind(checkpoints_batch_);
  begin_try();
}

void RollForward::finish() {
  state_ = State::kDone;
  const Time now = replica_.clocks.now;
  replica_.recent_resets.note_outage(now - began_at_);
  for (const lockstep::Report& reset : resets_) replica_.recent_resets.note(reset, now);
  replica_.environment.log(fmt::format(
      "Replayed {} batches from the input log. Try {} {} what clients may have been told.",
      entries_.size(), replica_.replay_tries.count, twin_.matches() ? "matched" : "DIFFERED from"));
  replica_.replay_tries = {position_};
}

}  // namespace abreast::replica
