#include "io/link/seat_lines.h"

#include <sys/epoll.h>

namespace abreast::io {
namespace {

// For stalls, and for seats to dial.
constexpr Duration kLookEvery = 50ms;
// So that no line can keep the thread from the others, or from its other work.
constexpr size_t kMaxMessagesAtOnce = 64;
constexpr size_t kMaxFlushBytes = 1 << 20;

}  // namespace

SeatLines::SeatLines(LinkBroker& broker, Lane lane, Listener listener)
    : broker_(broker),
      lane_(lane),
      listener_(std::move(listener)),
      epoll_(or_throw(epoll_create1(EPOLL_CLOEXEC), "create an epoll")) {
  epoll_event event{.events = EPOLLIN};
  or_throw(epoll_ctl(fd(), EPOLL_CTL_ADD, broker.seat_calls(lane).doorbell.fd(), &event),
           "watch for other seats");
}

void SeatLines::keep_dialled(const std::vector<config::SocketAddress>& seats) {
  std::vector<Wanted> wanted;
  for (const config::SocketAddress& seat : seats) {
    const auto known = std::ranges::find(wanted_, seat, &Wanted::seat);
    if (known == wanted_.end()) look_at_ = {};
    wanted.push_back(known == wanted_.end() ? Wanted{seat} : *known);
  }
  wanted_ = std::move(wanted);
}

bool SeatLines::has_sound_line(const config::SocketAddress& seat) const {
  return std::ranges::any_of(lines_, [&](const Line& line) {
    return line.seat == seat && !line.is_ending && !line.is_stalled;
  });
}

std::string SeatLines::trouble_with(const config::SocketAddress& seat) const {
  const auto wanted = std::ranges::find(wanted_, seat, &Wanted::seat);
  return wanted == wanted_.end() || has_sound_line(seat) ? "" : wanted->failure;
}

// The oldest line is used, so that one which the other seat has dialled later breaks no order.
void SeatLines::send(const config::SocketAddress& seat, Bytes message, size_t most_unsent_bytes) {
  const auto used = std::ranges::find_if(lines_, [&](const Line& line) {
    return line.seat == seat && !line.is_ending && !line.stream.broken();
  });
  if (used != lines_.end() && used->stream.unsent_bytes() <= most_unsent_bytes)
    used->stream.send({message});
}

void SeatLines::take_call(SeatCall call) {
  const auto wanted = std::ranges::find(wanted_, call.seat, &Wanted::seat);
  if (call.was_dialled_here && wanted != wanted_.end()) *wanted = {call.seat, false, call.failure};
  if (!call.stream) return;
  // A seat dials again only when it has given up its last line, or is a new process.
  for (Line& line : lines_)
    line.is_ending |= line.seat == call.seat && line.was_dialled_here == call.was_dialled_here;
  if (wanted == wanted_.end() && lines_.size() >= kMaxLines) return;
  if (lane_ == Lane::kMessages) give_priority(call.stream->fd());
  watch(lines_.emplace_back(Line{call.seat, call.was_dialled_here, std::move(*call.stream)}),
        EPOLL_CTL_ADD);
  look_at_ = {};
}

// A line that can't be watched is of no use.
void SeatLines::watch(Line& line, int operation) {
  epoll_event event{.events = EPOLLIN | (line.awaits_room ? uint32_t{EPOLLOUT} : 0)};
  line.is_ending |= epoll_ctl(fd(), operation, line.stream.fd(), &event) != 0;
}

void SeatLines::read(bool readable) {
  if (!std::exchange(has_more_, false) && !readable) return;
  LinkBroker::SeatCalls& calls = broker_.seat_calls(lane_);
  calls.doorbell.clear();
  while (std::optional<SeatCall> call = calls.waiting.take()) take_call(std::move(*call));
  for (Line& line : lines_) read_line(line);
}

void SeatLines::read_line(Line& line) {
  for (size_t count = 0; count < kMaxMessagesAtOnce; ++count) {
    const std::optional<Bytes> message = line.stream.receive();
    if (!message) {
      line.is_ending |= line.stream.broken();
      return;
    }
    listener_(line.seat, *message);
  }
  has_more_ = true;
}

void SeatLines::look_after_lines() {
  for (Line& line : lines_) line.is_stalled = is_stalled(line.stream.fd());
  for (Line& line : lines_) {
    const bool is_wanted = std::ranges::count(wanted_, line.seat, &Wanted::seat) > 0;
    line.is_ending |= line.is_stalled && (!is_wanted || has_sound_line(line.seat));
  }
  // A process that doesn't listen yet, as a fleet's warm copy, has no address to be answered at.
  if (!wanted_.empty() && broker_.address().port == 0) return;
  for (Wanted& wanted : wanted_) {
    if (!has_sound_line(wanted.seat) && !std::exchange(wanted.is_dialling, true))
      broker_.dial_seat(lane_, wanted.seat);
  }
}

Time SeatLines::flush(Time now) {
  if (now >= look_at_) {
    look_at_ = now + kLookEvery;
    look_after_lines();
  }
  lines_ended_ += std::erase_if(lines_, [&](Line& line) {
    line.stream.flush(kMaxFlushBytes);
    has_more_ |= line.stream.broken();  // what came before it broke is still delivered
    const bool awaits_room = line.stream.wants_write();
    if (std::exchange(line.awaits_room, awaits_room) != awaits_room) watch(line, EPOLL_CTL_MOD);
    if (line.is_ending) watch(line, EPOLL_CTL_DEL);
    return line.is_ending;
  });
  return lines_.empty() && wanted_.empty() ? Time::max() : look_at_;
}

}  // namespace abreast::io
