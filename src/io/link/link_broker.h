// Makes links between replicas on a thread of its own, so no handshake delays the main loop.
#pragma once

#include <atomic>
#include <thread>

#include "base/mailbox.h"
#include "io/link/link_dial.h"

namespace abreast::io {

class LinkReception;

class LinkBroker {
 public:
  using Event = LinkEvent;
  static constexpr size_t kMaxEvents = 256;

  // Listens on `link.address`, unless that is left for listen(), and on any second address. Rings
  // `doorbell`, which must outlive it, when there is an event. Throws Error if the certificates or
  // an address can't be used.
  LinkBroker(const config::Link& link, const Doorbell* doorbell, bool listens = true);
  ~LinkBroker();

  // Does nothing if it listens already. Throws Error if the address can't be used.
  void listen();

  // For any thread. Links that are up stay as they are.
  void take_up(TlsContext context);

  // Leads to one Dialled or DialFailed: after 300 ms if TCP doesn't connect, and within 3 s.
  void dial(config::SocketAddress address, uint64_t attempt_id);
  // Leads to one Answered, as soon.
  void ask(config::SocketAddress address, uint64_t question_id);

  // Leads to one SeatCall on that lane, as soon, which names `address` as the seat. Only once it
  // listens.
  void dial_seat(Lane lane, SeatPath path, config::SocketAddress address);

  // These go straight to the thread that has the lane, whatever the main loop is doing.
  struct SeatCalls {
    const Doorbell doorbell;
    Mailbox<SeatCall> waiting{kMaxEvents, &doorbell};
  };
  SeatCalls& seat_calls(Lane lane) { return lane == Lane::kMessages ? for_messages_ : for_tails_; }

  // Costs one atomic load when there is nothing. Events are lost if kMaxEvents are left waiting.
  std::optional<Event> poll() { return events_.take(); }

  config::SocketAddress address() const;         // with the port that the kernel chose, if given 0
  config::SocketAddress second_address() const;  // likewise; zeros if it has none
  // A sentence for the log, if links will not be as they should.
  const std::optional<std::string>& warning() const { return warning_; }

 private:
  static constexpr size_t kMaxWaitingDials = 64;

  struct DialRequest {
    config::SocketAddress address;
    uint64_t attempt_id = 0;
    LinkDial::Purpose purpose = LinkDial::Purpose::kLink;
    Greeting greeting{};
  };

  void turn_down(const DialRequest& request);
  void report(Event event, const Greeting& greeting);
  void take_callers(LinkReception& reception, Time now);
  void run();

  TlsContext context_;  // the thread's
  const Duration dial_timeout_;
  const config::SocketAddress address_;
  Descriptor listener_;
  const Descriptor second_listener_;
  std::atomic<bool> listens_ = false;  // from then on the listener is the thread's
  std::optional<std::string> warning_;
  const Doorbell wakeup_;
  Mailbox<DialRequest> requests_{kMaxWaitingDials, &wakeup_};
  Mailbox<TlsContext> renewals_{kMaxEvents, &wakeup_};
  Mailbox<Event> events_;
  SeatCalls for_messages_;
  SeatCalls for_tails_;
  std::atomic<bool> stopping_ = false;
  std::thread thread_;
};

}  // namespace abreast::io
