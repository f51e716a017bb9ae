#include "io/link/tail_lines.h"

#include <pthread.h>

#include "base/poll.h"

namespace abreast::io {

TailLines::TailLines(LinkBroker& broker)
    : lines_(broker, Lane::kTails, [this](const config::SocketAddress& seat, Bytes message) {
        listener_(seat.text(), Buffer(message.begin(), message.end()));
      }) {}

void TailLines::start(Listener listener) {
  listener_ = std::move(listener);
  thread_ = std::jthread([this](const std::stop_token& stop) { run(stop); });
}

void TailLines::stop() {
  thread_.request_stop();
  wakeup_.ring();
  thread_ = {};
}

void TailLines::send(const std::string& seat, Buffer message) {
  if (const auto address = config::SocketAddress::parse(seat))
    outgoing_.post({*address, std::move(message)});
}

void TailLines::run(const std::stop_token& stop) {
  pthread_setname_np(pthread_self(), "abreast-tails");
  std::array<pollfd, 2> watched{{{wakeup_.fd(), POLLIN}, {lines_.fd(), POLLIN}}};
  while (!stop.stop_requested()) {
    lines_.read(watched[1].revents != 0);
    while (const auto seats = wanted_.take()) lines_.keep_dialled(*seats);
    while (const auto next = outgoing_.take()) lines_.send(next->first, next->second);
    const Time next = lines_.flush(Clock::now());
    poll_until(watched, lines_.has_more() ? Time{} : next);
    if (watched[0].revents != 0) wakeup_.clear();
  }
}

}  // namespace abreast::io
