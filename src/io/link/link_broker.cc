#include "io/link/link_broker.h"

#include <pthread.h>

#include <system_error>
#include <utility>

#include "io/link/link_reception.h"

namespace abreast::io {
namespace {

constexpr size_t kMaxDials = 32;  // of each purpose
// While anything is being set up, deadlines and stuck writes are looked at this often.
constexpr int kTickMs = 10;

std::optional<std::string> prepare(const Descriptor& listener) {
  if (choose_congestion_control(listener.get())) return std::nullopt;
  return "The link can't choose its congestion control (" + std::generic_category().message(errno) +
         "), and the machine's may stall clients. Add reno to "
         "net.ipv4.tcp_allowed_congestion_control.";
}

}  // namespace

LinkBroker::LinkBroker(const config::Link& link, const Doorbell* doorbell, bool listens)
    : context_(link),
      dial_timeout_(link.dial_timeout),
      address_(link.address),
      second_listener_(link.second_address ? listen_on(*link.second_address, "other seats")
                                           : Descriptor()),
      events_(kMaxEvents, doorbell) {
  if (second_listener_) prepare(second_listener_);
  if (listens) listen();
  thread_ = std::thread(&LinkBroker::run, this);
}

void LinkBroker::listen() {
  if (listens_) return;
  listener_ = listen_on(address_);
  warning_ = prepare(listener_);
  listens_ = true;
  wakeup_.ring();
}

LinkBroker::~LinkBroker() {
  stopping_ = true;
  wakeup_.ring();
  thread_.join();
}

void LinkBroker::dial(config::SocketAddress address, uint64_t attempt_id) {
  const DialRequest request{address, attempt_id};
  if (!requests_.post(request)) turn_down(request);
}

void LinkBroker::ask(config::SocketAddress address, uint64_t question_id) {
  const DialRequest request{address, question_id, LinkDial::Purpose::kQuestion};
  if (!requests_.post(request)) turn_down(request);
}

void LinkBroker::dial_seat(Lane lane, SeatPath path, config::SocketAddress address) {
  const DialRequest request{address, 0, LinkDial::Purpose::kSeat,
                            Greeting::of_seat(lane, path, this->address(), second_address())};
  if (!requests_.post(request)) turn_down(request);
}

void LinkBroker::turn_down(const DialRequest& request) {
  constexpr const char* kReason = "too many dials are under way";
  if (request.purpose == LinkDial::Purpose::kQuestion) {
    events_.post(Answered{request.attempt_id});
  } else if (request.purpose == LinkDial::Purpose::kSeat) {
    report(SeatCall{request.address, true, std::nullopt, kReason}, request.greeting);
  } else {
    events_.post(DialFailed{request.attempt_id, kReason});
  }
}

void LinkBroker::report(Event event, const Greeting& greeting) {
  if (auto* call = std::get_if<SeatCall>(&event)) {
    call->path = greeting.call().path;
    seat_calls(static_cast<Lane>(greeting.channel)).waiting.post(std::move(*call));
  } else {
    events_.post(std::move(event));
  }
}

void LinkBroker::take_callers(LinkReception& reception, Time now) {
  for (PeerLink& link : reception.advance(now)) events_.post(Accepted{std::move(link)});
  while (auto asker = reception.take_lone(kQuestionChannel))
    events_.post(Asked{std::move(asker->stream)});
  while (auto mount = reception.take_lone(kMountChannel))
    events_.post(Tunnelled{std::move(mount->stream)});
  while (auto asker = reception.take_lone(kFilesChannel))
    events_.post(AskedForFiles{std::move(asker->stream)});
  for (Lane lane : kLanes) {
    while (auto seat = reception.take_lone(static_cast<uint8_t>(lane))) {
      seat->stream.send({});
      seat->stream.flush();
      SeatCall call = seat->greeting.call();
      call.stream.emplace(std::move(seat->stream));
      report(std::move(call), seat->greeting);
    }
  }
}

void LinkBroker::take_up(TlsContext context) { renewals_.post(std::move(context)); }

config::SocketAddress LinkBroker::address() const {
  return listens_ ? local_address(listener_) : config::SocketAddress{};
}

config::SocketAddress LinkBroker::second_address() const {
  return second_listener_ ? local_address(second_listener_) : config::SocketAddress{};
}

void LinkBroker::run() {
  pthread_setname_np(pthread_self(), "abreast-link");
  std::list<LinkReception> receptions;
  std::list<LinkDial> dials;
  for (wakeup_.clear(); !stopping_; wakeup_.clear()) {
    Time now = Clock::now();
    while (std::optional<TlsContext> renewed = renewals_.take())
      context_.take_up(std::move(*renewed));
    while (std::optional<DialRequest> request = requests_.take()) {
      if (std::cmp_less(std::ranges::count(dials, request->purpose, &LinkDial::purpose),
                        kMaxDials)) {
        dials.emplace_back(&context_, request->address, request->attempt_id, now, dial_timeout_,
                           request->purpose, request->greeting);
      } else {
        turn_down(*request);
      }
    }
    for (auto dial = dials.begin(); dial != dials.end();) {
      std::optional<Event> end = dial->advance(now);
      if (end) report(std::move(*end), dial->greeting());
      dial = end ? dials.erase(dial) : std::next(dial);
    }

    std::vector<pollfd> waits{{.fd = wakeup_.fd(), .events = POLLIN}};
    if (receptions.empty() && listens_) {
      receptions.emplace_back(&context_, &listener_);
      if (second_listener_) receptions.emplace_back(&context_, &second_listener_);
    }
    for (LinkReception& reception : receptions) {
      take_callers(reception, now);
      reception.add_waits(waits);
    }
    for (const LinkDial& dial : dials) dial.add_waits(waits);
    ::poll(waits.data(), waits.size(),
           dials.empty() && std::ranges::all_of(receptions, &LinkReception::idle) ? -1 : kTickMs);
  }
}

}  // namespace abreast::io
