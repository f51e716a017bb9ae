// Measures what a request costs a guest that holds many connections: processor time, and pages
// changed between checkpoints. The server is the authorizer, asked for echoes, which touch no card.
//
// Usage: guest_cost [CONNECTIONS [REQUESTS_PER_BATCH [BATCHES]]]
#include <deque>
#include <fstream>
#include <iostream>
#include <random>

#include "client.h"
#include "echo_request.h"

using namespace abreast;
using namespace abreast::launch;

namespace {

constexpr Duration kAckDelay = 40ms;  // Linux's
constexpr int kBatchesPerCheckpoint = 15;
constexpr int kCheckpoints = 20;

class Crowd {
 public:
  // A batch is a millisecond's worth.
  Crowd(Driver& guest, uint32_t connections, int requests_per_batch)
      : guest_(guest),
        clients_(connect_clients(guest, connections, true)),
        requests_per_batch_(requests_per_batch) {}

  void run_batch() {
    for (int count = 0; count < requests_per_batch_; ++count) {
      clients_[random_() % clients_.size()].send(kEcho);
      if (unacknowledged_.size() < static_cast<size_t>(kAckDelay / 1ms * requests_per_batch_))
        continue;
      unacknowledged_.front()->acknowledge();
      unacknowledged_.pop_front();
    }
    guest_.skip(1ms);
    for (const Sent& sent : guest_.run().packets) {
      Client& client = clients_[sent.record.incarnation - 1];
      client.take(sent);
      if (!sent.payload.empty() && client.received.size() == client.written())
        unacknowledged_.push_back(&client);
    }
  }

 private:
  Driver& guest_;
  std::vector<Client> clients_;
  int requests_per_batch_;
  std::deque<Client*> unacknowledged_;
  std::mt19937 random_;
};

double processor_us(Driver& guest) {
  double nanoseconds = 0;
  std::ifstream("/proc/" + std::to_string(guest.process().pid()) + "/schedstat") >> nanoseconds;
  return nanoseconds / 1000;
}

size_t count_changed_pages(const Driver& guest, std::map<uint64_t, Buffer>& shadow) {
  size_t changed = 0;
  guest.for_each_extent([&](uint64_t offset, Bytes bytes) {
    for (size_t at = 0; at < bytes.size(); at += guest::kPageBytes) {
      Bytes page = bytes.subspan(at, guest::kPageBytes);
      if (std::ranges::equal(page, shadow[offset + at])) continue;
      shadow[offset + at].assign(page.begin(), page.end());
      ++changed;
    }
  });
  return changed;
}

}  // namespace

int main(int count, char** arguments) {
  auto argument = [&](int place, int usual) {
    return place < count ? std::stoi(arguments[place]) : usual;
  };
  const int requests_per_batch = argument(2, 60);
  const int timed_batches = argument(3, 10'000);
  Driver guest(options_for({"../authorizer", "--port", "7000", "--cards", "1000"}));
  guest.run();
  Crowd crowd(guest, argument(1, 40'000), requests_per_batch);
  guest.wait(10s);

  double before_us = processor_us(guest);
  for (int batch = 0; batch < timed_batches; ++batch) crowd.run_batch();
  double spent_us = processor_us(guest) - before_us;

  std::map<uint64_t, Buffer> shadow;
  count_changed_pages(guest, shadow);
  double pages = 0;
  for (int checkpoint = 0; checkpoint < kCheckpoints; ++checkpoint) {
    for (int batch = 0; batch < kBatchesPerCheckpoint; ++batch) crowd.run_batch();
    pages += count_changed_pages(guest, shadow);
  }

  guest.run();
  guest.wait(1s);
  count_changed_pages(guest, shadow);
  for (int tick = 0; tick < 100; ++tick) guest.skip(10ms), guest.run();
  std::cout << "us_per_request=" << spent_us / timed_batches / requests_per_batch
            << " pages_per_request="
            << pages / kCheckpoints / kBatchesPerCheckpoint / requests_per_batch
            << " pages_per_idle_second=" << count_changed_pages(guest, shadow)
            << " resident_mib=" << shadow.size() / 256 << "\n";
}
