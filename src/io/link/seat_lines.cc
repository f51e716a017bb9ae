#include "io/link/seat_lines.h"

#include <sys/epoll.h>

#include "base/random.h"

namespace abreast::io {
namespace {

// For stalls, and for seats to dial.
constexpr Duration kLookEvery = 50ms;
// More than that and a delayed ACK together.
constexpr Duration kQuietAfter = 120ms;
constexpr Duration kTailIsOverAfter = 2s;
// So that no line can keep the thread from the others, or from its other work.
constexpr size_t kMaxMessagesAtOnce = 64;
constexpr size_t kMaxFlushBytes = 1 << 20;

}  // namespace

SeatLines::SeatLines(LinkBroker& broker, Lane lane, Listener listener)
    : broker_(broker),
      lane_(lane),
      listener_(std::move(listener)),
      epoll_(or_throw(epoll_create1(EPOLL_CLOEXEC), "create an epoll")),
      sent_{random_number()} {
  epoll_event event{.events = EPOLLIN};
  or_throw(epoll_ctl(fd(), EPOLL_CTL_ADD, broker.seat_calls(lane).doorbell.fd(), &event),
           "watch for other seats");
}

void SeatLines::keep_dialled(const std::vector<config::SocketAddress>& seats) {
  std::erase_if(wanted_, [&](const Wanted& each) { return !std::ranges::count(seats, each.seat); });
  for (const config::SocketAddress& seat : seats) {
    if (find_wanted(seat, SeatPath::kFirst) != nullptr) continue;
    wanted_.push_back({seat, SeatPath::kFirst, seat});
    look_at_ = {};
  }
}

const SeatLines::Wanted* SeatLines::find_wanted(const config::SocketAddress& seat,
                                                SeatPath path) const {
  const auto found = std::ranges::find_if(
      wanted_, [&](const Wanted& each) { return each.seat == seat && each.path == path; });
  return found == wanted_.end() ? nullptr : &*found;
}

// It outlasts the line that told of it, so a seat that restarts while the first path is dead is
// still found.
void SeatLines::learn_second_addresses() {
  for (const Line& line : lines_) {
    if (line.was_dialled_here || line.is_stalled || line.is_ending) continue;
    std::erase_if(wanted_, [&](const Wanted& each) {
      return each.seat == line.seat && each.path == SeatPath::kSecond &&
             each.address != line.second_address;
    });
    if (line.second_address && find_wanted(line.seat, SeatPath::kFirst) != nullptr &&
        find_wanted(line.seat, SeatPath::kSecond) == nullptr)
      wanted_.push_back({line.seat, SeatPath::kSecond, *line.second_address});
  }
}

bool SeatLines::has_sound_line(const config::SocketAddress& seat, SeatPath path) const {
  return std::ranges::any_of(lines_, [&](const Line& line) {
    return line.seat == seat && line.path == path && !line.is_ending && !line.is_stalled;
  });
}

std::string SeatLines::trouble_with(const config::SocketAddress& seat, SeatPath path) const {
  const Wanted* wanted = find_wanted(seat, path);
  return wanted == nullptr || has_sound_line(seat, path) ? "" : wanted->failure;
}

std::string SeatLines::address_to_call(const std::string& seat) const {
  for (const Wanted& each : wanted_) {
    if (each.seat.text() == seat && each.path == SeatPath::kSecond &&
        has_sound_line(each.seat, SeatPath::kSecond) &&
        !has_sound_line(each.seat, SeatPath::kFirst))
      return each.address.text();
  }
  return seat;
}

// The oldest, so that one which the other seat has dialled later breaks no order.
SeatLines::Line* SeatLines::line_in_use(const config::SocketAddress& seat, SeatPath path) {
  const auto found = std::ranges::find_if(lines_, [&](const Line& line) {
    return line.seat == seat && line.path == path && !line.is_ending && !line.stream.broken();
  });
  return found == lines_.end() ? nullptr : &*found;
}

void SeatLines::send(const config::SocketAddress& seat, Bytes message, size_t most_unsent_bytes) {
  Line* first = line_in_use(seat, SeatPath::kFirst);
  Line* second = line_in_use(seat, SeatPath::kSecond);
  if (lane_ == Lane::kTails && first != nullptr && second != nullptr) {
    const bool is_on_second =
        second->carried_at > first->carried_at && now_ < second->carried_at + kTailIsOverAfter;
    const bool takes_second = first->is_quiet == second->is_quiet ? is_on_second : first->is_quiet;
    (takes_second ? first : second) = nullptr;
  }
  ++sent_.number;
  for (Line* line : {first, second}) {
    if (line == nullptr || line->stream.unsent_bytes() > most_unsent_bytes) continue;
    line->stream.send({bytes_of(sent_), message});
    line->carried_at = now_;
  }
}

void SeatLines::take_call(SeatCall call) {
  if (call.was_dialled_here) {
    const auto wanted = std::ranges::find_if(wanted_, [&](const Wanted& each) {
      return each.address == call.seat && each.path == call.path;
    });
    if (wanted == wanted_.end() && call.path == SeatPath::kSecond) return;
    if (wanted != wanted_.end()) {
      *wanted = {wanted->seat, wanted->path, wanted->address, false, call.failure};
      call.seat = wanted->seat;
    }
  }
  if (!call.stream) return;
  // A seat dials again only when it has given up its last line, or is a new process.
  for (Line& line : lines_) {
    line.is_ending |= line.seat == call.seat && line.path == call.path &&
                      line.was_dialled_here == call.was_dialled_here;
  }
  if (find_wanted(call.seat, SeatPath::kFirst) == nullptr && lines_.size() >= kMaxLines) return;
  if (lane_ == Lane::kMessages) give_priority(call.stream->fd());
  watch(lines_.emplace_back(Line{call.seat, call.path, call.was_dialled_here, call.second_address,
                                 std::move(*call.stream)}),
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
    Reader reader(*message);
    const std::optional<Serial> serial = reader.take<Serial>();
    if (!serial) continue;  // a probe
    if (line.path == SeatPath::kFirst) first_path_heard_at_ = now_;
    if (line.path == SeatPath::kSecond && lane_ == Lane::kMessages &&
        now_ < first_path_heard_at_ + kQuietAfter)
      continue;
    Serial& last = heard_[line.seat.text()];
    if (serial->sender == last.sender && serial->number <= last.number) continue;
    last = *serial;
    listener_(line.seat, reader.rest());
  }
  has_more_ = true;
}

void SeatLines::look_after_lines() {
  for (Line& line : lines_) line.is_stalled = is_stalled(line.stream.fd());
  learn_second_addresses();
  std::erase_if(heard_, [&](const auto& each) {
    return std::ranges::none_of(lines_,
                                [&](const Line& line) { return line.seat.text() == each.first; });
  });
  for (Line& line : lines_) {
    const bool is_wanted = find_wanted(line.seat, line.path) != nullptr;
    line.is_ending |= line.is_stalled && (!is_wanted || has_sound_line(line.seat, line.path));
    if (lane_ != Lane::kTails || line_in_use(line.seat, SeatPath::kSecond) == nullptr) continue;
    // So that a dead path is known by the time that a tail begins.
    line.is_quiet = is_unanswered_for(line.stream.fd(), kQuietAfter);
    if (line.stream.unsent_bytes() == 0) line.stream.send({});
  }
  // A process that doesn't listen yet, as a fleet's warm copy, has no address to be answered at.
  if (!wanted_.empty() && broker_.address().port == 0) return;
  for (Wanted& wanted : wanted_) {
    // Only a line that is dialled here tells of this seat's second address.
    const auto has_told = [&](const Line& line) {
      return line.seat == wanted.seat && line.path == SeatPath::kFirst && line.was_dialled_here &&
             !line.is_ending;
    };
    const bool must_tell = wanted.path == SeatPath::kFirst && has_second_address_ &&
                           std::ranges::none_of(lines_, has_told);
    if ((must_tell || !has_sound_line(wanted.seat, wanted.path)) &&
        !std::exchange(wanted.is_dialling, true))
      broker_.dial_seat(lane_, wanted.path, wanted.address);
  }
}

Time SeatLines::flush(Time now) {
  now_ = now;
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
