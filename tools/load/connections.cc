#include "load/connections.h"

#include <arpa/inet.h>
#include <fmt/format.h>
#include <sys/epoll.h>

#include "load/codec.h"

namespace abreast::load {
namespace {

constexpr uint32_t kTraceNumbers = 1'000'000;

}  // namespace

Connections::Connections(const Options& options, uint32_t worker, Outbox& outbox)
    : options_(options),
      worker_(worker),
      outbox_(outbox),
      dialer_(options, worker),
      epoll_(or_throw(epoll_create1(0), "create an epoll set")) {}

void Connections::add() {
  connections_.push_back({.number = count() * options_.workers + worker_});
  dial(connections_.back());
}

void Connections::dial(Connection& connection) {
  Time now = Clock::now();
  sockaddr_in previous = connection.call.source;
  connection.call = {};
  connection.call = dialer_.dial(connection.redialing ? &previous : nullptr);
  Kind kind = connection.redialing ? Kind::kRedial : Kind::kConnect;
  if (std::memcmp(&previous, &connection.call.source, sizeof previous) == 0) {
    kind = Kind::kSamePortRedial;
  }
  connection.state = State::kConnecting;
  connection.redialing = false;
  start(connection, {.intended = now, .kind = kind});
  if (connection.call.error != 0) return fail_with_error(connection, connection.call.error);

  // Edge-triggered, so that it never has to be changed.
  epoll_event interest{EPOLLIN | EPOLLOUT | EPOLLRDHUP | EPOLLET, {.ptr = &connection}};
  or_throw(epoll_ctl(epoll_.get(), EPOLL_CTL_ADD, connection.call.socket.get(), &interest),
           "watch a socket");
}

void Connections::queue(uint32_t index, Exchange request, Time intended) {
  Connection& connection = connections_[index];
  if (connection.state == State::kClosed) return;  // Its connect failed at once, and was reported.
  request.intended = intended;
  request.connection = connection.number;
  request.trace = ++connection.next_trace % kTraceNumbers;
  write_request(request, std::time(nullptr), connection.output);
  start(connection, request);
}

void Connections::flush(uint32_t index, std::optional<double> cut_at) {
  Connection& connection = connections_[index];
  const auto bytes = static_cast<double>(connection.output.size());
  if (cut_at && bytes > 1) transmit(connection, 1 + static_cast<size_t>(*cut_at * (bytes - 1)));
  transmit(connection);
}

void Connections::redial(uint32_t index, bool by_reset) {
  Connection& connection = connections_[index];
  connection.redialing = true;
  connection.close_by_reset = by_reset;
  connection.state = State::kDraining;
  close_if_drained(connection);
}

void Connections::hang_up(uint32_t index) {
  Connection& connection = connections_[index];
  connection.state = State::kHangingUp;
  start(connection, {.intended = Clock::now(), .kind = Kind::kHangUp});
  if (shutdown(connection.call.socket.get(), SHUT_WR) < 0) fail_with_error(connection, errno);
}

void Connections::poll(Time deadline, Time floor) {
  Time now = Clock::now();
  outstanding_.raise_floor(std::min(floor, now));
  give_up_overdue(now);
  outbox_.publish(outstanding_.horizon());

  Duration wait = std::max(deadline - now, 0ns);
  timespec timeout{wait / 1s, (wait % 1s).count()};
  std::array<epoll_event, kEventsPerWait> events;
  int ready = epoll_pwait2(epoll_.get(), events.data(), kEventsPerWait, &timeout, nullptr);
  if (ready < 0 && errno != EINTR) or_throw(ready, "wait for events");
  for (int i = 0; i < ready; ++i) {
    handle(*static_cast<Connection*>(events[i].data.ptr), events[i].events);
  }
}

void Connections::start(Connection& connection, Exchange exchange) {
  exchange.connection = connection.number;
  exchange.phase = phase_;
  exchange.sent = Clock::now();
  outstanding_.push(connection.waiting, exchange);
}

void Connections::finish(Connection& connection, Outcome outcome, Time now) {
  Exchange exchange = outstanding_.pop(connection.waiting);
  exchange.outcome = outcome;
  exchange.answered = now;
  outbox_.add(exchange);
}

void Connections::handle(Connection& connection, uint32_t events) {
  if ((events & EPOLLERR) != 0 && connection.state == State::kConnecting) {
    int error = 0;
    socklen_t size = sizeof error;
    getsockopt(connection.call.socket.get(), SOL_SOCKET, SO_ERROR, &error, &size);
    // Only a connect that was never completed is refused. These two mean that it was.
    if (error == ECONNRESET || error == EPIPE) connection.state = State::kOpen;
    return fail_with_error(connection, error);
  }
  if (connection.state == State::kConnecting) {
    connection.state = State::kOpen;
    finish(connection, Outcome::kAnswered, Clock::now());
  }
  transmit(connection);
  if ((events & ~EPOLLOUT) != 0 && connection.state != State::kClosed) {
    receive(connection, (events & (EPOLLRDHUP | EPOLLHUP | EPOLLERR)) != 0);
  }
  close_if_drained(connection);
}

void Connections::transmit(Connection& connection, size_t most_bytes) {
  if (connection.output.empty() || connection.state == State::kConnecting) return;
  ssize_t sent = send(connection.call.socket.get(), connection.output.data(),
                      std::min(connection.output.size(), most_bytes), MSG_NOSIGNAL);
  if (sent >= 0) {
    connection.output.erase(0, sent);
  } else if (errno != EAGAIN) {
    fail_with_error(connection, errno);
  }
}

void Connections::receive(Connection& connection, bool stream_has_ended) {
  for (bool more = true; more && connection.state != State::kClosed;) {
    ssize_t size = recv(connection.call.socket.get(), received_.data(), received_.size(), 0);
    if (size < 0 && errno == EAGAIN) return;
    if (size < 0) return fail_with_error(connection, errno);
    if (size == 0) return handle_end_of_stream(connection);
    take_answers(connection, {received_.data(), static_cast<size_t>(size)});
    more = stream_has_ended || static_cast<size_t>(size) == received_.size();
  }
}

void Connections::take_answers(Connection& connection, std::string_view stream) {
  Time now = Clock::now();
  if (!connection.input.empty()) stream = connection.input += stream;
  while (!stream.empty()) {
    Exchange* exchange = outstanding_.front(connection.waiting);
    if (exchange == nullptr || !exchange->is_message()) {
      return fail(connection, Failure::kWrong, "bytes came that answer no request");
    }
    std::optional<std::string_view> answer = take_message(stream);
    if (!answer) break;
    ClockRange clock =
        clock_check_.plausible(exchange->sent, Clock::now(), std::chrono::system_clock::now());
    if (auto flaw = read_answer(*answer, clock, *exchange)) {
      std::string reason = fmt::format("in the answer to trace {}, {}", exchange->trace, *flaw);
      finish(connection, Outcome::kLost, now);
      return fail(connection, Failure::kWrong, reason);
    }
    finish(connection, Outcome::kAnswered, now);
  }
  connection.input = std::string(stream);
}

void Connections::handle_end_of_stream(Connection& connection) {
  if (connection.state != State::kHangingUp) {
    return fail(connection, Failure::kReset, "the server closed it");
  }
  finish(connection, Outcome::kAnswered, Clock::now());
  if (connection.redialing) return dial(connection);
  connection.state = State::kClosed;
  connection.call = {};
}

void Connections::close_if_drained(Connection& connection) {
  if (connection.state != State::kDraining || connection.waiting.size > 0) return;
  if (!connection.close_by_reset) return hang_up(index_of(connection.number));
  linger at_once{.l_onoff = 1, .l_linger = 0};
  setsockopt(connection.call.socket.get(), SOL_SOCKET, SO_LINGER, &at_once, sizeof at_once);
  dial(connection);
}

void Connections::give_up_overdue(Time now) {
  while (const Exchange* oldest = outstanding_.oldest()) {
    Duration waited = now - oldest->intended;
    if (waited < options_.patience && !outstanding_.full()) return;
    ++timeouts_;
    fail(connections_[index_of(oldest->connection)],
         oldest->is_connect() ? Failure::kConnect : Failure::kUnanswered,
         fmt::format("nothing came for {:.1f} s", to_seconds(waited)));
  }
}

void Connections::fail_with_error(Connection& connection, int error) {
  fail(connection, connection.state == State::kConnecting ? Failure::kConnect : Failure::kReset,
       std::generic_category().message(error));
}

void Connections::fail(Connection& connection, Failure failure, const std::string& reason) {
  const sockaddr_in& source = connection.call.source;
  std::string name = fmt::format("connection {} from {}:{}", connection.number,
                                 inet_ntoa(source.sin_addr), ntohs(source.sin_port));
  outbox_.add({failure, name + ": " + reason});
  // If the failure is that the first got no answer, it has just been counted.
  bool counted = failure == Failure::kUnanswered;
  while (const Exchange* exchange = outstanding_.front(connection.waiting)) {
    if (!std::exchange(counted, false) && exchange->is_message()) {
      outbox_.add(
          {Failure::kUnanswered, fmt::format("{}: trace {} got no answer", name, exchange->trace)});
    }
    finish(connection, Outcome::kLost, Clock::now());
  }
  connection = {.number = connection.number};
  ++failed_;
}

}  // namespace abreast::load
