#include "protocol/deploy/deploy.h"

#include <fmt/core.h>

namespace abreast::replica {

void Deploy::keep_only_ends_of_connections() {
  std::erase_if(output, [](const Buffer& record) {
    Reader reader(record);
    if (record.front() != static_cast<uint8_t>(wire::RecordKind::kOutPacket)) return false;
    reader.take<wire::OutPacket>();
    const std::optional<wire::Packet> packet = wire::parse_packet(reader.rest());
    return !packet || !packet->segment.has(wire::kRst);
  });
}

void ReleaseFollower::want(const Fingerprint& theirs, const std::string& source,
                           std::vector<std::string> seats) {
  if (wanted_ && wanted_->release == theirs.release && wanted_->hashes == theirs.hashes &&
      (progress().state == Work::kDone ||
       (progress().state == Work::kUnderWay && source == source_)))
    return;
  wanted_ = theirs;
  source_ = source;
  port_.prepare_next_guest({.release = theirs.release,
                            .files = theirs.files,
                            .source = source,
                            .seats = std::move(seats)});
}

void ReleaseFollower::forget() {
  if (std::exchange(wanted_, std::nullopt)) port_.discard_next_guest();
}

Work ReleaseFollower::progress() const {
  Work work = port_.preparation();
  if (work.state != Work::kDone) return work;
  const auto obstacle = obstacle_to_joining(port_.next_fingerprint(), wanted_.value());
  return obstacle ? Work{Work::kFailed, fmt::format("It makes no twin: {}.", *obstacle)} : work;
}

bool ReleaseFollower::is_ready_for(uint64_t release) const {
  return wanted_ && wanted_->release.id == release && progress().state == Work::kDone;
}

void ReleaseFollower::take_up() {
  wanted_.reset();
  port_.take_up_next_guest();
}

// The arguments may hold a password.
void note_deploy(History& history, const Release& release, int64_t unix_ms) {
  const std::string program = release.command.empty() ? "" : release.command.front();
  note_event(history, "deployed", fmt::format("the server is now {}", program), unix_ms);
}

}  // namespace abreast::replica
