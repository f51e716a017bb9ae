#include "guest/network/open_queries.h"

#include "guest/core/heap.h"
#include "guest/core/immortal.h"
#include "guest/core/list.h"
#include "guest/core/timer.h"
#include "guest/network/udp_output.h"
#include "protocol/wire/destination.h"

namespace abreast::guest::open_queries {
namespace {

constexpr size_t kMaxQueries = 1024;  // the oldest gives way
constexpr size_t kHeaderBytes = 12;
constexpr size_t kMaxQueryBytes = 448;  // the longest name, and options
// By then any resolver has asked again, or given up.
constexpr int64_t kAwaitedForNs = 30 * kSecond;
// An answer goes astray too if its sender has yet to hear where the service's address has moved.
constexpr int kRepeats = 3;
constexpr int64_t kRepeatEveryNs = 300 * kMillisecond;

struct Query : heap::Allocated {
  ListLink link;
  wire::Tuple tuple;
  int64_t sent_at_ns = now_ns();
  int repeats_left = 0;
  uint16_t length = 0;
  std::array<uint8_t, kMaxQueryBytes> bytes{};
};

class Repeater final : public Timer {
  void fire(uint64_t) override;
  bool keeps_house() const override { return true; }
};

Immortal<List<Query, &Query::link>> queries;
Immortal<Repeater> repeater;
size_t count = 0;

void forget(Query* query) {
  if (query != nullptr) --count;
  delete query;
}

bool is_dns(const wire::Tuple& tuple, Bytes payload) {
  return tuple.client_port == wire::kNameServerPort && payload.size() >= kHeaderBytes;
}

// By the ID with which a message starts.
Query* find(const wire::Tuple& tuple, Bytes payload) {
  return queries->find([&](const Query& each) {
    return each.tuple == tuple && wire::load16(each.bytes.data()) == wire::load16(payload.data());
  });
}

void repeat() {
  queries->visit_while([](Query& query) {
    if (query.repeats_left == 0) return true;
    udp::send_to_host(query.tuple, Bytes(query.bytes).first(query.length));
    if (--query.repeats_left > 0) repeater->set(after(kRepeatEveryNs));
    return true;
  });
}

void Repeater::fire(uint64_t) { repeat(); }

}  // namespace

bool note_sent(const wire::Tuple& tuple, Bytes payload) {
  constexpr uint8_t kAnswerAndOpcodeBits = 0xf8;  // so an UPDATE or a NOTIFY is never repeated
  if (!is_dns(tuple, payload) || (payload[2] & kAnswerAndOpcodeBits) != 0 ||
      payload.size() > kMaxQueryBytes) {
    return false;
  }
  if (count == kMaxQueries) forget(&queries->front());
  auto* query = new Query;
  query->tuple = tuple;
  query->length = payload.size();
  copy_bytes(payload, query->bytes.data());
  queries->push_back(*query);
  ++count;
  return true;
}

void note_received(const wire::Tuple& tuple, Bytes payload) {
  if (is_dns(tuple, payload)) forget(find(tuple, payload));
}

void forget_port(uint16_t own_port) {
  queries->visit_while([&](Query& query) {
    if (query.tuple.service_port == own_port) forget(&query);
    return true;
  });
}

void ask_again() {
  queries->visit_while([](Query& query) {
    query.repeats_left = kRepeats;
    if (now_ns() > query.sent_at_ns + kAwaitedForNs) forget(&query);
    return true;
  });
  repeat();
}

}  // namespace abreast::guest::open_queries
